"""A damaged end of a target's log after a power cut of all machines."""

import os
import shutil
import signal
import struct
from collections import Counter

import nbd
import pytest

from clients import connect_handle, open_disk
from harness import MIB, wait_until
from store_files import (
    SEGMENT_SIZE,
    get_store_path,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)

BLOCK_SIZE = 4096
HEADER_SIZE = 40
NONCE_SIZE = 8
LOG_ID_SIZE = 12  # The store's nonce and the group, which the sequence number follows.


def find_last_header(content, blocks):
    """Returns the offset of the last batch header of the log that holds `blocks`."""
    header_offsets = [content.index(block) - BLOCK_SIZE for block in blocks]
    log_ids = Counter(content[offset:offset + LOG_ID_SIZE] for offset in header_offsets)
    log_id = log_ids.most_common(1)[0][0]
    offsets = range(header_offsets[-1], header_offsets[-1] + 16 * BLOCK_SIZE, BLOCK_SIZE)
    return max(
        (offset for offset in offsets if content.startswith(log_id, offset)),
        key=lambda offset: struct.unpack_from("<Q", content, offset + LOG_ID_SIZE),
    )


def flip_bit(path, offset):
    write_bytes_at(path, offset, bytes([path.read_bytes()[offset] ^ 1]))


def tear_log(path, offset):
    """Leaves earlier bytes, which are never zeros, from `offset` to the end of its segment."""
    write_bytes_at(path, offset, b"\x5a" * (SEGMENT_SIZE - offset % SEGMENT_SIZE))


def start_and_expect_data(cluster, disk, data):
    for node in cluster.nodes:
        node.start_process()
    expect_data(cluster, disk, data)


def move_unusable_store_aside(cluster, target):
    """Only the operator knows that the peer's disk is no old copy."""
    wait_for_reason(cluster, target, "move this store aside")
    target.stop_process()
    path = get_store_path(target)
    path.rename(path.with_name("damaged"))
    target.start_process()


def expect_data(cluster, disk, data):
    cluster.run_cli("wait", "--timeout", "60s")
    with open_disk(cluster.hosts[1], disk) as reader:
        assert reader.pread(len(data), 0) == data
    cluster.run_cli("scrub")


@pytest.mark.parametrize("target_count", [1, 2])
def test_flipped_bit_in_the_last_header_does_not_block_a_cold_start(cluster, target_count):
    disk = cluster.create_disk()
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(10)]
    handle = connect_handle(cluster.hosts[0], disk)
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.nodes)

    for path in map(get_store_path, cluster.targets[:target_count]):
        flip_bit(path, find_last_header(path.read_bytes(), blocks) + LOG_ID_SIZE)
    start_and_expect_data(cluster, disk, b"".join(blocks))


def cut_power_after_a_commit(cluster):
    """Returns a disk and its first block, which neither a commit mark nor the floor covers."""
    cluster.start_cluster()
    disk, block = cluster.create_disk(), os.urandom(BLOCK_SIZE)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    # The last segment starts above the monitors' floor, which lags by up to 5 s.
    for _ in range(5):
        handle.pwrite(b"\x02" * (SEGMENT_SIZE // 4), MIB, nbd.CMD_FLAG_FUA)
    pids = [node.get_pid() for node in cluster.targets + cluster.monitors]
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    # The next batch, with the commit marks, would follow after 20 ms.
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.cut_power(cluster.nodes)
    return disk, block


@pytest.mark.parametrize("damaged_part", ["batch", "segment"])
def test_erased_last_header_loses_nothing_with_a_blank_peer(unstarted_cluster, damaged_part):
    cluster = unstarted_cluster
    disk, block = cut_power_after_a_commit(cluster)
    shutil.rmtree(cluster.targets[1].directory / "data")
    path = get_store_path(cluster.targets[0])
    offset = path.read_bytes().index(block)
    if damaged_part == "batch":
        write_bytes_at(path, offset - BLOCK_SIZE, bytes(BLOCK_SIZE))
    else:
        write_bytes_at(path, offset // SEGMENT_SIZE * SEGMENT_SIZE, bytes(2 * BLOCK_SIZE))
    start_and_expect_data(cluster, disk, block)


def test_flipped_bit_in_the_last_header_loses_nothing_with_an_old_peer(unstarted_cluster):
    """The peer lacks only that batch."""
    cluster = unstarted_cluster
    disk, block = cut_power_after_a_commit(cluster)
    path, peer_path = map(get_store_path, cluster.targets)
    flip_bit(path, path.read_bytes().index(block) - BLOCK_SIZE + 20)
    peer_offset = peer_path.read_bytes().index(block) - BLOCK_SIZE
    tear_log(peer_path, peer_offset)
    start_and_expect_data(cluster, disk, block)


def test_bad_block_before_a_torn_batch_loses_nothing(cluster):
    disk = cluster.create_disk()
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(10)]
    handle = connect_handle(cluster.hosts[0], disk)
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.nodes)

    path = get_store_path(cluster.targets[0])
    content = path.read_bytes()
    last_offset = find_last_header(content, blocks)
    sequence = struct.unpack_from("<Q", content, last_offset + LOG_ID_SIZE)[0]
    prefix = content[last_offset:last_offset + LOG_ID_SIZE] + struct.pack("<Q", sequence - 1)
    offsets = range(0, len(content), BLOCK_SIZE)
    previous_offset = max(offset for offset in offsets if content.startswith(prefix, offset))
    flip_bit(path, previous_offset + HEADER_SIZE + 4)
    # Of the last batch, only the header has reached the disk.
    tear_log(path, last_offset + HEADER_SIZE)
    for node in cluster.nodes:
        node.start_process()
    move_unusable_store_aside(cluster, cluster.targets[0])
    expect_data(cluster, disk, b"".join(blocks))


def test_floor_of_old_monitors_does_not_cut_a_misread_log(cluster):
    disk, block = cluster.create_disk(), os.urandom(BLOCK_SIZE)
    stop_second_target(cluster)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    paths = [monitor.directory / "data" / "monitor.state" for monitor in cluster.monitors]
    for monitor in cluster.monitors:
        monitor.pause_process()
    old_states = [path.read_bytes() for path in paths]
    for monitor in cluster.monitors:
        monitor.resume_process()
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    cluster.cut_power([node for node in cluster.nodes if node.get_pid()])
    for path, state in zip(paths, old_states):
        path.write_bytes(state)

    target = cluster.targets[0]
    path = get_store_path(target)
    content = path.read_bytes()
    start = content.index(block) - BLOCK_SIZE
    misread_offsets = [
        offset + LOG_ID_SIZE
        for offset in range(start, start - start % SEGMENT_SIZE + SEGMENT_SIZE, BLOCK_SIZE)
        if content.startswith(content[start:start + NONCE_SIZE], offset)
    ]
    for offset in misread_offsets:
        flip_bit(path, offset)
    for node in [*cluster.monitors, *cluster.targets]:
        node.start_process()

    def has_tried_to_open():
        status = cluster.get_node_status(target)
        return "no usable store" in status["waiting_reason"] or status["shards"]

    wait_until(has_tried_to_open, f"{target.name} has read its log")
    for offset in misread_offsets:
        flip_bit(path, offset)
    for host in cluster.hosts:
        host.start_process()
    expect_data(cluster, disk, block)
