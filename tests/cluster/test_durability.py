"""Data outlives a restart of the cluster and the compaction of the store."""

import itertools
import os
import random

import nbd
import pytest

from clients import assert_same_bytes, connect_handle, open_disk, read_range
from harness import FENCEVOL_BENCH, GIB, KIB, MIB, run_command


def test_down_and_up_keeps_flushed_and_unflushed_writes(cluster):
    contents = {cluster.create_disk(): os.urandom(5 * MIB) for _ in range(4)}
    handles = []
    for index, (disk, data) in enumerate(contents.items()):
        handles.append(connect_handle(cluster.hosts[index % 2], disk))
        handles[-1].pwrite(data, 1001)
        if index < 2:
            handles[-1].flush()
    for _ in range(2):
        cluster.stop_cluster()
        assert [node.name for node in cluster.nodes if node.get_pid() is not None] == []
        cluster.reopen_cluster()
        for index, (disk, data) in enumerate(contents.items()):
            with open_disk(cluster.hosts[1 - index % 2], disk) as handle:
                assert_same_bytes(handle.pread(len(data), 1001), data)
        cluster.run_cli("check")


def test_writing_three_times_the_store_size(unstarted_cluster):
    """Random overwrites leave live blocks in every segment, so compaction must move them."""
    cluster = unstarted_cluster
    store_size = 128 * MIB
    cluster.start_cluster(store_size="128M")
    generator = random.Random(3)
    model = bytearray(store_size // 2)
    disk = cluster.create_disk(len(model))
    length = 64 * KIB
    with open_disk(cluster.hosts[0], disk) as handle:
        for _ in range(3 * store_size // MIB):
            # Distinct offsets between flushes keep the cache from absorbing writes.
            for offset in generator.sample(range(0, len(model), length), MIB // length):
                data = generator.randbytes(length)
                handle.pwrite(data, offset)
                model[offset:offset + length] = data
            handle.flush()
    cluster.stop_cluster()
    cluster.reopen_cluster()
    with open_disk(cluster.hosts[1], disk) as handle:
        assert_same_bytes(read_range(handle, 0, len(model)), model)
    cluster.run_cli("check")


def test_small_fleet_is_verified_before_and_after_a_restart(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=4, store_size="128M")
    options = ["--disks", 40, "--working-set", "16M", "--rate", 1000, "--first-write-rate", 20]
    options += ["--warmup", 1, "--duration", 5, "--threads", 2]
    run_command(FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, *options, timeout=400)
    cluster.run_cli("check")
    cluster.stop_cluster()
    cluster.reopen_cluster()
    run_command(FENCEVOL_BENCH, "verify", "--dir", cluster.directory)


def test_no_hole_reserves_space_if_the_stores_hold_the_whole_volume(unstarted_cluster):
    """The volume is half of the store, so it is full first: for the other disk, and only for it."""
    cluster = unstarted_cluster
    cluster.start_cluster(volume_size="64M", store_size="128M")
    with (
        open_disk(cluster.hosts[0], cluster.create_disk(48 * MIB)) as preallocated,
        open_disk(cluster.hosts[1], cluster.create_disk(64 * MIB)) as thin,
    ):
        preallocated.zero(48 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for offset in range(0, 64 * MIB, MIB):
                thin.pwrite(bytes([1]) * MIB, offset)
        for pattern, offset in itertools.product(range(2, 6), range(0, 48 * MIB, MIB)):
            preallocated.pwrite(bytes([pattern]) * MIB, offset, nbd.CMD_FLAG_FUA)


def test_metadata_cannot_take_the_space_that_empties_a_full_store(cluster):
    """Each GiB of a disk has a map block of its own, and 8,192 of them are half of the store."""
    disk = cluster.create_disk(8192 * GIB)
    with open_disk(cluster.hosts[0], disk) as handle:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for offset in itertools.count(step=MIB):
                handle.pwrite(bytes([1]) * MIB, offset)
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for offset in range(GIB, 8192 * GIB, GIB):
                handle.zero(4 * KIB, offset, nbd.CMD_FLAG_NO_HOLE)
        handle.flush()
    cluster.run_cli("disk", "delete", disk)
    with open_disk(cluster.hosts[1], cluster.create_disk()) as handle:
        handle.pwrite(bytes([2]) * 16 * MIB, 0)
        handle.flush()
    cluster.run_cli("check")
