"""Clients whose history the host cannot see in their process."""

import subprocess

import nbd
import pytest

from clients import connect_handle, open_disk
from harness import Node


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
