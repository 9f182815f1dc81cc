"""A reply may never reach its client if a proxy dies, or has not read it at a clean stop."""

import contextlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from attachments import attach_export, attach_successor, get_token, open_refused_export
from clients import (
    COMMAND_READ,
    COMMAND_WRITE,
    QemuClient,
    RawClient,
    connect_handle,
    open_disk,
    run_qemu_io,
)
from harness import MIB, get_thread_states, wait_until
from test_hidden_clients import start_socat


def find_socat_child(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return next(
        int(child) for child in children if "socat" in Path(f"/proc/{child}/comm").read_text()
    )


def read_written_size(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])


@pytest.mark.parametrize("is_reply_relayed", [False, True])
def test_writer_behind_a_paused_socat_does_not_resume(cluster, is_reply_relayed):
    """K1266: the host cannot tell whether a reply that socat has read has reached the client."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    data, export = b"data" * 1024, attach_export(host, disk)
    with start_socat(cluster, host) as proxy:
        handle = connect_handle(proxy, export)
        child_pid = find_socat_child(find_socat_child(os.getpid()))
        expected_size = read_written_size(child_pid) + len(data)
        host.pause_process()
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
        wait_until(lambda: read_written_size(child_pid) >= expected_size, "the write is relayed")
        if is_reply_relayed:
            host.resume_process()
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
        os.kill(child_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: get_thread_states(child_pid) == {"T"}, "socat is paused")
            host.resume_process()
            with open_disk(host, disk) as reader:
                wait_until(lambda: reader.pread(len(data), 0) == data, "the write is applied")
            host.stop_process()
        finally:
            os.kill(child_pid, signal.SIGKILL)
        host.start_process()
        assert "in a proxy" in open_refused_export(host, export)


@pytest.mark.parametrize("is_shared", [False, True])
def test_socat_client_resumes_unless_it_has_written_a_shared_disk(cluster, is_shared):
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk(is_shared=is_shared))
    with start_socat(cluster, host) as proxy, QemuClient(proxy, export, 100) as client:
        assert client.run_request("read 0 4k" if is_shared else "write 0 4k")
        host.restart_process()
        assert client.run_request("write 0 4k")


@pytest.mark.parametrize("is_reply_read", [False, True])
def test_client_of_any_name_resumes_only_if_it_has_read_its_reply(cluster, is_reply_read):
    """K938: this process could be a proxy."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    with RawClient(host) as client:
        client.open_export(export)
        client.send_request(COMMAND_WRITE, 0, 4, b"data")
        assert len(client.socket.recv(16, 0 if is_reply_read else socket.MSG_PEEK)) == 16
        host.restart_process()
    if is_reply_read:
        run_qemu_io(host, export, "write 0 4k")
    else:
        assert "is stale" in open_refused_export(host, export)


def test_host_stops_cleanly_with_a_waiting_write_and_a_large_read(cluster, monkeypatch):
    """K1370: the write is withdrawn, and the disk is closed before the read's reply is sent."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    host.stop_process()
    # The allocator then overwrites each object that is freed.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0")
    host.start_process()
    with RawClient(host) as client:
        client.open_export(attach_successor(host, attach_export(cluster.hosts[1], disk)))
        client.send_request(COMMAND_READ, MIB, MIB)
        assert client.receive_error() == 0
        client.send_request(COMMAND_WRITE, 0, 4, b"data")
        host.wait_for_log("waits for its handover")
        host.stop_process()
    assert host.read_log().count("info: stopped") == 2


@contextlib.contextmanager
def hold_write_reply(cluster, client, reader_export):
    """Yields the future of an applied write of `client`. On exit, kills socat's child."""

    def is_write_applied():
        with open_disk(cluster.hosts[1], reader_export) as reader:
            return reader.pread(1, 0) == b"\x01"

    host = cluster.hosts[0]
    child_pid = find_socat_child(find_socat_child(os.getpid()))
    relayed_size = read_written_size(child_pid) + 4096
    host.pause_process()
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(client.run_request, "write -P 1 0 4k")
        wait_until(lambda: read_written_size(child_pid) >= relayed_size, "the write is relayed")
        os.kill(child_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: get_thread_states(child_pid) == {"T"}, "socat is paused")
            host.resume_process()
            wait_until(is_write_applied, "the write is applied")
            yield request
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(child_pid, signal.SIGKILL)


def test_write_is_not_applied_again_after_its_proxy_was_killed(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    with start_socat(cluster, host) as proxy, QemuClient(proxy, export, 3) as client:
        with hold_write_reply(cluster, client, disk) as request:
            run_qemu_io(other_host, disk, "write -f -P 2 0 4k")
        assert not request.result()
        assert not client.run_request("write -P 3 0 4k")
        run_qemu_io(proxy, attach_export(host, disk), "read -P 2 0 4k", "write -P 1 0 4k")


def test_only_writer_continues_after_its_proxy_was_killed(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = attach_export(host, disk)
    with start_socat(cluster, host) as proxy, QemuClient(proxy, export, 100) as client:
        successor_export = attach_export(cluster.hosts[1], disk, "--from", get_token(export))
        with hold_write_reply(cluster, client, successor_export) as request:
            assert not request.done()
        assert request.result()
