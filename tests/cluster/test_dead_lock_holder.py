"""A first write that waits for a dead host's lock of a map block delays no other request."""

import nbd
import pytest

from clients import connect_handle
from harness import KIB, MIB, wait_until

DATA = b"\1" * 4 * KIB


def start_write(handle, offset):
    data = nbd.Buffer.from_bytearray(bytearray(DATA))
    return handle.aio_pwrite(data, offset, flags=nbd.CMD_FLAG_FUA)


def wait_for_exclusive_waiters(cluster, count):
    def has_waiters():
        modes = [waiter["mode"] for waiter in cluster.get_locks()["waiters"]]
        return modes.count("exclusive") == count

    wait_until(has_waiters, f"{count} first writes wait")


@pytest.mark.parametrize("allocating_hosts", [[1], [1, 0]])
def test_overwrite_passes_first_writes(unstarted_cluster, allocating_hosts):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=["fence_timeout=9min", "idle_fence_timeout=10min"])
    disk = cluster.create_disk(is_shared=True)
    overwriter = connect_handle(cluster.hosts[0], disk)
    overwriter.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
    handles = [connect_handle(host, disk) for host in cluster.hosts]
    for handle in handles:
        handle.pread(4, MIB)  # The host keeps a shared lock of the map block.
    cluster.hosts[2].kill_process()
    for count, index in enumerate(allocating_hosts, start=1):
        start_write(handles[index], (2 + index) * MIB)
        wait_for_exclusive_waiters(cluster, count)
    cookie = start_write(overwriter, 0)

    def is_answered():
        overwriter.poll(10)
        return overwriter.aio_command_completed(cookie)

    wait_until(is_answered, "the overwrite is answered")
    assert cluster.list_events("fencing") == []
