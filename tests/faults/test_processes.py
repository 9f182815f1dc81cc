"""Nodes that are killed, paused, restarted or starved of CPU time."""

import contextlib
import os
import socket
import subprocess
import threading
import time

import pytest

from attached_client import AttachedClient
from attachments import remove_crash_log
from checker import check_history
from harness import MIB, wait_until
from history import DISCONNECTED, REFUSED, SINGLE_WRITER_PREFIX, SUCCESS
from load import DiskLayout
from proxy import find_address
from scenario import find_node_status


def test_no_fault(scenario):
    scenario.run_load(3)
    history = scenario.check_promises()
    assert {session.host for session in history.sessions if session.disk == "migrating"} == {
        host.name for host in scenario.hosts
    }


@pytest.mark.parametrize("duration", [5, 60])
@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes"])
def test_monitor_majority_lost(scenario, fault, duration):
    leader = scenario.find_leader()
    getattr(scenario, fault)(leader, next(n for n in scenario.monitors if n is not leader))
    scenario.expect_no_service(*scenario.hosts)
    time.sleep(duration)
    scenario.check_promises()


@pytest.mark.parametrize("fault", ["pause_nodes", "stall_disks", "kill_nodes"])
def test_both_targets_unavailable_for_60_s(scenario, fault):
    getattr(scenario, fault)(*scenario.targets)
    time.sleep(60)
    scenario.check_promises()


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes", "cut_power"])
def test_each_monitor_and_target_fails_in_turn(scenario, fault):
    for node in scenario.targets + scenario.monitors:
        getattr(scenario, fault)(node)
        scenario.run_load(1)
        scenario.heal_faults()
        scenario.wait_for_recovery()
    scenario.check_promises()


def test_host_restarts_quicker_than_any_timeout(scenario):
    for host in scenario.hosts * 2:
        scenario.kill_nodes(host)
        scenario.start_nodes(host)
        scenario.wait_for_fence(host)
        scenario.run_load(1)
    scenario.check_promises(may_fence=scenario.hosts)


@pytest.mark.parametrize("has_crash_log", [True, False])
def test_checker_rejects_a_stale_attachment_after_a_crash(unstarted_scenario, has_crash_log):
    """The removal of the log stands for a defect, so the history does not record it."""
    scenario, host = unstarted_scenario, unstarted_scenario.hosts[1]
    scenario.start_cluster(settings=["host.dirty_timeout=1h", "idle_fence_timeout=1h"])
    disk = DiskLayout(SINGLE_WRITER_PREFIX, 4, 32)
    scenario.disks = [disk]
    scenario.cluster.run_cli("disk", "create", disk.name, "--size", disk.extent_count * MIB)
    sockets = {host.name: str(host.socket_path)}
    client = AttachedClient(scenario.load.directory, "vm", disk.name, sockets)
    client.start_session(host.name)
    assert client.attach_by_force() == client.write_cells(0, 2, is_fua=True) == SUCCESS
    if has_crash_log:
        assert client.write_cells(0, 2) == SUCCESS
    scenario.kill_nodes(host)
    if not has_crash_log:
        remove_crash_log(scenario.cluster, host)
    scenario.start_nodes(host)
    assert client.read_cells(0, 2) == DISCONNECTED
    assert client.read_cells(0, 2) == (SUCCESS if has_crash_log else REFUSED)
    history = scenario.finish_history()
    assert history.drained_fences == (history.fences if has_crash_log else []) and history.fences
    promises = {violation.promise for violation in check_history(history)}
    assert promises == (set() if has_crash_log else {"availability"})


@pytest.mark.parametrize("is_connected", [True, False], ids=["idle", "disconnected"])
def test_client_that_lost_a_write_is_refused(unstarted_scenario, is_connected):
    scenario = unstarted_scenario
    scenario.start_cluster(settings=["host.dirty_timeout=1h"])
    host = scenario.hosts[1]
    client = scenario.create_client(scenario.shared_disk.name, host)
    assert client.write_cells(0, 2, is_fua=True) == SUCCESS
    scenario.pause_nodes(*scenario.targets)
    assert client.write_cells(0, 2) == SUCCESS
    if not is_connected:
        client.handle = None
        time.sleep(0.2)
    scenario.kill_nodes(host, *scenario.targets)
    scenario.heal_faults()
    scenario.wait_for_fence(host)
    scenario.wait_for_recovery()
    assert client.flush_disk() != SUCCESS
    assert client.flush_disk() == REFUSED
    scenario.check_promises(may_fence=[host])


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_UNIX], ids=["tcp", "unix"])
def test_restart_while_the_old_listening_socket_still_exists(scenario, family):
    """The kernel can keep it for a moment after the process has gone."""
    host = scenario.hosts[0]
    scenario.load.kill_clients()
    scenario.stop_hosts(host)
    tcp_address = find_address(scenario.cluster.config_path, host.name)
    address = tcp_address if family == socket.AF_INET else str(host.socket_path)

    def create_listener():
        with contextlib.suppress(OSError):
            return socket.create_server(address, family=family)

    threading.Timer(1, wait_until(create_listener, f"{address} is free").close).start()
    scenario.start_nodes(host)
    scenario.check_promises()


def test_operator_fences_running_hosts(scenario):
    for host in scenario.hosts * 2:
        scenario.fence_host(host)
        scenario.run_load(1)
    scenario.check_promises(may_fence=scenario.hosts)


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes"])
@pytest.mark.parametrize("other_name", [None, "host-1", "target-0", "target-1", "leader"])
def test_host_fails_with(scenario, fault, other_name):
    nodes = {node.name: node for node in scenario.nodes} | {"leader": scenario.find_leader()}
    failed_nodes = [scenario.hosts[0], *([nodes[other_name]] if other_name else [])]
    getattr(scenario, fault)(*failed_nodes)
    name = scenario.load.start_client(scenario.private_disks[0], [scenario.hosts[2]])
    scenario.load.wait_for_progress([name])
    time.sleep(1)
    scenario.check_promises(may_fence=failed_nodes)


def test_clean_host_restart_loses_nothing(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    scenario.start_load(shares_disks=False)
    for host in scenario.hosts * 2:
        scenario.stop_hosts(host)
        scenario.start_nodes(host)
        scenario.run_load(0.3)
    history = scenario.check_promises()
    assert any(r.result == DISCONNECTED for s in history.sessions for r in s.requests)


def test_clean_restart_of_monitors_and_targets(scenario):
    for node in scenario.targets + scenario.monitors:
        scenario.stop_servers(node)
        scenario.run_load(0.3)
        scenario.start_nodes(node)
        scenario.wait_for_recovery()
    scenario.check_promises()


@pytest.mark.parametrize("victim_name", ["target-0", "leader"])
def test_crash_during_journal_replay(scenario, victim_name):
    victim = scenario.find_leader() if victim_name == "leader" else scenario.targets[0]
    host = scenario.hosts[0]
    # A slow disk keeps the host in the state `fencing` for long enough to be observed.
    for target in scenario.targets:
        scenario.shim.set_faults(target.name, disk_delay_ms=200)
    scenario.kill_nodes(host)
    scenario.wait_for_state(host, "fencing")
    time.sleep(0.25)
    scenario.kill_nodes(victim)
    scenario.wait_for_fence(host)
    scenario.check_promises(may_fence=[host])


@pytest.mark.parametrize("victim_index", [0, 1], ids=["source", "joiner"])
@pytest.mark.parametrize("fault", ["kill_nodes", "cut_power"])
def test_crash_during_resync(scenario, fault, victim_index):
    joiner = scenario.targets[1]
    scenario.kill_nodes(joiner)
    scenario.run_load(2)
    scenario.shim.set_faults(joiner.name, disk_delay_ms=60)
    scenario.start_nodes(joiner)
    scenario.wait_for_status(
        lambda status: find_node_status(status, joiner)["resync_copied_bytes"] > 0,
        "the resync has started",
    )
    getattr(scenario, fault)(scenario.targets[victim_index])
    time.sleep(1)
    scenario.check_promises()


@pytest.mark.parametrize("victim_index", [0, 1], ids=["old_primary", "new_primary"])
def test_crash_during_fail_back(scenario, victim_index):
    returning = scenario.targets[1]

    def count_primary_shards(status):
        return sum(shard["primary"] == returning.name for shard in status["shards"])

    scenario.kill_nodes(returning)
    scenario.wait_for_status(lambda status: count_primary_shards(status) == 0, "it has failed over")
    scenario.start_nodes(returning)
    scenario.wait_for_status(count_primary_shards, "the first shard has been handed back")
    scenario.kill_nodes(scenario.targets[victim_index])
    scenario.run_load(1)
    scenario.check_promises()


def test_every_process_is_killed_at_once(scenario):
    for _ in range(2):
        scenario.kill_nodes(*scenario.nodes)
        scenario.heal_faults()
        scenario.wait_for_recovery()
        scenario.run_load(1)
    scenario.check_promises(may_fence=scenario.hosts)


@pytest.mark.parametrize("includes_hosts", [False, True], ids=["servers", "everything"])
def test_power_loss(scenario, includes_hosts):
    lost_hosts = scenario.hosts if includes_hosts else []
    for _ in range(2):
        scenario.cut_power(*scenario.monitors, *scenario.targets)
        scenario.kill_nodes(*lost_hosts)
        scenario.heal_faults()
        scenario.wait_for_recovery()
        scenario.run_load(1)
    scenario.check_promises(may_fence=lost_hosts)


def test_pause_of_500_ms_fences_nobody(scenario):
    for nodes in [*([node] for node in scenario.nodes), scenario.hosts, scenario.nodes]:
        scenario.pause_nodes(*nodes)
        time.sleep(0.5)
        scenario.heal_faults()
        scenario.run_load(0.3)
    scenario.check_promises()


def test_saturated_cpu_and_disk_fence_nobody(scenario):
    """One core runs every node, four busy loops, and a writer that syncs."""
    pinned = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    write_loop = f"dd if=/dev/zero of={scenario.root}/filler bs=4M count=16 oflag=direct,dsync"
    for node in scenario.nodes:
        command = ["taskset", "--all-tasks", "--pid", *pinned[1:], str(node.get_pid())]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    for disk in scenario.private_disks:
        scenario.load.start_client(disk, scenario.hosts, "--interval", "0")
    processes = [
        subprocess.Popen(["timeout", "10", *pinned, "sh", "-c", f"while :; do {body}; done"])
        for body in [":"] * 4 + [f"{write_loop} status=none"]
    ]
    for process in processes:
        process.wait()
    history = scenario.check_promises()
    assert {r.result for s in history.sessions for r in s.requests[:-1]} == {SUCCESS}


def test_wall_clock_jumps(scenario):
    for offset in [-86400, 86400]:
        for node in scenario.nodes:
            scenario.shim.set_faults(node.name, wall_clock_offset_seconds=offset)
            scenario.run_load(0.2)
    scenario.check_promises()
