"""A clean stop of a host does not wait for a scan of the metadata."""

import subprocess

import pytest

from harness import FENCEVOL, wait_until


@pytest.mark.parametrize("command", [["check"], ["check", "--repair"], ["disk", "info", "large"]])
def test_stop_cancels_the_scan(unstarted_cluster, command):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, volume_size="1000T")
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "large", "--size", "1000T")
    arguments = [FENCEVOL, "--config", cluster.config_path, *command]
    with subprocess.Popen(
        arguments, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as process:
        # An idle host uses no such time, and the scan needs many seconds.
        start_ticks = read_cpu_ticks(host)
        wait_until(lambda: read_cpu_ticks(host) > start_ticks + 50, "the host scans")
        host.stop_process()
        # A query continues on another host, if there is one.
        error = process.communicate()[1]
        assert "host-0 stopped during the request" in error or "no host is ready" in error


def read_cpu_ticks(node):
    with open(f"/proc/{node.get_pid()}/stat") as file:
        return sum(map(int, file.read().rpartition(")")[2].split()[11:13]))
