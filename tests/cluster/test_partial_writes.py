"""The release of a lock while the host has received only a part of a write request."""

import concurrent.futures
import contextlib
import errno
import signal
import socket
import struct
import time

import pytest

from clients import COMMAND_READ, COMMAND_WRITE, REQUEST_MAGIC, RawClient, open_disk
from harness import DEFAULT_TIMEOUT, KIB, MIB, wait_until
from library import Disk

REMAINDER = b"A" * 4 * KIB
LENGTH = 2 * MIB
LAST_OFFSET = LENGTH - len(REMAINDER)


def start_partial_write(client, host, disk):
    client.open_export(disk)
    client.send_request(COMMAND_WRITE, 0, LENGTH, b"A" * LAST_OFFSET)
    with open_disk(host, disk) as observer:
        wait_until(lambda: observer.pread(1, 0) == b"A", "the first part is applied")


def send_remainder_slowly(client):
    for offset in range(0, len(REMAINDER), 32):
        client.socket.sendall(REMAINDER[offset:offset + 32])
        time.sleep(0.04)


def encode_tagged_request(command, offset, length):
    """The cookie is the command."""
    return struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, command, offset, length)


def write_under_lock(handle):
    handle.acquire_lock(0, LENGTH, timeout_ms=int(DEFAULT_TIMEOUT * 1000))
    handle.write_bytes(LAST_OFFSET, b"B")
    handle.flush_writes()


@pytest.mark.parametrize("release", ["unlock", "close", "clean_stop"])
def test_remainder_of_a_write_does_not_follow_the_next_grant(cluster, release):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with (
        Disk(host, disk) as holder,
        Disk(cluster.hosts[1], disk) as next_holder,
        RawClient(host) as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, LENGTH)
        start_partial_write(writer, host, disk)
        next_write = executor.submit(write_under_lock, next_holder)
        if release == "unlock":
            executor.submit(holder.release_lock, lock)
        elif release == "close":
            holder.close_handle()
        else:
            executor.submit(host.stop_process, signal.SIGTERM)
        # Longer than the promise, and shorter than the host's timeouts for the remainder.
        concurrent.futures.wait([next_write], timeout=1.5)
        with contextlib.suppress(ConnectionError):
            writer.socket.sendall(REMAINDER)
        writer.receive_bytes(16)
        next_write.result()
        assert next_holder.read_bytes(LAST_OFFSET, 1) == b"B"


def test_stalled_write_fails_and_the_lock_passes_on(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder, RawClient(host) as writer:
        holder.acquire_lock(0, LENGTH)
        start_partial_write(writer, host, disk)
        holder.close_handle()
        with Disk(cluster.hosts[1], disk) as next_holder:
            write_under_lock(next_holder)
            writer.socket.sendall(REMAINDER)
            assert writer.receive_error() == errno.EIO
            writer.send_request(COMMAND_WRITE, 0, 4, b"data")
            assert writer.receive_error() == 0
            assert next_holder.read_bytes(LAST_OFFSET, 1) == b"B"
    assert cluster.list_events("fencing") == []


def test_slow_write_succeeds_while_a_release_waits_for_it(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder, RawClient(host) as writer:
        holder.acquire_lock(0, LENGTH)
        start_partial_write(writer, host, disk)
        holder.close_handle()
        send_remainder_slowly(writer)
        assert writer.receive_error() == 0


def test_write_behind_slowly_read_replies_succeeds_during_a_release(cluster):
    """The replies hold the connection's memory, so the host does not take the write's payload."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    read_count, read_length = 15, 256 * KIB
    with open_disk(cluster.hosts[1], disk) as handle:
        handle.pwrite(b"A" * read_count * read_length, 0)
    requests = [encode_tagged_request(COMMAND_READ, index * read_length, read_length)
                for index in range(read_count)]
    requests += [encode_tagged_request(COMMAND_WRITE, 8 * MIB, MIB), b"B" * MIB]
    with (
        Disk(host, disk) as holder,
        RawClient(host) as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, 1)
        writer.open_export(disk)
        executor.submit(writer.socket.sendall, b"".join(requests))
        writer.socket.recv(1, socket.MSG_PEEK)
        release = executor.submit(holder.release_lock, lock)
        for _ in range(read_count + 1):
            _, error, command = struct.unpack(">IIQ", writer.receive_bytes(16))
            assert error == 0
            if command == COMMAND_READ:
                writer.receive_bytes(read_length)
                time.sleep(0.4)
        release.result()


def test_host_is_not_fenced_while_an_open_waits_for_its_slow_client(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with (
        Disk(host, disk) as holder,
        RawClient(host) as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        holder.acquire_lock(0, LENGTH)
        start_partial_write(writer, host, disk)
        holder.close_handle()
        opening = executor.submit(Disk, cluster.hosts[1], disk)
        send_remainder_slowly(writer)
        opening.result().close_handle()
        assert cluster.list_events("fencing") == []
        assert writer.receive_error() == 0
