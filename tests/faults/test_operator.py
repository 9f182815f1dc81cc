"""The procedures of docs/guide/troubleshooting.md for a node that waits."""

import shutil

from checker import check_history
from scenario import find_node_status


def wait_for_reason(scenario, node, text):
    def has_reason(status):
        reasons = [find_node_status(status, node), *status["shards"]]
        return any(text in entry["waiting_reason"] for entry in reasons)

    scenario.wait_for_status(has_reason, f"{node.name} waits with the reason '{text}'")


def force_node(scenario, node):
    scenario.record_fault("force", [node])
    scenario.cluster.run_cli("force", node.name, "--accept-data-loss")


def assert_only_data_loss(scenario):
    """Service returns. Saved writes are lost, and the checker must report that."""
    scenario.run_load(1)
    promises = {violation.promise for violation in check_history(scenario.finish_history())}
    assert "P1" in promises
    assert not promises & {"P3", "P7", "P8"}


def test_force_an_in_sync_target_whose_peer_is_lost(scenario):
    survivor, lost = scenario.targets
    scenario.cut_power(survivor, lost)
    shutil.rmtree(scenario.get_data_directory(lost))
    scenario.start_nodes(survivor)
    wait_for_reason(scenario, survivor, "to compare logs")
    force_node(scenario, survivor)
    scenario.run_load(1)
    scenario.check_promises()


def test_force_a_monitor_whose_peer_is_lost(scenario):
    scenario.cut_power(*scenario.monitors)
    shutil.rmtree(scenario.get_data_directory(scenario.monitors[2]))
    scenario.start_nodes(*scenario.monitors[:2])
    wait_for_reason(scenario, scenario.monitors[0], "needs the state of monitor-2")
    for monitor in scenario.monitors[:2]:
        force_node(scenario, monitor)
    scenario.run_load(1)
    scenario.check_promises()


def test_force_monitors_that_have_all_lost_their_disks(scenario):
    scenario.cut_power(*scenario.monitors)
    for monitor in scenario.monitors:
        shutil.rmtree(scenario.get_data_directory(monitor))
    scenario.start_nodes(*scenario.monitors)
    wait_for_reason(scenario, scenario.monitors[0], "intact disk")
    for monitor in scenario.monitors[:2]:
        force_node(scenario, monitor)
    scenario.run_load(1)
    scenario.check_promises()


def test_fence_the_host_that_an_unproven_target_waits_for(scenario):
    host, (survivor, peer) = scenario.hosts[0], scenario.targets
    scenario.cut_power(survivor, peer)
    shutil.rmtree(scenario.get_data_directory(peer))
    scenario.kill_nodes(host)
    scenario.start_nodes(survivor, peer)
    wait_for_reason(scenario, survivor, f"unproven until {host.name} reports or is fenced")
    scenario.fence_host(host)
    scenario.check_promises(may_fence=[host])


def test_only_in_sync_target_waits_for_no_host_after_a_reboot(scenario):
    host, (survivor, peer) = scenario.hosts[0], scenario.targets
    scenario.kill_nodes(peer)
    scenario.run_load(0.5)
    scenario.cut_power(survivor)
    scenario.kill_nodes(host)
    scenario.start_nodes(survivor)
    scenario.wait_for_fence(host)
    scenario.check_promises(may_fence=[host])


def test_force_a_target_that_is_behind(scenario):
    behind, lost = scenario.targets
    scenario.kill_nodes(behind)
    scenario.run_load(1)
    scenario.cut_power(lost)
    shutil.rmtree(scenario.get_data_directory(lost))
    scenario.start_nodes(behind)
    wait_for_reason(scenario, behind, "not in sync")
    force_node(scenario, behind)
    assert_only_data_loss(scenario)


def test_start_the_lost_peers_with_empty_disks(scenario):
    lost_nodes = [scenario.monitors[2], scenario.targets[1]]
    scenario.cut_power(*scenario.monitors, *scenario.targets)
    for node in lost_nodes:
        shutil.rmtree(scenario.get_data_directory(node))
    scenario.check_promises()


def test_force_the_only_in_sync_target_with_an_old_disk(scenario):
    target, peer = scenario.targets
    directory = scenario.get_data_directory(target)
    scenario.kill_nodes(peer)
    scenario.run_load(1)
    scenario.kill_nodes(target)
    old_copy = shutil.copytree(directory, scenario.root / "data-old")
    scenario.start_nodes(target)
    scenario.run_load(2)
    scenario.cut_power(target)
    shutil.copytree(old_copy, directory, dirs_exist_ok=True)
    scenario.start_nodes(target)
    wait_for_reason(scenario, target, "its disk is stale")
    force_node(scenario, target)
    assert_only_data_loss(scenario)
