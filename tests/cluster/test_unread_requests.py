"""Which requests in the socket of an ended client the release of a lock discards."""

import contextlib
import os
import struct
import subprocess
import sys

import pytest

from clients import COMMAND_READ, COMMAND_WRITE, REPLY_ACK, RawClient, encode_request
from harness import KIB, MIB, REPOSITORY, wait_until
from library import Disk
from test_client_exits import LIBC, PTRACE_DETACH, PTRACE_O_TRACEEXIT, PTRACE_SEIZE
from test_unread_promises import COMMAND_LOCK, OPTION_APPLICATIONS, OPTION_STRUCTURED_REPLY

COMMAND_UNLOCK = 0x4601
WRITE_COUNT = 32
WRITER = f"""
import sys
from pathlib import Path
from clients import COMMAND_WRITE, RawClient, encode_request
from harness import Node
client = RawClient(Node(Path(sys.argv[1]), "host-0"))
client.open_export(sys.argv[2])
print(flush=True)
input()
offsets = reversed(range(0, {WRITE_COUNT} * 4096, 4096))
writes = b"".join(encode_request(COMMAND_WRITE, offset, 4096) + b"W" * 4096 for offset in offsets)
client.socket.sendall(writes + encode_request(2, 0, 0))  # DISC
print(flush=True)
sys.stdin.read()
"""


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    return unstarted_cluster


@contextlib.contextmanager
def start_writer(cluster, disk):
    command = [sys.executable, "-c", WRITER, cluster.directory, disk]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, env=environment, **pipes) as writer:
        assert writer.stdout.readline()
        yield writer


def send_writes(writer):
    writer.stdin.write(b"\n")
    assert writer.stdout.readline()


def test_release_discards_the_requests_that_a_busy_host_has_not_read(cluster):
    """The stalled clients exhaust the host's input budget, so it receives 1 KiB at a time."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawClient(host)) for _ in range(200)]
        for client in clients:
            client.open_export(disk)
        holder = stack.enter_context(RawClient(host))
        assert holder.run_option(OPTION_STRUCTURED_REPLY, b"")[0] == REPLY_ACK
        assert holder.run_option(OPTION_APPLICATIONS, struct.pack(">I", 1))[0] == REPLY_ACK
        holder.open_export(disk)
        holder.send_request(COMMAND_LOCK, 0, 8, struct.pack(">Q", 1))
        assert holder.receive_bytes(1)
        host.pause_process()
        for client in clients:
            read = encode_request(COMMAND_READ, MIB, 16 * MIB) * 512  # The limit of a connection.
            client.socket.sendall(read + encode_request(COMMAND_WRITE, MIB, MIB) + bytes(128 * KIB))
        host.resume_process()
        assert all(client.receive_bytes(1) for client in clients)
        writer = stack.enter_context(start_writer(cluster, disk))
        host.pause_process()
        try:
            send_writes(writer)
            # The tracer stops the process at its exit, as the release of much memory would.
            assert LIBC.ptrace(PTRACE_SEIZE, writer.pid, None, PTRACE_O_TRACEEXIT) == 0
            stack.callback(LIBC.ptrace, PTRACE_DETACH, writer.pid, None, None)
            writer.kill()
            os.waitpid(writer.pid, 0)
            holder.send_request(COMMAND_UNLOCK, 0, 0)
        finally:
            host.resume_process()
        with Disk(cluster.hosts[1], disk) as next_holder:
            next_holder.acquire_lock(0, 1, timeout_ms=30000)
            assert next_holder.read_bytes(0, 1) == b"\0"


def test_earlier_release_discards_no_request_before_a_disconnect(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder, start_writer(cluster, disk) as writer:
        holder.release_lock(holder.acquire_lock(0, 1))
        host.pause_process()
        try:
            send_writes(writer)
            writer.communicate()
        finally:
            host.resume_process()
        wait_until(lambda: holder.read_bytes(0, 1) == b"W", "the last write is applied")
