"""A host cannot tell which requests of other connections a lock protects."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from attachments import attach_export, get_token, run_on_host
from clients import COMMAND_WRITE, REPLY_ACK, RawClient
from harness import DEFAULT_TIMEOUT, FENCEVOL, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from library import Disk, LibraryError
from slow_clusters import LONG_TIMEOUTS, MAX_ATTEMPT_COUNT
from test_locks_over_disks import start_writer
from test_lost_locks import run_orphan_across_restart


@expect_bug("K287")
def test_unlock_does_not_wait_for_an_unrelated_atomic_operation(unstarted_cluster):
    """The unrelated client's atomic operation waits for a paused host that has read its block."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, other_host = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with Disk(host, lock_disk) as holder, Disk(other_host, data_disk) as reader:
        lock = holder.acquire_lock(0, 1)
        with start_writer(cluster, data_disk, "atomic") as writer, ThreadPoolExecutor() as executor:
            reader.read_bytes(0, 1)
            other_host.pause_process()
            try:
                writer.stdin.write(b"\n")
                wait_until(lambda: cluster.get_locks()["waiters"], "the operation waits")
                writer.kill()
                writer.wait()
                release = executor.submit(holder.release_lock, lock)
                is_blocked = bool(wait([release], timeout=3).not_done)
            finally:
                other_host.resume_process()
    report_bug_if(is_blocked, "the unlock waited for the atomic operation on another disk")


@expect_bug("K1121")
def test_orphan_does_not_write_after_the_former_holder_has_closed(unstarted_cluster):
    unstarted_cluster.start_cluster()
    is_replaced = run_orphan_across_restart(
        unstarted_cluster, is_orphan_at_open=True, is_same_disk=False, is_closed=True
    )
    report_bug_if(is_replaced, "the orphan's write has landed")


@expect_bug("K1643")
def test_write_to_another_pair_succeeds_after_the_close_of_a_holder(unstarted_cluster):
    """The paused host finds the close and the later write at once."""
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, host_count=1, store_size="128M", settings=LONG_TIMEOUTS)
    for pair, disk in enumerate(["locks", "data"]):
        cluster.run_cli("disk", "create", disk, "--size", "8M", "--shared", "--pair", pair)
    host = cluster.hosts[0]
    with RawClient(host) as client, Disk(host, "locks") as holder:
        assert client.open_export("data")[0] == REPLY_ACK
        holder.acquire_lock(0, 1)
        host.pause_process()
        try:
            holder.close_handle()
            client.send_request(COMMAND_WRITE, 0, 512, bytes(512))
        finally:
            host.resume_process()
        report_bug_if(client.receive_error(), "the write after the close has failed")


@expect_bug("K1740")
def test_second_lock_survives_a_write_after_the_close_of_a_lost_handle(unstarted_cluster):
    """The host can poll the marker between the two calls, so there are several attempts."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=LONG_TIMEOUTS)
    (host, other_host), second_disk = cluster.hosts, cluster.create_disk(is_shared=True)
    for _ in range(MAX_ATTEMPT_COUNT):
        disk = cluster.create_disk()
        export = attach_export(host, disk)
        with Disk(host, export) as holder, Disk(host, second_disk) as second_holder:
            holder.acquire_lock(0, 1)
            second_holder.acquire_lock(0, 1)
            run_on_host(host, "disconnect", get_token(export), disk)
            with Disk(other_host, disk) as next_holder:
                next_holder.acquire_lock(0, 1, timeout_ms=60000)
            holder.close_handle()
            try:
                second_holder.write_bytes(0, b"kept")
            except LibraryError as error:
                report_bug_if("neither released nor closed" in str(error), "the write has failed")
                raise


@expect_bug("K1644")
def test_unlock_does_not_wait_for_the_payload_of_an_unrelated_client(unstarted_cluster):
    """A stall of this process for 2 s fails its write, so there are several attempts."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    command = [FENCEVOL, "lock", "--socket", host.socket_path, disk, "--", "true"]
    for _ in range(MAX_ATTEMPT_COUNT):
        with RawClient(host) as client:
            assert client.open_export(disk)[0] == REPLY_ACK
            client.send_request(COMMAND_WRITE, 0, BLOCK_SIZE)
            holder, deadline = subprocess.Popen(command), time.monotonic() + 5
            while holder.poll() is None and time.monotonic() < deadline:
                client.socket.sendall(b"\0")
                time.sleep(0.1)
            is_blocked = holder.poll() is None
        holder.wait(DEFAULT_TIMEOUT)
        report_bug_if(is_blocked, "the unlock waited for the payload of an unrelated client")
