"""K937, K963: no write that a holder or its descendant has sent lands after the next grant."""

import contextlib
import fcntl
import os
import resource
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import nbd
import pytest

from attachments import attach_export, open_refused_export
from clients import COMMAND_WRITE, QemuClient, RawClient, connect_handle, open_disk, run_qemu_io
from harness import MIB, run_command, wait_until
from library import Disk, LibraryError
from test_lost_locks import try_child_write

SLOW_FENCE_SETTINGS = ["fence_timeout=1h", "idle_fence_timeout=1h"]
EPERM = 1


@pytest.fixture
def two_pairs(unstarted_cluster):
    """Has the shared disks `locks` in pair 0 and `data` in pair 1."""
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M")
    for pair, disk in enumerate(["locks", "data"]):
        options = ["--size", "8M", "--shared", "--pair", pair]
        unstarted_cluster.run_cli("disk", "create", disk, *options)
    return unstarted_cluster


def send_throttled_write(cluster, writer, disk, delay):
    """Sends a write of b"old!" to offset 0, which the rate limit delays by `delay` seconds."""
    cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "1M")
    writer.open_export(disk)
    writer.send_request(COMMAND_WRITE, 0, (delay + 1) * MIB, bytes((delay + 1) * MIB))
    assert writer.receive_error() == 0
    writer.send_request(COMMAND_WRITE, 0, 4, b"old!")


@pytest.mark.parametrize("ending", ["unlock", "close"])
@pytest.mark.parametrize("is_same_disk", [True, False])
def test_throttled_write_fails_instead_of_following_the_next_grant(cluster, ending, is_same_disk):
    (host, other_host), lock_disk = cluster.hosts, cluster.create_disk(is_shared=True)
    disk = lock_disk if is_same_disk else cluster.create_disk(is_shared=True)
    with (
        Disk(host, lock_disk) as holder,
        Disk(other_host, lock_disk) as next_holder,
        Disk(other_host, disk) as data,
        RawClient(host) as writer,
    ):
        lock = holder.acquire_lock(0, 1)
        send_throttled_write(cluster, writer, disk, delay=20)
        holder.release_lock(lock) if ending == "unlock" else holder.close_handle()
        next_holder.acquire_lock(0, 1)
        data.write_bytes(0, b"next")
        cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "0")
        writer.receive_error()
        assert data.read_bytes(0, 4) == b"next"
        writer.send_request(COMMAND_WRITE, 0, 4, b"new!")
        assert writer.receive_error() == 0


def test_unlock_waits_for_the_holders_write_to_another_disk(unstarted_cluster):
    """J17: the write waits for a paused host that has read its block."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=SLOW_FENCE_SETTINGS)
    host, other_host = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with (
        Disk(host, lock_disk) as holder,
        Disk(other_host, data_disk) as reader,
        RawClient(host) as writer,
        ThreadPoolExecutor() as executor,
    ):
        lock = holder.acquire_lock(0, 1)
        writer.open_export(data_disk)
        writer.send_request(COMMAND_WRITE, 0, 4, b"one!")
        assert writer.receive_error() == 0
        reader.read_bytes(0, 1)
        other_host.pause_process()
        try:
            writer.send_request(COMMAND_WRITE, 0, 4, b"two!")
            release = executor.submit(holder.release_lock, lock)
            assert wait([release], timeout=1).not_done
        finally:
            other_host.resume_process()
        release.result()
        assert writer.receive_error() == 0


def test_attachment_does_not_resume_after_a_clean_stop_has_taken_its_lock(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    with QemuClient(host, export, 0) as child:
        with Disk(host, disk) as holder:
            holder.acquire_lock(0, 1)
            assert child.run_request("write 0 4k")
            host.stop_process()
    host.start_process()
    assert "under an application lock" in open_refused_export(host, export)


def test_child_that_opened_before_the_lock_cannot_write_to_another_pair(two_pairs):
    host = two_pairs.hosts[0]
    with QemuClient(host, "data", 0) as child, Disk(host, "locks") as holder:
        for _ in range(2):
            assert child.run_request("write 0 4k")
            lock = holder.acquire_lock(0, 1)
            assert not child.run_request("write 0 4k")
            holder.release_lock(lock)


def test_throttled_write_to_another_pair_fails_after_the_unlock(two_pairs):
    host = two_pairs.hosts[0]
    with Disk(host, "locks") as holder, RawClient(host) as writer:
        send_throttled_write(two_pairs, writer, "data", delay=6)
        holder.release_lock(holder.acquire_lock(0, 1))
        two_pairs.run_cli("disk", "set", "data", "--bandwidth-limit", "0")
        assert writer.receive_error() == EPERM
        writer.send_request(COMMAND_WRITE, 0, 4, b"new!")
        assert writer.receive_error() == 0


@pytest.mark.parametrize("has_token", [False, True])
def test_write_to_another_pair_fails_after_a_fence_in_the_locks_pair(two_pairs, has_token):
    """The next holder waits for the paused host in pair 0 only.

    A background scan can wait for it in pair 1 too. No client of a shared disk survives that fence.
    """
    host, other_host = two_pairs.hosts
    export = attach_export(host, "data") if has_token else "data"
    with QemuClient(host, export, 0) as child, Disk(other_host, "locks") as next_holder:
        with Disk(host, "locks") as holder:
            holder.acquire_lock(0, 1)
            host.pause_process()
            try:
                next_holder.acquire_lock(0, 1)
            finally:
                host.resume_process()
            wait_until(lambda: "stale (process, disk)" in host.read_log(), "the host is fenced")
            assert not child.run_request("write 0 4k")

        def is_fenced_in_second_pair():
            events = two_pairs.list_events("fencing")
            return any((event["subject"], event["pair"]) == (host.name, 1) for event in events)

        wait_until(
            lambda: child.run_request("write 0 4k") or is_fenced_in_second_pair(),
            "the host has seen the close",
        )


def test_lost_lock_refuses_plain_writes_of_any_process_but_no_token(cluster):
    """K311: `setsid --fork` hides that the writer is a descendant."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    lock_disk, export = cluster.create_disk(), attach_export(host, disk)

    def run_daemon(export, command):
        script = ["setsid", "--fork", "sh", "-c", 'read line; "$@"; exit', "sh"]
        script += ["qemu-io", "-f", "raw", "-c", command, host.get_uri(export)]
        with subprocess.Popen(script, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
            parent.wait()
            return b"bytes at offset" in parent.communicate()[0]

    with Disk(host, lock_disk) as holder:
        holder.acquire_lock(0, 1)
        host.restart_process()
        assert not run_daemon(disk, "write 0 512")
        message = f"process {os.getpid()} has lost a lock"
        wait_until(lambda: message in host.read_log(), "the log names the holder")
        assert run_daemon(disk, "read 0 512") and run_daemon(export, "write 0 512")
    assert run_daemon(disk, "write 0 512")


def test_host_without_descriptors_admits_no_child_of_a_former_holder(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder:
        holder.acquire_lock(0, 1)
        host.restart_process()
        pid = host.get_pid()
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        for free_count in range(1, 6):
            assert not try_child_write(host, disk)
            used_numbers = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
            free_numbers = [number for number in range(4096) if number not in used_numbers]
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (free_numbers[free_count], limits[1]))
            try:
                # The host may have used the free descriptors, and then accepts no connection.
                command = ["timeout", "2", "qemu-io", "-f", "raw", "-c", "write 0 512"]
                assert run_command(*command, host.get_uri(disk), check=False).returncode != 0
            finally:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def test_lock_token_of_a_read_only_attachment_cannot_write(shared_cluster, host, disk, shared_disk):
    with Disk(host, attach_export(host, disk, "--read-only")) as holder:
        export = f"/{holder.get_lock_token(holder.acquire_lock(0, 1))}/{shared_disk}"
        with open_disk(host, export) as handle, pytest.raises(nbd.Error, match="EPERM"):
            handle.pwrite(b"data", 0)
        with Disk(host, export) as inner:
            with pytest.raises(LibraryError, match="read-only"):
                inner.assign_bit(0, True)
            inner_token = inner.get_lock_token(inner.acquire_lock(0, 1))
            assert connect_handle(host, f"/{inner_token}/{shared_disk}").is_read_only()
            assert inner.read_bytes(0, 4) == bytes(4)


@contextlib.contextmanager
def lock_directory(host, offset, length):
    descriptor = os.open(host.directory, os.O_RDONLY)
    try:
        request = struct.pack("hhqqi4x", fcntl.F_RDLCK, os.SEEK_SET, offset, length, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
        yield
    finally:
        os.close(descriptor)


def compute_own_marker_offset():
    start_time = Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]
    value = 0xCBF29CE484222325
    for byte in f"nbd.sock/{os.getpid()}/{start_time}".encode():
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value >> 2


def test_directory_that_all_users_can_read_has_neither_markers_nor_locks(cluster):
    """The cluster's parent directories must be accessible to all users, as /var/tmp is."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    for directory in (cluster.scratch_directory, cluster.directory, host.directory):
        directory.chmod(0o755)
    with lock_directory(host, compute_own_marker_offset(), 1):
        host.restart_process()
        run_qemu_io(host, disk, "write 0 4k")
    with Disk(host, disk) as holder:
        with pytest.raises(LibraryError, match="chmod o-r"):
            holder.acquire_lock(0, 1)
        host.directory.chmod(0o751)
        holder.acquire_lock(0, 1)


def test_long_lock_of_the_directory_hides_no_marker(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with lock_directory(host, 0, 2**62), Disk(host, disk) as holder:
        holder.acquire_lock(0, 1)
        host.restart_process()
        assert not try_child_write(host, disk)
