"""Nodes whose views have other addresses for the monitors find them."""

import itertools
import shutil

import pytest

from harness import wait_until
from scenario import create_scenario, find_node_status
from test_old_disks import copy_disks, exchange_disks, start_nodes
from verifying_load import run_load


def propose_move(scenario, new_address):
    """Returns the leader if its disk has `new_address`. The follower's disk then stays stalled."""
    status = scenario.wait_for_status(lambda status: status["quorum"], "there is a leader")
    nodes = {find_node_status(status, node)["state"]: node for node in scenario.monitors[1:]}
    if nodes.keys() != {"leader", "follower"}:
        return None
    scenario.stall_disks(nodes["follower"])
    scenario.cluster.try_cli("config", "apply", "--timeout", "1s")
    state_path = scenario.get_data_directory(nodes["leader"]) / "monitor.state"
    if new_address.encode() in state_path.read_bytes():
        return nodes["leader"]
    scenario.shim.set_faults(nodes["follower"].name)  # Another proposal came first.
    return None


def test_two_monitors_form_a_quorum_despite_an_uncommitted_move(unstarted_cluster):
    cluster = unstarted_cluster
    with create_scenario(cluster, 1) as scenario:
        scenario.start_cluster()
        moved, *others = scenario.monitors
        address = cluster.read_node_config(moved)["address"]
        new_address = cluster.make_unused_address(moved)
        cluster.wait_for_health("redundant")
        scenario.kill_nodes(moved)
        cluster.replace_config_text(address, new_address)
        leader = wait_until(lambda: propose_move(scenario, new_address), "the move is accepted")
        scenario.kill_nodes(*others)
        cluster.replace_config_text(new_address, address)
        scenario.start_nodes(leader, moved)
        scenario.wait_for_status(
            lambda status: status["quorum"] and all(host["has_lease"] for host in status["hosts"]),
            "two monitors have a quorum, and renew the leases",
        )
        scenario.heal_faults()
        cluster.run_cli("wait")
        assert "changes applied: 0" in cluster.run_cli("config", "apply")


def test_host_finds_monitors_that_are_restored_at_their_first_addresses(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    running_host, restarted_host = cluster.hosts
    first_config = cluster.config_path.read_text()
    copy_disks(cluster.monitors)
    for monitor in cluster.monitors:
        monitor.stop_process()
        wait_until(lambda: cluster.get_status()["quorum"], "the other monitors have a quorum")
        address = cluster.read_node_config(monitor)["address"]
        cluster.replace_config_text(address, cluster.make_unused_address(monitor))
        cluster.run_cli("config", "apply")
        monitor.start_process()
        cluster.wait_for_health("redundant")

    # Its view would otherwise expose the disks as old, so that the monitors wait for `force`.
    running_host.pause_process()
    cluster.cut_power([node for node in cluster.nodes if node.name != running_host.name])
    exchange_disks(cluster, cluster.monitors)
    cluster.config_path.write_text(first_config)
    start_nodes([*cluster.monitors, *cluster.targets, restarted_host])

    def has_lease(host):
        return find_node_status(cluster.get_status(), host).get("has_lease")

    wait_until(lambda: has_lease(restarted_host), "the cold start has ended")
    running_host.resume_process()
    wait_until(lambda: has_lease(running_host), f"{running_host.name} has found the monitors")


def test_restored_monitors_find_a_host_that_knows_none_of_their_addresses(cluster):
    host = cluster.hosts[0]
    cluster.cut_power(cluster.nodes)
    start_nodes([node for node in cluster.nodes if node.name != host.name])
    config = cluster.config_path.read_text()
    for monitor in cluster.monitors:
        address = cluster.read_node_config(monitor)["address"]
        cluster.replace_config_text(address, cluster.make_unused_address(monitor))
    host.start_process()
    cluster.config_path.write_text(config)
    cluster.run_cli("wait")


@pytest.mark.parametrize("killed_role", ["monitor", "target", "host"])
def test_monitor_is_replaced_in_two_pairs_with_a_kill_at_each_step(unstarted_cluster, killed_role):
    """Of five monitors, two can be down."""
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2)
    cluster.reopen_cluster("--monitors", 5)
    replaced, *others = cluster.monitors
    nodes = {"monitor": others, "target": cluster.targets, "host": cluster.hosts}[killed_role]
    killed_nodes = itertools.cycle(nodes)
    address = cluster.read_node_config(replaced)["address"]

    with run_load(cluster, uses_attachments=killed_role == "host") as load:

        def kill_and_start_node():
            node = next(killed_nodes)
            node.kill_process()
            if killed_role != "host":
                load.wait_for_writes()
            node.start_process()
            cluster.wait_for_health("redundant")
            load.wait_for_writes()

        cluster.cut_power([replaced])
        shutil.rmtree(replaced.directory / "data")
        kill_and_start_node()
        cluster.replace_config_text(address, cluster.make_unused_address(replaced))
        assert f"changed from {address}" in cluster.run_cli("config", "apply")
        kill_and_start_node()
        replaced.start_process()
        kill_and_start_node()
        cluster.run_cli("wait")
        for monitor in others[:2]:
            monitor.kill_process()
        load.wait_for_writes()
        start_nodes(others[:2])
        print(f"longest stall: {load.take_longest_write_time():.2f} s")
