"""Runs the fencevol command with --json, and raises its error codes."""

import contextlib
import json
from collections.abc import Iterator
from typing import Any

from oslo_concurrency import processutils


class CommandError(Exception):
    """`code` is one of the command's stable error codes, or `unknown` if it printed none."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"fencevol: {message} ({code})")
        self.code = code


def parse_error(failure: Any) -> CommandError:
    """After a report, such as that of `status`, the error is the standard error's last line."""
    for text in (failure.stdout, failure.stderr.rstrip().rpartition("\n")[2]):
        with contextlib.suppress(ValueError, KeyError, TypeError):
            error = json.loads(text)["error"]
            return CommandError(error["code"], error["message"])
    return CommandError("unknown", f"exit status {failure.exit_code}: {failure.stderr}")


def run_fencevol(command: str, *arguments: str, **options: str | int | bool) -> Any:
    """Returns the command's JSON output. The option `if_exists=True` becomes `--if-exists`."""
    # A command that outlived its service could change a disk after the service's next process.
    words = ["setpriv", "--pdeathsig=KILL", "fencevol", *command.split(), "--json"]
    for name, value in options.items():
        if value is not False:
            words.append("--" + name.replace("_", "-") + ("" if value is True else f"={value}"))
    try:
        output, _ = processutils.execute(*words, *(["--", *arguments] if arguments else []))
    except processutils.ProcessExecutionError as failure:
        raise parse_error(failure) from None
    return json.loads(output)


@contextlib.contextmanager
def ignore_error(code: str) -> Iterator[None]:
    try:
        yield
    except CommandError as error:
        if error.code != code:
            raise
