"""Misconfigured processes must not disturb a running cluster."""

import contextlib
import shutil
import subprocess
import time

import nbd
import pytest

from clients import open_disk, run_qemu_io
from harness import FENCEVOL, Node, run_command, run_failing_command, wait_until
from verifying_load import run_load


@contextlib.contextmanager
def run_second_process(cluster, name, *settings):
    """Runs the node `name` with empty directories, as another machine would."""
    directory = cluster.scratch_directory / "second"
    node = Node(directory, name)
    node.directory.mkdir(parents=True)
    role = name.split("-")[0]
    paths = {"data_directory": node.directory / "data", "runtime_directory": node.directory / "run"}
    if role == "host":
        paths["nbd_socket"] = node.socket_path
    command = [FENCEVOL, "--config", cluster.config_path, role, name]
    for setting in [*(f"{name}:{key}={path}" for key, path in paths.items()), *settings]:
        command += ["--set", setting]
    log_path = node.directory / "log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield node
            assert process.poll() is None, node.read_log()
        finally:
            process.kill()
    shutil.rmtree(directory)


def wait_for_warning(cluster, text):
    def has_warning():
        return any(text in warning for warning in cluster.get_status()["warnings"])

    wait_until(has_warning, f"status warns that {text}")


def find_settled_epochs(cluster):
    """Returns the shards' epochs if each shard is on its preferred target, and otherwise None.

    A slow start can exclude a target. `wait` returns before that target takes its shards back.
    """
    shards = cluster.get_status()["shards"]
    is_settled = all(
        shard["primary"] == f"target-{shard['shard'] % 2}" and len(shard["in_sync"]) == 2
        for shard in shards
    )
    return [shard["epoch"] for shard in shards] if is_settled else None


def create_other_key(cluster):
    path = cluster.scratch_directory / "other.key"
    run_command(FENCEVOL, "key", "generate", path)
    return path


def test_nodes_without_the_key_can_neither_join_nor_replicate(cluster):
    disk, key_setting = cluster.create_disk(), f"key_file={create_other_key(cluster)}"
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M")
    cluster.hosts[1].stop_process()
    with run_second_process(cluster, "host-1", key_setting) as host:
        wait_until(lambda: "key" in host.read_log(), "the host is refused")
        assert cluster.get_node_status(host)["state"] == "stopped"
        command = ["timeout", 2, "qemu-io", "-f", "raw", "-c", "read 0 4k", host.get_uri(disk)]
        assert run_command(*command, check=False).returncode != 0

    for node in (cluster.targets[1], cluster.monitors[2]):
        node.stop_process()
        with run_second_process(cluster, node.name, key_setting) as process:
            run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M")
            time.sleep(1)  # Ten attempts to connect.
            assert cluster.get_node_status(node)["state"] == "down"
            assert not (process.directory / "data" / "store").exists()
            assert "monitor_recovery" not in process.read_log()
        node.start_process()


def test_commands_without_the_key_are_refused(cluster):
    cluster.replace_config_text('"cluster.key"', f'"{create_other_key(cluster)}"')
    commands = ["status", "events", "check", "scrub", "disk list", "config apply"]
    for command in [*commands, "target drain target-0", "force target-0 --accept-data-loss"]:
        assert "key" in cluster.run_failing_cli(*command.split())


def test_target_does_not_take_itself_for_its_peer(cluster):
    """After a reboot only the peer can show that a target's disk is current."""
    target, config = cluster.targets[0], cluster.read_node_config(cluster.targets[0])
    cluster.kill_nodes()
    shutil.rmtree(config["runtime_directory"])
    for monitor in cluster.monitors:
        monitor.start_process()

    def list_serving_shards():
        return [shard for shard in cluster.get_status()["shards"] if shard["is_serving"]]

    setting = f"{target.name}:peer_address.target-1={config['address']}"
    command = [FENCEVOL, "--config", cluster.config_path, "target", target.name, "--set", setting]
    log_path = target.directory / "log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: "rejected" in target.read_log(), "the target refuses its own probe")
            assert not list_serving_shards()
        finally:
            process.kill()


@pytest.mark.parametrize("key", ["address", "listen_address"])
def test_second_process_with_a_nodes_identity_has_no_effect(cluster, key):
    """With listen_address it has the same `address` too, as a cloned machine does."""
    with run_load(cluster) as load:
        cluster.run_cli("wait")
        epochs = wait_until(lambda: find_settled_epochs(cluster), "no fail-back is pending")
        for node in (cluster.hosts[0], cluster.targets[0], *cluster.monitors[:2]):
            setting = f"{node.name}:{key}={cluster.make_unused_address(node)}"
            with run_second_process(cluster, node.name, setting) as process:
                wait_for_warning(cluster, f"process named {node.name}")
                load.wait_for_writes(200)
                assert "event joined" not in process.read_log()
                assert "monitor_recovery" not in process.read_log()
        assert [shard["epoch"] for shard in cluster.get_status()["shards"]] == epochs


def test_two_nodes_cannot_share_a_data_directory_or_a_store(cluster):
    cluster.targets[1].stop_process()
    data_directory = cluster.targets[0].directory / "data"
    for setting in (f"data_directory={data_directory}", f"store_path={data_directory}/store"):
        error = cluster.run_failing_cli("target", "target-1", "--set", f"target-1:{setting}")
        assert str(data_directory) in error and "in use" in error


@pytest.mark.parametrize(
    "settings, key",
    [
        (["lease_timeout=200ms"], "lease_timeout"),
        (["target_timeout=200ms"], "target_timeout"),
        (["lease_timeout=3s", "fence_timeout=2s"], "fence_timeout"),
        (["idle_fence_timeout=1s"], "idle_fence_timeout"),
        (["host-0:lease_timeout=5s"], "lease_timeout"),
        (["min_copies=3"], "min_copies"),
    ],
)
def test_unsafe_timeouts_are_refused_with_their_key(shared_cluster, settings, key):
    options = [argument for setting in settings for argument in ("--set", setting)]
    command = [FENCEVOL, "--config", shared_cluster.config_path, "config", "check", *options]
    assert f" {key}: " in run_failing_command(*command)


def test_host_with_a_longer_lease_timeout_gets_the_monitors_lease(cluster):
    disk = cluster.create_disk()
    cluster.hosts[1].stop_process()
    with run_second_process(cluster, "host-1", "lease_timeout=1h") as host:
        cluster.run_cli("wait")
        with open_disk(host, disk) as handle:
            handle.pread(4096, 0)
            for monitor in cluster.monitors:
                monitor.pause_process()
            time.sleep(1.5)  # Longer than the monitors' lease_timeout.
            cookie = handle.aio_pread(nbd.Buffer(4096), 0)
            handle.poll(500)
            assert not handle.aio_command_completed(cookie), "a read completed without a lease"
            for monitor in cluster.monitors:
                monitor.resume_process()
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)


def test_failed_format_keeps_a_supplied_key_and_the_foreign_store(unstarted_cluster):
    directory = unstarted_cluster.directory
    directory.mkdir(exist_ok=True)
    key_path, store_path = directory / "cluster.key", directory / "foreign"
    run_command(FENCEVOL, "key", "generate", key_path)
    key, contents = key_path.read_bytes(), b"\xff" * (64 << 20)
    store_path.write_bytes(contents)
    options = ["--hosts", 1, "--store-size", "64M", "--set", f"target-1:store_path={store_path}"]
    result = run_command(FENCEVOL, "cluster", "up", "--dir", directory, *options, check=False)
    assert result.returncode != 0
    assert str(store_path) in result.stderr
    assert key_path.read_bytes() == key
    assert store_path.read_bytes() == contents
