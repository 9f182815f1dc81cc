"""Extracts the shell commands of the README and of docs/."""

import re

from harness import REPOSITORY


def find_manual_commands(pattern: str) -> dict[str, str]:
    """Returns the commands that match `pattern`, with their continuation lines, by PAGE-INDEX."""
    commands = {}
    for path in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/**/*.md"))]:
        code = "".join(re.findall(r"^```\w*\n(.*?)^```", path.read_text(), re.M | re.S))
        lines = code.replace("\\\n", " ").replace("&&\n", "&& ").splitlines()
        for index, line in enumerate(line for line in lines if re.search(pattern, line)):
            name = f"{path.stem}-{index}"
            assert name not in commands, f"two pages are named {path.name}"
            commands[name] = line
    assert commands, f"no command of the manual matches {pattern}"
    return commands


def replace_socket_path(command: str, socket_path: object) -> str:
    return re.sub(r"[\w/-]+/nbd\.sock", str(socket_path), command)
