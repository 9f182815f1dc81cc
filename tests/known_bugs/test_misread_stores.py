"""The only in-sync target destroys data that its disk misreads for a while, without an error."""

import os
import time

import nbd

from clients import connect_handle, open_disk, run_qemu_io
from harness import KIB, MIB
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path, stop_second_target, write_bytes_at
from test_damaged_log_end import SEGMENT_SIZE


def misread_blocks(path, offsets):
    """Erases the blocks. Returns a function that restores those that are not rewritten by then."""
    original = path.read_bytes()
    for offset in offsets:
        write_bytes_at(path, offset, bytes(BLOCK_SIZE))

    def end_fault():
        content = path.read_bytes()
        for offset in offsets:
            if not any(content[offset:offset + BLOCK_SIZE]):
                write_bytes_at(path, offset, original[offset:offset + BLOCK_SIZE])

    return end_fault


@expect_bug("K77", is_deterministic=False)
def test_end_of_the_log_returns_after_reads_of_zeros(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    target, disk, block = cluster.targets[0], cluster.create_disk(), os.urandom(BLOCK_SIZE)
    stop_second_target(cluster)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
    connect_handle(cluster.hosts[0], disk).pwrite(block, 0, nbd.CMD_FLAG_FUA)
    target.kill_process()
    path = get_store_path(target)
    start = path.read_bytes().index(block) - BLOCK_SIZE
    end = start - start % SEGMENT_SIZE + SEGMENT_SIZE
    end_fault = misread_blocks(path, range(start, end, BLOCK_SIZE))
    target.start_process()
    time.sleep(8)  # The target reads its log again for 5 s.
    target.kill_process()
    end_fault()
    target.start_process()
    cluster.try_cli("wait", "--timeout", "8s")
    details = str(cluster.get_status()["health_details"])
    report_bug_if("is stale" in details or "old copy" in details, details)


@expect_bug("K160", is_deterministic=False)
def test_compaction_of_a_full_log_keeps_a_misread_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="24M", settings=["target.cache_size=0", "data_shard_count=1"])
    target, disk = cluster.targets[0], cluster.create_disk()
    stop_second_target(cluster)
    size = cluster.get_node_status(target)["data_capacity_bytes"] * 3 // 4 // MIB * MIB
    data, step = os.urandom(size), 32 * KIB
    with open_disk(cluster.hosts[0], disk) as handle:
        handle.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        # Each segment gets such blocks, so the log finds no other space.
        path = get_store_path(target)
        content = path.read_bytes()
        offsets = [content.index(data[start:start + BLOCK_SIZE]) for start in range(0, size, step)]
        end_fault = misread_blocks(path, offsets)
        for _ in range(4):
            for start in range(0, size, step):
                handle.pwrite(b"\1" * (step - BLOCK_SIZE), start + BLOCK_SIZE)
            handle.flush()
    end_fault()
    with open_disk(cluster.hosts[1], disk) as reader:
        for start in range(0, size, step):
            try:
                assert reader.pread(BLOCK_SIZE, start) == data[start:start + BLOCK_SIZE]
            except nbd.Error as error:
                report_bug_if(True, f"offset={start}: {error}")
