"""What the single-writer policy remembers about a client before its first write."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import attach_export, get_token, run_on_host
from clients import QemuClient, open_disk, run_qemu_io
from harness import run_command, wait_until
from library import Disk, LibraryError
from test_monitoring import fetch_metrics, get_values
from test_second_starts import REFUSAL, Vm, start_refused_vm


@pytest.mark.parametrize("variant", ["first_sector", "qcow2_header"])
def test_outdated_read_refuses_the_takeover(shared_cluster, disk, variant):
    offset = 0 if variant == "first_sector" else 8192
    with open_disk(shared_cluster.hosts[0], disk) as handle:
        handle.pwrite(b"QFI\xfb" if variant == "qcow2_header" else b"data", 0)
    with QemuClient(shared_cluster.hosts[0], disk, 0) as older:
        with open_disk(shared_cluster.hosts[1], disk) as newer:
            newer.pread(4, offset)
            assert older.run_request(f"write -P 1 {offset} 512")
            if variant == "qcow2_header":
                newer.pread(4, 0)
            with pytest.raises(nbd.Error):
                newer.pwrite(b"late", offset)
        assert older.run_request(f"read -P 1 {offset} 512")


def test_reading_vm_is_stale_after_a_write_during_a_restart_of_its_host(cluster):
    def has_stale_client():
        return get_values(fetch_metrics(cluster.hosts[1]), "fencevol_host_stale_clients") == [1]

    disk = cluster.create_disk()
    with Vm(cluster.hosts[0], disk) as older, Vm(cluster.hosts[1], disk) as newer:
        assert newer.run_request("read 4k 4k")
        cluster.hosts[1].stop_process()
        assert older.run_request("write -P 1 4k 4k")
        cluster.hosts[1].start_process()
        wait_until(has_stale_client, "the newer VM is stale", timeout=30)
        assert older.run_request("read -P 1 4k 4k")


@pytest.mark.parametrize(
    "first_request, is_read_only",
    [("write -f 0 4k", True), ("write -f 0 4k", False), ("read 0 4k", True)],
)
def test_second_node_does_not_pass_for_the_reconnect_of_a_vm(cluster, first_request, is_read_only):
    host, disk = cluster.hosts[0], cluster.create_disk()
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "read-only": is_read_only}
    with Vm(host, disk) as vm:
        assert vm.run_request(first_request)
        host.restart_process()
        vm.run_monitor_command("blockdev-add", {"node-name": "second", **node})
        vm.run_monitor_command("blockdev-del", {"node-name": "second"})
        assert "is open" in cluster.run_failing_cli("disk", "delete", disk)
        if first_request.startswith("write"):  # Only a writer refuses a second start.
            assert REFUSAL in start_refused_vm(cluster.hosts[1], disk)
        assert vm.run_request("write -f 0 4k")
        vm.run_monitor_command("blockdev-del", {"node-name": "root"})
        release_detached_disk(cluster, disk, vm)
        cluster.run_cli("disk", "delete", disk)


@pytest.mark.parametrize("is_detached_at_once", [False, True])
def test_second_node_that_precedes_the_reopen_does_not_pass_for_the_reconnect(
    cluster, is_detached_at_once
):
    """The node's connection waits for the host's epoch, and then overtakes its list of disks."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "node-name": "second"}

    def attach_node():
        vm.run_monitor_command("blockdev-add", {**node, "open-timeout": 100})
        if is_detached_at_once:
            vm.run_monitor_command("blockdev-del", {"node-name": "second"})

    with Vm(host, disk) as vm, ThreadPoolExecutor() as executor:
        assert vm.run_request("write -f -P 1 0 4k")
        host.stop_process()
        for monitor in cluster.monitors:
            monitor.pause_process()
        start = executor.submit(host.start_process)
        time.sleep(0.5)
        attachment = executor.submit(attach_node)
        time.sleep(0.2)
        for monitor in cluster.monitors:
            monitor.resume_process()
        start.result()
        attachment.result()
        if not is_detached_at_once:
            vm.run_monitor_command("blockdev-del", {"node-name": "second"})
        assert "is open" in cluster.run_failing_cli("disk", "delete", disk)
        assert REFUSAL in start_refused_vm(cluster.hosts[1], disk)
        assert vm.run_request("read -P 1 0 4k")
    cluster.run_cli("disk", "delete", disk)


def release_detached_disk(cluster, disk, vm):
    """QEMU does not wait for the host to finish the close."""
    report = f"process {vm.process.pid}"
    wait_until(lambda: report in cluster.run_cli("disk", "release", disk), "the disk is released")


def test_writing_node_does_not_pass_for_the_reconnect_of_a_writer(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "node-name": "second"}
    with Vm(host, disk) as vm:
        assert vm.run_request("write -f 0 4k")
        for _ in range(2):
            host.restart_process()
            vm.run_monitor_command("blockdev-add", node)
            assert vm.run_request("write 4k 4k", "second")
            assert "no host" in cluster.run_cli("disk", "release", disk)
            vm.run_monitor_command("blockdev-del", {"node-name": "second"})
            assert "is open" in cluster.run_failing_cli("disk", "delete", disk)
            assert REFUSAL in start_refused_vm(cluster.hosts[1], disk)
        for pattern in (1, 2):
            assert vm.run_request(f"write -P {pattern} 0 4k")
            host.restart_process()
    with Vm(cluster.hosts[1], disk) as successor:
        assert successor.run_request("read -P 2 0 4k") and successor.run_request("write 0 4k")


class StorageDaemon(Vm):
    def __init__(self):
        command = ["qemu-storage-daemon", "--chardev", "stdio,id=qmp", "--monitor", "qmp"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(command, text=True, **pipes)
        self.run_monitor_command("qmp_capabilities", {})


def test_second_node_does_not_pass_for_the_reconnect_of_a_storage_daemon(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "reconnect-delay": 100}
    with StorageDaemon() as daemon:
        daemon.run_monitor_command("blockdev-add", {"node-name": "root", **node})
        host.restart_process()
        daemon.run_monitor_command("blockdev-add", {"node-name": "second", **node})
        daemon.run_monitor_command("blockdev-del", {"node-name": "second"})
        assert "is open" in cluster.run_failing_cli("disk", "delete", disk)


def attach_disk(vm, host, disk, node_name="root"):
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "node-name": node_name}
    vm.run_monitor_command("blockdev-add", node)


def write_and_detach_after_a_restart(vm, host, disk):
    host.restart_process()
    assert vm.run_request("write -f -P 1 0 4k")
    vm.run_monitor_command("blockdev-del", {"node-name": "root"})
    run_qemu_io(host, disk, "read 0 512")  # Its open waits for the VM's close.


def write_by_force(host, disk):
    export = attach_export(host, disk, "--force")
    run_qemu_io(host, export, "write -P 2 0 4k")
    run_on_host(host, "detach", get_token(export))


@pytest.mark.parametrize("release_time", ["before_the_use", "after_the_use", "after_a_restart"])
def test_released_disk_can_return_to_the_vm_that_has_detached_it(cluster, release_time):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with Vm(host, disk) as vm:
        write_and_detach_after_a_restart(vm, host, disk)
        if release_time == "before_the_use":
            release_detached_disk(cluster, disk, vm)
        write_by_force(other_host, disk)
        if release_time == "after_a_restart":
            host.restart_process()
        if release_time != "before_the_use":
            release_detached_disk(cluster, disk, vm)
        run_qemu_io(host, disk, "read 0 512")  # Its open waits for the release.
        attach_disk(vm, host, disk)
        assert vm.run_request("read -P 2 0 4k") and vm.run_request("write 0 4k")


def test_release_does_not_forget_a_vm_that_has_attached_the_disk_again(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    with Vm(host, disk) as vm:
        write_and_detach_after_a_restart(vm, host, disk)
        attach_disk(vm, host, disk)
        assert vm.run_request("write 0 4k")
        host.kill_process()
        host.start_process()
        assert "no host" in cluster.run_cli("disk", "release", disk)
        with pytest.raises(AssertionError, match="Denied by server"):
            attach_disk(vm, host, disk, "second")


def test_disk_that_a_vm_has_detached_without_a_write_can_be_released(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    with Vm(host, disk) as vm:
        host.restart_process()
        vm.run_monitor_command("blockdev-del", {"node-name": "root"})
        assert "disk release" in cluster.run_failing_cli("disk", "delete", disk)
        cluster.run_cli("disk", "release", disk)
        cluster.run_cli("disk", "delete", disk)


def test_restarted_host_is_ready_only_after_it_has_reopened_its_disks(unstarted_cluster):
    """The reopen waits for the answer of a paused host that writes the disk too."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with Vm(other_host, disk) as writer, Vm(host, disk), ThreadPoolExecutor() as executor:
        assert writer.run_request("write -f 0 4k")
        host.stop_process()
        other_host.pause_process()
        try:
            start = executor.submit(host.start_process)
            with pytest.raises(TimeoutError):
                start.result(timeout=3)
        finally:
            other_host.resume_process()
        start.result()


def test_writer_is_protected_until_its_last_connection_closes(host, disk):
    with open_disk(host, disk) as idle_connection:
        with open_disk(host, disk) as writing_connection:
            writing_connection.pwrite(b"data", 0)
        assert REFUSAL in start_refused_vm(host, disk)
        idle_connection.pwrite(b"more", 0)


def test_stale_client_is_granted_no_lock(host, disk):
    with Disk(host, disk) as older:
        run_qemu_io(host, disk, "write 0 512")
        # Another connection of this process, because the library ends a handle that is stale.
        with pytest.raises(nbd.Error), open_disk(host, disk) as handle:
            handle.pwrite(b"data", 0)
        with pytest.raises(LibraryError, match="STALE"):
            older.acquire_lock(0, 1)


def test_reads_after_an_export_do_not_wait_for_a_paused_shared_writer(cluster):
    hosts, disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with open_disk(hosts[0], disk) as writer:
        writer.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
        cluster.run_cli("disk", "export", disk, cluster.scratch_directory / "image")
        with open_disk(hosts[1], disk) as reader:
            reader.pread(1, 8 << 20)
            writer.pwrite(b"more", 0, nbd.CMD_FLAG_FUA)
            time.sleep(2)  # The host releases idle metadata locks after 20 ms.
            hosts[0].pause_process()
            for index in range(200):
                assert reader.pread(1, (8 << 20) + index * 8192) == b"\0"
            hosts[0].resume_process()
            assert cluster.list_events("fencing") == []


def test_process_that_reopens_at_once_is_a_new_client(host, disk):
    with Disk(host, disk) as first_handle, QemuClient(host, disk, 0) as writer:
        assert writer.run_request("write 0 8M")  # The close must flush it.
        first_handle.close_handle()
        with Disk(host, disk) as second_handle:
            writer.kill_process()
            second_handle.write_bytes(0, b"data")


def test_blocked_read_of_a_command_line_delays_no_other_client(cluster):
    """The tracer holds the host's open of this process's /proc/PID/cmdline."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    log_path = cluster.scratch_directory / "strace.log"
    path = f"/proc/{os.getpid()}/cmdline"
    command = ["strace", "-f", "-p", str(host.get_pid()), "-o", log_path, "-P", path]
    command += ["--trace=openat", "--inject=openat:delay_enter=1000s"]
    with ThreadPoolExecutor() as executor:
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
            try:
                assert b"attached" in tracer.stderr.readline()
                blocked_open = executor.submit(Disk, host, disk)
                wait_until(lambda: path in log_path.read_text(), "the host reads the command line")
                uri = host.get_uri(disk)
                run_command("qemu-io", "-f", "raw", "-c", "read 0 4k", uri, timeout=30)
                assert not blocked_open.done()
            finally:
                tracer.kill()
        blocked_open.result().close_handle()
