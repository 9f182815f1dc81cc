"""Write-zeroes with NO_HOLE reserves store space in an overcommitted volume."""

import itertools
import shutil
import sys

import nbd
import pytest

from clients import assert_same_bytes, open_disk, read_range, run_qemu_io
from harness import GIB, KIB, MIB, run_command
from slow_clusters import LONG_TIMEOUTS
from store_damage import corrupt_blocks

RESERVED_SIZE = 16 * MIB


def fill_stores(cluster):
    """Returns the number of bytes that a new disk has taken."""
    end = 0
    with open_disk(cluster.hosts[1], cluster.create_disk(GIB)) as handle:
        for length in [MIB, 64 * KIB, 4 * KIB]:
            with pytest.raises(nbd.Error, match="ENOSPC"):
                while True:
                    handle.pwrite(b"\1" * length, end, nbd.CMD_FLAG_FUA)
                    end += length
    return end


@pytest.mark.parametrize("fault", ["none", "power_loss", "resync", "full_resync"])
def test_reserved_range_is_writable_in_full_stores(cluster, fault):
    host, disk, (source, joiner) = cluster.hosts[0], cluster.create_disk(), cluster.targets
    run_qemu_io(host, disk, "write -P 7 0 2M")
    if "resync" in fault:
        joiner.stop_process()
        cluster.wait_for_exclusion(joiner)
    # A power loss also ends the clients. This process would survive it, and could be stale.
    script = f"h.zero({RESERVED_SIZE}, 100, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FUA); h.shutdown()"
    run_command(sys.executable, "-m", "nbd", "-u", host.get_uri(disk), "-c", script)
    if fault == "power_loss":
        cluster.cut_power(cluster.nodes)
        cluster.reopen_cluster()
    if fault == "full_resync":
        shutil.rmtree(joiner.directory / "data")
    if "resync" in fault:
        joiner.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")
    if "resync" in fault:
        source.stop_process()
    assert fill_stores(cluster) > 0
    with open_disk(host, disk) as handle:
        expected = b"\7" * 100 + bytes(RESERVED_SIZE)
        assert_same_bytes(read_range(handle, 0, len(expected)), expected)
        for pattern, offset in itertools.product([2, 3], range(100, RESERVED_SIZE, MIB)):
            handle.pwrite(bytes([pattern]) * MIB, offset, nbd.CMD_FLAG_FUA)
        assert_same_bytes(read_range(handle, 100, RESERVED_SIZE), b"\3" * RESERVED_SIZE)


def test_reservation_beyond_the_stores_fails_and_a_trim_releases_it(cluster):
    with open_disk(cluster.hosts[0], cluster.create_disk(128 * MIB)) as handle:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            handle.zero(128 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        handle.trim(128 * MIB, 0, nbd.CMD_FLAG_FUA)
    assert fill_stores(cluster) > 32 * MIB


@pytest.mark.parametrize("command", [["qemu-img", "convert", "-n", "-O", "raw"], ["nbdcopy"]])
def test_copy_of_a_sparse_image_reserves_nothing(cluster, tmp_path, command):
    path = tmp_path / "image"
    with path.open("wb") as file:
        file.write(b"\5" * MIB)
        file.truncate(GIB)
    host, disk = cluster.hosts[0], cluster.create_disk(GIB)
    run_command(*command, path, host.get_uri(disk))
    run_qemu_io(host, disk, "read -P 5 0 1M")
    assert fill_stores(cluster) > 32 * MIB


# K1006.
def test_snapshot_deletion_keeps_a_reservation(cluster):
    disk = cluster.create_disk(RESERVED_SIZE)
    with open_disk(cluster.hosts[0], disk) as handle:
        for offset in range(0, RESERVED_SIZE, MIB):
            handle.pwrite(b"old", offset)
        cluster.run_cli("snapshot", "create", f"{disk}@old")
        handle.zero(RESERVED_SIZE, 0, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FUA)
        handle.pread(RESERVED_SIZE, 0)  # The cache then takes the reserved blocks for holes.
        cluster.run_cli("snapshot", "delete", f"{disk}@old")
        fill_stores(cluster)
        handle.pwrite(b"n" * RESERVED_SIZE, 0, nbd.CMD_FLAG_FUA)
        assert_same_bytes(handle.pread(RESERVED_SIZE, 0), b"n" * RESERVED_SIZE)


# K982.
def test_zeroing_overwrites_a_corrupt_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*LONG_TIMEOUTS, "target.cache_size=0"])
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 7 0 4k", "flush", "write -P 1 1M 1M")
    cluster.hosts[0].stop_process()
    corrupt_blocks(cluster.targets, lambda block: block == b"\7" * 4 * KIB)
    with open_disk(cluster.hosts[1], disk) as handle:
        with pytest.raises(nbd.Error, match="Input/output error"):
            handle.pread(4 * KIB, 0)
        handle.zero(MIB, 0, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FUA)
        assert_same_bytes(read_range(handle, 0, MIB), bytes(MIB))
