"""Starts and stops the client processes of a fault test."""

import contextlib
import math
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import DEFAULT_TIMEOUT, Node, get_thread_states, wait_until
from history import Session, read_sessions

CLIENT_PROGRAM = Path(__file__).with_name("client.py")
SUCCESS_PATTERN = re.compile(r'\["request","flush",([0-9.]+),.*\n\["reply",[0-9.]+,"ok"')


@dataclass(frozen=True)
class DiskLayout:
    """The load uses the first `cell_count` cells of each of the disk's extents."""

    name: str
    extent_count: int
    cell_count: int


class Load:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.running_clients: dict[str, subprocess.Popen[bytes]] = {}
        self._exit_times: dict[str, float] = {}
        self._client_count = 0
        directory.mkdir()

    def start_client(self, disk: DiskLayout, hosts: Sequence[Node], *options: str) -> str:
        """Returns the name of the client. It and its successors form one process group."""
        name = f"client-{self._client_count}"
        self._client_count += 1
        command = [sys.executable, str(CLIENT_PROGRAM), "--directory", str(self.directory)]
        command += ["--name", name, "--disk", disk.name, *options]
        command += ["--extents", str(disk.extent_count), "--cells", str(disk.cell_count)]
        command += ["--hosts", *(f"{host.name}={host.socket_path}" for host in hosts)]
        with (self.directory / "errors").open("a") as errors:
            self.running_clients[name] = subprocess.Popen(command, stderr=errors, process_group=0)
        return name

    def kill_client(self, name: str) -> None:
        process = self.running_clients.pop(name)
        has_successor = (self.directory / f"{name}.1.jsonl").exists()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        if has_successor:
            wait_until(lambda: not is_group_running(process.pid), f"{name} has exited")
        self._exit_times[name] = time.monotonic()

    def kill_clients(self) -> None:
        for name in list(self.running_clients):
            self.kill_client(name)

    def read_disks(self, disks: Sequence[DiskLayout], host: Node) -> None:
        """Adds a read of every cell to the history."""
        for name in [self.start_client(disk, [host], "--read-all") for disk in disks]:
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
        sessions = []
        for path in sorted(self.directory.glob("*.jsonl")):
            sessions += read_sessions(path)
        for session in sessions:
            session.exit_time = self._exit_times.get(session.name.partition(".")[0], math.inf)
        return sessions

    def _find_flush_time(self, name: str) -> float:
        self.check_errors()
        times = [-math.inf]
        for path in self.directory.glob(f"{name}.*.jsonl"):
            with path.open() as file:
                file.seek(max(0, path.stat().st_size - 16384))
                times += map(float, SUCCESS_PATTERN.findall(file.read()))
        return max(times)


def is_group_running(group_id: int) -> bool:
    """Ignores zombies: a container's init process may never reap them."""
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid) == group_id and not get_thread_states(pid) <= {"Z", "X"}:
                return True
    return False
