"""Stores of another volume, and moves that the monitors have lost, cause a refusal."""

import shutil

import pytest

from harness import wait_until
from test_old_disks import NEW_PATTERN, exchange_disks, save_pattern, start_nodes, verify_pattern
from test_old_monitors import wait_for_detail
from test_unproven_views import (
    attach_disk,
    move_target,
    move_target_while_its_peer_is_down,
    wait_for_reports,
)


def wait_for_warning(cluster, text):
    def has_warning():
        return any(text in warning for warning in cluster.get_status()["warnings"])

    wait_until(has_warning, f"status warns of {text!r}")


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_store_of_a_former_cluster_with_the_same_id_is_refused(cluster, is_cold_start):
    """K330."""
    disk, target = cluster.create_disk(), cluster.targets[1]
    servers = cluster.monitors + cluster.targets
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    for node in servers:
        (node.directory / "data").rename(node.directory / "other-data")
        cluster.run_cli("format", node.name)
    cluster.reopen_cluster()

    restarted_nodes = cluster.nodes if is_cold_start else [target]
    cluster.cut_power(restarted_nodes)
    exchange_disks(cluster, [target])
    start_nodes(restarted_nodes)
    wait_for_warning(cluster, "the store of target-1 belongs to another volume")
    cluster.run_failing_cli("wait", "--timeout", "3s")
    assert "another volume" in cluster.run_failing_cli("force", target.name, "--accept-data-loss")

    # The former volume's only copy is now the refused store.
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, cluster.monitors)
    start_nodes([*cluster.monitors, target])
    wait_for_reports(cluster, [target])
    cluster.run_cli("force", target.name, "--accept-data-loss")
    start_nodes(cluster.hosts)
    verify_pattern(cluster, disk, NEW_PATTERN)


@pytest.mark.parametrize("are_hosts_late", [False, True])
def test_former_machine_does_not_confirm_a_view_from_before_the_move(cluster, are_hosts_late):
    """K141."""
    disk, addresses = move_target_while_its_peer_is_down(cluster)
    old_target, moved_target = cluster.targets
    cluster.replace_config_text(*reversed(addresses))
    if are_hosts_late:
        start_nodes(cluster.monitors + cluster.targets)
        wait_until(lambda: cluster.get_status().get("epoch_floor"), "the cold start has ended")
        start_nodes(cluster.hosts)
    else:
        start_nodes(cluster.hosts + cluster.monitors + cluster.targets)
    wait_for_detail(cluster, "has recorded a target's move")
    assert not any(host["has_lease"] for host in cluster.get_status()["hosts"])

    old_target.kill_process()
    attach_disk(cluster, moved_target)
    cluster.replace_config_text(*addresses)
    moved_target.start_process()
    wait_for_reports(cluster, [moved_target])
    cluster.run_cli("force", moved_target.name, "--accept-data-loss")
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)

    cluster.cut_power(cluster.nodes)
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)


@pytest.mark.parametrize("is_overridden", [False, True])
def test_only_copy_that_has_moved_waits_for_most_hosts(cluster, is_overridden):
    (peer, target), disk = cluster.targets, cluster.create_disk()
    cluster.hosts[1].stop_process()
    peer.stop_process()
    cluster.wait_for_exclusion(peer)
    target.stop_process()
    move_target(cluster, target)
    target.start_process()
    cluster.wait_for_health("writes_wait")
    wait_for_detail(cluster, "most hosts have recorded its move")
    if is_overridden:
        cluster.run_cli("config", "apply", "--accept-data-loss")
    else:
        cluster.hosts[1].start_process()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)


@pytest.mark.parametrize("is_overridden", [False, True])
def test_first_join_after_a_cold_start_waits_for_half_of_the_hosts(
    unstarted_cluster, is_overridden
):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3)
    disk, target = cluster.create_disk(), cluster.targets[1]
    cluster.stop_cluster()
    cluster.cut_power(cluster.nodes)
    start_nodes([*cluster.monitors, *cluster.targets, cluster.hosts[0]])
    cluster.wait_for_health("redundant")
    wait_for_warning(cluster, "no host joins until half of the 3 hosts run")
    assert cluster.get_node_status(cluster.hosts[0])["state"] == "stopped"

    target.stop_process()
    cluster.wait_for_state(target, "down")
    addresses = [cluster.read_node_config(target)["address"], cluster.make_unused_address(target)]
    cluster.replace_config_text(*addresses)
    assert "half of the hosts" in cluster.run_failing_cli("config", "apply")
    cluster.replace_config_text(*reversed(addresses))

    if is_overridden:
        cluster.run_cli("config", "apply", "--accept-data-loss")
    else:
        cluster.hosts[1].start_process()
    cluster.wait_for_state(cluster.hosts[0], "active")
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)


def test_hosts_with_blank_or_damaged_disks_start_after_a_power_cut(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3)
    disk = cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    shutil.rmtree(cluster.hosts[0].directory / "data")
    (cluster.hosts[1].directory / "data" / "last-move").write_bytes(b"\xff" * 4096)
    (cluster.hosts[2].directory / "data" / "last-move").write_bytes(b"")
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)
