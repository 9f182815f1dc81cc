"""Small trims free too few extents."""

import json

from clients import run_qemu_io
from known_bug import expect_bug, report_bug_if


def get_allocated_size(cluster, disk):
    return json.loads(cluster.run_cli("disk", "info", disk, "--json"))["allocated_size"]


@expect_bug("K70")
def test_trims_on_two_hosts_free_an_extent(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M", "discard 0 512k")
    run_qemu_io(cluster.hosts[1], disk, "discard 512k 512k", "read -P 0 0 1M")
    size = get_allocated_size(cluster, disk)
    report_bug_if(size != 0, f"allocated_size={size} after the whole disk was trimmed")


@expect_bug("K70")
def test_trims_before_and_after_the_first_write_free_an_extent(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "discard 4k 1020k", "write -P 1 0 4k", "discard 0 4k")
    size = get_allocated_size(cluster, disk)
    report_bug_if(size != 0, f"allocated_size={size} after the whole disk was trimmed")
