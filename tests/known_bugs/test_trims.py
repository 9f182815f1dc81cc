"""K70: small trims free too few extents, or one too many."""

import json

import nbd

from clients import open_disk, run_qemu_io
from harness import KIB, MIB
from known_bug import expect_bug, report_bug_if


def get_allocated_size(cluster, disk):
    return json.loads(cluster.run_cli("disk", "info", disk, "--json"))["allocated_size"]


@expect_bug("K70", is_deterministic=True)
def test_trims_on_two_hosts_free_an_extent(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M", "discard 0 512k")
    run_qemu_io(cluster.hosts[1], disk, "discard 512k 512k", "read -P 0 0 1M")
    size = get_allocated_size(cluster, disk)
    report_bug_if(size != 0, f"allocated_size={size} after the whole disk was trimmed")


@expect_bug("K70", is_deterministic=True)
def test_trim_keeps_the_reservation_of_another_host(unstarted_cluster):
    cluster, half_size = unstarted_cluster, 512 * KIB
    cluster.start_cluster()
    disk = cluster.create_disk(is_shared=True)
    with open_disk(cluster.hosts[0], disk) as trimmer, open_disk(cluster.hosts[1], disk) as other:
        trimmer.pwrite(b"\1" * MIB, 0)
        trimmer.trim(half_size, 0)
        other.zero(half_size, 0, nbd.CMD_FLAG_NO_HOLE)
        trimmer.trim(half_size, half_size)
    report_bug_if(get_allocated_size(cluster, disk) == 0, "the reserved range is a hole")
