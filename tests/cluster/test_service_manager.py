"""What a node tells systemd."""

import os
import socket
import subprocess

import pytest

from harness import DEFAULT_TIMEOUT, FENCEVOL


@pytest.mark.parametrize("prefix", ["", "@"], ids=["path", "abstract"])
def test_host_is_ready_only_when_its_socket_accepts(cluster, prefix):
    host, address = cluster.hosts[1], f"{prefix}{cluster.scratch_directory}/notify"
    host.stop_process()
    command = [FENCEVOL, "--config", cluster.config_path, "host", host.name]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(address.replace("@", "\0", len(prefix)))
        manager.settimeout(DEFAULT_TIMEOUT)
        with subprocess.Popen(command, env={**os.environ, "NOTIFY_SOCKET": address}) as process:
            try:
                assert manager.recv(100) == b"READY=1"
                with socket.socket(socket.AF_UNIX) as client:
                    client.connect(str(host.socket_path))
            finally:
                process.kill()
