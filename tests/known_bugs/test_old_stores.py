"""K926: the monitors' floor lags, so old copies of both stores look like an ordinary power cut."""

import shutil

import nbd

from clients import connect_handle, open_disk
from known_bug import BLOCK_SIZE, expect_bug, is_start_blocked, report_bug_if
from store_files import get_store_path


@expect_bug("K926")
def test_recent_copies_of_both_stores_do_not_serve(scenario):
    scenario.start_cluster()
    cluster = scenario.cluster
    disk = cluster.create_disk(is_shared=True)
    writer = connect_handle(cluster.hosts[0], disk)
    writer.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    for target in cluster.targets:  # They are idle, so each copy is of one instant.
        shutil.copyfile(get_store_path(target), target.directory / "copy")
    scenario.stall_disks(*scenario.monitors)  # No floor covers the next write.
    writer.pwrite(b"\x02" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    scenario.kill_nodes(*scenario.nodes)
    for node in scenario.nodes:
        scenario.lose_volatile_state(node)
    for target in cluster.targets:
        shutil.copyfile(target.directory / "copy", get_store_path(target))
    scenario.start_nodes(*scenario.nodes)
    if not is_start_blocked(cluster, "force", timeout="15s"):
        with open_disk(cluster.hosts[1], disk) as reader:
            is_old = reader.pread(BLOCK_SIZE, 0) == b"\x01" * BLOCK_SIZE
            report_bug_if(is_old, "a saved block reads as older data")
