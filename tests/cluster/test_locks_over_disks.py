"""A lock of one disk protects the writes of its holder to another disk."""

import os
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from clients import COMMAND_WRITE, REQUEST_MAGIC, RawClient
from harness import DEFAULT_TIMEOUT, MIB, REPOSITORY, wait_until
from library import Disk
from test_client_exits import LIBC, PTRACE_DETACH, PTRACE_O_TRACEEXIT, PTRACE_SEIZE

COMMAND_DISCONNECT = 2
COMMAND_TRIM = 4
COMMAND_WRITE_ZEROES = 6
FLAG_NO_HOLE = 2
REQUEST_LENGTH = 32 * MIB
REQUEST_COUNT = 32
WRITER = """
import sys
from pathlib import Path
from harness import Node
from library import Disk
disk = Disk(Node(Path(sys.argv[1]), "host-0"), sys.argv[2])
print(flush=True)
input()
disk.compare_and_write(0, bytes(1), b"O") if sys.argv[3] == "atomic" else disk.write_bytes(0, b"O")
"""


def start_writer(cluster, disk, operation):
    """Returns a process that has opened `disk`, and starts `operation` after a line of input."""
    command = [sys.executable, "-c", WRITER, cluster.directory, disk, operation]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    writer = subprocess.Popen(command, env=environment, **pipes)
    assert writer.stdout.readline()
    return writer


def encode_zero_requests(offsets, length=REQUEST_LENGTH):
    fields = [REQUEST_MAGIC, FLAG_NO_HOLE, COMMAND_WRITE_ZEROES, 0]
    return b"".join(struct.pack(">IHHQQI", *fields, offset, length) for offset in offsets)


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_unlock_cancels_the_queued_zeroing_of_an_ended_client(unstarted_cluster, sends_disconnect):
    """Four requests wait for a paused host that has locked their blocks; four more are queued."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, other_host = cluster.hosts
    offsets = range(0, 16 * MIB, 2 * MIB)
    lock_disk, data_disk = (cluster.create_disk(offsets.stop, is_shared=True) for _ in range(2))
    with (
        Disk(host, lock_disk) as holder,
        Disk(other_host, data_disk) as data,
        RawClient(host) as writer,
        ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, 1)
        data.write_bytes(0, b"M" * offsets.stop)
        data.flush_writes()
        writer.open_export(data_disk)
        other_host.pause_process()
        try:
            writer.socket.sendall(encode_zero_requests(offsets, offsets.step))
            if sends_disconnect:
                writer.send_request(COMMAND_DISCONNECT, 0, 0)
            time.sleep(1)  # The host reads the requests.
            writer.socket.close()
            release = executor.submit(holder.release_lock, lock)
            assert wait([release], timeout=1).not_done or not sends_disconnect
        finally:
            other_host.resume_process()
        release.result()
        assert data.read_bytes(offsets[-1], 1) == (b"\0" if sends_disconnect else b"M")


@pytest.mark.parametrize("operation", ["write", "first_write", "trim", "extent_trim"])
def test_unlock_does_not_wait_for_an_unrelated_client(unstarted_cluster, operation):
    """The ended client's request waits for a paused host that has read its block and the map."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, other_host = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    requests = {
        "write": (COMMAND_WRITE, 0, 4, b"data"),
        "first_write": (COMMAND_WRITE, MIB, 4, b"data"),
        "trim": (COMMAND_TRIM, 0, 4096),
        "extent_trim": (COMMAND_TRIM, 0, MIB),
    }
    with (
        Disk(host, lock_disk) as holder,
        Disk(other_host, data_disk) as reader,
        RawClient(host) as writer,
        ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, 1)
        writer.open_export(data_disk)
        with Disk(host, data_disk) as data:
            data.write_bytes(0, b"M")
        reader.read_bytes(0, 1)
        other_host.pause_process()
        try:
            writer.send_request(*requests[operation])
            wait_until(lambda: cluster.get_locks()["waiters"], "the request waits")
            writer.socket.close()
            executor.submit(holder.release_lock, lock).result(timeout=DEFAULT_TIMEOUT)
        finally:
            other_host.resume_process()
        with Disk(host, data_disk) as data:  # The open waits for the closed connection.
            assert data.read_bytes(0, 1) + data.read_bytes(MIB, 1) == b"M\0"


@pytest.mark.parametrize("release", ["unlock", "clean_stop"])
def test_zeroing_of_another_disk_does_not_follow_the_next_grant(unstarted_cluster, release):
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="2G")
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
        offsets = range(0, size, REQUEST_LENGTH)
        writer.socket.sendall(encode_zero_requests(offsets))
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


@pytest.mark.parametrize("operation, has_exited", [("write", False), ("atomic", True)])
def test_killed_command_changes_no_other_disk_after_the_next_grant(
    unstarted_cluster, operation, has_exited
):
    """The command's operation waits for a paused host that has read its block."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    hosts = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with (
        Disk(hosts[0], lock_disk) as holder,
        Disk(hosts[2], data_disk) as reader,
        start_writer(cluster, data_disk, operation) as writer,
        ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, 1)
        reader.read_bytes(0, 1)
        hosts[2].pause_process()
        try:
            writer.stdin.write(b"\n")
            time.sleep(1)  # An operation that has not started by then must never start.
            if not has_exited:
                # The tracer stops the process at its exit, as the release of much memory would.
                assert LIBC.ptrace(PTRACE_SEIZE, writer.pid, None, PTRACE_O_TRACEEXIT) == 0
            writer.kill()
            os.waitpid(writer.pid, 0)
            release = executor.submit(holder.release_lock, lock)
            is_released_early = bool(wait([release], timeout=1).done)
        finally:
            hosts[2].resume_process()
            LIBC.ptrace(PTRACE_DETACH, writer.pid, None, None)
        release.result()
        with Disk(hosts[1], data_disk) as data:  # The open waits for the closed connection.
            assert not is_released_early or data.read_bytes(0, 1) == bytes(1)
