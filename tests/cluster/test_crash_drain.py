"""After `kill -9`, the next host process commits the dirty data, and the attachments resume."""

import os
import random
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import (
    attach_disks, get_states, hand_over_export, open_refused_export, remove_crash_log, run_on_host,
    run_refused,
)
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from harness import FENCEVOL, KIB, MIB, Node, wait_until
from library import Disk
from network import Network
from test_monitoring import fetch_metrics, get_values

DATA = b"\1" * 4096
# Only a test's own request makes another host wait for the crashed one.
SETTINGS = ["host.dirty_timeout=1h"]


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=SETTINGS)
    return unstarted_cluster


def crash_and_restart(host):
    host.kill_process()
    host.start_process()


def attach_and_write(host, disk):
    """Returns the export name and the open handle, whose write is dirty."""
    export = f"/{attach_disks(host, disk)}/{disk}"
    handle = connect_handle(host, export)
    handle.pwrite(DATA, 0)
    return export, handle


def read_block(host, export):
    with open_disk(host, export) as handle:
        return handle.pread(len(DATA), 0)


@pytest.mark.parametrize("pair_count", [1, 2])
def test_qemu_keeps_its_unflushed_writes_and_their_mappings(unstarted_cluster, pair_count):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=pair_count, store_size="128M", settings=SETTINGS)
    (host, other_host), disk = cluster.hosts, "vm"
    cluster.run_cli("disk", "create", disk, "--size", "16M", "--pair", pair_count - 1)
    token = attach_disks(host, disk)
    with QemuClient(host, f"/{token}/{disk}", 100) as client:
        for pattern in (1, 2):
            for request in ("write", "read"):
                assert client.run_request(f"{request} -P {pattern} 512 1k")
                assert client.run_request(f"{request} -P {pattern} {4 * pattern}M 3M")
                if request == "write":
                    crash_and_restart(host)
        assert f"token {token}" in run_refused(other_host, "attach", disk)
    run_on_host(host, "detach", token)
    run_qemu_io(other_host, disk, "read -P 2 512 1k", "read -P 1 4M 3M", "read -P 2 8M 3M")
    cluster.run_cli("check")


@pytest.mark.parametrize("rotates_snapshots", [False, True])
def test_no_acknowledged_request_is_lost_by_crashes_under_load(
    unstarted_cluster, rotates_snapshots
):
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="256M" if rotates_snapshots else "64M")
    host, is_finished = cluster.hosts[0], threading.Event()
    disks = [cluster.create_disk(8 * MIB) for _ in range(3)]
    token = attach_disks(host, *disks)
    request_counts = dict.fromkeys(disks, 0)

    def try_connect(disk):
        try:
            return connect_handle(host, f"/{token}/{disk}")
        except nbd.Error:
            return None

    def run_guest(disk):
        """Repeats an unanswered request, as QEMU does, and compares all other bytes before that."""
        generator, content, handle = random.Random(disk), bytearray(8 * MIB), try_connect(disk)
        while not is_finished.is_set():
            is_zero = generator.random() < 0.05
            length = generator.choice([MIB, 8 * KIB] if is_zero else [512, 4 * KIB, 64 * KIB])
            begin = generator.randrange(0, len(content) - length + 1, MIB if is_zero else 512)
            end = begin + length
            content[begin:end] = bytes(length) if is_zero else os.urandom(length)
            is_reconnected = False
            while True:
                try:
                    if is_reconnected:
                        stored = bytearray(handle.pread(len(content), 0))
                        stored[begin:end] = content[begin:end]
                        is_equal = stored == content
                        assert is_equal, f"{disk} has lost an acknowledged request"
                    if is_zero:
                        handle.zero(length, begin)
                    else:
                        handle.pwrite(content[begin:end], begin)
                    if generator.random() < 0.02:
                        handle.flush()
                    break
                except nbd.Error:
                    handle = wait_until(lambda: try_connect(disk), f"{disk} has resumed")
                    is_reconnected = True
            request_counts[disk] += 1

    def rotate_snapshots():
        """The crashes interrupt creations and merges."""
        names = [f"{disk}@last" for disk in disks]
        while not is_finished.is_set():
            cluster.try_cli("snapshot", "create", *names)
            cluster.try_cli("snapshot", "delete", "--if-exists", *names)
        cluster.run_cli("snapshot", "delete", "--if-exists", *names)
        cluster.run_cli("snapshot", "create", *names)

    def wait_for_requests():
        goals = {disk: count + 50 for disk, count in request_counts.items()}
        wait_until(
            lambda: any(guest.done() for guest in guests)
            or all(request_counts[disk] > goals[disk] for disk in disks),
            "every guest is served",
        )

    with ThreadPoolExecutor(len(disks) + 1) as pool:
        guests = [pool.submit(run_guest, disk) for disk in disks]
        guests += [pool.submit(rotate_snapshots)] if rotates_snapshots else []
        try:
            for _ in range(3):
                wait_for_requests()
                crash_and_restart(host)
            wait_for_requests()
        finally:
            is_finished.set()
        for guest in guests:
            guest.result()
    run_on_host(host, "detach", token)
    cluster.run_cli("check")


def test_only_attachments_without_an_obstacle_resume(cluster):
    host, other_host = cluster.hosts
    expected_reasons = {
        "owner": None,
        "reader": None,
        "migrated": None,
        "successor": None,
        "shared": "its disk is shared",
    }
    exports, handles = {}, []
    for case in expected_reasons:
        disk = cluster.create_disk(is_shared=case == "shared")
        options = ["--read-only"] if case == "reader" else []
        if case in ("migrated", "successor"):
            options = ["--from", attach_disks(other_host, disk)]
        exports[case] = f"/{attach_disks(host, *options, disk)}/{disk}"
    hand_over_export(host, exports["migrated"])
    for case, export in exports.items():
        handles.append(connect_handle(host, export))
        if case not in ("reader", "successor"):
            handles[-1].pwrite(DATA, 0)
    crash_and_restart(host)
    for case, reason in expected_reasons.items():
        if reason:
            assert reason in open_refused_export(host, exports[case]), case
        else:
            expected = bytes(4096) if case in ("reader", "successor") else DATA
            assert read_block(host, exports[case]) == expected


@pytest.mark.parametrize("is_lock_first", [False, True])
def test_client_under_an_application_lock_does_not_resume(cluster, is_lock_first):
    host, lock_disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, lock_disk) as holder:
        if is_lock_first:
            holder.acquire_lock(0, 1)
        export, _handle = attach_and_write(host, cluster.create_disk())
        if not is_lock_first:
            holder.acquire_lock(0, 1)
        crash_and_restart(host)
    assert "application lock" in open_refused_export(host, export)


def test_fence_before_the_restart_loses_the_write_and_spares_the_newer_one(cluster):
    """P3, P5: the drain's writes carry the ended epoch."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export, _handle = attach_and_write(host, cluster.create_disk())
    _export, _other_handle = attach_and_write(host, disk)
    host.kill_process()
    new_export = f"/{attach_disks(other_host, disk)}/{disk}"
    run_qemu_io(other_host, new_export, "write -P 2 0 4k")
    host.start_process()
    assert "may have lost writes" in open_refused_export(host, export)
    assert len(cluster.list_events("crash_drain_failed")) == 1
    run_qemu_io(other_host, new_export, "read -P 2 0 4k")


def test_drain_does_not_wait_for_a_former_primary(cluster):
    host = cluster.hosts[0]
    cluster.run_cli("target", "drain", "target-0")  # target-1 becomes the primary of every shard.
    export, _handle = attach_and_write(host, cluster.create_disk())
    host.kill_process()
    cluster.run_cli("host", "fence", host.name)
    cluster.run_cli("target", "undrain", "target-0")
    cluster.wait_for_health("redundant")
    cluster.run_cli("target", "drain", "target-1")
    host.start_process()
    assert "may have lost writes" in open_refused_export(host, export)
    (event,) = cluster.list_events("crash_drain_failed")
    assert "the host is fenced" in event["detail"]


def test_drain_follows_a_failover(unstarted_cluster):
    """K948: the new primaries know no lock of the crashed process."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    host, disk = cluster.hosts[0], cluster.create_disk()
    export, handle = attach_and_write(host, disk)
    handle.pwrite(DATA, MIB, nbd.CMD_FLAG_FUA)
    handle.pwrite(DATA * 256, 2 * MIB)
    handle.zero(len(DATA), MIB)
    host.kill_process()
    cluster.targets[0].kill_process()
    host.start_process()
    with open_disk(host, export) as handle:
        assert handle.pread(3 * MIB, 0) == DATA.ljust(2 * MIB, b"\0") + DATA * 256
    cluster.targets[0].start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")


def test_drain_waits_for_a_late_failover(unstarted_cluster):
    """K1462. The servers' target_timeout stands for the extension that an overload causes."""
    cluster = unstarted_cluster
    settings = [*SETTINGS, "target_timeout=7s", "host-0:target_timeout=700ms"]
    cluster.start_cluster(host_count=1, settings=settings)
    host, target = cluster.hosts[0], cluster.targets[1]
    export, _handle = attach_and_write(host, cluster.create_disk())
    target.pause_process()
    crash_and_restart(host)
    cluster.wait_for_exclusion(target)
    target.resume_process()
    assert read_block(host, export) == DATA


def test_drain_does_not_wait_for_a_shard_that_waits_for_its_host(unstarted_cluster):
    """K948: a rebooted target without its peer needs the report or the fence of each host."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*SETTINGS, "idle_fence_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    _export, _handle = attach_and_write(host, disk)
    host.kill_process()
    cluster.cut_power(cluster.targets)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(Node.start_process, [cluster.targets[0], host]))
    wait_until(lambda: "crash_drain" in host.read_log(), "the drain has ended")


def test_drain_reconnects_after_a_reset(unstarted_cluster):
    """K948."""
    cluster, targets = unstarted_cluster, ["target-0", "target-1"]
    network = Network([("host-0", target) for target in targets], cluster.config_path)
    try:
        cluster.start_cluster(host_count=1, settings=SETTINGS + network.settings)
        host = cluster.hosts[0]
        export, _handle = attach_and_write(host, cluster.create_disk())
        host.kill_process()
        for target in cluster.targets:
            target.pause_process()

        def has_reset_a_drain():
            network.reset_connections(host.name)
            return re.search("crash drain reconnects|crash_drain_failed", host.read_log())

        with ThreadPoolExecutor(1) as pool:
            pool.submit(host.start_process)
            wait_until(has_reset_a_drain, "a connection of the drain is reset")
            for target in cluster.targets:
                target.resume_process()
        assert read_block(host, export) == DATA
    finally:
        network.stop_proxies()


def test_log_of_an_earlier_format_is_not_drained_as_another_host(unstarted_cluster):
    """K922: the first host of each volume has the same id and epoch."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    old_host, servers = cluster.hosts[0], cluster.monitors + cluster.targets
    _export, old_handle = attach_and_write(old_host, cluster.create_disk())
    _export, flushed_handle = attach_and_write(old_host, cluster.create_disk())
    for _ in range(100):  # The log must not end before the new volume's writes.
        flushed_handle.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
    old_handle.pwrite(b"\2" * 4096, 0)
    old_host.kill_process()
    cluster.cut_power(servers)
    for node in servers:
        shutil.rmtree(node.directory / "data")
    cluster.run_cli("format", *(node.name for node in servers))
    runtime_directory = cluster.get_runtime_directory(old_host).with_name("host-1")
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[hosts]]\nname = "host-1"\nruntime_directory = "{runtime_directory}"\n')
        file.write(f'address = "{cluster.make_unused_address(old_host)}"\n')
    new_host = Node(cluster.directory, "host-1")
    with ThreadPoolExecutor(len(servers) + 1) as pool:
        list(pool.map(Node.start_process, [*servers, new_host]))
    disk = cluster.create_disk()
    _export, handle = attach_and_write(new_host, disk)
    handle.flush()
    old_host.start_process()
    wait_until(lambda: "crash_drain" in old_host.read_log(), "the drain has ended")
    assert "the log is of another volume" in old_host.read_log()
    handle.flush()
    cluster.run_cli("host", "fence", new_host.name)
    assert read_block(old_host, disk) == DATA


@pytest.mark.parametrize(
    "damage", ["removed", "copied", "truncated", "flipped", "overwritten", "old_chunks"]
)
def test_damaged_or_outdated_log_is_not_drained(cluster, damage):
    host, disk = cluster.hosts[0], cluster.create_disk()
    export, handle = attach_and_write(host, disk)
    directory = cluster.get_runtime_directory(host)
    old_files = {path: path.read_bytes() for path in directory.glob("crash-log.*")}
    handle.pwrite(b"\2" * 4096, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(b"\3" * 4096, 0)
    host.kill_process()
    for path in directory.glob("crash-log.[0-9]*"):
        content = path.read_bytes()
        if damage == "copied":
            shutil.copy(path, directory / "copy")
            (directory / "copy").replace(path)
        elif damage == "removed":
            path.unlink()
        elif damage == "truncated":
            os.truncate(path, len(content) // 2)
        elif damage == "flipped":
            path.write_bytes(content.replace(b"\3" * 4096, b"\3" * 4095 + b"\2"))
        elif damage == "old_chunks":
            path.write_bytes(old_files[path])
    for path, content in old_files.items() if damage == "overwritten" else []:
        path.write_bytes(content)
    host.start_process()
    assert "may have lost writes" in open_refused_export(host, export)
    assert read_block(host, disk) == b"\2" * 4096


def test_older_content_of_the_whole_log_hides_no_lost_write(cluster):
    """K680. The lost write was never sent, so no primary contradicts the log."""
    host = cluster.hosts[0]
    export, handle = attach_and_write(host, cluster.create_disk())
    handle.flush()
    directory = cluster.get_runtime_directory(host)
    old_files = {path: path.read_bytes() for path in directory.glob("crash-log.*")}
    handle.pwrite(b"\2" * 4096, 0)
    host.kill_process()
    for path, content in old_files.items():
        path.write_bytes(content)
    host.start_process()
    assert "may have lost writes" in open_refused_export(host, export)


def test_host_fence_after_the_crash_forbids_the_resumption(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    token = attach_disks(host, disk)
    host.kill_process()
    cluster.run_cli("host", "fence", host.name)
    host.start_process()
    assert get_states(host, token) == {disk: "stale"}


@pytest.mark.parametrize("fault", ["pause", "crash_without_a_log"])
def test_write_through_disk_always_resumes(unstarted_cluster, fault):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*SETTINGS, "idle_fence_timeout=3s"])
    host, (disk, cached_disk) = cluster.hosts[0], (cluster.create_disk() for _ in range(2))
    cluster.run_cli("disk", "set", disk, cached_disk, "--write-through")
    cluster.run_cli("disk", "set", cached_disk, "--write-back")
    assert "write-through" in cluster.run_cli("disk", "info", disk)
    assert "write-back" in cluster.run_cli("disk", "info", cached_disk)
    export, _handle = attach_and_write(host, disk)
    assert "open" in cluster.run_failing_cli("disk", "set", disk, "--write-back")
    cached_export, _cached_handle = attach_and_write(host, cached_disk)
    if fault == "pause":
        host.pause_process()
        cluster.wait_for_state(host, "fenced")
        host.resume_process()
        cluster.wait_for_state(host, "active")
    else:
        host.kill_process()
        remove_crash_log(cluster, host)
        host.start_process()
    assert read_block(host, export) == DATA
    assert "is stale" in open_refused_export(host, cached_export)


def test_log_returns_its_memory(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    directory = cluster.get_runtime_directory(host)
    _export, handle = attach_and_write(host, disk)

    def has_grown_after_a_write():
        """Until the host has space credit, a write is committed at once, and is not logged."""
        handle.pwrite(DATA * 2048, 0)
        return len(list(directory.glob("crash-log.*"))) > 2

    wait_until(has_grown_after_a_write, "the log has several chunks")
    handle.flush()
    wait_until(lambda: len(list(directory.glob("crash-log.*"))) == 2, "one chunk remains")
    host.stop_process()
    assert not list(directory.glob("crash-log.*"))


def test_attachment_survives_a_second_crash_just_after_the_join(unstarted_cluster):
    """The paused targets keep the second process from reading its client summary."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=2s"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    export, handle = attach_and_write(host, disk)
    handle.flush()
    host.restart_process()  # Afterwards the log is empty, so its drain needs no target.
    assert read_block(host, export) == DATA
    host.kill_process()
    cluster.wait_for_state(host, "fenced")
    head_path = cluster.get_runtime_directory(host) / "crash-log.head"
    for target in cluster.targets:
        target.pause_process()
    command = [FENCEVOL, "--config", cluster.config_path, "host", host.name]
    with head_path.open("rb") as head, subprocess.Popen(command) as process:
        try:
            wait_until(lambda: os.fstat(head.fileno()).st_nlink == 0, "the crash log is replaced")
        finally:
            process.kill()
    for target in cluster.targets:
        target.resume_process()
    host.start_process()
    assert read_block(host, export) == DATA


@pytest.mark.parametrize("is_revoked", [False, True])
def test_disk_of_a_crashed_host_moves_only_after_host_fence(unstarted_cluster, is_revoked):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    export, handle = attach_and_write(host, "vm")
    handle.flush()
    host.restart_process()  # Afterwards the log is empty, so it can be drained after the fence.
    assert read_block(host, export) == DATA
    host.kill_process()
    message = cluster.run_failing_cli("disk", "move", "vm", "--pair", 1)
    assert f"waits for the restart of {host.name}" in message
    if is_revoked:
        cluster.run_cli("host", "fence", host.name)
        cluster.run_cli("disk", "move", "vm", "--pair", 1)
        assert read_block(cluster.hosts[1], "vm") == DATA
    else:
        host.start_process()
        assert read_block(host, export) == DATA


@pytest.mark.parametrize("last_request", ["unlogged_write", "flush", "logged_write"])
def test_log_resumes_after_a_write_that_did_not_fit(cluster, last_request):
    """K1236. A directory takes the name of the log's first chunk."""
    host, disk = cluster.hosts[0], cluster.create_disk()
    obstacle = cluster.get_runtime_directory(host) / "crash-log.0"
    host.stop_process()
    obstacle.unlink(missing_ok=True)
    (obstacle / "entry").mkdir(parents=True)
    host.start_process()
    export, handle = attach_and_write(host, disk)
    handle.flush()
    handle.pwrite(b"\2" * len(DATA), 0)
    shutil.rmtree(obstacle)
    if last_request != "unlogged_write":
        handle.flush()
        wait_until(
            lambda: read_log_counter(host, "resumed") == read_log_counter(host, "suspended"),
            "the log has resumed",
        )
    if last_request == "logged_write":
        handle.pwrite(b"\3" * len(DATA), 0)
    crash_and_restart(host)
    if last_request == "unlogged_write":
        assert "may have lost writes" in open_refused_export(host, export)
    else:
        assert read_block(host, export)[0] == (3 if last_request == "logged_write" else 2)


def read_log_counter(host, name):
    return get_values(fetch_metrics(host), "fencevol_code_path_total", f'"crash_log.{name}"')
