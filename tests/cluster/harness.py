"""Runs local clusters of real fencevol processes through the command-line contract.

Environment variables:
    FENCEVOL_BIN_DIRECTORY   the directory of the binaries; default build/bin
    FENCEVOL_TEST_DIRECTORY  where clusters are created, on a real disk; default /var/tmp
    FENCEVOL_TEST_TIMEOUT    seconds until a test's clusters are killed; default 600
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB

# Only a hang reaches this timeout, also under sanitizers on two cores.
DEFAULT_TIMEOUT = 120.0

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("FENCEVOL_BIN_DIRECTORY", REPOSITORY / "build/bin")).resolve()
FENCEVOL = BIN_DIRECTORY / "fencevol"
FENCEVOL_BENCH = BIN_DIRECTORY / "fencevol-bench"

# Tests share the machine, so no cluster has CPUs of its own.
os.environ.setdefault("FENCEVOL_CPU_PLACEMENT", "off")

CRASH_PATTERN = re.compile(
    r"check failed|terminate called|Assertion .* failed"
    r"|(ERROR|WARNING): \w+Sanitizer|runtime error:"
)

Value = TypeVar("Value")
Argument = str | int | Path


def wait_until(
    predicate: Callable[[], Value | None], description: str, timeout: float = DEFAULT_TIMEOUT
) -> Value:
    """Polls `predicate` and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s until {description}")
        time.sleep(0.02)
    return result


def run_command(
    *arguments: Argument, check: bool = True, timeout: float = DEFAULT_TIMEOUT
) -> subprocess.CompletedProcess[str]:
    """Runs a program. A crash always fails the test; a nonzero exit status does if `check`."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
    )
    has_crashed = result.returncode < 0 or CRASH_PATTERN.search(result.stderr)
    if has_crashed or (check and result.returncode != 0):
        raise AssertionError(
            f"{' '.join(command)[:500]} exited with status {result.returncode}\n"
            f"{result.stdout[-4000:]}{result.stderr[-8000:]}"
        )
    return result


def run_failing_command(*arguments: Argument) -> str:
    """Runs a program that must exit with a failure status, and returns its standard error."""
    result = run_command(*arguments, check=False)
    assert result.returncode != 0, f"{arguments} succeeded: {result.stdout}"
    assert result.stderr.strip(), f"{arguments} failed without a message"
    return result.stderr


class Node:
    """One monitor, target or host of a local cluster."""

    def __init__(self, cluster_directory: Path, name: str) -> None:
        self.cluster_directory = cluster_directory
        self.name = name
        self.directory = cluster_directory / name
        self.socket_path = self.directory / "nbd.sock"

    def get_uri(self, disk: str) -> str:
        return f"nbd+unix:///{urllib.parse.quote(disk)}?socket={self.socket_path}"

    def get_pid(self) -> int | None:
        """Returns None unless the pid file names a running process of this cluster."""
        try:
            pid = int((self.directory / "pid").read_text())
            command_line = Path(f"/proc/{pid}/cmdline").read_bytes()
        except (OSError, ValueError):
            return None
        return pid if os.fsencode(self.cluster_directory) in command_line else None

    def read_log(self) -> str:
        path = self.directory / "log"
        return path.read_text(errors="replace") if path.exists() else ""

    def wait_for_log(self, text: str) -> None:
        """A thread writes the log, so a line can follow the reply that it describes."""
        wait_until(lambda: text in self.read_log(), f"{self.name} logs '{text}'")

    def start_process(self) -> None:
        run_command(FENCEVOL, "cluster", "start", "--dir", self.cluster_directory, self.name)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        """Sends the signal, and returns when the process has closed its files."""
        pid = self.send_signal(signal_number)
        wait_until(lambda: get_thread_states(pid) <= {"Z", "X"}, f"{self.name} has exited")

    def kill_process(self) -> None:
        self.stop_process(signal.SIGKILL)

    def restart_process(self, signal_number: int = signal.SIGTERM) -> None:
        self.stop_process(signal_number)
        self.start_process()

    def pause_process(self) -> None:
        pid = self.send_signal(signal.SIGSTOP)
        wait_until(lambda: "T" in get_thread_states(pid), f"{self.name} has paused")

    def resume_process(self) -> None:
        self.send_signal(signal.SIGCONT)

    def send_signal(self, signal_number: int) -> int:
        pid = self.get_pid()
        assert pid is not None, f"{self.name} is not running"
        os.kill(pid, signal_number)
        return pid

    def read_memory_size(self) -> int:
        """Returns the resident set size in bytes."""
        resident_pages = Path(f"/proc/{self.get_pid()}/statm").read_text().split()[1]
        return int(resident_pages) * os.sysconf("SC_PAGE_SIZE")


def get_thread_states(pid: int) -> set[str]:
    """Returns the scheduler states of the threads of `pid`, such as R, T or Z."""
    states = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                status = Path(f"/proc/{pid}/task/{thread}/stat").read_text()
                states.add(status.rpartition(")")[2].split()[0])
    return states


class Cluster:
    """A local cluster in a new directory. create_cluster() creates and removes it."""

    def __init__(self, root: Path) -> None:
        self.scratch_directory = root
        self.directory = root / "cluster"
        self.config_path = self.directory / "cluster.toml"
        self._disk_numbers = itertools.count()

    @property
    def monitors(self) -> list[Node]:
        return self._find_nodes("monitor")

    @property
    def targets(self) -> list[Node]:
        return self._find_nodes("target")

    @property
    def spares(self) -> list[Node]:
        return self._find_nodes("spare")

    @property
    def hosts(self) -> list[Node]:
        return self._find_nodes("host")

    @property
    def nodes(self) -> list[Node]:
        return self.monitors + self.targets + self.spares + self.hosts

    def start_cluster(
        self,
        host_count: int = 2,
        volume_size: str = "8T",
        store_size: str = "64M",
        settings: Sequence[str] = (),
        pair_count: int = 1,
    ) -> None:
        """Formats and starts the cluster. `settings` are values of --set."""
        options: list[Argument] = ["--hosts", host_count, "--size", volume_size]
        options += ["--store-size", store_size]
        options += ["--pairs", pair_count] if pair_count > 1 else []
        for setting in ["host.cache_size=32M", *settings]:
            options += ["--set", setting]
        run_command(FENCEVOL, "cluster", "up", "--dir", self.directory, *options)

    def reopen_cluster(self, *options: Argument) -> None:
        run_command(FENCEVOL, "cluster", "up", "--dir", self.directory, *options)

    def stop_cluster(self) -> None:
        run_command(FENCEVOL, "cluster", "down", "--dir", self.directory)

    def run_cli(self, *arguments: Argument) -> str:
        return run_command(FENCEVOL, "--config", self.config_path, *arguments).stdout

    def try_cli(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        return run_command(FENCEVOL, "--config", self.config_path, *arguments, check=False)

    def run_failing_cli(self, *arguments: Argument) -> str:
        return run_failing_command(FENCEVOL, "--config", self.config_path, *arguments)

    def create_disk(self, size: int = 64 * MIB, is_shared: bool = False) -> str:
        """Creates a disk with a new name, and returns the name."""
        name = f"disk-{next(self._disk_numbers)}"
        self.run_cli("disk", "create", name, "--size", size, *(["--shared"] if is_shared else []))
        return name

    def get_status(self) -> Any:
        return json.loads(self.run_cli("status", "--json"))

    def get_locks(self) -> Any:
        return json.loads(self.run_cli("locks", "--json"))

    def get_node_status(self, node: Node) -> Any:
        status = self.get_status()
        entries = status["hosts"] + status["targets"] + status["monitors"]
        return {entry["name"]: entry for entry in entries}[node.name]

    def wait_for_state(self, node: Node, state: str) -> None:
        def has_state() -> bool:
            return bool(self.get_node_status(node)["state"] == state)

        wait_until(has_state, f"{node.name} is {state}")

    def wait_for_health(self, health: str) -> Any:
        """Returns the first status with this health."""

        def poll_matching_status() -> Any:
            status = self.get_status()
            return status if status["health"] == health else None

        return wait_until(poll_matching_status, f"the cluster's health is {health}")

    def wait_for_exclusion(self, target: Node) -> None:
        def is_excluded() -> bool:
            return all(target.name not in shard["in_sync"] for shard in self.get_status()["shards"])

        wait_until(is_excluded, f"{target.name} is in sync for no shard")

    def list_events(self, kind: str) -> list[Any]:
        events = json.loads(self.run_cli("events", "--json"))
        return [event for event in events if event["kind"] == kind]

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def read_node_config(self, node: Node) -> Any:
        entries = self.read_config()[node.name.split("-")[0] + "s"]
        return next(entry for entry in entries if entry["name"] == node.name)

    def get_runtime_directory(self, node: Node) -> Path:
        return Path(self.read_node_config(node)["runtime_directory"])

    def replace_config_text(self, old: str, new: str) -> None:
        text = self.config_path.read_text()
        assert old in text, text
        # Other threads and processes read the file at any time.
        edited_path = self.config_path.with_suffix(".edited")
        edited_path.write_text(text.replace(old, new))
        edited_path.replace(self.config_path)

    def make_unused_address(self, node: Node) -> str:
        """Returns another port at the cluster's own loopback address."""
        host, port = self.read_node_config(node)["address"].split(":")
        return f"{host}:{int(port) + 100}"

    def check_logs(self) -> None:
        """Fails if a node's log shows a failed check or a sanitizer report."""
        for node in self.nodes:
            log = node.read_log()
            if match := CRASH_PATTERN.search(log):
                excerpt = log[max(0, match.start() - 2000):match.start() + 8000]
                raise AssertionError(f"{node.name} crashed:\n{excerpt}")

    def format_log_tails(self) -> str:
        return "\n".join(f"--- {node.name}\n{node.read_log()[-2500:]}" for node in self.nodes)

    def kill_nodes(self) -> None:
        for node in self.nodes:
            if node.get_pid() is not None:
                node.kill_process()

    def cut_power(self, nodes: Sequence[Node]) -> None:
        """Ends the processes of `nodes` at one instant, and removes what a reboot would."""
        running_nodes = [node for node in nodes if node.get_pid() is not None]
        for node in running_nodes:
            node.send_signal(signal.SIGSTOP)
        for node in running_nodes:
            node.kill_process()
        for node in nodes:
            shutil.rmtree(self.get_runtime_directory(node), ignore_errors=True)

    def _find_nodes(self, role: str) -> list[Node]:
        node_count = len(list(self.directory.glob(f"{role}-*/")))
        return [Node(self.directory, f"{role}-{index}") for index in range(node_count)]


@contextlib.contextmanager
def create_cluster() -> Iterator[Cluster]:
    """Yields a cluster that is not started. On exit, removes it and checks its logs."""
    parent = os.environ.get("FENCEVOL_TEST_DIRECTORY", "/var/tmp")
    root = Path(tempfile.mkdtemp(prefix="fencevol-test-", dir=parent))
    cluster = Cluster(root)
    # Runs at the end of its input, so the cluster is removed even if this process is killed.
    script = 'read -r _; "$0" cluster destroy --dir "$1" >/dev/null 2>&1; rm -rf "$2"'
    with subprocess.Popen(
        ["sh", "-c", script, FENCEVOL, cluster.directory, root],
        stdin=subprocess.PIPE,
        start_new_session=True,
    ):
        try:
            yield cluster
        finally:
            cluster.kill_nodes()
            cluster.check_logs()
