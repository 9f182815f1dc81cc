"""A connection that ends in the middle of its requests, or outlives its process."""

import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import COMMAND_READ, COMMAND_WRITE, REPLY_ACK, RawClient, assert_same_bytes, open_disk
from harness import KIB, MIB, REPOSITORY, wait_until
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
