"""The disk of the only in-sync target misreads data for a while, without an error."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nbd

from clients import connect_handle, open_disk
from harness import KIB, MIB, wait_until
from store_files import get_store_path, stop_second_target, wait_for_reason, write_bytes_at
from test_damaged_log_end import SEGMENT_SIZE, expect_data, flip_bit

BLOCK_SIZE = 4096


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
            assert reader.pread(BLOCK_SIZE, start) == data[start:start + BLOCK_SIZE]


def write_random_block(cluster, disk):
    block = os.urandom(BLOCK_SIZE)
    connect_handle(cluster.hosts[0], disk).pwrite(block, 0, nbd.CMD_FLAG_FUA)
    return block


def restart_with_misread_log_end(cluster, block):
    """Returns a function that ends the fault, once target-0 waits for its store."""
    target = cluster.targets[0]
    target.kill_process()
    path = get_store_path(target)
    start = path.read_bytes().index(block) - BLOCK_SIZE
    end = start - start % SEGMENT_SIZE + SEGMENT_SIZE
    end_fault = misread_blocks(path, range(start, end, BLOCK_SIZE))
    target.start_process()
    wait_for_reason(cluster, target, "no usable store")
    return end_fault


def test_end_of_the_log_returns_after_reads_of_zeros(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    stop_second_target(cluster)
    write_random_block(cluster, disk)
    block = write_random_block(cluster, disk)
    end_fault = restart_with_misread_log_end(cluster, block)
    time.sleep(7)  # After 5 s, a target accepts some damage of its log's end.
    cluster.targets[0].kill_process()
    end_fault()
    for target in cluster.targets:
        target.start_process()
    expect_data(cluster, disk, block)


def restart_with_closed_store_behind_peer(cluster):
    """Returns a disk, and a saved block that only the log of target-1 shows."""
    cluster.start_cluster()
    disk, peer = cluster.create_disk(), cluster.targets[1]
    first_block = write_random_block(cluster, disk)
    block = write_random_block(cluster, disk)
    stop_second_target(cluster)
    write_random_block(cluster, disk)
    restart_with_misread_log_end(cluster, first_block)
    peer.start_process()
    wait_until(lambda: cluster.get_node_status(peer)["state"] != "down", "the peer runs")
    wait_until(lambda: cluster.get_node_status(peer)["shards"], "the peer reports its logs")
    return disk, block


def test_force_stops_if_the_quorum_is_lost_before_the_logs_are_compared(unstarted_cluster):
    cluster = unstarted_cluster
    restart_with_closed_store_behind_peer(cluster)
    target = cluster.targets[0]
    with ThreadPoolExecutor() as executor:
        force = executor.submit(cluster.run_failing_cli, "force", target.name, "--accept-data-loss")
        wait_until(
            lambda: "no usable store" not in cluster.run_cli("status"), "the store is open"
        )
        for monitor in cluster.monitors[1:]:
            monitor.kill_process()
        wait([force], timeout=5)  # `force` compares the logs after 3 s.
        for monitor in cluster.monitors[1:]:
            monitor.start_process()
        assert f"{target.name} is not forced" in force.result()


def test_force_stops_if_the_opened_log_is_older_than_the_peers(unstarted_cluster):
    cluster = unstarted_cluster
    disk, block = restart_with_closed_store_behind_peer(cluster)
    target, peer = cluster.targets
    output = cluster.run_failing_cli("force", target.name, "--accept-data-loss")
    assert f"{peer.name} has the newer log" in output
    cluster.run_cli("force", peer.name, "--accept-data-loss")
    expect_data(cluster, disk, block)


def stop_target_with_the_last_good_copy(cluster, extra_settings=()):
    """Returns a disk and its first block, which is corrupt on target-0."""
    settings = ["target.cache_size=0", "data_shard_count=1", *extra_settings]
    cluster.start_cluster(store_size="32M", settings=settings)
    disk, block = cluster.create_disk(), os.urandom(BLOCK_SIZE)
    with open_disk(cluster.hosts[0], disk) as writer:
        writer.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    stop_second_target(cluster)
    path = get_store_path(cluster.targets[0])
    # The parity of a batch with one block is another copy of it.
    while (offset := path.read_bytes().find(block)) >= 0:
        flip_bit(path, offset)
    return disk, block


def test_lasting_misread_does_not_destroy_the_last_good_copy(unstarted_cluster):
    cluster = unstarted_cluster
    disk, block = stop_target_with_the_last_good_copy(cluster)
    peer, target = cluster.targets
    # The checkpoint roots follow the two superblocks.
    offsets = range(2 * BLOCK_SIZE, 32 * BLOCK_SIZE, BLOCK_SIZE)
    end_fault = misread_blocks(get_store_path(target), offsets)
    target.start_process()
    wait_for_reason(cluster, target, "no usable store")
    time.sleep(7)  # A format would be due after 5 s.
    assert "store_replaced" not in target.read_log()
    wait_for_reason(cluster, peer, "waits until extent")
    target.kill_process()
    end_fault()
    target.start_process()
    expect_data(cluster, disk, block)


def test_verification_before_a_format_keeps_a_cached_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="32M", settings=["data_shard_count=1"])
    peer, target = cluster.targets
    stop_second_target(cluster)
    disk, block = cluster.create_disk(), os.urandom(BLOCK_SIZE)
    with open_disk(cluster.hosts[0], disk) as writer:
        writer.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    path = get_store_path(peer)
    while (offset := path.read_bytes().find(block)) >= 0:
        flip_bit(path, offset)
    os.truncate(get_store_path(target), MIB)
    target.start_process()
    cluster.wait_for_health("redundant")
    expect_data(cluster, disk, block)
