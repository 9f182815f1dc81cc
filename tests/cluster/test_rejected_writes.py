"""K1641: a reconnect must not repeat a write that the release of a lock has rejected (L4)."""

import pytest

from attachments import attach_export, get_states, get_token, open_refused_export, run_on_host
from clients import COMMAND_WRITE, REPLY_ACK, RawClient, run_qemu_io
from harness import MIB, wait_until
from library import Disk

COMMAND_FLUSH = 3


def send_rejected_write(cluster, client, disk, locked_disk):
    """The rate limit keeps the write in the socket for 128 s, and the unlock rejects it."""
    cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "64K")
    with Disk(cluster.hosts[0], locked_disk) as holder:
        lock = holder.acquire_lock(0, 512)
        client.send_request(COMMAND_WRITE, MIB, 8 * MIB, bytes(8 * MIB))
        assert client.receive_error() == 0
        client.send_request(COMMAND_FLUSH, 0, 0)
        assert client.receive_error() == 0
        client.send_request(COMMAND_WRITE, 0, 512, b"\1" * 512)
        holder.release_lock(lock)


@pytest.mark.parametrize("has_token", [False, True])
@pytest.mark.parametrize("has_reply", [False, True])
def test_client_resumes_only_with_the_error_of_its_rejected_write(cluster, has_token, has_reply):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk) if has_token else disk
    with RawClient(host) as client:
        assert client.open_export(export)[0] == REPLY_ACK
        send_rejected_write(cluster, client, disk, cluster.create_disk(is_shared=True))
        if has_reply:
            cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "0")
            assert client.receive_error() != 0
        host.restart_process()
    if has_reply:
        with RawClient(host) as client:
            assert client.open_export(export)[0] == REPLY_ACK
    else:
        assert "stale" in open_refused_export(host, export)


def test_disconnect_makes_the_client_of_a_rejected_write_stale(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = attach_export(host, disk)
    with RawClient(host) as client:
        assert client.open_export(export)[0] == REPLY_ACK
        send_rejected_write(cluster, client, disk, cluster.create_disk(is_shared=True))
        run_on_host(host, "disconnect", get_token(export), disk)
    assert "unanswered write" in open_refused_export(host, export)


def test_fence_makes_the_client_of_a_rejected_write_stale(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export, locked_disk = attach_export(host, disk), cluster.create_disk(is_shared=True)
    with RawClient(host) as client, Disk(host, locked_disk) as writer:
        assert client.open_export(export)[0] == REPLY_ACK
        send_rejected_write(cluster, client, disk, locked_disk)
        writer.write_bytes(0, b"old")
        host.pause_process()
        try:
            run_qemu_io(other_host, locked_disk, "write 0 512")  # It waits for the fence.
        finally:
            host.resume_process()
        token = get_token(export)
        wait_until(lambda: get_states(host, token) == {disk: "stale"}, "the attachment is stale")
