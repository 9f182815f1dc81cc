"""Clients whose history the host cannot see in their process."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import nbd
import pytest

from attachments import attach_export, get_token, hand_over_export, remove_crash_log
from clients import (
    QemuClient, assert_refused_after_reconnect, connect_handle, run_qemu_io
)
from harness import Node, run_command, wait_until
from test_second_starts import INCOMING, Vm


@contextlib.contextmanager
def start_socat(cluster, host, name="proxy"):
    proxy = Node(cluster.scratch_directory, name)
    proxy.directory.mkdir(exist_ok=True)
    proxy.socket_path.unlink(missing_ok=True)
    addresses = [f"UNIX-LISTEN:{proxy.socket_path},fork", f"UNIX-CONNECT:{host.socket_path}"]
    with subprocess.Popen(["socat", "-d", "-d", *addresses], stderr=subprocess.PIPE) as process:
        try:
            assert any(b"listening on" in line for line in process.stderr)
            yield proxy
        finally:
            process.kill()


@contextlib.contextmanager
def start_forking_proxy(cluster, host):
    proxy = Node(cluster.scratch_directory, "proxy")
    proxy.directory.mkdir()
    program = Path(__file__).with_name("forking_proxy.py")
    command = [sys.executable, program, proxy.socket_path, host.socket_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield proxy
        finally:
            process.kill()


@contextlib.contextmanager
def start_storage_daemon(cluster, host, disk, name):
    """Yields a Node whose socket has the export `root`."""
    daemon = Node(cluster.scratch_directory, name)
    shutil.rmtree(daemon.directory, ignore_errors=True)
    daemon.directory.mkdir()
    pid_path = daemon.directory / "pid"
    server = f"server.type=unix,server.path={host.socket_path}"
    command = [
        "qemu-storage-daemon", "--pidfile", pid_path,
        "--blockdev", f"driver=nbd,node-name=root,{server},export={disk}",
        "--nbd-server", f"addr.type=unix,addr.path={daemon.socket_path}",
        "--export", "type=nbd,id=root,node-name=root,writable=on",
    ]
    with subprocess.Popen(command) as process:
        try:
            wait_until(pid_path.exists, "the daemon serves its export")
            yield daemon
        finally:
            process.kill()


@contextlib.contextmanager
def start_relay(cluster, relay, host, export):
    """Yields the Node and the export name that QEMU uses."""
    name = f"relay-{host.name}"
    if relay == "socat":
        with start_socat(cluster, host, name) as proxy:
            yield proxy, export
    else:
        with start_storage_daemon(cluster, host, export, name) as daemon:
            yield daemon, "root"


@contextlib.contextmanager
def start_daemon_vm(cluster, host, disk, name, *options):
    with start_storage_daemon(cluster, host, disk, name) as daemon:
        with Vm(daemon, "root", *options) as vm:
            yield vm


@pytest.mark.parametrize("is_migration", [False, True])
def test_flush_through_another_storage_daemon_loses_no_write(unstarted_cluster, is_migration):
    """With vhost-user-blk, the source of a migration sends no flush to its daemon."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = attach_export(host, disk)
    with start_storage_daemon(cluster, host, export, "first") as daemon, Vm(daemon, "root") as vm:
        assert vm.run_request("write -f -P 1 1M 4k") and vm.run_request("write -P 2 1M 4k")
        host.kill_process()
    remove_crash_log(cluster, host)
    host.start_process()
    export = attach_export(cluster.hosts[is_migration], disk)
    with start_storage_daemon(cluster, cluster.hosts[is_migration], export, "second") as daemon:
        run_qemu_io(daemon, "root", "flush", "read -P 2 1M 4k")


def test_client_behind_an_unknown_forking_proxy_loses_no_write(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 8k")
    with start_forking_proxy(cluster, host) as proxy, QemuClient(proxy, disk, 100) as client:
        assert client.run_request("write -P 2 0 4k") and client.run_request("write -z 4k 4k")
        host.kill_process()
        host.start_process()
        assert client.run_request("write -f -P 3 1M 4k")
    run_qemu_io(cluster.hosts[1], disk, "read -P 2 0 4k", "read -P 0 4k 4k")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_qemu_of_a_crashed_host_is_refused_by_another_host(unstarted_cluster, is_restarted):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    link = Node(cluster.scratch_directory, "link")
    link.directory.symlink_to(host.directory)
    with QemuClient(link, disk, 0, program_name="qemu-io") as client:
        assert client.run_request("write -P 1 0 4k")
        link.directory.unlink()
        host.kill_process()
        if is_restarted:
            host.start_process()
        run_qemu_io(other_host, disk, "read -P 1 0 4k")
        link.directory.symlink_to(other_host.directory)
        assert_refused_after_reconnect(client, other_host)


def test_vm_may_attach_a_disk_through_another_host_after_it_has_detached_it(cluster):
    disk = cluster.create_disk()
    server = {"type": "unix", "path": str(cluster.hosts[1].socket_path)}
    node = {"driver": "nbd", "server": server, "node-name": "second"}
    with Vm(cluster.hosts[0], disk) as vm:
        assert vm.run_request("write -P 1 0 4k")
        vm.run_monitor_command("blockdev-add", {**node, "export": cluster.create_disk()})
        for name in ("root", "second"):
            vm.run_monitor_command("blockdev-del", {"node-name": name})
        run_qemu_io(cluster.hosts[0], disk, "read 0 512")  # Its open waits for the VM's close.
        vm.run_monitor_command("blockdev-add", {**node, "export": disk})
        assert vm.run_request("read -P 1 0 4k", "second")


MOVING_CLIENT = """
import nbd, sys
for uri in sys.argv[1:]:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    print("connected", flush=True)
    sys.stdin.readline()
"""


def test_open_through_another_host_waits_for_a_delayed_close(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=60s", "idle_fence_timeout=60s"])
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    arguments = ["qemu-client", "-c", MOVING_CLIENT, host.get_uri(disk), other_host.get_uri(disk)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(arguments, executable=sys.executable, **pipes) as client:
        assert client.stdout.readline()
        run_qemu_io(other_host, disk, "read 0 512")  # That host now caches the catalog's page.
        host.pause_process()
        client.stdin.close()
        time.sleep(3)  # Longer than a host polls the other one's registry file.
        host.resume_process()
        assert client.stdout.readline()


def test_process_named_nbd_client_loses_no_write(unstarted_cluster):
    """The real program needs the kernel's driver, to which it passes its connection."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    script = (
        "import nbd, os, sys; handle = nbd.NBD(); handle.connect_uri(sys.argv[1]);"
        "handle.pwrite(b'2' * 512, 0); os.kill(int(sys.argv[2]), 9)"
    )
    program = cluster.scratch_directory / "nbd-client"
    program.symlink_to(sys.executable)
    run_command(program, "-c", script, host.get_uri(attach_export(host, disk)), host.get_pid())
    run_qemu_io(cluster.hosts[1], disk, f"read -P {ord('2')} 0 512")


def test_guest_behind_a_daemon_migrates_while_its_earlier_sources_exist(shared_cluster, disk):
    """K281."""
    cluster, options, source = shared_cluster, [], None
    with contextlib.ExitStack() as stack:
        for index, host in enumerate(cluster.hosts):
            export = attach_export(host, disk, *options)
            name, options = f"{disk}-{index}", ["--from", get_token(export)]
            vm_options = INCOMING if source else []
            vm = stack.enter_context(start_daemon_vm(cluster, host, export, name, *vm_options))
            if source:
                assert source.run_request(f"write -P {index} 4k 4k")
                assert source.migrate_to(vm, cluster.scratch_directory / f"{name}.sock")
                hand_over_export(host, export)
                assert vm.run_request(f"read -P {index} 4k 4k") and vm.run_request("write 0 4k")
                source.resume_after_migration()
                assert not source.run_request("write 4k 4k")
            source = vm
    run_qemu_io(cluster.hosts[0], disk, "read -P 2 4k 4k")


def test_guests_of_a_storage_daemon_cannot_write_through_a_plain_name(shared_cluster, host, disk):
    """K31, K627: the host cannot tell how many guests the daemon has, or which."""
    run_qemu_io(host, disk, "write -P 1 0 4k")
    with start_daemon_vm(shared_cluster, host, disk, disk) as vm:
        assert not vm.run_request("write -f -P 2 0 4k")
        assert vm.run_request("read -P 1 0 4k")


def test_stale_vm_cannot_write_through_a_restarted_daemon(cluster):
    """K627."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export = attach_export(host, disk)
    with contextlib.ExitStack() as stack:
        with start_storage_daemon(cluster, host, export, "daemon") as daemon:
            old_vm = stack.enter_context(Vm(daemon, "root"))
            assert old_vm.run_request("write -f -P 1 1M 4k")
            host.kill_process()
        remove_crash_log(cluster, host)
        host.start_process()
        run_qemu_io(other_host, disk, "write -f -P 2 1M 4k")
        with pytest.raises(nbd.Error):
            connect_handle(host, export)
        with start_storage_daemon(cluster, host, disk, "daemon"):
            assert not old_vm.run_request("write -f -P 3 1M 4k")
    run_qemu_io(other_host, disk, "read -P 2 1M 4k")


@pytest.mark.parametrize("has_successor", [False, True])
def test_flushed_client_of_socat_survives_a_stop_that_cannot_commit(
    unstarted_cluster, has_successor
):
    """SIGKILL ends the stop, as shutdown_timeout would."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = attach_export(host, disk)
    with start_socat(cluster, host) as proxy:
        handle = connect_handle(proxy, export)
        handle.pwrite(b"data", 0)
        handle.flush()
        cluster.targets[1].kill_process()
        path = cluster.get_runtime_directory(host) / "clients"
        registry = path.read_bytes()
        host.send_signal(signal.SIGTERM)
        wait_until(lambda: path.read_bytes() != registry, "the disk is flushed")
        time.sleep(0.5)  # The write of the registry ends.
        host.kill_process()
        cluster.targets[1].start_process()
        host.start_process()
        cluster.run_cli("wait")
        if has_successor:
            run_qemu_io(host, attach_export(host, disk, "--force"), "write 0 4k")
            with pytest.raises(nbd.Error):
                connect_handle(proxy, export)
        else:
            assert connect_handle(proxy, export).pread(4, 0) == b"data"


def test_attach_through_another_host_waits_for_the_close_of_the_first(cluster):
    """QEMU's own close needs a running host, so another program has its name."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    script = "import nbd, sys\nfor uri in sys.argv[1:]:\n"
    script += " h = nbd.NBD(); h.connect_uri(uri); print(flush=True); input(); del h"
    command = ["qemu-system-x86_64", "-c", script, host.get_uri(disk), other_host.get_uri(disk)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    environment = os.environ | {"PYTHONHOME": sys.base_prefix}
    with subprocess.Popen(command, executable=sys.executable, env=environment, **pipes) as client:
        assert client.stdout.readline()
        host.pause_process()
        try:
            client.stdin.write(b"\n\n")
            time.sleep(0.2)
        finally:
            host.resume_process()
        client.communicate()
    assert client.returncode == 0


def test_qemu_of_a_crashed_added_host_is_refused_by_an_older_one(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["host.dirty_timeout=1h"])
    older_host, disk = cluster.hosts[0], cluster.create_disk()
    cluster.run_cli("cluster", "up", "--dir", cluster.directory, "--hosts", 2)
    host, link = Node(cluster.directory, "host-1"), Node(cluster.scratch_directory, "link")
    link.directory.symlink_to(host.directory)
    with QemuClient(link, disk, 0, program_name="qemu-io") as client:
        assert client.run_request("write -P 1 0 4k")
        link.directory.unlink()
        host.kill_process()
        run_qemu_io(older_host, disk, "read -P 1 0 4k")
        link.directory.symlink_to(older_host.directory)
        assert_refused_after_reconnect(client, older_host)
