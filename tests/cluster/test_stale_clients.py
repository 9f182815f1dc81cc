"""I6 and P7 with real QEMU processes, which reconnect by themselves."""

import json
import signal

import nbd
import pytest

from attachments import attach_export
from clients import (
    QemuClient,
    assert_refused_after_reconnect,
    connect_handle,
    open_disk,
    run_qemu_io,
)
from harness import DEFAULT_TIMEOUT, wait_until


def fence_host(cluster, host):
    """Returns when the host has rejoined."""
    epoch = cluster.get_node_status(host)["epoch"]
    cluster.run_cli("host", "fence", host.name)
    assert cluster.get_node_status(host)["epoch"] > epoch
    cluster.wait_for_state(host, "active")


def test_qemu_is_stale_after_a_host_crash(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -f -P 1 0 4k")
        assert client.run_request("write -P 2 4k 4k")
        host.restart_process(signal.SIGKILL)
        assert_refused_after_reconnect(client, host)
        run_qemu_io(host, disk, "read -P 1 0 4k", "write -P 3 0 4k")
        assert not client.run_request("read 0 4k")
    cluster.run_cli("check")


def test_qemu_is_stale_after_fencing_and_a_later_clean_restart(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -f -P 1 0 4k")
        fence_host(cluster, host)
        assert not client.run_request("read 0 4k")
        run_qemu_io(host, disk, "read -P 1 0 4k")
        host.restart_process()
        assert_refused_after_reconnect(client, host)
    run_qemu_io(cluster.hosts[1], disk, "read -P 1 0 4k")


def test_paused_host_applies_nothing_after_the_vm_restarted_elsewhere(cluster):
    (old_host, new_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with QemuClient(old_host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -P 1 0 1M")
        old_host.pause_process()
        run_qemu_io(new_host, disk, "write -P 2 0 1M")
        assert cluster.get_node_status(old_host)["state"] == "fenced"
        old_host.resume_process()
        assert not client.run_request("read 0 4k")
        assert not client.run_request("write -f -P 3 0 4k")
        run_qemu_io(old_host, disk, "read -P 2 0 1M")


def test_staleness_is_limited_to_the_disks_that_were_open(cluster):
    host = cluster.hosts[0]
    open_name, closed_name = (cluster.create_disk(is_shared=True) for _ in range(2))
    with open_disk(host, closed_name) as handle:
        handle.pwrite(b"closed", 0)
    with open_disk(host, open_name) as handle:
        handle.pwrite(b"open", 0)
        fence_host(cluster, host)
        with pytest.raises(nbd.Error) as error:
            handle.flush()
        assert error.value.errno == "EIO"
    with pytest.raises(nbd.Error, match="policy"):
        connect_handle(host, open_name)
    with open_disk(host, closed_name) as handle:
        assert handle.pread(6, 0) == b"closed"


def test_qemu_continues_after_clean_restarts(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=DEFAULT_TIMEOUT) as client:
        for pattern in (1, 2):
            assert client.run_request(f"write -P {pattern} 0 2M")
            host.stop_process()
            assert cluster.get_node_status(host)["state"] == "stopped"
            host.start_process()
            assert client.run_request(f"read -P {pattern} 0 2M")


def test_shared_disk_survives_a_rolling_restart(cluster):
    disk = cluster.create_disk(is_shared=True)
    with (
        QemuClient(cluster.hosts[0], disk, reconnect_delay=DEFAULT_TIMEOUT) as first,
        QemuClient(cluster.hosts[1], disk, reconnect_delay=DEFAULT_TIMEOUT) as second,
    ):
        for index, (restarted, other) in enumerate([(first, second), (second, first)]):
            cluster.hosts[index].stop_process()
            assert other.run_request(f"write -P {index + 1} 0 4k")
            cluster.hosts[index].start_process()
            assert restarted.run_request(f"read -P {index + 1} 0 4k")


def test_qemu_is_stale_if_another_host_opened_the_disk_during_a_clean_stop(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -P 1 0 4k")
        host.stop_process()
        run_qemu_io(other_host, disk, "read -P 1 0 4k", "write -P 2 0 4k")
        host.start_process()
        assert_refused_after_reconnect(client, host)
    run_qemu_io(host, disk, "read -P 2 0 4k")


def restart_host_of_idle_qemu(cluster, host, disk):
    """QEMU reconnects only for its next request, so the host itself opens the disk again."""

    def is_open():
        return json.loads(cluster.run_cli("disk", "info", disk, "--json"))["open_hosts"]

    host.restart_process()
    wait_until(is_open, f"{host.name} has reopened {disk}")


def test_idle_qemu_keeps_its_disk_and_can_migrate_after_a_clean_restart(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    cluster.run_cli("disk", "set", disk, "--single-writer")
    with QemuClient(host, disk, reconnect_delay=DEFAULT_TIMEOUT) as source:
        assert source.run_request("write -P 1 0 4k")
        restart_host_of_idle_qemu(cluster, host, disk)
        assert "open" in cluster.run_failing_cli("disk", "delete", disk)
        with QemuClient(other_host, disk, reconnect_delay=1) as destination:
            assert source.run_request("write -P 2 0 4k")
            assert destination.run_request("read -P 2 0 4k")
        restart_host_of_idle_qemu(cluster, host, disk)
    cluster.run_cli("disk", "delete", disk)


def test_disk_that_an_idle_qemu_has_detached_can_be_released_and_deleted(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    # QEMU reconnects for a last flush unless the disk is read-only or has no reconnect delay.
    with QemuClient(host, disk, reconnect_delay=1, is_read_only=True) as client:
        restart_host_of_idle_qemu(cluster, host, disk)
        client.detach_disk()
        assert "disk release" in cluster.run_failing_cli("disk", "delete", disk)
        assert f"process {client.process.pid}" in cluster.run_cli("disk", "release", disk)
        cluster.run_cli("disk", "delete", disk)
        assert "does not exist" in cluster.run_failing_cli("disk", "release", disk)


@pytest.mark.parametrize("has_foreign_open", [False, True])
def test_released_client_is_treated_as_during_a_clean_stop(cluster, has_foreign_open):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with QemuClient(host, disk, reconnect_delay=1 if has_foreign_open else 100) as client:
        assert client.run_request("write -P 1 0 4k")
        restart_host_of_idle_qemu(cluster, host, disk)
        cluster.run_cli("disk", "release", disk)
        if has_foreign_open:
            run_qemu_io(other_host, disk, "write -P 2 0 4k")
            assert_refused_after_reconnect(client, host)
        else:
            assert client.run_request("read -P 1 0 4k")
            assert "no host" in cluster.run_cli("disk", "release", disk)
            assert "is open" in cluster.run_failing_cli("disk", "delete", disk)


@pytest.mark.parametrize("is_single_writer", [False, True])
def test_idle_qemu_is_stale_after_its_vm_restarted_elsewhere(cluster, is_single_writer):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    if is_single_writer:
        cluster.run_cli("disk", "set", disk, "--single-writer")
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -P 1 0 4k")
        restart_host_of_idle_qemu(cluster, host, disk)
        if not is_single_writer:
            host.pause_process()
        export = attach_export(other_host, disk, "--force") if is_single_writer else disk
        run_qemu_io(other_host, export, "read -P 1 0 4k", "write -P 2 0 4k")
        host.resume_process()
        assert_refused_after_reconnect(client, host)
    run_qemu_io(host, disk, "read -P 2 0 4k")


def test_client_stays_stale_across_cluster_down_and_up(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with open_disk(host, disk):
        fence_host(cluster, host)
    cluster.stop_cluster()
    cluster.reopen_cluster()
    with pytest.raises(nbd.Error, match="policy"):
        connect_handle(host, disk)
