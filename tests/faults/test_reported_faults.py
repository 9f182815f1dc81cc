"""`status`, `wait`, `target drain` and the alerts, with faults of nodes that keep running."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import run_qemu_io
from harness import wait_until
from store_files import assert_written_disk_is_intact, create_written_disk, get_store_path
from test_alert_inputs import is_alert_firing, wait_for_alert
from test_store_loss import wait_for_exit


def wait_for_detail(cluster, text):
    wait_until(lambda: text in str(cluster.get_status()["health_details"]), f"status has {text!r}")


def test_only_the_target_with_an_unreadable_store_can_be_drained(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster, (target, peer) = scenario.cluster, scenario.targets
    scenario.shim.set_faults(target.name, fails_reads=True)
    wait_for_detail(cluster, "the store of target-0 is unreadable")
    assert cluster.get_status()["health"] != "redundant"
    cluster.run_failing_cli("wait", "--timeout", "200ms")
    assert "is unreadable" in cluster.run_failing_cli("target", "drain", peer.name)
    wait_until(lambda: cluster.try_cli("target", "drain", target.name).returncode == 0, "a drain")
    scenario.shim.set_faults(target.name)
    cluster.run_cli("target", "undrain", target.name)
    cluster.run_cli("wait")


@pytest.mark.parametrize("is_peer_replaced", [False, True])
def test_deleted_store_is_kept_while_the_peer_is_unreadable(unstarted_scenario, is_peer_replaced):
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster, (peer, target) = scenario.cluster, scenario.targets
    disk = create_written_disk(cluster)
    scenario.shim.set_faults(peer.name, fails_reads=True)
    wait_for_detail(cluster, f"the store of {peer.name} is unreadable")
    get_store_path(target).unlink()
    wait_until(lambda: cluster.list_events("store_lost"), "the loss is recorded")
    time.sleep(4)  # With a readable peer, the target exits within 2 s.
    assert target.get_pid() is not None
    if is_peer_replaced:
        peer.stop_process()
        get_store_path(peer).unlink()
    scenario.shim.set_faults(peer.name)
    if is_peer_replaced:
        peer.start_process()
    wait_for_exit(target)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_monitors_with_stalled_disks_do_not_count_as_voting(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster = scenario.cluster
    scenario.stall_disks(scenario.monitors[2])
    cluster.run_cli("host", "fence", "host-2")  # Each monitor has to write a new view.
    wait_for_detail(cluster, "monitor-2 does not vote: its disk has stalled")
    cluster.run_failing_cli("wait", "--timeout", "200ms")
    wait_for_alert(cluster, "FencevolMonitorNotVoting")
    scenario.shim.set_faults("monitor-2")
    cluster.run_cli("wait")


def assert_stalled_write_is_reported(scenario, nodes, detail, alert_name):
    cluster = scenario.cluster
    scenario.stall_disks(*nodes)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(run_qemu_io, scenario.hosts[0], "shared", "write -f 0 4k")
        try:
            wait_for_detail(cluster, detail)
            cluster.run_failing_cli("wait", "--timeout", "200ms")
            wait_for_alert(cluster, alert_name)
        finally:
            for node in nodes:
                scenario.shim.set_faults(node.name)
        write.result()


def test_stall_of_both_stores_is_reported(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    alert_name = "FencevolShardUnavailable"
    assert_stalled_write_is_reported(scenario, scenario.targets, "has stalled for", alert_name)
    scenario.cluster.run_cli("wait")


def test_stalled_writes_of_floors_are_reported(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    scenario.cluster.run_cli("target", "drain", "target-1")
    detail = "its disk has stalled"
    assert_stalled_write_is_reported(scenario, scenario.monitors, detail, "FencevolNoQuorum")


def test_hosts_that_reach_no_target_are_reported(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster(has_proxies=True)
    cluster = scenario.cluster
    wait_until(lambda: not is_alert_firing(cluster, "FencevolShardUnavailable"), "no alert fires")
    scenario.network.cut_links([host.name for host in scenario.hosts], ["target-0", "target-1"])
    wait_for_detail(cluster, "it cannot reach target-")
    wait_for_alert(cluster, "FencevolShardUnavailable")
