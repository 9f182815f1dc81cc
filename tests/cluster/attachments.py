"""The attachment commands, for the cluster tests."""

import json
from typing import Any

from clients import REPLY_ERROR_BIT, RawClient
from harness import FENCEVOL, Argument, Cluster, Node, run_command, run_failing_command


def run_on_host(host: Node, command: str, *arguments: Argument) -> str:
    return run_command(FENCEVOL, command, "--socket", host.socket_path, *arguments).stdout


def run_refused(host: Node, command: str, *arguments: Argument) -> str:
    """Returns the error message."""
    return run_failing_command(FENCEVOL, command, "--socket", host.socket_path, *arguments)


def attach_disks(host: Node, *arguments: Argument) -> str:
    """Returns the token."""
    return run_on_host(host, "attach", *arguments).removesuffix("\n")


def attach_export(host: Node, disk: str, *options: Argument) -> str:
    """Returns the export name of a new attachment."""
    return f"/{attach_disks(host, *options, disk)}/{disk}"


def get_token(export: str) -> str:
    return export.split("/")[1]


def attach_successor(host: Node, export: str) -> str:
    """Returns the export name for the destination of a migration from `export`."""
    return attach_export(host, export.split("/", 2)[2], "--from", get_token(export))


def hand_over_export(host: Node, export: str) -> None:
    run_on_host(host, "handover", get_token(export))


def list_attachments(host: Node, *arguments: Argument) -> Any:
    return json.loads(run_on_host(host, "attachments", "--json", *arguments))


def get_states(host: Node, token: str) -> dict[str, str]:
    """Maps each disk of `token` to the state of its attachment."""
    return {entry["disk"]: entry["state"] for entry in list_attachments(host, token)}


def remove_crash_log(cluster: Cluster, host: Node) -> None:
    """Makes a killed host lose its dirty data, as a fence before its restart would."""
    (cluster.get_runtime_directory(host) / "crash-log.head").unlink()


def open_refused_export(host: Node, export: str) -> str:
    """Returns the error message."""
    with RawClient(host) as client:
        reply_type, message = client.open_export(export)
    assert reply_type & REPLY_ERROR_BIT
    return message.decode()
