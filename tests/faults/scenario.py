"""A local cluster under a recorded load, with the means to inject faults and check the outcome."""

import contextlib
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

from checker import check_history
from client import Client
from harness import FENCEVOL, MIB, Cluster, Node, get_thread_states, run_command, wait_until
from history import NO_SPACE, SUCCESS, History, HostInterval
from load import DiskLayout, Load
from network import Network
from observer import Observer
from shim import STALL_DELAY_MS, FaultShim

HOST_COUNT = 3
LEASE_TIMEOUT = 1.0


class Scenario:
    """Each host has a client on a private disk and one on a shared disk. One client migrates."""

    def __init__(self, cluster: Cluster, host_count: int, output_directory: Path) -> None:
        self.cluster = cluster
        self.root = cluster.directory.parent
        self.monitors = [Node(cluster.directory, f"monitor-{index}") for index in range(3)]
        self.targets = [Node(cluster.directory, f"target-{index}") for index in range(2)]
        self.hosts = [Node(cluster.directory, f"host-{index}") for index in range(host_count)]
        self.nodes = self.monitors + self.targets + self.hosts
        self.private_disks = [DiskLayout(f"private-{index}", 16, 96) for index in range(HOST_COUNT)]
        self.shared_disk = DiskLayout("shared", 8, 32)
        self.migrating_disk = DiskLayout("migrating", 8, 32)
        self.disks = [*self.private_disks, self.shared_disk, self.migrating_disk]
        self.private_clients: list[str] = []
        self.load = Load(output_directory / "history")
        self.history = History()
        self.observer = Observer(cluster.config_path, self.history)
        self.shim = FaultShim(self.root / "faults", [node.name for node in self.nodes])
        self.timeline: list[str] = []
        self._network: Network | None = None
        self._open_isolations: dict[str, float] = {}
        self._paused_nodes: list[Node] = []
        self._stopped_nodes: set[Node] = set()
        for node in self.monitors + self.targets:
            self.shim.reset_undo_file(node.name)

    @property
    def network(self) -> Network:
        assert self._network is not None, "start_cluster was called without has_proxies"
        return self._network

    def start_cluster(
        self,
        has_proxies: bool = False,
        volume_size: str = "8T",
        store_size: str = "64M",
        settings: Sequence[str] = (),
    ) -> None:
        # Both caches are smaller than the working set, so that reads reach the disks.
        settings = ["host.cache_size=4M", "target.cache_size=1M", *settings]
        self.start_nodes_of_new_cluster(has_proxies, volume_size, store_size, settings)
        for disk in self.disks:
            # Shared, so that only fencing stops the clients of a lost host.
            size = disk.extent_count * MIB
            self.cluster.run_cli("disk", "create", disk.name, "--size", size, "--shared")

    def start_nodes_of_new_cluster(
        self, has_proxies: bool, volume_size: str, store_size: str, settings: Sequence[str]
    ) -> None:
        if has_proxies:
            links = itertools.product(self.nodes, self.monitors + self.targets)
            names = [(source.name, peer.name) for source, peer in links if source is not peer]
            self._network = Network(names, self.cluster.config_path)
            settings = [*settings, *self._network.settings]
        with mock.patch.dict(os.environ, self.shim.environment):
            self.cluster.start_cluster(len(self.hosts), volume_size, store_size, settings)
        self.observer.poll_status()
        self.observer.start_polling()

    def start_load(self, shares_disks: bool = True) -> None:
        for index, host in enumerate(self.hosts):
            hosts = self.hosts[index:] + self.hosts[:index]
            self.private_clients.append(self.load.start_client(self.private_disks[index], hosts))
            if shares_disks:
                self.load.start_client(self.shared_disk, [host], "--hot-fraction", "0.6")
        if shares_disks:
            self.load.start_client(self.migrating_disk, self.hosts, "--migration-period", "60")
        self.run_load(1)

    def run_load(self, duration: float) -> None:
        """Every client must make progress before and after `duration`."""
        self.load.wait_for_progress()
        time.sleep(duration)
        self.load.wait_for_progress()

    def record_fault(self, action: str, nodes: Iterable[Node] = ()) -> None:
        names = " ".join(node.name for node in nodes)
        wall_time = time.strftime("%H:%M:%S") + f"{time.time() % 1:.3f}"[1:]
        self.timeline.append(f"{time.monotonic():.3f} ({wall_time}) {action} {names}")

    def kill_nodes(self, *nodes: Node) -> None:
        self.record_fault("kill", nodes)
        self._stopped_nodes.update(nodes)
        if len(nodes) > 1:
            # Otherwise a node could react to the closed connections of one that is killed earlier.
            for pid in [node.send_signal(signal.SIGSTOP) for node in nodes]:
                wait_until(lambda: "T" in get_thread_states(pid), f"process {pid} has paused")
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            wait_until(lambda: node.get_pid() is None, f"{node.name} has exited")
        self._paused_nodes = [node for node in self._paused_nodes if node not in nodes]

    def pause_nodes(self, *nodes: Node) -> None:
        self.record_fault("pause", nodes)
        self._paused_nodes += nodes
        for node in nodes:
            node.pause_process()

    def cut_power(self, *nodes: Node) -> None:
        """Drops the disk requests in progress, unsynced writes, and the runtime directory."""
        assert not set(nodes) & set(self.hosts), "a host's clients would lose power too"
        self.stall_disks(*nodes)
        time.sleep(0.02)
        self.kill_nodes(*nodes)
        for node in nodes:
            self.lose_volatile_state(node)

    def lose_volatile_state(self, node: Node) -> None:
        """Has the effect of a reboot on the files of a node that is not running."""
        shutil.rmtree(self.cluster.get_runtime_directory(node), ignore_errors=True)
        if node not in self.hosts:
            file_name = "store" if node in self.targets else "monitor.state"
            self.shim.drop_unsynced_writes(node.name, self.get_data_directory(node) / file_name)
        self.shim.set_faults(node.name)

    def replace_disk(self, node: Node, source: Path | None = None) -> None:
        """Gives a node that is not running a copy of the directory `source`, or an empty one."""
        self.record_fault("old disk" if source else "empty disk", [node])
        directory = self.get_data_directory(node)
        shutil.rmtree(directory)
        if source:
            shutil.copytree(source, directory)
        else:
            directory.mkdir()
        self.shim.reset_undo_file(node.name)

    def is_responsive(self, node: Node) -> bool:
        return node.get_pid() is not None and node not in self._paused_nodes

    def check_no_node_exited(self) -> None:
        """Fails if a node is missing that was neither killed nor stopped."""
        names = [n.name for n in self.nodes if n not in self._stopped_nodes and not n.get_pid()]
        assert not names, f"{names} exited without a fault"

    def stall_disks(self, *nodes: Node) -> None:
        self.record_fault("stall disk", nodes)
        for node in nodes:
            self.shim.set_faults(node.name, disk_delay_ms=STALL_DELAY_MS)

    def start_nodes(self, *nodes: Node) -> None:
        """Starts the nodes at the same time. They may still wait for others afterwards."""
        self.record_fault("start", nodes)
        self._stopped_nodes.difference_update(nodes)
        for period in self.history.stopped_periods:
            if any(node.name == period.host for node in nodes):
                period.end = min(period.end, time.monotonic())
        command = [str(FENCEVOL), "cluster", "start", "--dir", str(self.cluster.directory)]
        environment = os.environ | self.shim.environment
        for process in [subprocess.Popen([*command, node.name], env=environment) for node in nodes]:
            assert process.wait() == 0, f"{process.args!r} failed"

    def stop_servers(self, *nodes: Node) -> None:
        """Stops monitors and targets cleanly, except those that are paused."""
        self.record_fault("stop", nodes)
        self._stopped_nodes.update(nodes)
        for node in nodes:
            if node not in self._paused_nodes:
                node.stop_process()

    def stop_hosts(self, *hosts: Node) -> None:
        """Stops hosts cleanly. The observer must see that, or it would record a fence."""
        self.record_fault("stop", hosts)
        start = time.monotonic()
        for pid in [host.send_signal(signal.SIGTERM) for host in hosts]:
            wait_until(lambda: get_thread_states(pid) <= {"Z", "X"}, f"process {pid} has exited")
        self.history.shutdowns += [HostInterval(h.name, start, time.monotonic()) for h in hosts]
        self.wait_for_status(
            lambda status: all(find_node_status(status, n)["state"] == "stopped" for n in hosts),
            "the hosts are stopped",
        )
        now = time.monotonic()
        self.history.stopped_periods += [HostInterval(host.name, now, math.inf) for host in hosts]

    def fence_host(self, host: Node) -> None:
        self.record_fault("fence", [host])
        start = time.monotonic()
        self.cluster.run_cli("host", "fence", host.name)
        self.history.revocations.append(HostInterval(host.name, start, time.monotonic()))
        self.observer.poll_status()

    def retry_command(self, *arguments: str) -> str:
        """Repeats a command that the cluster refuses while it recovers, and returns its output."""
        command = [str(FENCEVOL), "--config", str(self.cluster.config_path), *arguments]

        def try_command() -> subprocess.CompletedProcess[str] | None:
            result = run_command(*command, check=False)
            if result.returncode != 0:
                self.record_fault(f"{' '.join(arguments)}: {result.stderr.strip()}")
                time.sleep(0.2)
            return result if result.returncode == 0 else None

        return wait_until(try_command, f"`{' '.join(arguments)}` has succeeded").stdout

    def set_min_copies(self, count: int) -> None:
        self.record_fault(f"min_copies {count}")
        text = self.cluster.config_path.read_text()
        lines = [line for line in text.split("\n") if not line.startswith("min_copies")]
        self.cluster.replace_config_text(text, "\n".join([f"min_copies = {count}", *lines]))
        self.retry_command("config", "apply", "--accept-data-loss")

    @contextlib.contextmanager
    def lose_targets_in_turn(self, first: Node, second: Node) -> Iterator[None]:
        """Yields while `second` is alone. With min_copies = 2, `first` has every saved write."""
        self.cut_power(first)
        start = time.monotonic()
        self.cluster.wait_for_exclusion(first)
        yield
        self.cut_power(second)
        self.history.single_copy_periods.append(HostInterval(first.name, start, time.monotonic()))
        self.replace_disk(second)
        self.start_nodes(first)
        self.wait_for_status(
            lambda status: "not in sync" in find_node_status(status, first)["waiting_reason"],
            f"{first.name} waits for {second.name}",
        )
        self.record_fault("force", [first])
        self.retry_command("force", first.name, "--accept-data-loss")
        self.start_nodes(second)

    def cut_links(self, senders: Sequence[Node], receivers: Sequence[Node]) -> None:
        self.record_fault(f"cut {' '.join(node.name for node in senders)} ->", receivers)
        self.network.cut_links([node.name for node in senders], [node.name for node in receivers])

    def partition_nodes(self, side: Sequence[Node], other_side: Sequence[Node] = ()) -> None:
        """Cuts both directions. The default `other_side` is every other node."""
        other_side = other_side or [node for node in self.nodes if node not in side]
        self.cut_links(side, other_side)
        self.cut_links(other_side, side)

    def expect_no_service(self, *hosts: Node) -> None:
        """Declares that `hosts` reach no monitor majority from now until heal_faults (P4)."""
        for host in hosts:
            self._open_isolations.setdefault(host.name, time.monotonic() + LEASE_TIMEOUT)

    def end_isolations(self) -> None:
        for name, start in self._open_isolations.items():
            if start < time.monotonic():
                self.history.isolations.append(HostInterval(name, start, time.monotonic()))
        self._open_isolations.clear()

    def heal_faults(self) -> None:
        """Ends every fault, and starts the nodes that are not running."""
        self.record_fault("heal")
        self.end_isolations()
        if self._network is not None:
            self._network.heal_links()
        for node in self.nodes:
            self.shim.set_faults(node.name)
        while self._paused_nodes:
            self._paused_nodes.pop().resume_process()
        self.start_nodes(*(node for node in self.nodes if node.get_pid() is None))

    def wait_for_status(self, predicate: Callable[[Any], object], description: str) -> Any:
        def poll_matching_status() -> Any:
            status = self.observer.poll_status()
            return status if status and predicate(status) else None

        return wait_until(poll_matching_status, description)

    def wait_for_state(self, node: Node, *states: str) -> Any:
        def has_state(status: Any) -> bool:
            return find_node_status(status, node)["state"] in states

        return self.wait_for_status(has_state, f"{node.name} is {' or '.join(states)}")

    def wait_for_fence(self, host: Node) -> None:
        wait_until(lambda: host.name in self.list_fenced_hosts(), f"{host.name} has been fenced")

    def wait_for_recovery(self) -> None:
        self.load.wait_for_progress()
        self.wait_for_status(is_healthy, "every node is healthy")

    def list_fenced_hosts(self) -> set[str]:
        return {fence.host for fence in self.history.fences}

    def find_leader(self) -> Node:
        status = self.wait_for_status(is_healthy, "every node is healthy")
        return next(n for n in self.monitors if find_node_status(status, n)["state"] == "leader")

    def finish_history(self) -> History:
        """Heals all faults, requires recovery, stops the load and reads everything back."""
        self.heal_faults()
        self.wait_for_recovery()
        self.run_load(0.5)
        self.read_everything_back()
        self.history.sessions = self.load.read_sessions()
        return self.history

    def read_everything_back(self) -> None:
        self.load.kill_clients()
        # With an empty cache, the host must read what the targets have.
        self.stop_hosts(self.hosts[0])
        self.start_nodes(self.hosts[0])
        self.load.read_disks(self.disks, self.hosts[0])
        self.wait_for_status(is_healthy, "every node is healthy")
        self.observer.stop_polling()
        self.observer.record_crash_drains(self.hosts)
        self.cluster.run_cli("check")

    def save_evidence(self, directory: Path) -> None:
        """Saves what a diagnosis needs besides the clients' files."""
        ignore = shutil.ignore_patterns("data*", "*.sock", "*.key")
        shutil.copytree(self.cluster.directory, directory / "cluster", ignore=ignore)
        (directory / "status.json").write_text(json.dumps(self.observer.poll_status(), indent=1))
        (directory / "timeline").write_text("\n".join(self.timeline) + "\n")
        self.load.kill_clients()
        self.observer.poll_status()
        self.observer.record_crash_drains(self.hosts)
        self.history.save_intervals(directory / "intervals.json")

    def check_promises(self, may_fence: Sequence[Node] = (), may_fill: bool = False) -> History:
        """Ends the scenario. Only the hosts in `may_fence` may have been fenced."""
        history = self.finish_history()
        violations = check_history(history)
        assert not violations, f"{len(violations)} violations:\n" + "\n".join(
            f"{violation.promise}: {violation.description}" for violation in violations[:10]
        )
        unexpected = self.list_fenced_hosts() - {host.name for host in may_fence}
        assert not unexpected, f"{unexpected} fenced without cause: {history.fences}"
        results = [request.result for session in history.sessions for request in session.requests]
        assert may_fill or NO_SPACE not in results
        self.record_fault(f"checked {len(results)} requests, {results.count(SUCCESS)} successful")
        return history

    def create_client(self, disk: str, host: Node) -> Client:
        """Returns a client in this process, whose requests are part of the history."""
        client = Client(self.load.directory, disk, disk, {host.name: str(host.socket_path)})
        client.start_session(host.name)
        return client

    def get_data_directory(self, node: Node) -> Path:
        return node.directory / "data"

    def stop_helpers(self) -> None:
        self.load.kill_clients()
        self.observer.stop_polling()
        if self._network is not None:
            self._network.stop_proxies()


def find_node_status(status: Any, node: Node) -> Any:
    entries = status["monitors"] + status["targets"] + status["hosts"]
    return next((entry for entry in entries if entry["name"] == node.name), {"state": "unknown"})


def is_healthy(status: Any) -> bool:
    return (
        status["quorum"]
        and any(monitor["state"] == "leader" for monitor in status["monitors"])
        and all(monitor["state"] in ("leader", "follower") for monitor in status["monitors"])
        and all(target["state"] == "in_sync" for target in status["targets"])
        and all(shard["is_serving"] for shard in status["shards"])
        and all(host["state"] == "active" and host["has_lease"] for host in status["hosts"])
    )


@contextlib.contextmanager
def create_scenario(
    cluster: Cluster, host_count: int = HOST_COUNT, output_directory: Path | None = None
) -> Iterator[Scenario]:
    scenario = Scenario(cluster, host_count, output_directory or cluster.directory.parent)
    try:
        yield scenario
    finally:
        scenario.stop_helpers()
