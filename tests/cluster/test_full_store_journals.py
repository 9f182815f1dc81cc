"""The journals of many hosts fit into a small store that is full."""

import concurrent.futures
import shutil

from clients import map_extents, open_disk
from harness import KIB, MIB
from test_full_store_trims import try_write

DISK_SIZE = 4096 * MIB  # The frees of its extents fill a journal.


def fill_journal(host, disk):
    with open_disk(host, disk) as handle:
        for offset in range(0, DISK_SIZE, MIB):
            handle.trim(MIB, offset)
        handle.flush()


def test_journals_do_not_overfill_a_small_store(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=8, volume_size="64G", store_size="24M")
    disks = [cluster.create_disk(DISK_SIZE) for _ in cluster.hosts]
    for disk in disks:
        with open_disk(cluster.hosts[0], disk) as handle:
            map_extents(handle, DISK_SIZE)
    with open_disk(cluster.hosts[0], cluster.create_disk()) as filler:
        end = 0
        while try_write(filler, 256 * KIB, end):
            end += 256 * KIB
    with concurrent.futures.ThreadPoolExecutor(len(disks)) as executor:
        list(executor.map(fill_journal, cluster.hosts, disks))
    cluster.targets[1].kill_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    shutil.rmtree(cluster.targets[1].directory / "data")
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
