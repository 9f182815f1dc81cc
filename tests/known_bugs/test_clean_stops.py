"""A clean stop of a host takes long, or makes a client stale."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients import QemuClient
from harness import FENCEVOL, wait_until
from known_bug import expect_bug, report_bug_if
from test_stop_during_scan import read_cpu_ticks


@expect_bug("K213", is_deterministic=False)
def test_stop_does_not_wait_for_a_deletion(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, volume_size="1000T")
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "large", "--size", "1000T")
    start_ticks = read_cpu_ticks(host)
    command = [FENCEVOL, "--config", cluster.config_path, "disk", "delete", "large"]
    with subprocess.Popen(command) as process:
        wait_until(
            lambda: read_cpu_ticks(host) > start_ticks + 50 or process.poll() is not None,
            "the host deletes the disk",
        )
        host.send_signal(signal.SIGTERM)
        time.sleep(3)
        process.kill()
    report_bug_if(host.get_pid(), "the host still runs 3 s after SIGTERM")


@expect_bug("K93", is_deterministic=False)
def test_client_survives_a_stop_without_a_lease(unstarted_cluster):
    """The host gives up its stop after 60 s."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["host.dirty_timeout=1h"])
    host = cluster.hosts[0]
    with QemuClient(host, cluster.create_disk(), 300) as client:
        assert client.run_request("write -P 1 0 4k")
        for monitor in cluster.monitors:
            monitor.pause_process()
        time.sleep(2)  # The lease ends.
        host.send_signal(signal.SIGTERM)
        wait_until(lambda: not host.get_pid(), "the host has exited", timeout=120)
        for monitor in cluster.monitors:
            monitor.resume_process()
        host.start_process()
        refusal = f"process {client.process.pid} is stale"
        with ThreadPoolExecutor() as executor:
            read = executor.submit(client.run_request, "read -P 1 0 4k")
            wait_until(lambda: read.done() or refusal in host.read_log(), "QEMU has reconnected")
            is_served = read.done() and read.result()
            client.process.kill()
    report_bug_if(not is_served, "the client is stale after a clean stop")
