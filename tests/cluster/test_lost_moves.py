"""K924: the monitors' disks are from before a move or a replacement, and a target is blank."""

import shutil

import pytest

from harness import FENCEVOL, run_command, wait_until
from test_histories import wait_for_warning
from test_old_disks import (
    NEW_PATTERN,
    OLD_PATTERN,
    copy_disks,
    exchange_disks,
    save_pattern,
    verify_pattern,
)
from test_old_monitors import wait_for_detail
from test_spares import SETTINGS, wait_for_targets
from test_unproven_views import move_target_while_its_peer_is_down


def start_nodes(nodes):
    """Does not wait for hosts that cannot join."""
    for node in nodes:
        arguments = ["--dir", node.cluster_directory, node.name, "--timeout", "1s"]
        run_command(FENCEVOL, "cluster", "start", *arguments, check=False)


def lose_replacement(cluster):
    """Leaves all nodes off. Only spare-0 has NEW_PATTERN, and only host-0 knows of that spare."""
    cluster.start_cluster(settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    disk = cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    for host in cluster.hosts:
        host.stop_process()
    copy_disks(cluster.monitors)
    cluster.cut_power([cluster.targets[1]])
    wait_for_targets(cluster, ["target-0", "spare-0"])
    cluster.hosts[0].start_process()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, cluster.monitors)
    shutil.rmtree(cluster.targets[0].directory / "data")
    return disk


def assert_no_host_serves(cluster):
    assert not any(host["has_lease"] for host in cluster.get_status()["hosts"])


def override_move_check(cluster):
    start_nodes([*cluster.monitors, *cluster.targets, cluster.hosts[1]])
    wait_until(lambda: cluster.get_status().get("epoch_floor"), "the cold start has ended")
    wait_until(lambda: cluster.get_status()["health"] != "unavailable", "the shards serve")
    cluster.run_cli("config", "apply", "--accept-data-loss")
    cluster.wait_for_state(cluster.hosts[1], "active")


def test_running_spare_outranks_the_target_that_it_has_replaced(unstarted_cluster):
    cluster = unstarted_cluster
    disk = lose_replacement(cluster)
    start_nodes([*cluster.spares, *cluster.monitors, *cluster.targets, cluster.hosts[1]])
    wait_for_detail(cluster, "spare-0 has replaced target-1 in a view that they lack")
    assert_no_host_serves(cluster)
    wait_for_warning(cluster, "a second process named target-1 is refused")
    assert "stop it first" in cluster.run_failing_cli("force", "target-1", "--accept-data-loss")
    cluster.run_cli("force", "spare-0", "--accept-data-loss")
    cluster.hosts[0].start_process()
    cluster.run_cli("wait")
    verify_pattern(cluster, disk, NEW_PATTERN)


def test_all_hosts_are_heard_if_a_target_is_blank(unstarted_cluster):
    cluster = unstarted_cluster
    lose_replacement(cluster)
    start_nodes([*cluster.monitors, *cluster.targets, cluster.hosts[1]])
    wait_for_warning(cluster, "host-0 does not run")
    assert_no_host_serves(cluster)
    start_nodes([cluster.hosts[0]])
    wait_for_detail(cluster, "host-0 has recorded a target's move")
    assert_no_host_serves(cluster)


@pytest.mark.parametrize("witness_role", ["host", "spare"])
def test_late_witness_stops_the_service_until_an_override(unstarted_cluster, witness_role):
    cluster = unstarted_cluster
    disk = lose_replacement(cluster)
    override_move_check(cluster)
    witness = cluster.hosts[0] if witness_role == "host" else cluster.spares[0]
    start_nodes([witness])
    wait_for_detail(cluster, f"the monitors' state is old: {witness.name} has")
    wait_until(lambda: not cluster.get_node_status(cluster.hosts[1])["has_lease"], "I/O waits")
    if witness_role == "host":
        cluster.spares[0].start_process()
    wait_for_warning(cluster, "a second process named target-1 is refused")
    cluster.targets[0].kill_process()
    cluster.wait_for_state(cluster.targets[0], "down")
    cluster.run_cli("force", "spare-0", "--accept-data-loss")
    start_nodes([cluster.targets[0], cluster.hosts[0]])
    cluster.run_cli("wait")
    verify_pattern(cluster, disk, NEW_PATTERN)


def test_overridden_witnesses_do_not_stop_the_service_again(unstarted_cluster):
    cluster = unstarted_cluster
    disk = lose_replacement(cluster)
    start_nodes([*cluster.monitors, cluster.targets[1]])
    wait_for_detail(cluster, "waiting for target-0 to compare logs")
    wait_until(lambda: cluster.get_node_status(cluster.targets[1])["shards"], "target-1 reports")
    cluster.run_cli("force", "target-1", "--accept-data-loss")
    start_nodes([cluster.targets[0], *cluster.spares, *cluster.hosts])
    wait_until(lambda: "is refused" in cluster.spares[0].read_log(), "the spare is refused")
    cluster.run_cli("wait")
    verify_pattern(cluster, disk, OLD_PATTERN)


def test_blank_hosts_are_no_witnesses(cluster):
    _, addresses = move_target_while_its_peer_is_down(cluster)
    cluster.replace_config_text(*reversed(addresses))
    for host in cluster.hosts:
        shutil.rmtree(host.directory / "data")
    start_nodes(cluster.nodes)
    for _ in range(2):  # The view that is being checked must not make them witnesses.
        wait_for_warning(cluster, "2 of the 2 hosts have a blank data_directory")
        assert_no_host_serves(cluster)
        cluster.cut_power(cluster.nodes)
        start_nodes(cluster.nodes)


def test_resynced_target_serves_alone_while_joins_wait(cluster):
    """K1331. host-0 runs throughout, and host-1 is stopped."""
    disk, blank_target = cluster.create_disk(), cluster.targets[1]
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    cluster.hosts[1].stop_process()
    cluster.cut_power([*cluster.monitors, *cluster.targets])
    shutil.rmtree(blank_target.directory / "data")
    start_nodes([*cluster.monitors, *cluster.targets])
    cluster.wait_for_health("redundant")
    wait_for_warning(cluster, "no spare is used and no host joins until all hosts run")
    cluster.targets[0].kill_process()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
