"""Space is not freed, or not reserved."""

import nbd
import pytest

from clients import open_disk
from harness import GIB, MIB, wait_until
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if
from slow_clusters import LONG_TIMEOUTS
from test_disk_moves import get_live_bytes

DATA_SIZE = 4 * MIB


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    return unstarted_cluster


def wait_for_live_bytes(cluster, size):
    """A later, smaller report is then not an outdated one."""
    wait_until(lambda: get_live_bytes(cluster, 0) >= size, f"the store reports {size} live bytes")


def report_bug_unless_freed(cluster):
    is_freed = is_true_within(lambda: get_live_bytes(cluster, 0) < DATA_SIZE // 2, timeout=3)
    report_bug_if(not is_freed, f"live_bytes={get_live_bytes(cluster, 0)} without any data")


@expect_bug("K1007")
def test_deletion_frees_the_map_blocks_of_a_thin_disk(cluster):
    map_block_count = DATA_SIZE // (2 * BLOCK_SIZE)  # Each has a mirror.
    host, disk = cluster.hosts[0], cluster.create_disk(map_block_count * GIB)
    with open_disk(host, disk) as handle:
        data = nbd.Buffer.from_bytearray(bytearray(b"\1" * BLOCK_SIZE))
        cookies = [handle.aio_pwrite(data, index * GIB) for index in range(map_block_count)]
        while handle.aio_in_flight():
            handle.poll(-1)
        assert all(map(handle.aio_command_completed, cookies))
    host.restart_process()  # It writes the journaled map blocks in place.
    wait_for_live_bytes(cluster, DATA_SIZE + map_block_count * BLOCK_SIZE // 2)
    cluster.run_cli("disk", "delete", disk)
    report_bug_unless_freed(cluster)


@expect_bug("K1244")
def test_range_that_block_status_reports_as_data_is_writable_in_a_full_store(cluster):
    size = 64 * MIB  # More than the store's capacity.
    with open_disk(cluster.hosts[0], cluster.create_disk(size)) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(b"\1" * BLOCK_SIZE, offset)
        extents = []
        handle.block_status(size, 0, lambda _, __, entries, ___: extents.extend(entries))
        data_size = 0 if extents[1] & nbd.STATE_HOLE else extents[0]
        try:
            for offset in range(0, data_size, MIB):
                handle.pwrite(b"\2" * MIB, offset, nbd.CMD_FLAG_FUA)
        except nbd.Error as error:
            report_bug_if(error.errno == "ENOSPC", f"no space for the data at offset={offset}")
            raise
