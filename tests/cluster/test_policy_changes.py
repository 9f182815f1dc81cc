"""A client sees one policy of its disk for its whole life (K616)."""

import pytest

from clients import QemuClient, assert_refused_after_reconnect
from test_single_writer import get_disk_info


@pytest.mark.parametrize("is_host_stopped", [False, True])
@pytest.mark.parametrize("old, new", [("shared", "single-writer"), ("single-writer", "shared")])
def test_policy_changes_only_while_the_disk_is_closed(cluster, old, new, is_host_stopped):
    host, disk = cluster.hosts[1], cluster.create_disk(is_shared=old == "shared")
    with QemuClient(host, disk, 60) as client:
        assert client.run_request("write -f 1M 4k") and client.run_request("read 4k 4k")
        if is_host_stopped:
            host.stop_process()
        assert "is open" in cluster.run_failing_cli("disk", "set", disk, f"--{new}")
        cluster.run_cli("disk", "set", disk, f"--{old}")
        assert get_disk_info(cluster, disk)["policy"] == old
        if is_host_stopped:
            host.start_process()
        assert client.run_request("write -f 4k 4k")
    cluster.run_cli("disk", "set", disk, f"--{new}")
    assert get_disk_info(cluster, disk)["policy"] == new
    assert "--single-writer" in cluster.run_failing_cli("disk", "set", disk)


def test_released_client_is_stale_after_a_change_of_the_policy(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    with QemuClient(host, disk, 0) as client:
        assert client.run_request("write -f 1M 4k") and client.run_request("read 4k 4k")
        host.restart_process()
        assert f"process {client.process.pid}" in cluster.run_cli("disk", "release", disk)
        for policy in ("--shared", "--single-writer"):
            cluster.run_cli("disk", "set", disk, policy)
        assert_refused_after_reconnect(client, host)
