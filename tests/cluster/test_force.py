"""What clients see after `force` has made an outdated target the only copy (I23)."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import store_damage
from clients import QemuClient, assert_same_bytes, open_disk, read_range, run_qemu_io
from harness import FENCEVOL, KIB, MIB, run_command, wait_until


def exclude_target(cluster, target):
    target.kill_process()
    cluster.wait_for_exclusion(target)


def force_target(cluster, target):
    """Forces `target` once the monitors know that its peer is lost. Returns the output."""

    def is_ready():
        status = cluster.get_status()
        states = {entry["name"]: entry["state"] for entry in status["targets"]}
        peer_states = [state for name, state in states.items() if name != target.name]
        reports = cluster.get_node_status(target)["shards"]
        has_reports = states[target.name] != "down" and len(reports) == len(status["shards"])
        return status["quorum"] and peer_states == ["down"] and has_reports

    wait_until(is_ready, f"only {target.name} reports")
    return cluster.run_cli("force", target.name, "--accept-data-loss")


def replace_current_target(cluster):
    """Loses target-0, and forces the excluded target-1."""
    cluster.targets[0].kill_process()
    cluster.targets[1].start_process()
    return force_target(cluster, cluster.targets[1])


def check_with_both_targets(cluster):
    cluster.targets[0].start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_host_that_only_read_a_discarded_write_stops_serving_it(cluster, is_paused):
    writer, reader = cluster.hosts
    disk = cluster.create_disk()
    run_qemu_io(writer, disk, "write -P 1 0 4k")
    exclude_target(cluster, cluster.targets[1])
    run_qemu_io(writer, disk, "write -P 2 0 4k")
    with QemuClient(reader, disk, reconnect_delay=0) as client:
        assert client.run_request("read -P 2 0 4k")
        if is_paused:
            reader.pause_process()
        output = replace_current_target(cluster)
        reader.resume_process()
        assert not client.run_request("read 0 4k")
    assert "every client is stale" in output
    for host in cluster.hosts:
        run_qemu_io(host, disk, "read -P 1 0 4k")
    check_with_both_targets(cluster)


def test_a_client_of_a_stopped_host_does_not_resume(cluster):
    host = cluster.hosts[0]
    disk = cluster.create_disk()
    with QemuClient(host, disk, reconnect_delay=1) as client:
        assert client.run_request("write -f -P 1 0 4k")
        exclude_target(cluster, cluster.targets[1])
        assert client.run_request("write -f -P 2 0 4k")
        host.stop_process()
        replace_current_target(cluster)
        host.start_process()
        run_qemu_io(host, disk, "read -P 1 0 4k")
        assert not client.run_request("read 0 4k")


def test_a_new_disk_shows_no_data_of_a_deleted_one_after_half_a_resync(unstarted_cluster):
    cluster, size, written_size = unstarted_cluster, 192 * MIB, 768 * KIB
    cluster.start_cluster(host_count=1, volume_size="192M", store_size="384M")
    host, (source, joiner) = cluster.hosts[0], cluster.targets
    deleted_disk = cluster.create_disk(size)
    run_qemu_io(host, deleted_disk, f"write -P 10 0 {size}")
    exclude_target(cluster, joiner)
    cluster.run_cli("disk", "delete", deleted_disk)
    disk = cluster.create_disk(size)
    commands = [f"write -P 11 {start} {written_size}" for start in range(0, size, MIB)]
    run_qemu_io(host, disk, *commands)

    source_pid = source.get_pid()
    joiner.start_process()
    while "resynced" not in source.read_log():
        assert joiner.get_pid() is not None
    os.kill(source_pid, signal.SIGKILL)
    force_target(cluster, joiner)

    cluster.wait_for_state(host, "active")
    with open_disk(host, disk) as handle:
        data = read_range(handle, 0, size)
    assert data.count(10) == 0
    for start in range(0, size, MIB):
        assert_same_bytes(data[start + written_size:start + MIB], bytes(MIB - written_size))
    check_with_both_targets(cluster)


def test_host_epochs_do_not_repeat_after_old_monitors_are_forced(cluster):
    host, monitors = cluster.hosts[0], cluster.monitors[:2]
    disk = cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    for monitor in monitors:
        shutil.copytree(monitor.directory / "data", cluster.scratch_directory / monitor.name)
    for _ in range(2):
        host.restart_process()
        run_qemu_io(host, disk, "write -P 2 0 4k")
    used_epoch = cluster.get_node_status(host)["epoch"]

    cluster.cut_power(cluster.nodes)
    for monitor in monitors:
        old_copy = cluster.scratch_directory / monitor.name
        shutil.copytree(old_copy, monitor.directory / "data", dirs_exist_ok=True)
        monitor.start_process()
    for monitor in monitors:
        cluster.run_cli("force", monitor.name, "--accept-data-loss")
    cluster.targets[1].start_process()
    force_target(cluster, cluster.targets[1])
    host.start_process()
    wait_until(lambda: cluster.get_node_status(host)["has_lease"], f"{host.name} has rejoined")
    assert cluster.get_node_status(host)["epoch"] > used_epoch
    run_qemu_io(host, disk, "read -P 2 0 4k")


@pytest.mark.parametrize("loses_page", [False, True])
@pytest.mark.parametrize("is_selected", [store_damage.is_stamp_block, store_damage.is_stamp_copy])
def test_unreadable_stamps_never_turn_saved_data_into_zeros(cluster, is_selected, loses_page):
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    host.restart_process()
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    run_qemu_io(host, disk, "write -P 2 4k 4k")
    store_damage.corrupt_blocks(cluster.targets[1:], store_damage.include_mirror(is_selected))
    if loses_page:
        store_damage.corrupt_blocks(cluster.targets[1:], store_damage.match_catalog_page(disk))
    replace_current_target(cluster)

    # Until target-0 has answered, the damaged blocks may have copies, and the read may wait.
    read_command = ["qemu-io", "-f", "raw", "-c", "read 0 4k", host.get_uri(disk)]
    with subprocess.Popen(read_command) as early_read:
        with contextlib.suppress(subprocess.TimeoutExpired):
            early_read.wait(3)
        cluster.targets[0].start_process()
        store_damage.abandon_resync_blocks(cluster)
        assert early_read.wait(60) > 0
    assert run_command(*read_command, check=False).returncode != 0
    assert f"offset 0, length {MIB}\n" in cluster.run_cli("check", "--repair")
    with QemuClient(host, disk, reconnect_delay=0) as client:
        assert not client.run_request("read 0 4k")
    run_qemu_io(host, disk, "write -P 3 0 4k", "read -P 3 0 4k", "read -P 0 1M 1M")
    cluster.run_cli("check")


@pytest.mark.parametrize("kind", ["disk", "snapshot"])
def test_import_that_spans_a_rollback_fails(cluster, kind):
    """K1173: a full standard error blocks the command between its transfer and its rename."""
    path, disk = cluster.scratch_directory / "input", cluster.create_disk(MIB)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M")
    cluster.run_cli("snapshot", "create", f"{disk}@1")
    program = [FENCEVOL, "--config", cluster.config_path]
    with path.open("wb") as file:
        subprocess.run([*program, "snapshot", "export", f"{disk}@1"], stdout=file, check=True)
    arguments = ["--raw", "--immutable", path] if kind == "disk" else []
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)))
    with path.open("rb") as file, open(read_end, errors="replace") as errors:
        command = [*program, kind, "import", "copy", *arguments]
        process = subprocess.Popen(command, stdin=file, stderr=write_end)
        os.close(write_end)
        wait_channel = Path(f"/proc/{process.pid}/wchan")
        wait_until(lambda: "pipe_write" in wait_channel.read_text(), "the transfer has ended")
        exclude_target(cluster, cluster.targets[1])
        run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 4k")
        assert "every client is stale" in replace_current_target(cluster)
        assert "has rolled back pair 0 during the command" in errors.read()
    assert process.wait() == 1
    names = [entry["name"] for entry in json.loads(cluster.run_cli("disk", "list", "--json"))]
    assert "copy" not in names
