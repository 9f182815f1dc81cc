"""Requests and commands wait for something that they do not need, and nothing ends the wait."""

import socket
import subprocess

import nbd

from attachments import attach_disks
from clients import connect_handle, run_qemu_io
from harness import MIB, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS, is_timed_out, repeat_on_new_clusters


@expect_bug("K971")
def test_pipelined_requests_pass_a_proxy_with_a_large_buffer(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4M")
    proxy_socket, client_socket = socket.socketpair()
    addresses = [f"FD:{proxy_socket.fileno()}", f"UNIX-CONNECT:{host.socket_path}"]
    handle = nbd.NBD()
    handle.set_export_name(f"/{attach_disks(host, disk)}/{disk}")
    command = ["socat", "-b", "262144", *addresses]
    with proxy_socket, subprocess.Popen(command, pass_fds=[proxy_socket.fileno()]) as proxy:
        try:
            handle.connect_socket(client_socket.detach())
            payload = nbd.Buffer.from_bytearray(bytearray(b"\2" * MIB))
            for _ in range(100):
                for _ in range(16):
                    handle.aio_pread(nbd.Buffer(4 * MIB), 0, completion=lambda _: 1)
                    handle.aio_pwrite(payload, 4 * MIB, completion=lambda _: 1)
                while handle.aio_in_flight():
                    report_bug_if(not handle.poll(3000), "the connection transfers nothing")
        finally:
            proxy.kill()


@expect_bug("K973")
def test_crash_of_an_idle_host_does_not_delay_a_drain():
    def run_attempt(cluster):
        cluster.start_cluster(settings=["target_timeout=60s"])
        host = cluster.hosts[1]
        host.kill_process()
        wait_until(lambda: not cluster.get_node_status(host)["has_lease"], "its lease has expired")
        is_blocked = is_timed_out(cluster, "target", "drain", "target-0", timeout="5s")
        report_bug_if(is_blocked, "the hand-over waits for idle_fence_timeout")

    repeat_on_new_clusters(run_attempt)


@expect_bug("K1233")
def test_disk_info_does_not_wait_for_a_crashed_writer():
    def run_attempt(cluster):
        cluster.start_cluster(settings=["target_timeout=60s"])
        host, disk = cluster.hosts[1], cluster.create_disk()
        handle = connect_handle(host, disk)
        handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
        host.kill_process()
        is_blocked = is_timed_out(cluster, "disk", "info", disk, timeout="5s")
        report_bug_if(is_blocked, "the command waits for idle_fence_timeout")

    repeat_on_new_clusters(run_attempt)
