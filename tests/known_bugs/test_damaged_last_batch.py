"""K23: a last batch that is lost on both targets looks like a torn one."""

import contextlib
import os

import nbd

from clients import connect_handle, open_disk
from known_bug import BLOCK_SIZE, expect_bug, is_start_blocked, report_bug_if
from last_batch import advance_into_segments, write_last_batch
from store_files import get_store_path, write_bytes_at


@expect_bug("K23")
def test_last_batch_with_two_bad_blocks_is_not_dropped(scenario):
    scenario.start_cluster()
    cluster = scenario.cluster
    disk, block = cluster.create_disk(), os.urandom(BLOCK_SIZE)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    advance_into_segments(handle, cluster.targets)
    scenario.stall_disks(*scenario.monitors)  # No floor covers the batch.
    write_last_batch(scenario, handle, block)
    scenario.kill_nodes(*scenario.nodes)
    for node in scenario.nodes:
        scenario.lose_volatile_state(node)
    for path in map(get_store_path, cluster.targets):
        # The data block, and its parity behind the end marker.
        block_offset = path.read_bytes().index(block)
        for offset in (block_offset, block_offset + 2 * BLOCK_SIZE):
            write_bytes_at(path, offset, os.urandom(BLOCK_SIZE))
    scenario.start_nodes(*scenario.nodes)
    # A wait for the operator and a failed read would both be correct.
    if not is_start_blocked(cluster, "force", timeout="15s"):
        with open_disk(cluster.hosts[1], disk) as reader, contextlib.suppress(nbd.Error):
            report_bug_if(reader.pread(BLOCK_SIZE, 0) != block, "a saved block reads as older data")
