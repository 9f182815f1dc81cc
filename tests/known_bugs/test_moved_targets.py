"""Old disks of the monitors that no running node can expose."""

import shutil

from known_bug import expect_bug, is_start_blocked, is_true_within, report_bug_if
from test_old_disks import NEW_PATTERN, OLD_PATTERN, save_pattern, start_nodes
from test_spares import SETTINGS, list_target_names


@expect_bug("K92")
def test_monitor_with_a_disk_of_a_trial_run_catches_up_in_a_cold_start(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    restored_nodes = cluster.monitors[1:] + cluster.targets
    for node in restored_nodes:
        shutil.copytree(node.directory / "data", node.directory / "current-data")
    cluster.reopen_cluster()
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    cluster.cut_power(cluster.nodes)

    for node in restored_nodes:
        shutil.rmtree(node.directory / "data")
        (node.directory / "current-data").rename(node.directory / "data")
    start_nodes(cluster.nodes)
    is_blocked = is_start_blocked(cluster, "its disk is stale", timeout="10s")
    report_bug_if(is_blocked, "the shards wait for `force`")


@expect_bug("K1331")
def test_spare_is_used_while_a_host_stays_stopped_after_a_cold_start(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    cluster.spares[0].stop_process()
    save_pattern(cluster.hosts[0], cluster.create_disk(), OLD_PATTERN)
    cluster.hosts[1].stop_process()
    cluster.cut_power([*cluster.monitors, *cluster.targets])
    shutil.rmtree(cluster.targets[1].directory / "data")
    start_nodes([*cluster.monitors, *cluster.targets])
    cluster.wait_for_health("redundant")
    cluster.spares[0].start_process()
    cluster.targets[0].kill_process()
    is_replaced = is_true_within(lambda: "spare-0" in list_target_names(cluster), timeout=8)
    report_bug_if(not is_replaced, "the pair keeps one copy beside a ready spare")
