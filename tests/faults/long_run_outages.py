"""Outages of a long run in which files are old, late or lost, but every commit survives."""

import contextlib
import json
import random
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from harness import Node, wait_until
from history import HostInterval
from scenario import Scenario
from store_files import get_store_path


@dataclass
class OutageInjector:
    """No outage needs `force`, so every promise must hold. Each ends before the recovery."""

    scenario: Scenario
    generator: random.Random
    cut_all_power: Callable[[], None]
    # Returns hosts that may be fenced.
    draw_hosts: Callable[[], list[Node]]

    def list_outages(self) -> list[Callable[[], None]]:
        """Each needs a healthy cluster."""
        return [
            self._cut_power_of_degraded_pair, self._start_old_copy_of_only_target,
            self._start_old_disks_of_all_monitors, self._attach_store_late, self._unlink_store,
            self._lose_registry_of_crashed_hosts, self._lose_registry_of_running_host,
        ]

    def _cut_power_of_degraded_pair(self) -> None:
        scenario = self.scenario
        late_target = self.generator.choice(self._degrade_pair())
        self._cut_power_with(scenario.monitors + scenario.targets)
        scenario.expect_no_service(*scenario.hosts)
        self._start_nodes_except([late_target])
        self._hold_outage(f"waiting for {late_target.name} to compare logs")
        scenario.heal_faults()

    def _start_old_copy_of_only_target(self) -> None:
        target, peer = self._degrade_pair()
        time.sleep(self.generator.choice([0, 2]))
        self._copy_disks([target])
        self._commit_records()
        self._cut_power_with([target])
        with self._use_copied_disks([target]):
            is_cold_start = self.scenario.monitors[0].get_pid() is None
            self._start_nodes_except([] if is_cold_start else self.generator.choice([[], [peer]]))
            self._hold_outage("its disk is stale", "old copy")
        self.scenario.heal_faults()

    def _start_old_disks_of_all_monitors(self) -> None:
        """The old view may list the target with the only current copy as excluded."""
        scenario = self.scenario
        target, peer = self._draw_pair()
        self._copy_disks(scenario.monitors)
        scenario.heal_faults()
        # A fail-back would leave a newer epoch in the log of `target`, which exposes the old view.
        scenario.wait_for_state(peer, "in_sync")
        self._exclude_target(target)
        self._cut_power_with(scenario.monitors)
        scenario.expect_no_service(*scenario.hosts)
        with scenario.observer.ignore_views(), self._use_copied_disks(scenario.monitors):
            self._start_nodes_except([peer])
            time.sleep(self.generator.choice([0, 3]))
            self._start_nodes_except([])
            self._hold_outage("the monitors' disks are old", "the monitors' state is old")
        scenario.heal_faults()

    def _attach_store_late(self) -> None:
        target, _ = self._draw_pair()
        self._cut_power_with([target])
        path = get_store_path(target)
        self.scenario.record_fault("detach store", [target])
        detached_path = path.rename(target.directory / "data-detached")
        path.symlink_to(target.directory / "missing-device")
        self._start_nodes_except([])
        self._hold_outage("attach or mount it")
        self.scenario.record_fault("attach store", [target])
        detached_path.replace(path)

    def _unlink_store(self) -> None:
        target, _ = self._draw_pair()
        self.scenario.record_fault("unlink store", [target])
        get_store_path(target).unlink()
        time.sleep(self.generator.choice([0, 2]))
        self._start_nodes_except([target])
        wait_until(lambda: target.get_pid() is None, f"{target.name} has exited")
        self.scenario.replace_disk(target)
        self.scenario.start_nodes(target)

    def _lose_registry_of_crashed_hosts(self) -> None:
        """The clients keep running, unlike at a reboot."""
        scenario, hosts, start = self.scenario, self.draw_hosts(), time.monotonic()
        scenario.kill_nodes(*hosts)
        scenario.record_fault("lose runtime directory", hosts)
        for host in hosts:
            scenario.lose_volatile_state(host)
            loss = HostInterval(host.name, start, time.monotonic())
            scenario.history.registry_losses.append(loss)
        scenario.start_nodes(*hosts)

    def _lose_registry_of_running_host(self) -> None:
        """The clean stop writes the registry again, so its loss exempts no error."""
        scenario, host = self.scenario, self.generator.choice(self.scenario.hosts)
        scenario.record_fault("lose runtime directory", [host])
        scenario.lose_volatile_state(host)
        scenario.stop_hosts(host)
        scenario.start_nodes(host)

    def _commit_records(self) -> None:
        """Is quicker than a wait for the clients' flushes, so a copy of a disk stays recent."""
        self.scenario.cluster.run_cli("disk", "delete", self.scenario.cluster.create_disk())

    def _exclude_target(self, target: Node) -> None:
        self.generator.choice([self.scenario.kill_nodes, self.scenario.cut_power])(target)
        self.scenario.cluster.wait_for_exclusion(target)
        self._commit_records()

    def _degrade_pair(self) -> list[Node]:
        """Returns the only in-sync target, and its peer, which is down."""
        targets = self.generator.sample(self.scenario.targets, 2)
        self._exclude_target(targets[1])
        return targets

    def _draw_pair(self) -> list[Node]:
        """Like _degrade_pair, but leaves both targets in sync in half of the calls."""
        if self.generator.random() < 0.5:
            return self._degrade_pair()
        return self.generator.sample(self.scenario.targets, 2)

    def _cut_power_with(self, nodes: list[Node]) -> None:
        """Cuts the power of `nodes` only, of all servers, or of every machine."""
        scenario = self.scenario
        nodes = self.generator.choice([nodes, scenario.monitors + scenario.targets, scenario.nodes])
        if nodes is scenario.nodes:
            self.cut_all_power()
        else:
            scenario.cut_power(*filter(scenario.is_responsive, nodes))

    def _start_nodes_except(self, late_nodes: Sequence[Node]) -> None:
        nodes = [node for node in self.scenario.nodes if node not in late_nodes]
        self.scenario.start_nodes(*(node for node in nodes if node.get_pid() is None))

    def _hold_outage(self, *reasons: str) -> None:
        """Requires one of `reasons` in the status, and gives the clients time for requests."""
        self.scenario.wait_for_status(
            lambda status: any(reason in json.dumps(status) for reason in reasons),
            f"the status contains one of {reasons}",
        )
        time.sleep(2)

    def _copy_disks(self, nodes: Sequence[Node]) -> None:
        self.scenario.record_fault("copy disk", nodes)
        for node in nodes:
            node.pause_process()
        for node in nodes:
            shutil.copytree(self.scenario.get_data_directory(node), node.directory / "data-copy")
        for node in nodes:
            node.resume_process()

    @contextlib.contextmanager
    def _use_copied_disks(self, nodes: Sequence[Node]) -> Iterator[None]:
        """`nodes` are down before and after, when they have their current disks again."""
        scenario = self.scenario
        scenario.record_fault("old disk", nodes)
        for node in nodes:
            scenario.get_data_directory(node).rename(node.directory / "data-current")
            (node.directory / "data-copy").rename(scenario.get_data_directory(node))
        yield
        scenario.cut_power(*nodes)
        scenario.record_fault("current disk", nodes)
        for node in nodes:
            shutil.rmtree(scenario.get_data_directory(node))
            (node.directory / "data-current").rename(scenario.get_data_directory(node))
