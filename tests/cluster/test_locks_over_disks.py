"""A lock of one disk protects the writes of its holder to another disk."""

import signal
import struct

import pytest

from clients import REQUEST_MAGIC, RawClient
from harness import MIB, wait_until
from library import Disk

COMMAND_WRITE_ZEROES = 6
FLAG_NO_HOLE = 2
REQUEST_LENGTH = 1024 * MIB
REQUEST_COUNT = 32


@pytest.mark.parametrize("release", ["unlock", "clean_stop"])
def test_zeroing_of_another_disk_does_not_follow_the_next_grant(cluster, release):
    host, size = cluster.hosts[0], REQUEST_COUNT * REQUEST_LENGTH
    lock_disk, data_disk = (cluster.create_disk(size, is_shared=True) for _ in range(2))
    with (
        Disk(host, lock_disk) as holder,
        Disk(cluster.hosts[1], lock_disk) as next_holder,
        Disk(cluster.hosts[1], data_disk) as data,
        RawClient(host) as writer,
    ):
        lock = holder.acquire_lock(0, 1)
        data.write_bytes(0, b"M")
        writer.open_export(data_disk)
        fields = [REQUEST_MAGIC, FLAG_NO_HOLE, COMMAND_WRITE_ZEROES, 0]
        offsets = range(0, size, REQUEST_LENGTH)
        writer.socket.sendall(
            b"".join(struct.pack(">IHHQQI", *fields, at, REQUEST_LENGTH) for at in offsets)
        )
        wait_until(lambda: data.read_bytes(0, 1) == b"\0", "the requests have started")
        if release == "unlock":
            writer.socket.close()
            holder.release_lock(lock)
        else:
            host.send_signal(signal.SIGTERM)
        next_holder.acquire_lock(0, 1, timeout_ms=120000)
        for offset in offsets:
            data.write_bytes(size - offset - 1, b"N")
        # An open waits for the requests of closed connections.
        writer.socket.close()
        Disk(cluster.hosts[1], data_disk).close_handle()
        assert {data.read_bytes(size - offset - 1, 1) for offset in offsets} == {b"N"}
