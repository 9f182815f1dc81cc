"""K1601: the host can find the close of a socket before the requests that precede it."""

import struct

import pytest

from attachments import attach_export, get_states, get_token
from clients import (
    COMMAND_WRITE, OPTION_GO, OPTION_MAGIC, REPLY_ACK, REPLY_ERROR_BIT, RawClient, encode_request,
    run_qemu_io,
)

DISCONNECT = encode_request(2, 0, 0)
WRITE = encode_request(COMMAND_WRITE, 0, 512) + b"\1" * 512


def receive_option_reply_type(client):
    while True:
        _, _, reply_type, length = struct.unpack(">QIII", client.receive_bytes(20))
        client.receive_bytes(length)
        if reply_type == REPLY_ACK or reply_type & REPLY_ERROR_BIT:
            return reply_type


@pytest.mark.parametrize(
    "last_input", [DISCONNECT, DISCONNECT[:-1], WRITE, b""], ids=["disc", "part", "write", "none"]
)
def test_only_a_disconnect_keeps_a_shared_attachment(unstarted_cluster, last_input):
    """The next connection's open probes the first one, and reaches the paused host earlier."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["fence_timeout=60s", "idle_fence_timeout=60s"])
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    query = struct.pack(">I", len(export)) + export.encode() + b"\0\0"
    with RawClient(host) as client, RawClient(host) as next_client:
        assert client.open_export(export)[0] == REPLY_ACK
        client.socket.sendall(WRITE)
        assert client.receive_error() == 0
        assert b"in use" in next_client.open_export(export)[1]
        host.pause_process()
        try:
            header = struct.pack(">QII", OPTION_MAGIC, OPTION_GO, len(query))
            next_client.socket.sendall(header + query)
            client.socket.sendall(last_input)
            client.socket.close()
        finally:
            host.resume_process()
        is_admitted = receive_option_reply_type(next_client) == REPLY_ACK
        assert is_admitted == (last_input == DISCONNECT)
        assert get_states(host, get_token(export)) == {disk: "shared" if is_admitted else "stale"}
    run_qemu_io(host, disk, "read -P 1 0 512")
