"""K910: a layer has no mark for a trimmed block that hides nothing."""

import nbd

from clients import run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS


@expect_bug("K910")
def test_bitmap_lists_a_block_that_was_written_and_then_trimmed(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk()
    cluster.run_cli("snapshot", "create", f"{disk}@first")
    run_qemu_io(host, disk, "write -P 1 0 8k", "flush", "discard 0 4k")
    cluster.run_cli("snapshot", "create", f"{disk}@second")
    handle, entries = nbd.NBD(), []
    handle.add_meta_context("qemu:dirty-bitmap:first")
    handle.connect_uri(host.get_uri(f"{disk}@second"))
    handle.block_status(BLOCK_SIZE, 0, lambda _, __, reply, ___: entries.extend(reply))
    is_dirty = entries[1] & 1
    report_bug_if(not is_dirty, "the bitmap omits the block")
