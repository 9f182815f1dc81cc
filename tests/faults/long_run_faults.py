"""The random faults and operator actions of a long run on one machine."""

import json
import math
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from fleet import SHARED_DISK, ClientPlan
from harness import Node
from history import HostInterval
from long_run_outages import OutageInjector
from proxy import Conditions
from scenario import Scenario


class FaultInjector:
    """Each episode has up to four overlapping faults. Most start with a healthy cluster."""

    def __init__(self, scenario: Scenario, plans: Sequence[ClientPlan], seed: int) -> None:
        self.fault_counts: Counter[str] = Counter()
        # The sum over all processes of the targets, as of the last recovery of each.
        self.compaction_pass_count = 0
        self._scenario = scenario
        self._random = random.Random(seed)
        self._clients = {plan.start_client(scenario.load): plan for plan in plans}
        self.outages = OutageInjector(scenario, self._random, self._cut_all_power, self._draw_hosts)
        self._servers = scenario.monitors + scenario.targets
        self._old_disks: dict[str, Path] = {}
        self._pass_counts: dict[int | None, int] = {}
        self._is_drained = False
        # A node reaches a moved peer directly until its own restart, so cuts are incomplete.
        self._are_proxies_bypassed = False
        self._is_healthy = False
        self._pending_actions: list[Callable[[], None]] = []

    def run_episode(self) -> None:
        scenario = self._scenario
        if self._is_healthy and self._random.random() < 0.6:
            self._run_action(self._draw_operator_action())
        for _ in range(self._random.randint(1, 4)):
            self._run_action(self._draw_fault())
            time.sleep(self._random.choice([0, 0.05, 0.5, 1, 2.5, 2.5]))
        scenario.check_no_node_exited()
        scenario.heal_faults()
        for silence in scenario.history.silences:
            silence.end = min(silence.end, time.monotonic())
        self._is_healthy = False
        # Otherwise the next faults hit the recovery.
        if self._is_drained or self._are_proxies_bypassed or self._random.random() < 0.7:
            self.wait_for_recovery()
        time.sleep(self._random.choice([0, 0.2, 1]))

    def wait_for_recovery(self) -> None:
        scenario = self._scenario
        if self._is_drained:
            for target in scenario.targets:
                scenario.retry_command("target", "undrain", target.name)
            self._is_drained = False
        scenario.wait_for_recovery()
        if self._are_proxies_bypassed:
            self._restart_all_nodes_cleanly()
        scenario.record_fault("recovered")
        self._is_healthy = True
        now = time.monotonic()
        scenario.history.recoveries.append(HostInterval("cluster", now, now))
        for cause in scenario.history.fence_causes:
            cause.end = min(cause.end, now)
        scenario.network.heal_links()
        stalls = scenario.network.stalls
        scenario.history.proxy_stalls = [HostInterval("proxy", *stall) for stall in stalls]
        statistics = json.loads(scenario.retry_command("statistics"))
        for target, entry in zip(scenario.targets, statistics):
            self._pass_counts[target.get_pid()] = entry["counters"]["store.compaction_pass"]
        self.compaction_pass_count = sum(self._pass_counts.values())

    def list_operator_actions(self) -> list[Callable[[], None]]:
        """Each needs a healthy cluster."""
        return [
            self._erase_disk, self._restore_old_disk, self._replace_machine, self._drain_target,
            self._restart_hosts_cleanly, self._fence_hosts, self._require_two_copies,
        ]

    def _restart_all_nodes_cleanly(self) -> None:
        scenario = self._scenario
        scenario.stop_hosts(*scenario.hosts)
        scenario.stop_servers(*scenario.targets, *scenario.monitors)
        scenario.heal_faults()
        scenario.wait_for_recovery()
        self._are_proxies_bypassed = False

    def _run_action(self, action: Callable[[], None]) -> None:
        self.fault_counts[action.__name__.strip("_")] += 1
        action()

    def _draw_operator_action(self) -> Callable[[], None]:
        """Draws without replacement, so that a run of a few minutes has each action."""
        if not self._pending_actions:
            disk_faults = [self._erase_disk, self._restore_old_disk]
            self._pending_actions = self.list_operator_actions() + disk_faults
            self._pending_actions += self.outages.list_outages()
            self._random.shuffle(self._pending_actions)
        return self._pending_actions.pop()

    def _draw_fault(self) -> Callable[[], None]:
        weights = {
            self._kill_nodes: 8, self._restart_nodes: 8, self._pause_nodes: 10,
            self._cut_power: 8, self._cut_all_power: 1, self._partition_nodes: 8,
            self._cut_links_one_way: 8, self._cut_all_hosts: 3, self._delay_disks: 4,
            self._reset_connections: 4, self._degrade_links: 2, self._stop_servers: 3,
            self._replace_clients: 5,
        }
        return self._random.choices(list(weights), list(weights.values()))[0]

    def _draw_hosts(self, is_silence: bool = False) -> list[Node]:
        """Returns a minority of the hosts, which may be fenced."""
        hosts = self._scenario.hosts
        count = min(self._random.choice([1, 1, 2, 4, 12]), (len(hosts) - 1) // 2)
        return self._allow_fences(self._random.sample(hosts, count), is_silence)

    def _allow_fences(self, hosts: list[Node], is_silence: bool = False) -> list[Node]:
        """A silence lasts until the end of the episode, any other cause until the next recovery."""
        history = self._scenario.history
        causes = [HostInterval(host.name, time.monotonic(), math.inf) for host in hosts]
        (history.silences if is_silence else history.fence_causes).extend(causes)
        return hosts

    def _allow_fences_if_cut_is_incomplete(self) -> None:
        """After a move, a cut of all hosts from that server affects only the restarted ones."""
        if self._are_proxies_bypassed:
            self._allow_fences(self._scenario.hosts, is_silence=True)

    def _draw_servers(self) -> list[Node]:
        groups = [self._scenario.targets, self._scenario.monitors, self._servers]
        if self._random.random() < 0.25:
            return list(self._random.choice(groups))
        return self._random.sample(self._servers, self._random.choice([1, 1, 1, 2]))

    def _draw_nodes(self, is_silence: bool = False) -> list[Node]:
        draw = self._random.random()
        return (self._draw_servers() if draw < 0.65 else []) + (
            self._draw_hosts(is_silence) if draw > 0.45 else []
        )

    def _declare_lost_quorum(self) -> None:
        monitors = self._scenario.monitors
        if sum(map(self._scenario.is_responsive, monitors)) <= len(monitors) // 2:
            self._scenario.expect_no_service(*self._scenario.hosts)

    def _kill_nodes(self) -> None:
        self._scenario.kill_nodes(*select_running(self._draw_nodes()))
        self._declare_lost_quorum()

    def _restart_nodes(self) -> None:
        nodes = self._draw_nodes()
        self._scenario.kill_nodes(*select_running(nodes))
        self._scenario.end_isolations()
        self._scenario.start_nodes(*nodes)

    def _pause_nodes(self) -> None:
        nodes = self._draw_nodes(is_silence=True)
        self._scenario.pause_nodes(*filter(self._scenario.is_responsive, nodes))
        self._declare_lost_quorum()

    def _cut_power(self) -> None:
        self._scenario.cut_power(*select_running(self._draw_servers()))
        self._declare_lost_quorum()

    def _cut_all_power(self) -> None:
        scenario = self._scenario
        self._allow_fences(scenario.hosts)
        scenario.stall_disks(*self._servers)
        scenario.kill_nodes(*select_running(scenario.hosts))
        scenario.cut_power(*select_running(self._servers))
        scenario.load.kill_clients()
        for node in scenario.nodes:
            scenario.lose_volatile_state(node)
        self._clients = {plan.start_client(scenario.load): plan for plan in self._clients.values()}

    def _partition_nodes(self) -> None:
        scenario, nodes = self._scenario, self._draw_nodes(is_silence=True)
        has_majority = sum(monitor in nodes for monitor in scenario.monitors) >= 2
        isolated_hosts = [host for host in scenario.hosts if (host in nodes) != has_majority]
        if len(isolated_hosts) < len(scenario.hosts):
            self._allow_fences(isolated_hosts, is_silence=True)
        self._allow_fences_if_cut_is_incomplete()
        scenario.partition_nodes(nodes)
        if not self._are_proxies_bypassed:
            scenario.expect_no_service(*isolated_hosts)

    def _cut_links_one_way(self) -> None:
        sides = [self._draw_nodes(is_silence=True), self._draw_servers()]
        self._random.shuffle(sides)
        self._scenario.cut_links(*sides)

    def _cut_all_hosts(self) -> None:
        self._allow_fences_if_cut_is_incomplete()
        sides = [self._scenario.hosts, self._draw_servers()]
        self._random.shuffle(sides)
        self._scenario.cut_links(*sides)

    def _delay_disks(self) -> None:
        servers, delay_ms = self._draw_servers(), self._random.choice([5, 100, 1000])
        self._scenario.record_fault(f"delay disk by {delay_ms} ms", servers)
        for node in servers:
            self._scenario.shim.set_faults(node.name, disk_delay_ms=delay_ms)

    def _reset_connections(self) -> None:
        nodes = self._draw_servers() + self._random.sample(self._scenario.hosts, 2)
        self._scenario.record_fault("reset", nodes)
        for node in nodes:
            self._scenario.network.reset_connections(node.name)

    def _degrade_links(self) -> None:
        self._scenario.record_fault("delay and lose packets")
        self._scenario.network.set_conditions(Conditions(delay=0.01, loss_probability=0.01))

    def _stop_servers(self) -> None:
        self._scenario.stop_servers(*filter(self._scenario.is_responsive, self._draw_servers()))
        self._declare_lost_quorum()

    def _replace_clients(self) -> None:
        """Kills clients with a request in flight, and restarts each on a random host of its own."""
        names = self._random.sample(list(self._clients), 6)
        self._scenario.record_fault(f"replace {' '.join(names)}")
        self._scenario.load.kill_clients(*names)
        for plan in [self._clients.pop(name) for name in names]:
            hosts = self._random.sample(plan.hosts, len(plan.hosts))
            new_plan = ClientPlan(plan.disk, hosts, plan.options)
            self._clients[new_plan.start_client(self._scenario.load)] = new_plan

    def _remove_redundant_server(self, node: Node) -> bool:
        """Stops `node`, and returns whether the other servers have all of its data."""
        scenario = self._scenario
        self._random.choice([scenario.kill_nodes, scenario.cut_power])(node)
        status = scenario.wait_for_status(lambda status: status["quorum"], "there is a quorum")
        return all(shard["in_sync"] != [node.name] for shard in status["shards"])

    def _draw_server(self) -> Node:
        return self._random.choice(self._scenario.targets * 2 + self._scenario.monitors)

    def _erase_disk(self) -> None:
        if self._remove_redundant_server(node := self._draw_server()):
            self._save_old_disk(node)
            self._scenario.replace_disk(node)
        self._scenario.start_nodes(node)

    def _restore_old_disk(self) -> None:
        nodes = [node for node in self._servers if node.name in self._old_disks]
        if not nodes:
            return self._erase_disk()
        if self._remove_redundant_server(node := self._random.choice(nodes)):
            self._scenario.replace_disk(node, self._old_disks[node.name])
        self._scenario.start_nodes(node)

    def _save_old_disk(self, node: Node) -> None:
        path = self._old_disks[node.name] = self._scenario.root / f"data-old-{node.name}"
        shutil.copytree(self._scenario.get_data_directory(node), path, dirs_exist_ok=True)

    def _replace_machine(self) -> None:
        """Follows docs/guide/maintenance.md for an empty machine at a new address."""
        scenario, cluster = self._scenario, self._scenario.cluster
        if self._remove_redundant_server(node := self._draw_server()):
            self._are_proxies_bypassed = True
            scenario.lose_volatile_state(node)
            scenario.replace_disk(node)
            scenario.record_fault("move", [node])
            address = cluster.read_node_config(node)["address"]
            cluster.replace_config_text(address, cluster.make_unused_address(node))
            scenario.retry_command("config", "apply")
        scenario.start_nodes(node)

    def _drain_target(self) -> None:
        target = self._random.choice(self._scenario.targets)
        self._scenario.record_fault("drain", [target])
        self._is_drained = True
        self._scenario.retry_command("target", "drain", target.name)

    def _restart_hosts_cleanly(self) -> None:
        scenario = self._scenario
        other_host, *hosts = self._random.sample(scenario.hosts, 2 + len(scenario.hosts) // 16)
        scenario.stop_hosts(*hosts)
        if self._random.random() < 0.5:
            # This open must make the stopped hosts' clients of that disk stale.
            scenario.load.read_disks([SHARED_DISK], other_host)
        scenario.start_nodes(*hosts)

    def _fence_hosts(self) -> None:
        for host in self._draw_hosts():
            self._scenario.fence_host(host)

    def _require_two_copies(self) -> None:
        """Loses one target after the other, and continues with the first."""
        scenario = self._scenario
        first, second = self._random.sample(scenario.targets, 2)
        scenario.set_min_copies(2)
        with scenario.lose_targets_in_turn(first, second):
            time.sleep(2)
        self.wait_for_recovery()
        scenario.set_min_copies(1)


def select_running(nodes: Sequence[Node]) -> list[Node]:
    return [node for node in nodes if node.get_pid() is not None]
