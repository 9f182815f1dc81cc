"""A host without a lease abandons its clean stop only at a second signal or a fence."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from clients import QemuClient, connect_handle, run_qemu_io
from harness import wait_until


def test_client_survives_a_stop_that_outlasts_shutdown_timeout(unstarted_cluster):
    cluster = unstarted_cluster
    settings = ["host.dirty_timeout=1h", "idle_fence_timeout=8s"]
    cluster.start_cluster(host_count=3, settings=settings)
    host, abandoned_host, fenced_host = cluster.hosts
    with (
        QemuClient(host, cluster.create_disk(), 300) as client,
        QemuClient(abandoned_host, cluster.create_disk(), 300) as abandoned_client,
        QemuClient(fenced_host, cluster.create_disk(), 300) as flushed_client,
    ):
        resumed_disk, displaced_disk = cluster.create_disk(), cluster.create_disk()
        handles = [connect_handle(fenced_host, disk) for disk in (resumed_disk, displaced_disk)]
        for handle in handles:
            handle.pwrite(b"data", 0)
            handle.flush()
        assert client.run_request("write -P 1 0 4k")
        assert abandoned_client.run_request("write -P 2 0 4k")
        assert flushed_client.run_request("write -f -P 3 0 4k")
        for monitor in cluster.monitors:
            monitor.pause_process()
        time.sleep(2)  # No grant is longer than lease_timeout.
        for node in cluster.hosts:
            node.send_signal(signal.SIGTERM)
        wait_until(lambda: "is stopping" in abandoned_host.read_log(), "the stop has begun")
        abandoned_host.send_signal(signal.SIGTERM)
        wait_until(lambda: not abandoned_host.get_pid(), "the stop is abandoned", timeout=120)
        abandoned_client.process.kill()
        for node in (host, fenced_host):
            wait_until(
                lambda: "the clean stop continues" in node.read_log() or not node.get_pid(),
                "shutdown_timeout has passed",
            )
            assert node.get_pid()
        fenced_host.pause_process()

        for monitor in cluster.monitors:
            monitor.resume_process()
        wait_until(lambda: not host.get_pid(), "the stop is complete")
        host.start_process()
        assert client.run_request("read -P 1 0 4k")

        cluster.wait_for_state(fenced_host, "fenced")
        fenced_host.resume_process()
        wait_until(lambda: not fenced_host.get_pid(), "the fence ends the stop")
        run_qemu_io(host, displaced_disk, "write 0 4k")
        fenced_host.start_process()
        with ThreadPoolExecutor() as executor:
            read = executor.submit(flushed_client.run_request, "read -P 3 0 4k")
            refusal = f"process {flushed_client.process.pid} is stale"
            wait_until(lambda: read.done() or refusal in fenced_host.read_log(), "QEMU reconnects")
            is_served = read.done() and read.result()
            flushed_client.process.kill()
        assert is_served
        assert connect_handle(fenced_host, resumed_disk).pread(4, 0) == b"data"
        with pytest.raises(nbd.Error):
            connect_handle(fenced_host, displaced_disk)
