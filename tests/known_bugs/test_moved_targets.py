"""K141: monitors with disks from before a target's move believe its former machine."""

import shutil

from clients import open_disk
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from test_old_disks import (
    NEW_PATTERN,
    OLD_PATTERN,
    copy_disks,
    exchange_disks,
    save_pattern,
    start_nodes,
)


@expect_bug("K141", is_deterministic=False)
def test_former_machine_does_not_confirm_a_view_from_before_the_move(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    (old_target, moved_target), disk = cluster.targets, cluster.create_disk()
    moved_target.stop_process()
    cluster.wait_for_exclusion(moved_target)
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    copy_disks(cluster.monitors)

    addresses = [cluster.read_node_config(moved_target)["address"]]
    addresses.append(cluster.make_unused_address(moved_target))
    cluster.replace_config_text(*addresses)
    cluster.run_cli("config", "apply")
    moved_target.start_process()
    cluster.wait_for_health("redundant")
    cluster.cut_power([old_target])
    cluster.wait_for_exclusion(old_target)
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)

    # The current disk of the moved target stays away, and its former machine has an erased one.
    exchange_disks(cluster, cluster.monitors)
    cluster.replace_config_text(*reversed(addresses))
    shutil.move(moved_target.directory / "data", cluster.scratch_directory / "current-data")
    (moved_target.directory / "data").mkdir()
    start_nodes(cluster.nodes)
    if cluster.try_cli("wait", "--timeout", "15s").returncode == 0:
        with open_disk(cluster.hosts[0], disk) as handle:
            is_reverted = handle.pread(BLOCK_SIZE, 0)[0] == OLD_PATTERN
        report_bug_if(is_reverted, "a saved write has reverted without `force`")
