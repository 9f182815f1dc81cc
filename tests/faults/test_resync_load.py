"""A resync ends beside a closed-loop writer that is faster than the link between the targets."""

import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from clients import connect_handle, map_extents, read_range
from harness import MIB, wait_until
from proxy import Conditions
from store_files import stop_second_target

DISK_SIZE = 768 * MIB


def make_extent(index):
    return bytes([1 + index % 255]) * MIB


def is_redundant(cluster):
    return cluster.get_status()["health"] == "redundant"


def test_resync_ends_before_a_writer_of_new_blocks_fills_its_disk(unstarted_cluster, target_links):
    """The writer's bytes are bounded by the ratio of its rate to the copy's, on any machine."""
    cluster = unstarted_cluster
    # A shorter timeout would keep the target behind the slow link out of sync.
    settings = [*target_links.settings, "data_shard_count=1", "target_timeout=20s"]
    cluster.start_cluster(host_count=1, store_size="1G", settings=settings)
    handle = connect_handle(cluster.hosts[0], cluster.create_disk(DISK_SIZE))
    map_extents(handle, DISK_SIZE)
    stop_second_target(cluster)
    written_count = 0

    def write_extent():
        nonlocal written_count
        handle.pwrite(make_extent(written_count), written_count * MIB, nbd.CMD_FLAG_FUA)
        written_count += 1

    for _ in range(32):
        write_extent()
    target_links.set_conditions(Conditions(bytes_per_second=30 * MIB))
    joiner = cluster.targets[1]
    joiner.start_process()

    def has_copy_started():
        return cluster.get_node_status(joiner)["resync_copied_bytes"] > MIB or is_redundant(cluster)

    wait_until(has_copy_started, "the resync has copied 1 MiB")
    while not is_redundant(cluster):
        assert (written_count + 8) * MIB <= DISK_SIZE, "the writer has outrun the copy"
        for _ in range(8):
            write_extent()
    target_links.set_conditions(Conditions())
    cluster.run_cli("check")
    for index in range(written_count):
        assert read_range(handle, index * MIB, MIB) == make_extent(index)


@pytest.mark.parametrize("writes_new_blocks", [False, True])
def test_resync_and_fail_back_end_on_a_full_link(
    unstarted_cluster, target_links, writes_new_blocks
):
    """K58: the link carries 0.4 MB/s for each of four closed-loop writers."""
    cluster = unstarted_cluster
    settings = [*target_links.settings, "data_shard_count=1"]
    cluster.start_cluster(host_count=1, store_size="1G", settings=settings)
    disk_size, write_size = 128 * MIB, MIB // 2
    handles = [connect_handle(cluster.hosts[0], cluster.create_disk(disk_size)) for _ in range(4)]
    stop_second_target(cluster)
    for handle in handles:
        handle.pwrite(make_extent(0), 0, nbd.CMD_FLAG_FUA)
    target_links.set_conditions(Conditions(bytes_per_second=MIB * 3 // 2))
    joiner = cluster.targets[1]
    joiner.start_process()
    wait_until(lambda: cluster.get_node_status(joiner)["resync_copied_bytes"] > 0, "it copies")
    is_finished = threading.Event()

    def write_until_finished(handle):
        """Returns the index of the last write at each offset."""
        indexes, index = {}, 0
        # The pause bounds what is written before the first measurement of the link.
        while not is_finished.wait(0.1):
            offset = index * write_size % (disk_size if writes_new_blocks else MIB)
            handle.pwrite(make_extent(index)[:write_size], offset, nbd.CMD_FLAG_FUA)
            indexes[offset] = index
            index += 1
        return indexes

    def has_failed_back():
        shard = cluster.get_status()["shards"][1]
        return shard["primary"] == joiner.name and len(shard["in_sync"]) == 2

    with ThreadPoolExecutor(len(handles)) as executor:
        results = executor.map(write_until_finished, handles)
        try:
            wait_until(has_failed_back, "target-1 is the primary again", timeout=120)
        finally:
            is_finished.set()
            target_links.set_conditions(Conditions())
    for handle, indexes in zip(handles, results):
        assert indexes
        for offset, index in indexes.items():
            assert read_range(handle, offset, write_size) == make_extent(index)[:write_size]
    cluster.run_cli("check")
