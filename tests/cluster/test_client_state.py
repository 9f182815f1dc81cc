"""What the single-writer policy remembers about a client before its first write."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import attach_export, get_token, run_on_host
from clients import QemuClient, open_disk, run_qemu_io, start_waiting_write
from harness import MIB, run_command, wait_until
from library import Disk, LibraryError
from test_monitoring import fetch_metrics, get_values
from test_second_starts import INCOMING, REFUSAL, Vm, start_refused_vm

AMBIGUOUS_SOURCE = "the source of this migration is ambiguous"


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


@pytest.mark.parametrize("is_whole_disk", [False, True])
def test_destination_may_replace_a_flash_device_that_it_has_read(shared_cluster, is_whole_disk):
    """These are the requests of QEMU's pflash device at its start and after a migration."""
    disk = shared_cluster.create_disk(size=2 * MIB)
    hosts = shared_cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert destination.run_request("read 0 2M")
        assert source.run_request("write -P 1 4k 512")
        assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
        source.kill_process()
        size = "2M" if is_whole_disk else "1M"
        assert destination.run_request(f"write -P 2 0 {size}") == is_whole_disk
    run_qemu_io(hosts[0], disk, f"read -P {2 if is_whole_disk else 1} 4k 512")


@pytest.mark.parametrize("offset", ["0", "32M"])
def test_destination_may_replace_a_flash_device_in_several_requests(unstarted_cluster, offset):
    """QEMU splits the rewrite of the 64 MiB of an AArch64 flash device."""
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="256M")
    disk, hosts = cluster.create_disk(), cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert destination.run_request("read 0 64M")
        assert source.run_request("write -P 1 4k 512")
        assert source.migrate_to(destination, cluster.scratch_directory / "migration.sock")
        source.kill_process()
        length = "64M" if offset == "0" else "32M"
        assert destination.run_request(f"write -P 2 {offset} {length}") == (offset == "0")


def test_stale_client_is_granted_no_lock(host, disk):
    with Disk(host, disk) as older:
        run_qemu_io(host, disk, "write 0 512")
        # Another connection of this process, because the library ends a handle that is stale.
        with pytest.raises(nbd.Error), open_disk(host, disk) as handle:
            handle.pwrite(b"data", 0)
        with pytest.raises(LibraryError, match="STALE"):
            older.acquire_lock(0, 1)


@pytest.mark.parametrize("source_index", [0, 1])
def test_migration_keeps_the_protection_against_a_second_start(shared_cluster, disk, source_index):
    hosts = shared_cluster.hosts
    with contextlib.ExitStack() as stack:
        vms = [stack.enter_context(Vm(host, disk)) for host in hosts[:2]]
        destination = stack.enter_context(Vm(hosts[2], disk, *INCOMING))
        source = vms.pop(source_index)
        assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
        source.process.kill()
        source.process.wait()
        run_qemu_io(hosts[0], disk, "read 0 512")  # Its open waits for the source's close.
        assert vms[0].run_request("write -f -P 1 4k 4k")
        assert not destination.run_request("write -f -P 2 4k 4k")


def test_migration_keeps_the_protection_against_an_older_program(shared_cluster, disk):
    hosts = shared_cluster.hosts
    with open_disk(hosts[0], disk) as older, Vm(hosts[1], disk) as source:
        assert source.run_request("read 4k 4k")
        with Vm(hosts[2], disk, *INCOMING) as destination:
            assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
            older.pwrite(b"data", 4096, nbd.CMD_FLAG_FUA)
            assert not destination.run_request("write -f -P 2 4k 4k")
        assert older.pread(4, 4096) == b"data"


@pytest.mark.parametrize("writer", ["none", "source", "older_application", "newer_application"])
def test_destination_among_several_clients_is_stale_after_any_write(shared_cluster, disk, writer):
    hosts = shared_cluster.hosts
    with Disk(hosts[2], disk) as older, Vm(hosts[0], disk) as source:
        # This process is another client on each host.
        with Disk(hosts[1], disk) as newer, Vm(hosts[1], disk, *INCOMING) as destination:
            if writer == "source":
                assert source.run_request("write -f -P 1 4k 4k")
            assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
            source.kill_process()
            if writer.endswith("application"):
                with older if writer == "older_application" else newer as application:
                    application.write_bytes(4096, b"data")
            assert destination.run_request("write -f -P 2 4k 4k") == (writer == "none")


@pytest.mark.parametrize("has_second_written", [False, True])
def test_migration_of_a_writer_keeps_the_protection(shared_cluster, disk, has_second_written):
    hosts = shared_cluster.hosts
    with Vm(hosts[0], disk) as source:
        assert source.run_request("write -f -P 1 4k 4k")
        with open_disk(hosts[1], disk) as second, Vm(hosts[2], disk, *INCOMING) as destination:
            # After this read barrier, the source needs a new permission to write.
            if not has_second_written:
                second.pread(2 * MIB, 0)
            assert source.run_request("write -f -P 1 4k 4k")
            assert source.migrate_to(destination, shared_cluster.scratch_directory / f"{disk}.sock")
            source.kill_process()
            if has_second_written:
                second.pwrite(b"data", 4096, nbd.CMD_FLAG_FUA)
                second.shutdown()
            assert destination.run_request("write -f -P 2 4k 4k") != has_second_written


def test_migration_keeps_the_protection_against_a_vm_that_has_migrated(shared_cluster, disk):
    hosts, directory = shared_cluster.hosts, shared_cluster.scratch_directory
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as second:
        with Vm(hosts[2], shared_cluster.create_disk()) as predecessor:
            assert predecessor.migrate_to(second, directory / f"{disk}-1.sock")
        assert source.run_request("write -f -P 1 4k 4k")
        assert AMBIGUOUS_SOURCE in start_refused_vm(hosts[2], disk, *INCOMING)
        write = start_waiting_write(hosts[1], second.run_request, "write -f -P 2 4k 4k")
        assert source.run_request("write -f -P 3 4k 4k")
        assert not write.result()


def test_migration_through_a_file_keeps_the_protection(shared_cluster, disk):
    """The hosts get the requests of two chained migrations, but the second VM is another guest."""
    cluster, hosts = shared_cluster, shared_cluster.hosts
    path = cluster.scratch_directory / f"{disk}.state"

    def wait_for_status(vm, status):
        wait_until(lambda: vm.get_status() == status, f"the VM is {status}")

    with Vm(hosts[0], disk) as source:
        with Vm(hosts[1], disk, *INCOMING) as second:
            with Vm(hosts[2], cluster.create_disk()) as predecessor:
                assert predecessor.migrate_to(second, path.with_suffix(".sock"))
            source.run_monitor_command("migrate", {"uri": f"exec:cat >{path}"})
            wait_for_status(source, "postmigrate")
            with Vm(hosts[0], disk, *INCOMING) as destination:
                assert second.run_request("write -f -P 2 4k 4k")
                destination.run_monitor_command("migrate-incoming", {"uri": f"exec:cat {path}"})
                wait_for_status(destination, "running")
                assert not destination.run_request("write -f -P 3 4k 4k")
    run_qemu_io(hosts[0], disk, "read -P 2 4k 4k")


@pytest.mark.parametrize("remedy", ["exit", "write"])
def test_destination_is_refused_while_the_previous_source_is_the_writer(
    shared_cluster, disk, remedy
):
    hosts, directory = shared_cluster.hosts, shared_cluster.scratch_directory
    with Vm(hosts[0], disk) as first, Vm(hosts[1], disk, *INCOMING) as second:
        assert first.run_request("write -f -P 1 4k 4k")
        assert first.migrate_to(second, directory / f"{disk}-1.sock")
        assert AMBIGUOUS_SOURCE in start_refused_vm(hosts[0], disk, *INCOMING)
        if remedy == "exit":
            first.kill_process()
        else:
            write = start_waiting_write(hosts[1], second.run_request, "write 0 4k")
            first.kill_process()
            assert write.result()
        with Vm(hosts[0], disk, *INCOMING) as third:
            assert second.run_request("write -f -P 2 4k 4k")
            assert second.migrate_to(third, directory / f"{disk}-2.sock")
            second.kill_process()
            assert third.run_request("read -P 2 4k 4k") and third.run_request("write 4k 4k")


def test_first_write_of_the_source_may_coincide_with_the_open_of_its_destination(shared_cluster):
    hosts = shared_cluster.hosts
    with Vm(hosts[2], shared_cluster.create_disk(is_shared=True), *INCOMING) as destination:
        with ThreadPoolExecutor() as executor:
            for index in range(40):
                disk = shared_cluster.create_disk()
                with open_disk(hosts[0], disk) as earlier_writer:
                    earlier_writer.pwrite(b"old", 0)
                server = {"type": "unix", "path": str(hosts[2].socket_path)}
                node = {"driver": "nbd", "server": server, "export": disk, "node-name": f"n{index}"}
                with open_disk(hosts[1], disk) as source:
                    opening = executor.submit(destination.run_monitor_command, "blockdev-add", node)
                    time.sleep(index * 0.0001)
                    source.pwrite(b"new", 0)
                    opening.result()
                assert destination.run_request("read 0 4k", node["node-name"]), disk


def test_vm_with_outdated_reads_cannot_migrate(shared_cluster, disk):
    """The disk is attached to a second VM, which has once received a migration."""
    hosts, directory = shared_cluster.hosts, shared_cluster.scratch_directory
    with Vm(hosts[0], disk) as writer, Vm(hosts[1], disk, *INCOMING) as second:
        with Vm(hosts[2], shared_cluster.create_disk()) as predecessor:
            assert predecessor.migrate_to(second, directory / f"{disk}-1.sock")
        assert second.run_request("read 4k 4k")
        with Vm(hosts[2], disk, *INCOMING) as destination:
            assert writer.run_request("write -f -P 1 4k 4k")
            assert not second.migrate_to(destination, directory / f"{disk}-2.sock")
        assert writer.run_request("write -f -P 2 4k 4k")


def test_stale_vm_is_no_source_of_a_migration(shared_cluster, disk):
    """K419: if its disk were read-only, nothing else would fail the migration."""
    hosts = shared_cluster.hosts
    with Vm(hosts[0], disk) as stale:
        run_qemu_io(hosts[1], disk, "write -P 1 4k 4k")
        assert not stale.run_request("read 4k 4k")
        assert "no source of a migration" in start_refused_vm(hosts[1], disk, *INCOMING)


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
