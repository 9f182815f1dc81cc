"""Every NBD feature, and malformed requests, through libnbd and a raw socket."""

import contextlib
import os
import random
import stat
import struct

import nbd
import pytest

from clients import (
    COMMAND_READ,
    COMMAND_WRITE,
    OPTION_GO,
    REPLY_ACK,
    REPLY_ERROR_BIT,
    RawClient,
    assert_same_bytes,
    encode_request,
    open_disk,
    read_range,
)
from harness import GIB, KIB, MIB

DISK_SIZE = 64 * MIB
HOLE = nbd.STATE_HOLE | nbd.STATE_ZERO
both_reply_types = pytest.mark.parametrize("is_structured", [True, False])


def get_extents(handle, offset, length, flags=0):
    """Returns the (length, flags) pairs of one block status reply."""
    values = []
    handle.block_status(length, offset, lambda _, __, entries, ___: values.extend(entries), flags)
    return list(zip(values[::2], values[1::2]))


def test_negotiates_every_feature(host, disk):
    with open_disk(host, disk) as handle:
        assert handle.get_protocol() == "newstyle-fixed"
        assert handle.get_size() == DISK_SIZE
        assert handle.get_structured_replies_negotiated()
        assert handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        assert handle.can_flush() and handle.can_fua() and handle.can_multi_conn()
        assert handle.can_trim() and handle.can_zero()
        assert not handle.is_read_only()
        kinds = (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)
        assert [handle.get_block_size(kind) for kind in kinds] == [1, 4 * KIB, 32 * MIB]


def test_socket_is_not_world_accessible(host):
    assert host.socket_path.stat().st_mode & stat.S_IRWXO == 0


def test_list_info_and_go_on_one_connection(host, disk):
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_unix(str(host.socket_path))
    names = []
    handle.opt_list(lambda name, _: names.append(name))
    assert disk in names
    for unknown_name in ("missing", "", "a/b c"):
        handle.set_export_name(unknown_name)
        for run_option in (handle.opt_info, handle.opt_go):
            with pytest.raises(nbd.Error) as error:
                run_option()
            assert error.value.errno == "ENOENT"
    handle.set_export_name(disk)
    handle.opt_info()
    assert handle.get_size() == DISK_SIZE
    handle.opt_go()
    assert handle.pread(1, 0) == b"\0"
    handle.shutdown()


def test_export_name_option(host, disk):
    handle = nbd.NBD()
    handle.set_handshake_flags(0)
    handle.connect_uri(host.get_uri(disk))
    assert handle.get_protocol() == "newstyle"
    handle.pwrite(b"data", 5)
    assert handle.pread(6, 4) == b"\0data\0"
    handle.shutdown()


@both_reply_types
def test_maximum_payload_at_an_odd_offset(shared_cluster, disk, is_structured):
    data = os.urandom(32 * MIB)
    with open_disk(shared_cluster.hosts[0], disk, is_structured) as writer:
        writer.pwrite(data, 12345)
        with open_disk(shared_cluster.hosts[1], disk, is_structured) as reader:
            assert_same_bytes(reader.pread(len(data), 12345), data)
            assert reader.pread(1, 12344) == reader.pread(1, 12345 + len(data)) == b"\0"


@both_reply_types
def test_random_requests_match_a_model(host, disk, is_structured):
    generator = random.Random(1)
    model = bytearray(8 * MIB)
    with open_disk(host, disk, is_structured) as handle:
        for _ in range(500):
            length = generator.randint(1, generator.choice([10, 10 * KIB, 10 * KIB, 2 * MIB]))
            offset = generator.randint(0, len(model) - length)
            flags = generator.choice([0, 0, nbd.CMD_FLAG_FUA])
            command = generator.choice(["read", "write", "write", "zero", "trim"])
            data = generator.randbytes(length) if command == "write" else bytes(length)
            if command == "read":
                assert_same_bytes(handle.pread(length, offset, flags), model[offset:][:length])
                continue
            if command == "write":
                handle.pwrite(data, offset, flags)
            elif command == "zero":
                handle.zero(length, offset, flags | generator.choice([0, nbd.CMD_FLAG_NO_HOLE]))
            else:
                handle.trim(length, offset, flags)
            model[offset:offset + length] = data
        assert_same_bytes(read_range(handle, 0, len(model)), model)


def test_block_status_follows_allocation(shared_cluster, host, disk):
    with open_disk(host, disk) as handle, open_disk(shared_cluster.hosts[1], disk) as observer:
        assert get_extents(observer, 0, DISK_SIZE) == [(DISK_SIZE, HOLE)]
        handle.pwrite(b"x" * 4 * MIB, MIB)
        handle.trim(MIB, 2 * MIB)
        handle.zero(MIB, 3 * MIB)
        handle.zero(MIB, 5 * MIB, nbd.CMD_FLAG_NO_HOLE)
        expected = [(MIB, HOLE), (MIB, 0), (2 * MIB, HOLE), (2 * MIB, 0), (2 * MIB, HOLE)]
        assert get_extents(observer, 0, 8 * MIB) == expected
        assert get_extents(observer, 7, 8 * MIB, nbd.CMD_FLAG_REQ_ONE) == [(MIB - 7, HOLE)]


def test_requests_of_almost_4_gib_without_payload(shared_cluster, host):
    length = 4 * GIB - 1
    with open_disk(host, shared_cluster.create_disk(1024 * GIB)) as handle:
        for clear_range in (handle.trim, handle.zero):
            handle.pwrite(b"ab", 1000 * GIB + length - 1)
            clear_range(length, 1000 * GIB)
            assert handle.pread(2, 1000 * GIB + length - 1) == b"\0b"
        assert get_extents(handle, 0, length)[0][1] == HOLE


def test_flush_covers_the_writes_of_other_connections(cluster):
    disk = cluster.create_disk()
    with open_disk(cluster.hosts[0], disk) as writer, open_disk(cluster.hosts[0], disk) as flusher:
        writer.pwrite(b"flushed", 0)
        flusher.flush()
        writer.pwrite(b"fua", 9 * MIB, nbd.CMD_FLAG_FUA)
        cluster.hosts[0].kill_process()
        for handle in (writer, flusher):
            with pytest.raises(nbd.Error):
                handle.flush()
    with open_disk(cluster.hosts[1], disk) as reader:
        assert reader.pread(7, 0) == b"flushed"
        assert reader.pread(3, 9 * MIB) == b"fua"


def test_requests_before_a_disconnect_are_answered(host, disk):
    with open_disk(host, disk) as handle:
        buffer = nbd.Buffer.from_bytearray(bytearray(b"x" * 4096))
        cookies = [
            handle.aio_pwrite(buffer, index * MIB, flags=nbd.CMD_FLAG_FUA) for index in range(32)
        ]
    assert all(handle.aio_command_completed(cookie) for cookie in cookies)


@both_reply_types
def test_invalid_requests_fail_and_change_nothing(host, disk, is_structured):
    with open_disk(host, disk, is_structured) as handle:
        cases = [
            (lambda: handle.pread(2, DISK_SIZE - 1), "EINVAL"),
            (lambda: handle.pread(2, 2**64 - 1), "EINVAL"),
            (lambda: handle.pread(32 * MIB + 1, 0), "EINVAL"),
            (lambda: handle.pwrite(b"x" * (32 * MIB + 1), 0), "EINVAL"),
            (lambda: handle.pwrite(b"xx", DISK_SIZE - 1), "ENOSPC"),
            (lambda: handle.pwrite(b"xx", 0, 1 << 10), "EINVAL"),
            (lambda: handle.zero(2, DISK_SIZE - 1), "ENOSPC"),
            (lambda: handle.trim(1, DISK_SIZE), "EINVAL"),
            (lambda: handle.trim(0, 0), "EINVAL"),
            (lambda: handle.cache(1, 0), "EINVAL"),
        ]
        for run_request, expected_errno in cases:
            with pytest.raises(nbd.Error) as error:
                run_request()
            assert error.value.errno == expected_errno
        assert handle.pread(2, 0) == handle.pread(2, DISK_SIZE - 2) == b"\0\0"


def test_malformed_messages_harm_no_other_client(host, disk):
    generator = random.Random(2)
    with open_disk(host, disk) as neighbour:
        neighbour.pwrite(b"intact", 0)
        with RawClient(host) as client:
            reply_type, message = client.open_export("missing")
            assert reply_type == REPLY_ERROR_BIT | 6 and b"missing" in message
            assert client.run_option(999, b"data")[0] == REPLY_ERROR_BIT | 1
            assert client.run_option(OPTION_GO, struct.pack(">I", 2**32 - 1))[0] == (
                REPLY_ERROR_BIT | 3
            )
            assert client.open_export(disk)[0] == REPLY_ACK
            client.send_request(999, 0, 0)
            assert client.receive_error() == 22
            client.socket.sendall(generator.randbytes(28))
            assert client.receive_bytes(1) == b""
        with RawClient(host) as client:
            client.socket.sendall(generator.randbytes(1000))
            assert client.receive_bytes(1) == b""
        with RawClient(host) as client:
            client.open_export(disk)
            client.send_request(COMMAND_WRITE, 0, 4096, b"truncated")
        assert neighbour.pread(6, 0) == b"intact"
    with open_disk(host, disk) as handle:
        assert handle.pread(6, 0) == b"intact"


def test_clients_that_never_read_use_bounded_memory_and_block_nobody(cluster):
    host = cluster.hosts[0]
    disk = cluster.create_disk()
    initial_size = host.read_memory_size()
    with contextlib.ExitStack() as stack:
        # Together these clients request 200 GiB.
        for _ in range(64):
            client = stack.enter_context(RawClient(host))
            client.open_export(disk)
            client.socket.sendall(encode_request(COMMAND_READ, 0, 32 * MIB) * 100)
        data = os.urandom(4 * MIB)
        with open_disk(host, disk) as handle:
            handle.pwrite(data, 1)
            assert_same_bytes(handle.pread(len(data), 1), data)
        # The bound leaves room for a sanitizer's quarantine and shadow memory.
        assert host.read_memory_size() - initial_size < GIB
        host.stop_process()
    assert cluster.get_node_status(host)["state"] == "stopped"
