"""The pipelined requests of one client take neither its host's loop nor its memory."""

import select

import nbd

from clients import COMMAND_READ, COMMAND_WRITE, RawClient, encode_request, open_disk
from harness import DEFAULT_TIMEOUT, GIB, MIB
from known_bug import is_true_within
from slow_clusters import LONG_TIMEOUTS

BLOCK_SIZE = 4096
COMMAND_TRIM = 4
TRIM_COUNT = 4096
MAX_PRECEDING_TRIM_COUNT = 1024  # One iteration of the loop runs at most 768 steps.
SNAPSHOT_COUNT = 30
OLD_DATA, NEW_DATA = b"\1" * BLOCK_SIZE, b"\2" * BLOCK_SIZE


def create_snapshots(cluster, disk):
    for index in range(SNAPSHOT_COUNT):
        cluster.run_cli("snapshot", "create", f"{disk}@{index}")


def test_cached_read_passes_the_pipelined_trims_of_another_client(unstarted_cluster):
    """A write follows the first trims, so the data of the read shows which of them came first."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk(5 * GIB, is_shared=True)
    create_snapshots(cluster, disk)
    trim = encode_request(COMMAND_TRIM, GIB, 4 * GIB - BLOCK_SIZE)
    write = encode_request(COMMAND_WRITE, 0, BLOCK_SIZE)
    with RawClient(host) as client, RawClient(host) as neighbor:
        client.open_export(disk)
        neighbor.open_export(disk)
        for request in (trim, write + OLD_DATA):
            client.socket.sendall(request)
            assert client.receive_error() == 0
        host.pause_process()  # It then receives all requests at once.
        later_trims = trim * (TRIM_COUNT - MAX_PRECEDING_TRIM_COUNT)
        client.socket.sendall(trim * MAX_PRECEDING_TRIM_COUNT + write + NEW_DATA + later_trims)
        neighbor.send_request(COMMAND_READ, 0, BLOCK_SIZE)
        host.resume_process()
        assert neighbor.receive_error() == 0
        assert neighbor.receive_bytes(BLOCK_SIZE) == OLD_DATA
        assert not any(client.receive_error() for _ in range(TRIM_COUNT + 1))


def test_unread_bitmap_replies_do_not_exceed_the_memory_of_a_host(unstarted_cluster):
    """K983."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(16 * MIB)
    create_snapshots(cluster, disk)
    with open_disk(host, disk) as writer:
        for offset in range(0, 16 * MIB, 2 * BLOCK_SIZE):
            writer.aio_pwrite(NEW_DATA, offset, completion=lambda _: 1)
        while writer.aio_in_flight():
            writer.poll(-1)
    cluster.run_cli("snapshot", "create", f"{disk}@newest")
    reader = nbd.NBD()
    for index in range(SNAPSHOT_COUNT):
        reader.add_meta_context(f"qemu:dirty-bitmap:{index}")
    reader.connect_uri(host.get_uri(f"{disk}@newest"))
    max_size = host.read_memory_size() + 160 * MIB  # The cache, and 128 MiB.
    host.pause_process()
    for _ in range(256):
        reader.aio_block_status(16 * MIB, 0, lambda *_: 0)
    host.resume_process()
    assert select.select([reader.aio_get_fd()], [], [], DEFAULT_TIMEOUT)[0]
    assert not is_true_within(lambda: host.read_memory_size() > max_size, timeout=10)
