"""A connection that ends in the middle of its requests, or outlives its process."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import COMMAND_READ, COMMAND_WRITE, REPLY_ACK, QemuClient, RawClient
from clients import assert_same_bytes, open_disk
from harness import DEFAULT_TIMEOUT, KIB, MIB, REPOSITORY, wait_until
from library import Disk, LibraryError

FORKING_HOLDER = """
import os, sys
from pathlib import Path
from harness import Node
from library import Disk
disk = Disk(Node(Path(sys.argv[1]), "host-0"), sys.argv[2])
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
disk.acquire_lock(0, 1)
os._exit(0)
"""
BLOCKED_WRITER = """
import signal, socket, sys
from pathlib import Path
from clients import COMMAND_READ, COMMAND_WRITE, RawClient, encode_request
from harness import MIB, Node
client = RawClient(Node(Path(sys.argv[1]), "host-0"))
client.open_export(sys.argv[2])
# The host reads nothing behind 512 requests in progress.
client.socket.sendall(encode_request(COMMAND_READ, MIB, 16 * MIB) * 512)
client.send_request(COMMAND_WRITE, 0, 4, b"late")
client.send_request(2, 0, 0)  # DISC
client.socket.recv(1, socket.MSG_PEEK)
socket.send_fds(socket.socket(fileno=0), [b"x"], [client.socket.fileno()])
signal.pause()
"""
LARGE_WRITER = """
ballast = b"x" * (1 << 30)
index = 0
while True:
    while h.aio_in_flight() < 3000:
        h.aio_zero(4096, index % 8 * 4096, completion=lambda error: 1)
        index += 1
    h.poll(-1)
"""
LIBC = ctypes.CDLL(None)
PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_O_TRACEEXIT = 0x40


def test_lock_ends_with_its_process_although_a_child_lives(shared_cluster, shared_disk):
    command = [sys.executable, "-c", FORKING_HOLDER, shared_cluster.directory, shared_disk]
    directory = REPOSITORY / "tests/cluster"
    environment = os.environ | {"PYTHONPATH": str(directory)}
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as holder:
        assert holder.wait() == 0
        with Disk(shared_cluster.hosts[1], shared_disk) as disk:
            disk.acquire_lock(0, 1, timeout_ms=30000)


@pytest.mark.parametrize("is_shared", [False, True])
def test_dropped_reply_to_a_write_makes_only_a_shared_disks_client_stale(cluster, is_shared):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=is_shared)
    with RawClient(host) as client:
        client.open_export(disk)
        # The reply to the read fills the socket.
        client.send_request(COMMAND_READ, MIB, 768 * KIB)
        client.socket.recv(1, socket.MSG_PEEK)
        client.send_request(COMMAND_WRITE, 0, 4, b"data")
        with open_disk(host, disk) as observer:
            wait_until(lambda: observer.pread(4, 0) == b"data", "the write is applied")
        host.restart_process()
    with RawClient(host) as client:
        assert (client.open_export(disk)[0] != REPLY_ACK) == is_shared


def test_lock_loss_mixes_no_request_into_an_interrupted_write(cluster):
    """Each thread rewrites what its region already has, so no outcome may change the disk."""
    name = cluster.create_disk(is_shared=True)
    regions = [bytes([index + 1]) * (256 * KIB) for index in range(16)]
    content = b"".join(regions)

    def write_until_failure(index):
        with pytest.raises(LibraryError, match="LOCK_LOST"):
            while True:
                disk.write_bytes(index * len(regions[0]), regions[index])

    for _ in range(4):
        with Disk(cluster.hosts[0], name) as disk, ThreadPoolExecutor(len(regions)) as executor:
            disk.write_bytes(0, content)
            disk.acquire_lock(0, 1)
            writers = executor.map(write_until_failure, range(len(regions)))
            for monitor in cluster.monitors[:2]:
                monitor.pause_process()
            list(writers)
            for monitor in cluster.monitors[:2]:
                monitor.resume_process()
            cluster.run_cli("wait")
        with open_disk(cluster.hosts[1], name) as handle:
            assert_same_bytes(handle.pread(len(content), 0), content)


def test_killed_command_starts_no_request_after_the_next_grant(unstarted_cluster):
    """The command's unread requests are in a socket that outlives its SIGKILL."""
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk(is_shared=True)
    command = [sys.executable, "-c", BLOCKED_WRITER, cluster.directory, disk]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    receiver, sender = socket.socketpair()
    with receiver, sender, Disk(cluster.hosts[0], disk) as holder:
        holder.acquire_lock(0, 4)
        with subprocess.Popen(command, stdin=sender, env=environment) as writer:
            descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
            # The tracer stops the process at its exit, as the release of much memory would.
            assert LIBC.ptrace(PTRACE_SEIZE, writer.pid, None, PTRACE_O_TRACEEXIT) == 0
            writer.kill()
            os.waitpid(writer.pid, 0)
            try:
                holder.close_handle()
                with Disk(cluster.hosts[1], disk) as next_holder:
                    next_holder.acquire_lock(0, 4, timeout_ms=30000)
                    next_holder.write_bytes(0, b"next")
                    # The replies unblock the host's input. It closes the socket after DISC.
                    with socket.socket(fileno=descriptor) as connection:
                        connection.settimeout(DEFAULT_TIMEOUT)
                        with contextlib.suppress(ConnectionResetError):
                            while connection.recv(MIB):
                                pass
                    assert next_holder.read_bytes(0, 4) == b"next"
            finally:
                LIBC.ptrace(PTRACE_DETACH, writer.pid, None, None)


@pytest.mark.parametrize("locked_disk", ["none", "same", "other"])
def test_holders_qemu_repeats_no_write_after_a_clean_restart(cluster, locked_disk):
    """QEMU keeps the write while the host is stopped, as it does one without a reply."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    holds_lock = locked_disk != "none"
    lock_disk = cluster.create_disk(is_shared=True) if locked_disk == "other" else disk
    with Disk(cluster.hosts[1], disk) as next_holder, Disk(host, lock_disk) as holder:
        with ThreadPoolExecutor() as executor, QemuClient(host, disk, 100) as writer:
            if holds_lock:
                holder.acquire_lock(0, 512)
            host.stop_process()
            write = executor.submit(writer.run_request, "write -P 1 0 512")
            next_holder.acquire_lock(0, 512, timeout_ms=30000)
            next_holder.write_bytes(0, b"next")
            host.start_process()
            refusal = f"process {writer.process.pid} is stale"
            wait_until(lambda: write.done() or refusal in host.read_log(), "QEMU has reconnected")
            assert next_holder.read_bytes(0, 4) == (b"next" if holds_lock else b"\1" * 4)


def test_holders_qemu_that_has_not_reconnected_repeats_no_write(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(cluster.hosts[1], disk) as next_holder, QemuClient(host, disk, 100) as writer:
        host.restart_process()
        with Disk(host, disk) as holder, ThreadPoolExecutor() as executor:
            holder.acquire_lock(0, 512)
            host.stop_process()
            write = executor.submit(writer.run_request, "write -P 1 0 512")
            next_holder.acquire_lock(0, 512, timeout_ms=30000)
            next_holder.write_bytes(0, b"next")
            host.start_process()
            refusal = f"process {writer.process.pid} is stale"
            wait_until(lambda: write.done() or refusal in host.read_log(), "QEMU has reconnected")
            writer.process.kill()
            assert next_holder.read_bytes(0, 4) == b"next"


def test_terminated_command_starts_no_request_after_the_next_grant(cluster):
    """The command's socket stays open while the kernel frees its memory."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    command = [sys.executable, "-m", "nbd", "-u", host.get_uri(disk), "-c", LARGE_WRITER]
    with Disk(host, disk) as holder, Disk(cluster.hosts[1], disk) as next_holder:
        for _ in range(4):
            lock = holder.acquire_lock(0, 4096, timeout_ms=30000)
            next_holder.write_bytes(0, b"M")
            with subprocess.Popen(command) as writer:
                try:
                    wait_until(lambda: next_holder.read_bytes(0, 1) == b"\0", "a write has started")
                    time.sleep(0.3)  # The queue fills.
                finally:
                    writer.send_signal(signal.SIGTERM)
                holder.release_lock(lock)
                lock = next_holder.acquire_lock(0, 4096, timeout_ms=30000)
                next_holder.write_bytes(0, b"next" * 1024)
                next_holder.flush_writes()
            Disk(host, disk).close_handle()  # An open waits for the closed connection.
            assert next_holder.read_bytes(0, 4) == b"next"
            next_holder.release_lock(lock)
