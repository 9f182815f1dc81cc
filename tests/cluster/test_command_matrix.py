"""Each administrative command against each state of the nodes that it concerns."""

import contextlib
import json
import shutil
import signal

import pytest

from clients import QemuClient, assert_refused_after_reconnect, run_qemu_io
from harness import MIB

DISK_SIZE = 4 * MIB
WRITE_REQUEST, READ_REQUEST = "write -f -P 7 3M 4k", "read -P 7 3M 4k"
DESTRUCTIVE_COMMANDS = {
    "delete": ["delete", "delete"],
    "shrink": ["resize", "shrink", "--size", "1M", "--shrink"],
    "rename": ["rename", "rename", "renamed"],
    "policy": ["set", "policy", "--shared"],
}
HARMLESS_DISKS = ["create", "import", "export", "grow", "release"]
# State of the clients' host: (its disks are protected, its clients continue).
HOST_STATES = {
    "active": (True, True),
    "stopped": (True, True),
    "restarted": (True, True),
    "removed": (True, True),
    "runtime_lost_then_stopped": (True, True),
    "stopped_then_runtime_lost": (True, False),
    "stopped_then_fenced": (False, False),
    "removed_then_fenced": (False, False),
    "paused": (False, False),
    "killed": (False, False),
    "fencing": (False, False),
    "fenced": (False, False),
}


def enter_host_state(cluster, host, state):
    for step in state.split("_then_"):
        if step == "stopped":
            host.stop_process()
        elif step == "restarted":
            host.restart_process()
        elif step == "removed":
            host.stop_process()
            cluster.reopen_cluster("--hosts", 1)
        elif step == "runtime_lost":
            shutil.rmtree(cluster.get_runtime_directory(host))
        elif step == "paused":
            host.pause_process()
        elif step == "killed":
            host.kill_process()
        elif step == "fenced":
            cluster.run_cli("host", "fence", host.name)
        elif step == "fencing":
            # The command gives up while the monitors wait for the end of the lease.
            host.pause_process()
            cluster.try_cli("host", "fence", host.name, "--timeout", "100ms")


def run_harmless_commands(cluster):
    image = cluster.scratch_directory / "image"
    cluster.run_cli("disk", "export", "export", image)
    assert image.read_bytes() == (bytes(3 * MIB) + b"\7" * 4096).ljust(DISK_SIZE, b"\0")
    image.write_bytes(b"\1" * DISK_SIZE)
    assert "exists" in cluster.run_failing_cli("disk", "import", "import", image)
    assert "exists" in cluster.run_failing_cli("disk", "create", "create", "--size", "1M")
    cluster.run_cli("disk", "resize", "grow", "--size", 2 * DISK_SIZE)
    cluster.run_cli("disk", "release", "release")
    cluster.run_cli("config", "apply")


@pytest.mark.parametrize("state", HOST_STATES)
def test_disk_commands_against_each_host_state(cluster, state):
    is_protected, do_clients_continue = HOST_STATES[state]
    other_host, host = cluster.hosts
    disks = [*DESTRUCTIVE_COMMANDS, *HARMLESS_DISKS]
    cluster.run_cli("disk", "create", *disks, "unused", "--size", DISK_SIZE, "--single-writer")
    with contextlib.ExitStack() as stack:
        clients = {
            disk: stack.enter_context(QemuClient(host, disk, reconnect_delay=0)) for disk in disks
        }
        assert all(client.run_request(WRITE_REQUEST) for client in clients.values())
        enter_host_state(cluster, host, state)

        for arguments in DESTRUCTIVE_COMMANDS.values():
            if is_protected:
                assert "is open" in cluster.run_failing_cli("disk", *arguments)
            else:
                cluster.run_cli("disk", *arguments)
        run_harmless_commands(cluster)
        cluster.run_cli("disk", "delete", "unused")
        if not is_protected:
            cluster.run_cli("disk", "create", "delete", "rename", "--size", DISK_SIZE)
            cluster.run_cli("disk", "resize", "shrink", "--size", DISK_SIZE)

        if host.get_pid() is not None:
            host.resume_process()
        cluster.reopen_cluster("--hosts", 2)
        host.restart_process()
        for client in clients.values():
            if do_clients_continue:
                client.wait_for_reconnect()
                assert client.run_request(READ_REQUEST) and client.run_request(WRITE_REQUEST)
            else:
                assert_refused_after_reconnect(client, host)
    for disk in disks if is_protected else [*HARMLESS_DISKS, "renamed", "policy"]:
        run_qemu_io(other_host, disk, READ_REQUEST)
    cluster.run_cli("disk", "delete", *disks)
    cluster.run_cli("check")


def test_refusal_names_the_stopped_host_and_ends_with_its_client(cluster):
    host, disk = cluster.hosts[1], cluster.create_disk()
    with QemuClient(host, disk, reconnect_delay=0):
        host.stop_process()
    assert f"fencevol host fence {host.name}" in cluster.run_failing_cli("disk", "delete", disk)
    description = json.loads(cluster.run_cli("disk", "info", disk, "--json"))
    assert description["suspended_hosts"] == [host.name]
    host.start_process()
    cluster.run_cli("disk", "delete", disk)


def test_client_that_resumed_before_a_fence_no_longer_protects_its_disk(cluster):
    host, disk = cluster.hosts[1], cluster.create_disk()
    with QemuClient(host, disk, reconnect_delay=0) as client:
        host.restart_process()
        client.wait_for_reconnect()
        host.kill_process()
        cluster.run_cli("disk", "delete", disk)


@pytest.mark.parametrize("command", ["shrink", "fence"])
def test_released_client_is_stale_after_a_shrink_or_a_fence(cluster, command):
    host, disk = cluster.hosts[0], cluster.create_disk(DISK_SIZE)
    with QemuClient(host, disk, reconnect_delay=0) as client:
        assert client.run_request(WRITE_REQUEST)
        host.restart_process()
        assert f"process {client.process.pid}" in cluster.run_cli("disk", "release", disk)
        if command == "shrink":
            cluster.run_cli("disk", "resize", disk, "--size", "1M", "--shrink")
            cluster.run_cli("disk", "resize", disk, "--size", DISK_SIZE)
        else:
            cluster.run_cli("host", "fence", host.name)
        assert_refused_after_reconnect(client, host)


def test_policy_change_does_not_undo_a_takeover_from_a_stopped_host(cluster):
    (other_host, host), disk = cluster.hosts, cluster.create_disk()
    cluster.run_cli("disk", "set", disk, "--single-writer")
    with QemuClient(host, disk, reconnect_delay=0) as source:
        assert source.run_request("write -P 1 0 4k")
        host.stop_process()
        run_qemu_io(other_host, disk, "write -P 2 0 4k")
        assert "is open" in cluster.run_failing_cli("disk", "set", disk, "--shared")
        host.start_process()
        cluster.run_cli("disk", "set", disk, "--shared")
        cluster.run_cli("disk", "set", disk, "--single-writer")
        assert_refused_after_reconnect(source, host)
    run_qemu_io(other_host, disk, "read -P 2 0 4k")


@pytest.mark.parametrize("state", ["paused", "killed", "stopped", "drained"])
def test_volume_commands_against_each_target_state(cluster, state):
    (survivor, target), host, disk = cluster.targets, cluster.hosts[0], cluster.create_disk()
    if state == "paused":
        target.pause_process()
    elif state == "drained":
        cluster.run_cli("target", "drain", target.name)
    else:
        target.stop_process(signal.SIGKILL if state == "killed" else signal.SIGTERM)
    cluster.wait_for_exclusion(target)
    run_qemu_io(host, disk, WRITE_REQUEST)

    assert "in-sync" in cluster.run_failing_cli("target", "drain", survivor.name)
    assert "in use" in cluster.run_failing_cli("target", "grow", survivor.name)
    cluster.run_failing_cli("force", target.name, "--accept-data-loss", "--timeout", "1s")
    for node in (survivor, target, cluster.monitors[0]):
        assert "cannot format" in cluster.run_failing_cli("format", node.name)
    for command in ("check", "scrub", "wait"):
        assert cluster.try_cli(command, "--timeout", "1s").returncode == 1
    assert cluster.get_status()["health"] == "degraded"

    if state == "paused":
        target.resume_process()
    cluster.run_cli("target", "undrain", target.name)
    cluster.reopen_cluster("--size", "9T")
    survivor.kill_process()
    run_qemu_io(cluster.hosts[1], disk, READ_REQUEST)


@pytest.mark.parametrize("role", ["monitors", "targets"])
def test_format_refuses_the_empty_disk_of_a_cluster_that_has_served(cluster, role):
    node, disk = getattr(cluster, role)[0], cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, WRITE_REQUEST)
    node.stop_process()
    shutil.rmtree(node.directory / "data")
    assert "already in service" in cluster.run_failing_cli("format", node.name)
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[1], disk, READ_REQUEST)


def test_every_node_may_lose_its_runtime_directory_while_it_runs(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with QemuClient(host, disk, reconnect_delay=0) as client:
        for node in cluster.nodes:
            shutil.rmtree(cluster.get_runtime_directory(node))
        for node in (cluster.monitors[0], cluster.targets[0]):
            assert "cannot format" in cluster.run_failing_cli("format", node.name)
        for pattern, node in enumerate([*cluster.monitors, *cluster.targets]):
            assert client.run_request(f"write -f -P {pattern} 0 4k")
            node.restart_process(signal.SIGKILL)
            cluster.run_cli("wait")
            run_qemu_io(other_host, disk, f"read -P {pattern} 0 4k")
    cluster.run_cli("check")
