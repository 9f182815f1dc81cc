"""The command-line contract, and what the commands do with bad input."""

import json
import os
import shutil
import signal
import stat
import subprocess

import nbd
import pytest

from clients import open_disk, run_qemu_io
from harness import (
    FENCEVOL,
    MIB,
    create_cluster,
    get_thread_states,
    run_command,
    run_failing_command,
    wait_until,
)


def list_disk_names(cluster):
    return {disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))}


def test_cluster_directory_has_the_documented_layout(shared_cluster):
    expected_names = [f"monitor-{index}" for index in range(3)] + ["target-0", "target-1"]
    expected_names += [f"host-{index}" for index in range(3)]
    assert [node.name for node in shared_cluster.nodes] == expected_names
    for node in shared_cluster.nodes:
        assert node.get_pid() is not None
        assert (node.directory / "log").is_file() and (node.directory / "data").is_dir()
    assert all(host.socket_path.is_socket() for host in shared_cluster.hosts)


def test_status_reports_hosts_and_targets(shared_cluster):
    status = shared_cluster.get_status()
    assert status["quorum"] is True
    assert sorted(host["name"] for host in status["hosts"]) == ["host-0", "host-1", "host-2"]
    for host in status["hosts"]:
        assert host["state"] == "active"
        assert all(isinstance(host[key], int) for key in ("epoch", "lock_count", "dirty_bytes"))
    assert [(target["name"], target["state"]) for target in status["targets"]] == [
        ("target-0", "in_sync"),
        ("target-1", "in_sync"),
    ]


def test_status_shows_a_hosts_locks_and_dirty_bytes(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["host.dirty_timeout=600s"])
    host = cluster.hosts[0]

    def has_dirty_data():
        handle.pwrite(bytes([1]) * MIB, 0)
        return cluster.get_node_status(host)["dirty_bytes"] >= MIB

    with open_disk(host, cluster.create_disk()) as handle:
        wait_until(has_dirty_data, "status shows the dirty bytes")
        assert cluster.get_node_status(host)["lock_count"] > 0


def test_status_shows_the_capacity_and_warns_about_a_full_store(cluster):
    status = cluster.get_status()
    assert status["warnings"] == []
    disk = cluster.create_disk(128 * MIB)
    with open_disk(cluster.hosts[0], disk) as handle, pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, 128 * MIB, MIB):
            handle.pwrite(bytes([1]) * MIB, offset)
    assert 0.9 <= offset / status["targets"][0]["data_capacity_bytes"] <= 1
    wait_until(lambda: "% full" in cluster.run_cli("status"), "status warns")
    cluster.run_cli("disk", "delete", disk)
    wait_until(lambda: cluster.get_status()["warnings"] == [], "the warning ends")


def test_creates_lists_and_deletes_many_disks(cluster):
    names = [f"vm-{index}" for index in range(2400)]
    cluster.run_cli("disk", "create", *names, "--size", "3G")
    assert list_disk_names(cluster) >= set(names)
    with open_disk(cluster.hosts[1], names[-1]) as handle:
        assert handle.get_size() == 3072 * MIB
    cluster.run_cli("disk", "delete", names[-1])
    assert set(names) - list_disk_names(cluster) == {names[-1]}
    for name in names[:100]:
        with open_disk(cluster.hosts[1], name) as handle:
            handle.pwrite(b"x", 2048 * MIB)
    with open_disk(cluster.hosts[1], names[200]):
        message = cluster.run_failing_cli("disk", "delete", *names)
    assert "2 of 2400" in message and names[200] in message
    assert set(names) & list_disk_names(cluster) == {names[200]}
    cluster.run_cli("check")


def test_create_is_all_or_nothing(shared_cluster, disk):
    assert disk in shared_cluster.run_failing_cli("disk", "create", "first", disk, "--size", "1M")
    assert "twice" in shared_cluster.run_failing_cli(
        "disk", "create", "twice", "twice", "--size", "1M"
    )
    assert not list_disk_names(shared_cluster) & {"first", "twice"}


@pytest.mark.parametrize("name", ["a b", "a/../b", "a'b\"c", "é磁盘", "50%?&=#", "x" * 255], ids=len)
def test_unusual_disk_name_works_everywhere(shared_cluster, host, name):
    shared_cluster.run_cli("disk", "create", name, "--size", "1M")
    assert name in list_disk_names(shared_cluster)
    assert name in shared_cluster.run_cli("disk", "list")
    run_qemu_io(host, name, "write 0 4k")
    shared_cluster.run_cli("disk", "delete", name)


@pytest.mark.parametrize("name", ["", "/ab", "a\nbc", "\udcff", "\ufeffvm-1", "x" * 256], ids=len)
def test_bad_disk_name_is_refused(shared_cluster, name):
    assert "name" in shared_cluster.run_failing_cli("disk", "create", name, "--size", "1M")


@pytest.mark.parametrize("size", ["0", "-1", "3X", "", "1.5.2G", "99999999999999999999T"])
def test_bad_disk_size_is_refused(shared_cluster, size):
    assert "size" in shared_cluster.run_failing_cli("disk", "create", "bad", f"--size={size}")
    assert "bad" not in list_disk_names(shared_cluster)


def test_unknown_names_are_reported(shared_cluster):
    assert "missing" in shared_cluster.run_failing_cli("disk", "delete", "missing")
    assert "host-99" in shared_cluster.run_failing_cli("host", "fence", "host-99")
    start = [FENCEVOL, "cluster", "start", "--dir", shared_cluster.directory]
    assert "host-99" in run_failing_command(*start, "host-99")


@pytest.mark.parametrize(
    "command", ["host fence", "host unfence", "target drain", "target undrain", "target grow"]
)
def test_second_node_name_is_a_usage_error(shared_cluster, command):
    result = shared_cluster.try_cli(*command.split(), "node-a", "node-b")
    assert result.returncode == 2 and "node-b" in result.stderr


def test_open_disk_cannot_be_deleted_or_shrunk(shared_cluster, disk):
    with open_disk(shared_cluster.hosts[2], disk) as handle:
        for command in (["delete", disk], ["resize", disk, "--size", "1M", "--shrink"]):
            assert "open" in shared_cluster.run_failing_cli("disk", *command)
        handle.pwrite(b"x", 64 * MIB - 1)
    shared_cluster.run_cli("disk", "delete", disk)


def test_shrunk_and_grown_disk_reads_zeros_beyond_the_smaller_size(shared_cluster, host, disk):
    run_qemu_io(host, disk, "write -P 1 0 4M")
    shared_cluster.run_cli("disk", "resize", disk, "--size", "1536K", "--shrink")
    shared_cluster.run_cli("disk", "resize", disk, "--size", "1G")
    run_qemu_io(host, disk, "read -P 1 0 1536K", "read -P 0 1536K 3M", "write 1023M 1M")


@pytest.mark.parametrize(
    "setting, expected_text",
    [
        ("no_such_key=1", "no_such_key"),
        ("host.cache_size=much", "cache_size"),
        ("host.cache_size=0", "cache_size"),
        ("lease_timeout=-1s", "lease_timeout"),
        ("heartbeat_interval=5s", "heartbeat_interval"),
        ("host-99:host.cache_size=8M", "host-99"),
        ("lease_timeout", "lease_timeout"),
    ],
)
def test_bad_setting_is_refused_with_its_key(unstarted_cluster, setting, expected_text):
    cluster = unstarted_cluster
    command = [FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--store-size", "64M"]
    assert expected_text in run_failing_command(*command, "--hosts", 1, "--set", setting)
    assert all(node.get_pid() is None for node in cluster.nodes)


def test_bad_configuration_file_is_refused(shared_cluster, tmp_path):
    path = tmp_path / "cluster.toml"
    assert str(path) in run_failing_command(FENCEVOL, "--config", path, "status")
    path.write_text("not = [valid")
    assert str(path) in run_failing_command(FENCEVOL, "--config", path, "status")
    path.write_text("no_such_key = 1\n" + shared_cluster.config_path.read_text())
    assert "no_such_key" in run_failing_command(FENCEVOL, "--config", path, "status")


def test_contradictory_policies_are_refused(shared_cluster, disk):
    for command in (["create", "contradiction", "--size", "1M"], ["set", disk]):
        message = shared_cluster.run_failing_cli("disk", *command, "--single-writer", "--shared")
        assert "excludes" in message
    assert "--single-writer or --shared" in shared_cluster.run_failing_cli("disk", "set", disk)


def test_files_from_a_windows_editor_are_accepted(shared_cluster, tmp_path):
    for name in ["cluster.toml", "cluster.key"]:
        text = (shared_cluster.directory / name).read_text()
        (tmp_path / name).write_text(text, encoding="utf-8-sig", newline="\r\n")
        (tmp_path / name).chmod(0o600)
    run_command(FENCEVOL, "--config", tmp_path / "cluster.toml", "disk", "list")


def test_config_check_warns_about_an_unusable_key(shared_cluster, tmp_path):
    command = [FENCEVOL, "--config", shared_cluster.config_path, "config", "check"]
    assert run_command(*command).stderr == ""
    key_path = tmp_path / "other.key"
    command += ["--set", f"key_file={key_path}"]
    assert "No such file" in run_command(*command).stderr
    run_command(FENCEVOL, "key", "generate", key_path)
    key_path.chmod(0o644)
    # Mode 600 would lock out the nodes, which read a packaged key through its group.
    assert "chmod o=" in run_command(*command).stderr


def test_status_warns_about_another_cluster_id(shared_cluster):
    cluster_id = shared_cluster.read_config()["cluster_id"]
    path = shared_cluster.directory / "other-id.toml"
    path.write_text(shared_cluster.config_path.read_text().replace(cluster_id, "1" * 16))
    status = json.loads(run_command(FENCEVOL, "--config", path, "status", "--json").stdout)
    path.unlink()
    assert f"cluster_id is {cluster_id}, not {'1' * 16}" in str(status["warnings"])


def test_wrong_key_can_neither_create_nor_fence(cluster):
    key_name = cluster.read_config()["key_file"]
    key_path = cluster.directory / key_name
    assert key_path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0
    key = key_path.read_bytes()
    key_path.write_bytes((b"1" if key.startswith(b"0") else b"0") + key[1:])
    for command in (["disk", "create", "new", "--size", "1M"], ["host", "fence", "host-0"]):
        assert "key" in cluster.run_failing_cli(*command)
    key_path.write_bytes(key)
    assert "new" not in list_disk_names(cluster)
    assert cluster.get_node_status(cluster.hosts[0])["epoch"] == 1


def test_format_refuses_to_overwrite_data(cluster):
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M")
    cluster.stop_cluster()
    for name in ("monitor-0", "target-0"):
        assert f"cannot format {name}" in cluster.run_failing_cli("format", name)
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[1], disk, "read -P 1 0 1M")


@pytest.mark.parametrize("role", ["monitor", "target", "host"])
def test_second_process_for_a_node_is_refused(shared_cluster, host, disk, role):
    pids = [node.get_pid() for node in shared_cluster.nodes]
    with open_disk(host, disk) as handle:
        handle.pwrite(b"data", 0)
        assert f"{role}-0" in shared_cluster.run_failing_cli(role, f"{role}-0")
        start = [FENCEVOL, "cluster", "start", "--dir", shared_cluster.directory, f"{role}-0"]
        assert "running" in run_failing_command(*start)
        handle.flush()
    with open_disk(host, disk) as handle:
        assert handle.pread(4, 0) == b"data"
    assert [node.get_pid() for node in shared_cluster.nodes] == pids


def test_destroy_deletes_removed_hosts_and_keeps_other_files(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3)
    _, running_host, stopped_host = cluster.hosts
    stopped_host.stop_process()
    cluster.reopen_cluster("--hosts", 2)
    cluster.config_path.write_text(cluster.config_path.read_text().rpartition("[[hosts]]")[0])
    pid = running_host.get_pid()
    assert pid is not None
    shutil.copytree(stopped_host.directory, cluster.directory / "copy")
    (cluster.directory / "host-9").mkdir()
    (cluster.directory / "notes").touch()
    run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
    assert sorted(os.listdir(cluster.directory)) == ["copy", "host-9", "notes"]
    assert get_thread_states(pid) <= {"Z", "X"}


def test_destroy_keeps_the_nodes_of_another_cluster(shared_cluster, unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    _, linked_node, copied_node = shared_cluster.hosts
    pid = linked_node.get_pid()
    assert pid is not None
    (cluster.directory / linked_node.name).symlink_to(linked_node.directory)
    run_command("cp", "--archive", copied_node.directory, cluster.directory)
    run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
    assert linked_node.get_pid() == pid
    assert sorted(os.listdir(cluster.directory)) == [linked_node.name, copied_node.name]


def test_nodes_ignore_sighup(cluster):
    pids = [node.get_pid() for node in cluster.nodes]
    with open_disk(cluster.hosts[0], cluster.create_disk()) as handle:
        handle.pwrite(b"unflushed", 0)
        for node in cluster.nodes:
            node.send_signal(signal.SIGHUP)
        handle.flush()
        assert handle.pread(9, 0) == b"unflushed"
    assert [node.get_pid() for node in cluster.nodes] == pids


def test_two_clusters_run_at_once(cluster):
    with create_cluster() as other_cluster:
        other_cluster.start_cluster(host_count=1)
        for pattern, each in enumerate([cluster, other_cluster], start=1):
            each.run_cli("disk", "create", "same-name", "--size", "1M")
            run_qemu_io(each.hosts[0], "same-name", f"write -P {pattern} 0 4k")
        run_qemu_io(other_cluster.hosts[0], "same-name", "read -P 2 0 4k")
        other_cluster.stop_cluster()
    run_qemu_io(cluster.hosts[0], "same-name", "read -P 1 0 4k")


@pytest.mark.parametrize("command", ["check", "scrub"])
def test_command_outlasts_slow_monitors(cluster, command):
    """K1020: one query of the monitors takes at most 2 s, and the command makes up to three."""
    for monitor in cluster.monitors:
        monitor.pause_process()
    arguments = [FENCEVOL, "--config", cluster.config_path, command]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(8)
        for monitor in cluster.monitors:
            monitor.resume_process()
        assert "monitor" not in process.communicate()[1]
