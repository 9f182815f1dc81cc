"""Nodes whose `address` has a host name."""

import os
import subprocess

import pytest

from harness import FENCEVOL, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="a private /etc/hosts needs root")
def test_name_with_a_loopback_address_is_reported(cluster):
    target, log_path = cluster.targets[1], cluster.scratch_directory / "log"
    address = cluster.read_node_config(target)["address"]
    ip_address, port = address.split(":")
    cluster.kill_nodes()
    cluster.replace_config_text(address, f"store1:{port}")
    hosts_path = cluster.scratch_directory / "hosts"
    hosts_path.write_text(f"{ip_address} store1\n")
    command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']
    command += [hosts_path, FENCEVOL, "--config", cluster.config_path, "target", target.name]
    expected = f"store1:{port} resolves to the loopback address {address}"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: expected in log_path.read_text(), "the log names the address")
        finally:
            process.kill()
