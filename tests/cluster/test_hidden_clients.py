"""Clients whose history the host cannot see in their process."""

import subprocess

import nbd
import pytest

from clients import connect_handle, open_disk
from harness import Node
from test_second_starts import INCOMING, Vm


def test_reconnect_through_a_forking_proxy_is_refused_only_after_a_loss(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    proxy = Node(cluster.scratch_directory, "proxy")
    proxy.directory.mkdir()
    addresses = [f"UNIX-LISTEN:{proxy.socket_path},fork", f"UNIX-CONNECT:{host.socket_path}"]
    with subprocess.Popen(["socat", "-d", "-d", *addresses], stderr=subprocess.PIPE) as process:
        try:
            assert any(b"listening on" in line for line in process.stderr)
            for end_host_process in (host.stop_process, host.kill_process):
                handle = connect_handle(proxy, disk)
                handle.pwrite(b"data", 0)
                end_host_process()
                host.start_process()
            with pytest.raises(nbd.Error):
                connect_handle(proxy, disk)
            with open_disk(host, disk) as handle:
                handle.flush()
        finally:
            process.kill()


@pytest.mark.xfail(strict=True, reason="K31: the requests are those of a correct migration")
def test_destination_cannot_write_after_its_source_was_resumed(shared_cluster, disk):
    hosts = shared_cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
        source.run_monitor_command("cont", {})
        assert source.run_request("write -f -P 1 4k 4k")
        assert not destination.run_request("write -f -P 2 4k 4k")
