"""After a power cut of all machines, a log ends in zeros that no torn write leaves."""

import os
import shutil
import time

import nbd
import pytest

from clients import connect_handle
from harness import wait_until
from store_damage import decode_zeros
from store_files import get_store_path, wait_for_reason, write_bytes_at
from test_damaged_log_end import (
    BLOCK_SIZE,
    SEGMENT_SIZE,
    cut_power_after_a_commit,
    expect_data,
    move_unusable_store_aside,
)
from test_misread_blocks import misread_blocks
from test_old_disks import start_nodes

WRITE_COUNT = 10


def read_idle_stores(cluster):
    """Returns None after a concurrent write, which only one of the contents might have."""
    contents = {path: path.read_bytes() for path in map(get_store_path, cluster.targets)}
    time.sleep(0.2)  # A record that one target has stored then reaches the other.
    return contents if all(path.read_bytes() == data for path, data in contents.items()) else None


def cut_power_after_saved_writes(cluster, has_old_peer=False):
    """Returns a disk, its data, and the earlier content of each current store, by its path."""
    cluster.start_cluster(
        store_size="32M", settings=["data_shard_count=1", "shard_group_count=1"]
    )
    disk, data = cluster.create_disk(), os.urandom(WRITE_COUNT * BLOCK_SIZE)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(b"\1" * len(data), 0, nbd.CMD_FLAG_FUA)
    # The commit marks of that write then precede the erased blocks.
    time.sleep(0.5)
    old_contents = wait_until(lambda: read_idle_stores(cluster), "both stores are idle")
    for offset in range(0, len(data), BLOCK_SIZE):
        handle.pwrite(data[offset:offset + BLOCK_SIZE], offset, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.nodes)
    if has_old_peer:
        path, old_content = old_contents.popitem()
        write_bytes_at(path, 0, old_content)
    return disk, data, old_contents


def list_changed_offsets(path, old_content, is_unused_only=False):
    content = path.read_bytes()
    return [
        offset
        for offset in range(0, len(content), BLOCK_SIZE)
        if content[offset:offset + BLOCK_SIZE] != old_content[offset:offset + BLOCK_SIZE]
        and not (is_unused_only and any(decode_zeros(old_content[offset:offset + BLOCK_SIZE])))
    ]


@pytest.mark.parametrize("peer_fault", ["zeros", "old_copy"])
@pytest.mark.parametrize("is_unused_only", [False, True])
def test_saved_writes_survive_zeros_at_the_end_of_the_log(
    unstarted_cluster, peer_fault, is_unused_only
):
    """K450: with `is_unused_only`, the zeros are where the log had stored nothing before."""
    cluster = unstarted_cluster
    disk, data, old_contents = cut_power_after_saved_writes(cluster, peer_fault == "old_copy")
    end_faults = [
        misread_blocks(path, list_changed_offsets(path, old_content, is_unused_only))
        for path, old_content in old_contents.items()
    ]
    start_nodes(cluster.nodes)
    faulty_targets = cluster.targets[:len(end_faults)]
    for target in faulty_targets:
        wait_for_reason(cluster, target, "no usable store")
    if peer_fault == "old_copy":
        time.sleep(7)  # After 5 s, a target accepts some damage of its log's end.
    # A running target could read the store while only some of its blocks are restored.
    for target, end_fault in zip(faulty_targets, end_faults):
        target.kill_process()
        end_fault()
    start_nodes(faulty_targets)
    expect_data(cluster, disk, data)


def test_lasting_zeros_on_one_target_lose_nothing(unstarted_cluster):
    cluster = unstarted_cluster
    disk, data, old_contents = cut_power_after_saved_writes(cluster)
    path, old_content = old_contents.popitem()
    misread_blocks(path, list_changed_offsets(path, old_content))
    start_nodes(cluster.nodes)
    move_unusable_store_aside(cluster, cluster.targets[1])
    expect_data(cluster, disk, data)


def test_last_commit_returns_after_reads_of_zeros_with_a_blank_peer(unstarted_cluster):
    """K77: no marker and no floor covers that commit."""
    cluster = unstarted_cluster
    disk, block = cut_power_after_a_commit(cluster)
    target, peer = cluster.targets
    shutil.rmtree(peer.directory / "data")
    path = get_store_path(target)
    start = path.read_bytes().index(block) - BLOCK_SIZE
    end = start - start % SEGMENT_SIZE + SEGMENT_SIZE
    end_fault = misread_blocks(path, range(start, end, BLOCK_SIZE))
    start_nodes(cluster.nodes)
    wait_for_reason(cluster, target, "sectors of zeros")
    target.kill_process()
    end_fault()
    target.start_process()
    expect_data(cluster, disk, block)
