"""A host that reaches the monitors but no target."""

import socket

from harness import FENCEVOL, run_command, wait_until


def test_commands_avoid_it_and_wait_reports_it(cluster):
    host = cluster.hosts[0]
    host.stop_process()
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        options = [f"--set=host-0:peer_address.{node.name}={address}" for node in cluster.targets]
        command = [FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--timeout", "2s"]
        run_command(*command, *options, check=False)
        wait_until(lambda: cluster.get_node_status(host)["unreachable_shards"], "it is isolated")
        cluster.run_cli("disk", "create", "vm", "--size", "1M", "--timeout", "30s")
        assert "host-0" in cluster.run_failing_cli("wait", "--timeout", "3s")
