"""What hosts read of one another's writes: P2, P6, P8 and I7."""

import contextlib
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import (
    COMMAND_WRITE,
    RawClient,
    assert_same_bytes,
    encode_request,
    open_disk,
    read_range,
)
from harness import KIB, MIB


@pytest.fixture
def handles(shared_cluster, shared_disk):
    """One connection to the same disk on each host."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_disk(host, shared_disk)) for host in shared_cluster.hosts]


# The small range becomes hot, and the large one changes hands in parts. Both span two extents.
@pytest.mark.parametrize("range_size", [12 * KIB, 600 * KIB])
def test_overlapping_unflushed_writes_are_read_by_every_host(handles, range_size):
    generator = random.Random(range_size)
    base = MIB - range_size // 2
    model = bytearray(range_size)
    for _ in range(2000):
        handle = generator.choice(handles)
        length = generator.randint(1, min(range_size, generator.choice([100, 20 * KIB])))
        offset = generator.randint(0, range_size - length)
        choice = generator.random()
        if choice < 0.5:
            assert_same_bytes(handle.pread(length, base + offset), model[offset:offset + length])
        elif choice < 0.55:
            handle.zero(length, base + offset)
            model[offset:offset + length] = bytes(length)
        else:
            data = generator.randbytes(length)
            handle.pwrite(data, base + offset)
            model[offset:offset + length] = data
    for handle in handles:
        assert_same_bytes(handle.pread(range_size, base), model)


def test_concurrent_writers_of_one_block_lose_no_update(handles):
    """Each host counts in its own bytes. A read shows every write that completed before it."""
    layout = struct.Struct(f"{len(handles)}Q")
    completed = [0] * len(handles)
    round_count = 500

    def run_writer(index):
        for count in range(1, round_count + 1):
            handles[index].pwrite(struct.pack("Q", count), 101 + 8 * index)
            completed[index] = count
            minimums = list(completed)
            counts = layout.unpack(handles[index].pread(layout.size, 101))
            for read_count, minimum in zip(counts, minimums):
                assert read_count >= minimum

    with ThreadPoolExecutor(len(handles)) as executor:
        list(executor.map(run_writer, range(len(handles))))
    assert layout.unpack(handles[0].pread(layout.size, 101)) == (round_count,) * len(handles)


def test_concurrent_first_writes_to_an_extent_share_one_allocation(handles):
    def write_extents(index):
        for extent in range(64):
            handles[index].pwrite(bytes([index + 1]), extent * MIB + index * 4 * KIB)

    with ThreadPoolExecutor(len(handles)) as executor:
        list(executor.map(write_extents, range(len(handles))))
    for extent in range(64):
        data = handles[extent % len(handles)].pread(len(handles) * 4 * KIB, extent * MIB)
        assert list(data[::4 * KIB]) == list(range(1, len(handles) + 1))


@pytest.mark.parametrize("successor_index", [0, 1])
@pytest.mark.parametrize("is_shared", [True, False])
def test_requests_of_a_closed_connection_never_follow_its_successor(
    shared_cluster, is_shared, successor_index
):
    disk = shared_cluster.create_disk(is_shared=is_shared)
    # First writes are slow, so most of the requests are unfinished or unread at the close.
    requests = b"".join(
        encode_request(COMMAND_WRITE, index % 64 * MIB, 1) + b"o" for index in range(4096)
    )
    with RawClient(shared_cluster.hosts[0]) as client:
        client.open_export(disk)
        client.socket.sendall(requests)
    with open_disk(shared_cluster.hosts[successor_index], disk) as successor:
        for extent in reversed(range(64)):
            successor.pwrite(b"n", extent * MIB)
    with open_disk(shared_cluster.hosts[2], disk) as reader:
        assert b"".join(reader.pread(1, extent * MIB) for extent in range(64)) == b"n" * 64


def test_new_disk_reads_zeros_where_a_deleted_disk_had_data(unstarted_cluster):
    """The disks together exceed the volume, so their extents must be reused."""
    cluster = unstarted_cluster
    cluster.start_cluster(volume_size="256M", store_size="256M")
    size = 96 * MIB
    expected = (b"\1" + bytes(MIB - 1)) * (size // MIB)
    for round_index in range(4):
        disk = cluster.create_disk(size, is_shared=True)
        writer_host, reader_host = cluster.hosts[::1 if round_index % 2 == 0 else -1]
        with open_disk(writer_host, disk) as writer, open_disk(reader_host, disk) as reader:
            for offset in range(0, size, MIB):
                writer.pwrite(b"\1", offset)
            assert_same_bytes(read_range(reader, 0, size), expected)
            for offset in range(0, size, MIB):
                writer.pwrite(b"\xee" * MIB, offset)
            assert reader.pread(1, size - 1) == b"\xee"
        cluster.run_cli("disk", "delete", disk)
    cluster.run_cli("check")
