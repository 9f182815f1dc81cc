"""The journals of many hosts fit into a small store that is full."""

import concurrent.futures
import shutil

import nbd

from clients import open_disk
from harness import KIB, MIB
from test_full_store_trims import BLOCK_SIZE, try_write

DISK_SIZE = 4096 * MIB  # The frees of its extents fill a journal.


def wait_for_requests(handle, cookies):
    while handle.aio_in_flight() != 0:
        handle.poll(-1)
    for cookie in cookies:
        handle.aio_command_completed(cookie)


def map_extents_by_writes(handle):
    """Like map_extents(), whose reservations each wait for a commit."""
    block = nbd.Buffer.from_bytearray(bytearray(b"x" * BLOCK_SIZE))
    for start in range(0, DISK_SIZE, 256 * MIB):
        offsets = range(start, start + 256 * MIB, MIB)
        wait_for_requests(handle, [handle.aio_pwrite(block, offset) for offset in offsets])
        wait_for_requests(handle, [handle.aio_trim(BLOCK_SIZE, offset) for offset in offsets])
    handle.flush()


def fill_journal(host, disk):
    with open_disk(host, disk) as handle:
        for offset in range(0, DISK_SIZE, MIB):
            handle.trim(MIB, offset)
        handle.flush()


def test_journals_do_not_overfill_a_small_store(stores_in_memory, unstarted_cluster):
    """K1671: the trims take 20,000 synced writes in series, and so minutes on a busy drive."""
    cluster = unstarted_cluster
    assert cluster.directory.is_relative_to("/dev/shm")
    cluster.start_cluster(host_count=8, volume_size="64G", store_size="24M")
    disks = [cluster.create_disk(DISK_SIZE) for _ in cluster.hosts]
    for disk in disks:
        with open_disk(cluster.hosts[0], disk) as handle:
            map_extents_by_writes(handle)
    with open_disk(cluster.hosts[0], cluster.create_disk()) as filler:
        end = 0
        while try_write(filler, 256 * KIB, end):
            end += 256 * KIB
    with concurrent.futures.ThreadPoolExecutor(len(disks)) as executor:
        list(executor.map(fill_journal, cluster.hosts, disks))
    # The load can have excluded target-0, and the last copy is never excluded.
    cluster.wait_for_health("redundant")
    cluster.targets[1].kill_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    shutil.rmtree(cluster.targets[1].directory / "data")
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
