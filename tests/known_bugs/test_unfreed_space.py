"""Space is not freed, or is taken from other disks."""

import nbd
import pytest

from clients import connect_handle, open_disk, run_qemu_io
from harness import GIB, KIB, MIB, wait_until
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if
from slow_clusters import LONG_TIMEOUTS, MAX_ATTEMPT_COUNT, start_command
from test_disk_moves import get_live_bytes
from test_snapshot_streams import export_stream, import_stream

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


def create_written_snapshot(cluster):
    cluster.run_cli("disk", "create", "vm", "--size", DATA_SIZE)
    run_qemu_io(cluster.hosts[0], "vm", f"write -P 1 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "vm@first")
    wait_for_live_bytes(cluster, DATA_SIZE)


@expect_bug("K1004")
def test_partial_trim_under_a_snapshot_is_freed_with_the_snapshot(cluster):
    create_written_snapshot(cluster)
    with open_disk(cluster.hosts[0], "vm") as handle:
        for offset in range(0, DATA_SIZE, MIB):
            handle.trim(MIB - BLOCK_SIZE, offset + BLOCK_SIZE)
    cluster.run_cli("snapshot", "delete", "vm@first")
    report_bug_unless_freed(cluster)


@expect_bug("K1004")
def test_incremental_import_frees_trimmed_extents(cluster):
    create_written_snapshot(cluster)
    assert import_stream(cluster, "copy", export_stream(cluster, "vm@first")) is None
    run_qemu_io(cluster.hosts[0], "vm", f"discard 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "vm@second")
    stream = export_stream(cluster, "vm@second", "--since", "first")
    assert import_stream(cluster, "copy", stream) is None
    cluster.run_cli("snapshot", "delete", "vm@first", "copy@first")
    report_bug_unless_freed(cluster)


@expect_bug("K1005")
def test_disk_has_a_snapshot_after_many_restores_by_clone(cluster):
    cluster.run_cli("disk", "create", "vm-0", "--size", "1M")
    for index in range(33):
        result = cluster.try_cli("snapshot", "create", f"vm-{index}@backup")
        report_bug_if("maximum of 32 layers" in result.stderr, result.stderr)
        cluster.run_cli("disk", "clone", f"vm-{index}@backup", f"vm-{index + 1}")
        cluster.run_cli("snapshot", "delete", f"vm-{index}@backup")
        cluster.run_cli("disk", "delete", f"vm-{index}")


@expect_bug("K1006")
def test_move_that_does_not_fit_leaves_space_for_other_disks(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]
    size = cluster.get_node_status(cluster.targets[0])["data_capacity_bytes"] * 2 // 3 // MIB * MIB
    for pair, disk in enumerate(["large", "other"]):
        cluster.run_cli("disk", "create", disk, "--size", size + MIB, "--pair", pair)
        run_qemu_io(host, disk, f"write -P 1 0 {size}")
    handle = connect_handle(host, "other")
    arguments = ["--config", cluster.config_path, "disk", "move", "large", "--pair", 1]
    for _ in range(3 * MAX_ATTEMPT_COUNT):
        with start_command(*arguments) as move:
            while move.poll() is None:
                try:
                    handle.pwrite(b"\2" * (MIB - 4 * KIB), size, nbd.CMD_FLAG_FUA)
                except nbd.Error as error:
                    report_bug_if(error.errno == "ENOSPC", "the move has taken all free space")
                    raise
                handle.trim(MIB, size, nbd.CMD_FLAG_FUA)
        assert move.returncode != 0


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
