"""An attachment admits no second client while its VM runs, even if that has no connection."""

import json
import signal

import pytest

from attachments import attach_disks, attach_export, open_refused_export, run_on_host
from clients import run_qemu_io
from test_client_state import attach_disk
from test_hidden_clients import start_storage_daemon
from test_second_starts import Vm


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1)
    return unstarted_cluster


def prepare_upgrade(cluster, host):
    """Returns a function that restarts `host` with the current token file, as 0.3.0 leaves it."""
    token_path = cluster.get_runtime_directory(host) / "tokens"
    content = token_path.read_bytes()

    def upgrade_host():
        host.stop_process()
        token_path.write_bytes(content)
        host.start_process()

    return upgrade_host


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_tool_cannot_open_the_attachment_of_an_idle_vm(cluster, signal_number):
    """K1590."""
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    with Vm(host, export) as vm:
        assert vm.run_request("write -f -P 1 0 4k")
        host.restart_process(signal_number)
        assert "still runs" in open_refused_export(host, export)
        assert vm.run_request("read -P 1 0 4k")
    run_qemu_io(host, export, "read -P 1 0 4k")


def test_idle_storage_daemon_keeps_its_attachment(cluster):
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    with start_storage_daemon(cluster, host, export, "daemon"):
        host.restart_process()
        assert "still runs" in open_refused_export(host, export)
    run_qemu_io(host, export, "write 0 4k")


def test_vm_that_has_unplugged_its_disk_excludes_no_client(cluster):
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    with Vm(host, export) as vm:
        vm.run_monitor_command("blockdev-del", {"node-name": "root"})
        run_qemu_io(host, export, "write -P 2 0 4k")
        host.restart_process()
        run_qemu_io(host, export, "read -P 2 0 4k")


@pytest.mark.parametrize("uses_alias", [False, True])
def test_idle_vm_keeps_its_attachment_after_the_upgrade_of_its_host(cluster, uses_alias):
    """K1590: release 0.3.0 records no VM."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    token = attach_disks(host, "--alias", "vm", disk)
    export = f"/{'vm' if uses_alias else token}/{disk}"
    upgrade_host = prepare_upgrade(cluster, host)
    with Vm(host, cluster.create_disk()) as second_vm, Vm(host, export) as vm:
        assert vm.run_request("write -f -P 1 0 4k")
        upgrade_host()
        with pytest.raises(AssertionError, match="Denied by server"):
            attach_disk(second_vm, host, export, "second")
        assert "still runs" in open_refused_export(host, f"/{token}/{disk}")
        assert vm.run_request("read -P 1 0 4k")
        vm.kill_process()
        attach_disk(second_vm, host, export, "second")


def test_upgrade_ignores_the_vm_of_an_earlier_token_with_the_alias(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    attach_disks(host, "--alias", "vm", disk)
    with Vm(host, f"/vm/{disk}"):
        run_on_host(host, "detach", "vm")
        attach_disks(host, "--alias", "vm", disk)
        host.restart_process()
        run_qemu_io(host, f"/vm/{disk}", "write 0 4k")


def test_upgrade_ignores_a_vm_with_the_alias_on_another_host(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    for node in (host, other_host):
        attach_disks(node, "--alias", "vm", disk)
    with Vm(other_host, f"/vm/{disk}"):
        host.restart_process()
        run_qemu_io(host, f"/vm/{disk}", "write 0 4k")


def test_upgrade_admits_each_vm_whose_command_line_names_the_attachment(cluster):
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    upgrade_host = prepare_upgrade(cluster, host)
    with Vm(host, export) as former_vm:
        former_vm.run_monitor_command("blockdev-del", {"node-name": "root"})
        with Vm(host, export) as vm:
            upgrade_host()
            assert vm.run_request("write -f -P 1 0 4k")


@pytest.mark.parametrize("syntax", ["json", "uri", "legacy"])
def test_upgrade_finds_the_export_in_each_syntax(cluster, syntax):
    host = cluster.hosts[0]
    export, path = attach_export(host, cluster.create_disk()), str(host.socket_path)
    upgrade_host = prepare_upgrade(cluster, host)
    server = {"type": "unix", "path": path}
    node = {"driver": "nbd", "server": server, "export": export, "node-name": "second"}
    options = {
        "json": ["-blockdev", json.dumps(node, separators=(",", ":"))],
        "uri": ["-drive", f"file=nbd+unix:///{export}?socket={path},format=raw,if=none"],
        "legacy": ["-drive", f"file=nbd:unix:{path}:exportname={export},format=raw,if=none"],
    }
    with Vm(host, cluster.create_disk(), *options[syntax]):
        upgrade_host()
        assert "still runs" in open_refused_export(host, export)
