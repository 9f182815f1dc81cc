"""The installed fence agent against a local cluster, called as Pacemaker and an operator do."""

import subprocess
from xml.etree import ElementTree

import pytest

from clients import QemuClient, run_qemu_io
from harness import DEFAULT_TIMEOUT, run_command, run_failing_command, wait_until
from test_pairs import get_targets


@pytest.fixture
def agent_path(prefix):
    return prefix / "sbin/fence_fencevol"


@pytest.fixture
def run_agent(agent_path, cluster):
    def run_with_standard_input(action, **parameters):
        parameters |= {"action": action, "config": cluster.config_path, "agent": "fence_fencevol"}
        lines = "".join(f"{name}={value}\n" for name, value in parameters.items())
        return subprocess.run(
            [agent_path], input=lines, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT
        )

    return run_with_standard_input


def test_metadata_lists_parameters_and_actions(agent_path):
    agent = ElementTree.fromstring(run_command(agent_path, "-o", "metadata").stdout)
    assert agent.attrib["name"] == "fence_fencevol"
    assert {"action", "plug", "port"} <= {entry.get("name") for entry in agent.iter("parameter")}
    assert {"off", "reboot", "monitor"} <= {entry.get("name") for entry in agent.iter("action")}


@pytest.mark.parametrize("action", ["off", "reboot"])
def test_client_of_a_fenced_host_cannot_write(cluster, run_agent, action):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -f -P 1 0 4k")
        assert run_agent(action, nodename="hv1", port=host.name).returncode == 0
        assert not client.run_request("write -f -P 2 0 4k")
        assert run_agent("on", plug=host.name).returncode == 0
        cluster.wait_for_state(host, "active")
        assert not client.run_request("write -f -P 3 0 4k")
    run_qemu_io(other_host, disk, "read -P 1 0 4k")


def test_status_follows_the_fence_of_a_paused_host(cluster, agent_path, run_agent):
    host = cluster.hosts[0]
    assert run_agent("monitor").returncode == 0
    assert run_agent("validate-all").returncode == 0
    assert sorted(run_agent("list").stdout.split()) == ["host-0,", "host-1,"]
    assert run_agent("status", plug=host.name).returncode == 0
    host.pause_process()
    for _ in range(2):
        run_command(agent_path, "-o", "off", "-n", host.name, "--config", cluster.config_path)
        assert run_agent("status", plug=host.name).returncode == 2
    assert run_agent("status", plug="host-1").returncode == 0


@pytest.mark.parametrize("cluster", [2], indirect=True, ids=["two_pairs"])
def test_status_is_off_while_a_pair_cannot_record_the_fence(cluster, run_agent):
    """K953."""
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    cluster.run_cli("attach", "--host", host.name, "vm")
    for node in (*get_targets(cluster, 1), host):
        node.kill_process()
    assert run_agent("off", plug=host.name).returncode == 0
    assert run_agent("status", plug=host.name).returncode == 2
    assert run_agent("status", plug="host-1").returncode == 0


@pytest.mark.parametrize("action", ["off", "reboot"])
@pytest.mark.parametrize("is_stopped", [False, True], ids=["active", "stopped"])
def test_host_stays_off_until_on(cluster, run_agent, action, is_stopped):
    host, disk = cluster.hosts[0], cluster.create_disk()
    if is_stopped:
        host.stop_process()
    assert run_agent("status", plug=host.name).returncode == 0
    assert run_agent(action, plug=host.name).returncode == 0
    cluster.reopen_cluster()
    assert "held" in run_failing_command("qemu-io", "-c", "write 0 4k", host.get_uri(disk))
    assert run_agent("status", plug=host.name).returncode == 2
    for refused_action, plug in [(action, "host-1"), ("on", host.name)]:
        result = run_agent(refused_action, plug=plug, requester=host.name)
        assert result.returncode == 1 and "itself fenced" in result.stderr
    assert run_agent("on", plug=host.name).returncode == 0
    assert run_agent("status", plug=host.name).returncode == 0
    run_qemu_io(host, disk, "write 0 4k")


def test_agent_fails_without_a_quorum(cluster, run_agent):
    for monitor in cluster.monitors[:2]:
        monitor.kill_process()
    wait_until(lambda: not cluster.get_status()["quorum"], "the quorum is lost")
    for action in ["off", "status", "monitor"]:
        result = run_agent(action, plug="host-0", timeout=1)
        assert result.returncode == 1 and "quorum" in result.stderr


def test_bad_parameters_fail_with_status_1(run_agent):
    for action, parameters, message in [
        ("off", {"plug": "host-9"}, "host-9"),
        ("off", {"plug": "host-0", "requester": "host-9"}, "host-9"),
        ("status", {"plug": "host-9"}, "host-9"),
        ("status", {}, "plug"),
        ("status", {"plug": "host-0", "timeout": "soon"}, "timeout"),
        ("off", {"plug": "host-0", "delay": -1}, "delay"),
        ("suspend", {"plug": "host-0"}, "suspend"),
    ]:
        result = run_agent(action, **parameters)
        assert result.returncode == 1 and message in result.stderr, (action, parameters)


def test_list_accepts_a_byte_order_mark(cluster, run_agent):
    cluster.config_path.write_text(cluster.config_path.read_text(), encoding="utf-8-sig")
    assert sorted(run_agent("list").stdout.split()) == ["host-0,", "host-1,"]
