"""Starts and stops the client processes of a fault test."""

import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import DEFAULT_TIMEOUT, REPOSITORY, Node, get_thread_states, wait_until
from history import Session, get_progress_path, read_sessions

CLIENT_PROGRAM = Path(__file__).with_name("run_client.py")
# Under another name a plain client would be write-through, and have no writes to lose.
CLIENT_NAME = "fencevol-fault-client"
EXIT_TIMES_NAME = "exit-times.json"


@dataclass(frozen=True)
class DiskLayout:
    """The load uses the first `cell_count` cells of each of the disk's extents."""

    name: str
    extent_count: int
    cell_count: int


class Load:
    """The names of its clients start with `prefix`. Several loads can share `directory`."""

    def __init__(self, directory: Path, prefix: str = "client") -> None:
        self.directory = directory
        self.running_clients: dict[str, subprocess.Popen[bytes]] = {}
        self._prefix = prefix
        self._exit_times: dict[str, float] = {}
        self._client_count = 0
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "errors").touch()

    def start_client(self, disk: DiskLayout, hosts: Sequence[Node], *options: str) -> str:
        """Returns the name of the client. It and its successors form one process group."""
        name = f"{self._prefix}-{self._client_count}"
        self._client_count += 1
        command = [CLIENT_NAME, str(CLIENT_PROGRAM), "--directory", str(self.directory)]
        command += ["--name", name, "--disk", disk.name, *options]
        command += ["--extents", str(disk.extent_count), "--cells", str(disk.cell_count)]
        command += ["--hosts", *(f"{host.name}={host.socket_path}" for host in hosts)]
        search_path = [str(REPOSITORY / "tests/cluster"), *filter(None, [os.getenv("PYTHONPATH")])]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(search_path)}
        with (self.directory / "errors").open("a") as errors:
            self.running_clients[name] = subprocess.Popen(
                command, executable=sys.executable, stderr=errors, env=environment, process_group=0
            )
        return name

    def kill_clients(self, *names: str) -> None:
        """The default is every client."""
        names = names or tuple(self.running_clients)
        processes = {name: self.running_clients.pop(name) for name in names}
        for process in processes.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes.values():
            process.wait()
        group_ids = {
            process.pid
            for name, process in processes.items()
            if (self.directory / f"{name}.1.jsonl").exists()
        }
        if group_ids:
            wait_until(lambda: not is_any_group_running(group_ids), "the successors have exited")
        self._exit_times |= dict.fromkeys(processes, time.monotonic())
        (self.directory / EXIT_TIMES_NAME).write_text(json.dumps(self._exit_times))

    def read_disks(self, disks: Sequence[DiskLayout], host: Node) -> None:
        """Adds a read of every cell to the history."""
        for name in [self.start_client(disk, [host], "--mode", "read-all") for disk in disks]:
            self.running_clients[name].wait(DEFAULT_TIMEOUT)
            del self.running_clients[name]
        self.check_errors()

    def wait_for_progress(self, names: Sequence[str] | None = None) -> None:
        """Waits until each client, or its successor, has sent a new flush that succeeded."""
        start = time.monotonic()
        for name in self.running_clients if names is None else names:
            wait_until(lambda: self._find_flush_time(name) > start, f"{name} has flushed")

    def check_errors(self) -> None:
        errors = (self.directory / "errors").read_text()
        assert not errors, f"a client crashed:\n{errors}"

    def read_sessions(self) -> list[Session]:
        return read_client_files(sorted(self.directory.glob("*.jsonl")))

    def _find_flush_time(self, name: str) -> float:
        self.check_errors()
        path = get_progress_path(self.directory, name)
        return float(path.read_text() or "-inf") if path.exists() else -math.inf


def read_client_files(paths: Sequence[Path]) -> list[Session]:
    """Returns the sessions with the exit times that their load has saved."""
    exit_times: dict[str, float] = {}
    for exit_times_path in {path.with_name(EXIT_TIMES_NAME) for path in paths}:
        if exit_times_path.exists():
            exit_times |= json.loads(exit_times_path.read_text())
    sessions = [session for path in paths for session in read_sessions(path)]
    for session in sessions:
        session.exit_time = exit_times.get(session.name.partition(".")[0], math.inf)
    return sessions


def is_any_group_running(group_ids: set[int]) -> bool:
    """Ignores zombies: a container's init process may never reap them."""
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid) in group_ids and not get_thread_states(pid) <= {"Z", "X"}:
                return True
    return False
