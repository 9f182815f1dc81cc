"""Attachments across restarts, crashes and fences, also behind a proxy or a block server."""

import contextlib
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import (
    attach_disks, get_states, list_attachments, open_refused_export, remove_crash_log, run_on_host,
    run_refused,
)
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from harness import FENCEVOL, run_command, wait_until
from store_files import stop_second_target
from test_client_state import attach_disk
from test_hidden_clients import start_socat, start_storage_daemon
from test_second_starts import INCOMING, Vm


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


@pytest.fixture(params=["direct", "socat"])
def server(request, cluster):
    """What the clients of host-0 connect to."""
    host = cluster.hosts[0]
    is_direct = request.param == "direct"
    with contextlib.nullcontext(host) if is_direct else start_socat(cluster, host) as node:
        yield node


@pytest.mark.parametrize("is_shared", [False, True])
def test_client_survives_a_clean_restart_but_not_a_crash_with_a_rival(cluster, server, is_shared):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=is_shared)
    token = attach_disks(host, "--alias", "vm", disk)
    export = f"/vm/{disk}" if server is host else f"/{token}/{disk}"
    with QemuClient(server, export, 100) as client:
        for pattern in (1, 2):
            if is_shared and server is not host:  # K1266: a relayed writer would become stale.
                run_qemu_io(host, disk, f"write -P {pattern} 0 4k")
            else:
                assert client.run_request(f"write -P {pattern} 0 4k")
            host.restart_process()
            assert client.run_request(f"read -P {pattern} 0 4k")
    host.kill_process()
    new = attach_disks(other_host, disk)
    host.start_process()
    reason = "has crashed" if is_shared else f"has passed to token {new}"
    assert reason in open_refused_export(server, f"/{token}/{disk}")
    assert "the alias 'vm' is in use" in run_refused(host, "attach", "--alias", "vm", disk)
    run_on_host(host, "detach", "vm")
    run_qemu_io(other_host, f"/{new}/{disk}", "read -P 2 0 4k", "write 0 4k")


@pytest.mark.parametrize("event", ["lost_runtime_directory", "detach", "detach_and_restart"])
def test_reused_alias_refuses_the_client_of_its_previous_token(cluster, event):
    host, disk = cluster.hosts[0], cluster.create_disk()
    attach_disks(host, "--alias", "vm", disk)
    with QemuClient(host, f"/vm/{disk}", 3) as client:
        assert client.run_request("write -P 1 0 4k")
        host.kill_process()
        if event == "lost_runtime_directory":
            shutil.rmtree(cluster.get_runtime_directory(host))
        host.start_process()
        if event != "lost_runtime_directory":
            run_on_host(host, "detach", "vm")
        attach_disks(host, "--alias", "vm", disk)
        if event == "detach_and_restart":
            host.restart_process()
        assert not client.run_request("write -P 2 4k 4k")
        run_qemu_io(host, f"/vm/{disk}", "read -P 0 4k 4k", "write 0 4k")


def test_reader_has_several_connections(cluster):
    """K952: two overlays of one VM can have the same backing store."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    export = f"/{attach_disks(host, '--read-only', disk)}/{disk}"
    with contextlib.ExitStack() as stack:
        clients = [
            stack.enter_context(QemuClient(host, export, 100, is_read_only=True)) for _ in range(3)
        ]
        for stop_host in (host.stop_process, host.kill_process):
            assert all(client.run_request("read -P 1 0 4k") for client in clients)
            stop_host()
            host.start_process()
        assert all(client.run_request("read -P 1 0 4k") for client in clients)
        clients.pop().kill_process()
        assert list_attachments(host)[0]["connected"]
        attach_disks(other_host, "--force", disk)
        assert not any(client.run_request("read 0 4k") for client in clients)


def test_alias_refuses_a_proxy_that_is_newer_than_its_token(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    token = attach_disks(host, "--alias", "vm", disk)
    with start_socat(cluster, host) as proxy:
        message = open_refused_export(proxy, f"/vm/{disk}")
        assert "proxy or a block server" in message and f"use token {token}" in message
        run_qemu_io(proxy, f"/{token}/{disk}", "write 0 4k")


def test_stopped_host_keeps_its_attachments_until_it_is_fenced(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    token = attach_disks(host, disk)
    host.stop_process()
    assert f"token {token} on host-0" in run_refused(other_host, "attach", disk)
    assert "host-0 has stopped" in cluster.run_failing_cli("disk", "delete", disk)
    with open_disk(other_host, disk) as plain, pytest.raises(nbd.Error):
        plain.pwrite(b"data", 0)
    cluster.run_cli("host", "fence", host.name)
    assert "not detached it cleanly" in run_refused(other_host, "attach", "--after", token, disk)
    attach_disks(other_host, disk)


@pytest.mark.parametrize("mode", ["force", "migration", "reader"])
def test_attachment_that_is_displaced_during_a_stop_does_not_resume(cluster, server, mode):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    old = attach_disks(host, *(["--read-only"] if mode == "reader" else []), disk)
    handle = connect_handle(server, f"/{old}/{disk}")
    if mode != "reader":
        handle.pwrite(b"\1" * 4096, 0)
    host.stop_process()
    options = {"force": ["--force"], "migration": ["--from", old], "reader": []}[mode]
    new = attach_disks(other_host, *options, disk)
    run_on_host(other_host, "handover", new)
    run_qemu_io(other_host, f"/{new}/{disk}", f"read -P {mode != 'reader':d} 0 4k", "write 0 4k")
    run_on_host(other_host, "detach", new)
    host.start_process()
    assert "is stale" in open_refused_export(server, f"/{old}/{disk}")
    assert "live owner" in run_refused(other_host, "attach", "--from", old, disk)


@pytest.mark.parametrize("trigger", ["handover", "read", "block_status", "flush", "detach"])
def test_successor_is_stale_after_its_owner_has_lost_a_write(cluster, trigger):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    old = attach_disks(host, disk)
    new = attach_disks(other_host, "--from", old, disk)
    source = connect_handle(host, f"/{old}/{disk}")
    destination = nbd.NBD()
    destination.add_meta_context("base:allocation")
    destination.connect_uri(other_host.get_uri(f"/{new}/{disk}"))
    source.pwrite(b"lost", 0)
    host.kill_process()
    if trigger == "detach":
        remove_crash_log(cluster, host)
        host.start_process()
        run_on_host(host, "detach", "--migrated", old)
    elif trigger != "handover":
        requests = {
            "read": lambda: destination.pread(4, 0),
            "block_status": lambda: destination.block_status(4096, 0, lambda *_: 0),
            "flush": destination.flush,
        }
        with pytest.raises(nbd.Error, match="Input/output error"):
            requests[trigger]()
    assert "may have lost writes" in run_refused(other_host, "handover", new)


def test_handover_survives_a_failover_and_the_crash_of_the_source(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    old = attach_disks(host, disk)
    new = attach_disks(other_host, "--from", old, disk)
    source = connect_handle(host, f"/{old}/{disk}")
    source.pwrite(b"\1" * 4096, 0)
    cluster.targets[0].kill_process()
    assert "in use" in run_refused(other_host, "attach", disk)
    run_on_host(other_host, "handover", new)
    host.kill_process()
    run_qemu_io(other_host, f"/{new}/{disk}", "read -P 1 0 4k", "write 0 4k")


def test_handover_of_a_shared_disk_commits_the_writes_of_the_source(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    old = attach_disks(host, disk)
    new = attach_disks(other_host, "--from", old, disk)
    source = connect_handle(host, f"/{old}/{disk}")
    source.pwrite(b"\1" * 4096, 0)
    run_on_host(other_host, "handover", new)
    host.kill_process()
    run_qemu_io(other_host, f"/{new}/{disk}", "read -P 1 0 4k")


def test_paused_host_is_fenced_for_a_new_attachment(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    old = attach_disks(host, disk)
    handle = connect_handle(host, f"/{old}/{disk}")
    handle.pwrite(b"lost", 0)
    host.pause_process()
    new = attach_disks(other_host, disk)
    run_qemu_io(other_host, f"/{new}/{disk}", "write -P 2 0 4k")
    host.resume_process()
    with pytest.raises(nbd.Error):
        handle.pwrite(b"late", 0)
    assert get_states(host, old) == {disk: "stale"}
    run_qemu_io(other_host, f"/{new}/{disk}", "read -P 2 0 4k")


@pytest.mark.parametrize("damage", ["old_copy", "no_registry", "no_tokens"])
def test_lost_write_is_not_hidden_by_damaged_runtime_files(cluster, damage):
    host, disk = cluster.hosts[0], cluster.create_disk()
    directory, export = cluster.get_runtime_directory(host), f"/{attach_disks(host, disk)}/{disk}"
    host.stop_process()
    suspended_registry = (directory / "clients").read_bytes()
    host.start_process()
    handle = connect_handle(host, export)
    handle.pwrite(b"lost", 0)
    host.kill_process()
    if damage == "old_copy":
        (directory / "clients").write_bytes(suspended_registry)
    else:
        (directory / ("clients" if damage == "no_registry" else "tokens")).unlink()
    host.start_process()
    expected = "has no token" if damage == "no_tokens" else "is stale"
    assert expected in open_refused_export(host, export)
    attach_disks(host, disk)


@pytest.mark.parametrize("is_shared", [False, True])
def test_attachment_of_a_lost_token_does_not_resume(cluster, is_shared):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=is_shared)
    attach_disks(host, disk)
    host.stop_process()
    (cluster.get_runtime_directory(host) / "tokens").unlink()
    host.start_process()
    wait_until(lambda: cluster.try_cli("disk", "delete", disk).returncode == 0, "the disk is free")


def test_clean_stop_writes_a_deleted_runtime_directory_again(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = f"/{attach_disks(host, disk)}/{disk}"
    run_qemu_io(host, export, "write -P 1 0 4k")
    shutil.rmtree(cluster.get_runtime_directory(host))
    host.restart_process()
    run_qemu_io(host, export, "read -P 1 0 4k", "write 0 4k")


def test_attach_that_times_out_undoes_itself(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    for target in cluster.targets:
        target.pause_process()
    assert "timeout" in run_refused(host, "attach", "--timeout", "300ms", "--alias", "vm", disk)
    for target in cluster.targets:
        target.resume_process()

    def is_alias_free():
        return cluster.try_cli("attachments", "--host", host.name, "vm").returncode != 0

    wait_until(is_alias_free, "the attach is undone")
    assert list_attachments(host) == []
    attach_disks(host, "--alias", "vm", disk)


def test_disk_returns_to_a_token_after_its_detach(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    token = attach_disks(host, disk)
    host.restart_process()
    with open_disk(host, f"/{token}/{disk}") as handle:
        handle.pwrite(b"data", 0)
    run_on_host(host, "detach", token, disk)
    run_qemu_io(other_host, disk, "write -P 2 0 4k")
    attach_disks(host, "--token", token, disk)
    with open_disk(host, f"/{token}/{disk}") as handle:
        handle.pwrite(b"\3", 1)
        assert handle.pread(2, 0) == b"\2\3"


@pytest.mark.parametrize("options", [[], ["--read-only"]])
def test_attachment_reads_below_min_copies(unstarted_cluster, options):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["min_copies=2"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 1M")
    handle = connect_handle(host, f"/{attach_disks(host, *options, disk)}/{disk}")
    stop_second_target(cluster)
    for index in range(64):
        assert handle.pread(4096, index * 8192) == b"\1" * 4096


def test_vm_migrates_twice_between_storage_daemons_that_keep_running(cluster):
    disk, tokens, daemons, vms = cluster.create_disk(), [], [], []
    with contextlib.ExitStack() as stack:
        for index, host in enumerate([*cluster.hosts, cluster.hosts[0]]):
            tokens.append(attach_disks(host, *(["--from", tokens[-1]] if tokens else []), disk))
            daemon = start_storage_daemon(cluster, host, f"/{tokens[-1]}/{disk}", f"daemon-{index}")
            daemons.append(stack.enter_context(daemon))
            vm = stack.enter_context(Vm(daemons[-1], "root", *(INCOMING if vms else [])))
            if vms:
                assert vms[-1].migrate_to(vm, cluster.scratch_directory / f"{index}.sock")
                run_on_host(host, "handover", tokens[-1])
            assert vm.run_request(f"read -P {index} 4k 4k")
            assert vm.run_request(f"write -P {index + 1} 4k 4k")
            for former_daemon in daemons[:-1]:
                with open_disk(former_daemon, "root") as handle, pytest.raises(nbd.Error):
                    handle.pwrite(b"late", 4096)
            vms.append(vm)


def test_owner_writes_while_plain_clients_keep_reading(cluster):
    """Each reader's block status commits a read barrier, which revokes the owner's grant."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk()

    def read_block_status():
        # It fails if the owner writes after the barrier.
        run_command("nbdinfo", "--map", other_host.get_uri(disk), check=False)

    with open_disk(host, f"/{attach_disks(host, disk)}/{disk}") as owner:
        with ThreadPoolExecutor(4) as pool:
            readers = [pool.submit(read_block_status) for _ in range(40)]
            for index, reader in enumerate(readers):
                owner.pwrite(bytes([index]), index)
                reader.result()
        assert owner.pread(40, 0) == bytes(range(40))


def test_token_file_of_a_newer_release_is_not_erased(cluster):
    """K1003."""
    host, version_offset = cluster.hosts[0], 4096 + 8
    attach_disks(host, cluster.create_disk())
    host.stop_process()
    path = cluster.get_runtime_directory(host) / "tokens"
    content = bytearray(path.read_bytes())
    content[version_offset] = 99
    path.write_bytes(content)
    host.start_process()
    host.stop_process()
    assert path.read_bytes() == content


def test_close_by_the_library_keeps_a_shared_attachment(host, shared_disk):
    """K951."""
    export = f"/{attach_disks(host, shared_disk)}/{shared_disk}"
    for bit_index in (0, 1):
        run_command(FENCEVOL, "bit", "set", "--socket", host.socket_path, export, bit_index)
    run_qemu_io(host, export, "read -P 3 0 1")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_idle_vm_keeps_its_attachment_after_a_restart_of_its_host(cluster, signal_number):
    """K1490: QEMU reconnects only at its next request."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    attach_disks(host, "--alias", "vm", disk)
    with Vm(host, f"/vm/{disk}") as vm, Vm(host, cluster.create_disk()) as second_vm:
        assert vm.run_request("write -f -P 1 0 4k")
        host.restart_process(signal_number)
        with pytest.raises(AssertionError, match="Denied by server"):
            attach_disk(second_vm, host, f"/vm/{disk}", "second")
        host.wait_for_log("still runs")
        assert vm.run_request("read -P 1 0 4k")
        vm.kill_process()
        attach_disk(second_vm, host, f"/vm/{disk}", "second")
