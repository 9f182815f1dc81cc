"""Writes compressed man pages to the current directory, from the programs' own help."""

import argparse
import gzip
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

# CLI11 starts the description of an option in this column.
DESCRIPTION_COLUMN = 30

COMMON_SECTIONS = r"""
.SH FILES
.TP
.I /etc/fencevol/cluster.toml
The configuration of the systemd units and of the fence agent.
.TP
.I /usr/share/fencevol/
Examples of the configuration and of a libvirt domain, and alert rules for Prometheus.
.TP
.I /usr/share/doc/fencevol/docs/
The manual. Start with README.md.
.SH SEE ALSO
.BR fencevol (1),
.BR fencevol\-bench (1),
.BR fence_fencevol (8)
"""


def read_output(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def escape_text(text: str) -> str:
    escaped = " ".join(text.split()).replace("\\", r"\e").replace("-", r"\-")
    # A list of choices has no spaces, so `\:` permits a line break after each comma.
    return r"\&" + re.sub(r",(?=\w)", r",\\:", escaped)


def format_item(term: str, description: str) -> str:
    return f".TP\n\\fB{escape_text(term)}\\fR\n{escape_text(description)}"


def parse_items(help_text: str) -> Iterator[tuple[str, str, str]]:
    """Yields the heading, term and description of each positional, option and subcommand."""
    for heading, body in re.findall(r"^(\S[^\n]*):\n((?:  .*\n)+)", help_text, re.MULTILINE):
        for item in re.findall(r"^  \S.*\n(?:   .*\n)*", body, re.MULTILINE):
            first_line, _, continuation = item.partition("\n")
            has_long_term = first_line[DESCRIPTION_COLUMN - 1:DESCRIPTION_COLUMN].strip() != ""
            has_long_term |= bool(continuation) and "  " not in first_line.strip()
            split_index = len(first_line) if has_long_term else DESCRIPTION_COLUMN
            yield heading, item[:split_index].strip(), item[split_index:]


def format_command(program: str, words: list[str]) -> Iterator[str]:
    """Yields the text of the command `words`, and then that of each of its subcommands."""
    help_text = read_output(program, *words, "--help")
    description, _, usage = help_text.partition("Usage: ")
    name = " ".join([Path(program).name, *words])
    usage = re.sub(r"^\S+", Path(program).name, usage.splitlines()[0])
    if words:
        yield f'.SS "{escape_text(name)}"\n{escape_text(description)}\n.PP\n{escape_text(usage)}'
    else:
        yield f".SH NAME\n{escape_text(name)} \\- {escape_text(description)}"
        yield f".SH SYNOPSIS\n{escape_text(usage)}\n.SH OPTIONS"
    subcommands = []
    for heading, term, text in parse_items(help_text):
        if heading == "Subcommands":
            subcommands.append(term)
        elif not (words and "--help" in term):
            yield format_item(term, text)
    if not words:
        yield ".SH COMMANDS"
    for subcommand in subcommands:
        yield from format_command(program, [*words, subcommand])


def format_fence_agent(path: str) -> Iterator[str]:
    agent = ElementTree.fromstring(read_output(sys.executable, path, "--action", "metadata"))
    yield f".SH NAME\n{agent.attrib['name']} \\- {escape_text(agent.attrib['shortdesc'])}"
    yield f".SH DESCRIPTION\n{escape_text(agent.findtext('longdesc', ''))}\n.SH PARAMETERS"
    yield "Without arguments, the agent reads lines of the form NAME=VALUE from standard input."
    for parameter in agent.iter("parameter"):
        option = next(parameter.iter("getopt")).attrib["mixed"]
        default = next(parameter.iter("content")).get("default")
        text = parameter.findtext("shortdesc", "") + (f"; default {default}" if default else "")
        yield format_item(f"{option} (NAME is {parameter.attrib['name']})", text)


def write_page(name: str, section: int, version: str, parts: Iterator[str]) -> None:
    title = f'.TH {name.upper()} {section} "" "fencevol {version}"\n.nh\n.ad l'
    text = "\n".join([title, *parts]) + COMMON_SECTIONS
    Path(f"{name}.{section}.gz").write_bytes(gzip.compress(text.encode(), mtime=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--version", required=True)
    parser.add_argument("--fence-agent", required=True)
    parser.add_argument("programs", nargs="+")
    options = parser.parse_args()
    for program in options.programs:
        write_page(Path(program).name, 1, options.version, format_command(program, []))
    write_page("fence_fencevol", 8, options.version, format_fence_agent(options.fence_agent))


if __name__ == "__main__":
    main()
