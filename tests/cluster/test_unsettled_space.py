"""A write fails with ENOSPC only if the stored data leaves no room for it."""

import contextlib
import time

import nbd

from clients import assert_same_bytes, open_disk
from harness import KIB, MIB, wait_until

# Far longer than the refusals that fail a write on a full store.
OUTAGE_DURATION = 1.5


def start_cluster(cluster, *settings):
    """Returns the stores' capacity in MiB."""
    settings += ("host.cache_size=512M", "host.dirty_timeout=1h")
    settings += ("fence_timeout=1h", "idle_fence_timeout=2h")
    cluster.start_cluster(store_size="128M", settings=settings)
    return cluster.get_status()["targets"][0]["data_capacity_bytes"] // MIB


def fill_extents(handle, extent_count, length=MIB):
    for index in range(extent_count):
        handle.pwrite(b"\1" * length, index * MIB)


def write_during_outage(handles, size, end_outage):
    """Raises nbd.Error if a write fails."""
    data = b"\2" * size
    try:
        cookies = [handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA) for handle in handles]
        deadline = time.monotonic() + OUTAGE_DURATION
        while time.monotonic() < deadline:
            for handle in handles:
                handle.poll(0)
    finally:
        end_outage()
    for handle, cookie in zip(handles, cookies):

        def is_complete():
            for other in handles:
                other.poll(0)
            return handle.aio_command_completed(cookie)

        wait_until(is_complete, "the write is complete")
        assert_same_bytes(handle.pread(size, 0), data)


def test_write_waits_for_the_credit_of_unflushed_overwrites(unstarted_cluster):
    cluster = unstarted_cluster
    capacity = start_cluster(cluster)
    holder, writer = cluster.hosts
    with open_disk(holder, cluster.create_disk(capacity * MIB)) as busy:
        with open_disk(writer, cluster.create_disk()) as other:
            fill_extents(other, capacity // 3, 4 * KIB)
            other.flush()
            fill_extents(busy, capacity // 2)
            busy.flush()
            for offset in range(0, capacity // 3 * MIB, 16 * KIB):
                busy.pwrite(b"\3" * 16 * KIB, offset)
            holder.pause_process()
            write_during_outage([other], capacity // 3 * MIB, holder.resume_process)


def test_write_waits_for_the_second_copy_of_withheld_writes(unstarted_cluster):
    cluster = unstarted_cluster
    capacity = start_cluster(cluster, "min_copies=2")
    extent_count = 4
    with contextlib.ExitStack() as stack:
        ballast, *writers = (
            stack.enter_context(open_disk(host, cluster.create_disk(capacity * MIB)))
            for host in cluster.hosts * 4
        )
        fill_extents(ballast, capacity - len(writers) * extent_count * 4 // 3)
        ballast.flush()
        for writer in writers:
            fill_extents(writer, extent_count, 4 * KIB)
            writer.flush()
        absent = cluster.targets[1]
        absent.stop_process()
        cluster.wait_for_exclusion(absent)
        write_during_outage(writers, extent_count * MIB, absent.start_process)
