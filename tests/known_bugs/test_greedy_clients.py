"""One client takes a node's processor or memory, escapes its limit, or starves another."""

import itertools
import os
import select
import time
from pathlib import Path

import nbd

from clients import RawClient, connect_handle, encode_request
from harness import GIB, MIB
from known_bug import (
    BLOCK_SIZE,
    expect_bug,
    report_bug_if,
    start_saved_write,
)
from slow_clusters import LONG_TIMEOUTS, repeat_on_new_clusters, set_pair_faults, start_with_shim

BLOCK = nbd.Buffer.from_bytearray(bytearray(b"\1" * BLOCK_SIZE))
COMMAND_TRIM = 4
REPLY_SIZE = 16
TRIM_COUNT = 4096
SNAPSHOT_COUNT = 30


def create_snapshots(cluster, disk):
    for index in range(SNAPSHOT_COUNT):
        cluster.run_cli("snapshot", "create", f"{disk}@{index}")


def read_main_thread_cpu_seconds(node):
    pid = node.get_pid()
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@expect_bug("K980")
def test_pipelined_trims_do_not_stall_another_disk(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(4 * GIB)
    create_snapshots(cluster, disk)
    neighbor = connect_handle(host, cluster.create_disk())
    neighbor.pread(BLOCK_SIZE, 0)
    request = encode_request(COMMAND_TRIM, 0, 4 * GIB - BLOCK_SIZE)
    with RawClient(host) as client:
        client.open_export(disk)
        client.socket.sendall(request)
        assert client.receive_error() == 0
        host.pause_process()  # It then receives all requests at once.
        client.socket.sendall(request * TRIM_COUNT)
        start_seconds = read_main_thread_cpu_seconds(host)
        host.resume_process()
        max_seconds, unread_size = 0, REPLY_SIZE * TRIM_COUNT
        while unread_size > 0:
            if select.select([client.socket], [], [], 0)[0]:
                unread_size -= len(client.socket.recv(unread_size))
            neighbor.pread(BLOCK_SIZE, 0)
            end_seconds = read_main_thread_cpu_seconds(host)
            max_seconds, start_seconds = max(max_seconds, end_seconds - start_seconds), end_seconds
    report_bug_if(max_seconds > 0.1, f"a cached read has waited for {max_seconds} s of CPU time")


@expect_bug("K985")
def test_first_write_after_a_refused_trim_is_not_passed_without_a_bound():
    def run_attempt(cluster):
        shim = start_with_shim(cluster, host_count=2, pair_count=1)
        (host, reader_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
        client, stream = connect_handle(host, disk), connect_handle(host, disk)
        client.pwrite(b"\1" * 2 * MIB, 0, nbd.CMD_FLAG_FUA)
        reader = connect_handle(reader_host, disk)
        reader.pread(BLOCK_SIZE, MIB)
        offsets = itertools.cycle(range(0, MIB, BLOCK_SIZE))

        def run_stream(duration):
            """These direct operations overlap, so the host always has a pin of the map block."""
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                stream.aio_zero(BLOCK_SIZE, next(offsets), lambda _: 1, nbd.CMD_FLAG_NO_HOLE)
                while stream.poll(0):
                    pass
                client.poll(30)

        set_pair_faults(shim, 0, disk_delay_ms=300)
        run_stream(0.5)
        reader_host.pause_process()  # The trim's request for the map block is refused after 1 s.
        client.aio_trim(MIB, MIB, lambda _: 1)
        run_stream(0.3)
        cookie = start_saved_write(client, 8 * MIB)
        run_stream(2)
        reader_host.resume_process()
        run_stream(6)
        report_bug_if(not client.aio_command_completed(cookie), "later requests pass the write")

    repeat_on_new_clusters(run_attempt)
