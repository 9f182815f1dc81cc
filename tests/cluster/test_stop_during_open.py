"""A clean stop of a host does not wait for an open that another host delays."""

import subprocess
import time

import pytest

from attachments import attach_disks, get_states
from clients import connect_handle
from harness import DEFAULT_TIMEOUT, FENCEVOL, wait_until

# The hosts release idle metadata locks, and start an open, well within this time.
SETTLE_DURATION = 1


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["fence_timeout=10min", "idle_fence_timeout=10min"])
    return unstarted_cluster


def stop_cleanly(cluster, host):
    host.stop_process()
    cluster.wait_for_state(host, "stopped")


def test_stop_ends_the_open_of_a_new_client(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    other_handle = connect_handle(other_host, disk)
    other_handle.pwrite(b"data", 8192)
    time.sleep(SETTLE_DURATION)
    other_host.pause_process()
    with subprocess.Popen(["qemu-io", "-f", "raw", "-c", "read 0 1", host.get_uri(disk)]) as client:
        time.sleep(SETTLE_DURATION)
        stop_cleanly(cluster, host)
        assert client.wait() != 0
    other_host.resume_process()
    other_handle.pwrite(b"data", 0)
    assert cluster.list_events("fencing") == []


def test_stop_ends_a_reopen_and_its_client_can_still_resume(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    other_handle = connect_handle(other_host, disk)
    other_handle.pwrite(b"data", 8192)
    handle = connect_handle(host, disk)
    handle.pwrite(b"data", 0)
    stop_cleanly(cluster, host)
    other_host.pause_process()
    host.start_process()
    time.sleep(SETTLE_DURATION)
    stop_cleanly(cluster, host)
    other_host.resume_process()
    other_handle.shutdown()
    assert "host-0 has stopped" in cluster.try_cli("disk", "delete", disk).stderr
    host.start_process()
    assert connect_handle(host, disk).pread(4, 0) == b"data"
    assert cluster.list_events("fencing") == []


@pytest.mark.parametrize("pair_count", [1, 2])
def test_stop_ends_a_detach_that_waits_for_an_epoch(unstarted_cluster, pair_count):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=pair_count)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", pair_count - 1)
    token = attach_disks(host, "vm")
    stop_cleanly(cluster, host)
    for monitor in cluster.monitors:
        monitor.stop_process()
    command = [FENCEVOL, "--config", cluster.config_path, "host", host.name]
    with subprocess.Popen(command) as process:
        try:

            def has_detach_timed_out():
                detach = ["detach", "--socket", host.socket_path, "--timeout", "1s", token]
                result = subprocess.run([FENCEVOL, *detach], capture_output=True, text=True)
                return "within the timeout" in result.stderr

            wait_until(has_detach_timed_out, "the detach waits for an epoch")
            process.terminate()
            assert process.wait(DEFAULT_TIMEOUT) == 0
        finally:
            process.kill()
    cluster.reopen_cluster()
    assert get_states(host, token) == {"vm": "owner"}
