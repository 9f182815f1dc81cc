"""Monitors with old or empty disks reuse no epoch and undo no command, whatever the clocks say."""

import re
import shutil

import nbd
import pytest

from clients import connect_handle, run_qemu_io
from harness import MIB, wait_until
from test_old_disks import (
    NEW_PATTERN,
    OLD_PATTERN,
    copy_disks,
    exchange_disks,
    save_pattern,
    start_nodes,
    verify_pattern,
)


def wait_for_detail(cluster, text):
    def has_detail():
        return any(text in detail for detail in cluster.get_status()["health_details"])

    wait_until(has_detail, f"status says {text!r}", timeout=60)


def find_named_target(cluster):
    """Returns the target that `status` names once both have reported their logs."""

    def find_name():
        status = cluster.get_status()
        details = "\n".join(status["health_details"])
        match = re.search(r"state is old: (\S+) has", details)
        are_reported = all(
            target["state"] != "down" and len(target["shards"]) == len(status["shards"])
            for target in status["targets"]
        )
        is_settled = status["quorum"] and not re.search("compare logs|does not vote", details)
        return match[1] if match and are_reported and is_settled else None

    return wait_until(find_name, "status names a target", timeout=60)


def force_named_target(cluster):
    cluster.run_cli("force", find_named_target(cluster), "--accept-data-loss")


def restart_with_old_monitors(cluster):
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.nodes)


def test_running_targets_expose_a_host_that_joined_after_the_backup(cluster):
    disk = cluster.create_disk()
    copy_disks(cluster.monitors)
    cluster.reopen_cluster("--hosts", 3)
    *old_hosts, new_host = cluster.hosts
    handle = connect_handle(new_host, disk)
    offsets = range(0, 6 * MIB, MIB)
    for offset in offsets:
        handle.pwrite(bytes([NEW_PATTERN]) * 4096, offset, nbd.CMD_FLAG_FUA)
    for node in cluster.targets + old_hosts:
        node.pause_process()
    cluster.cut_power([new_host])

    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.monitors)

    # A monitor that still listens for newer views would refuse its disk instead.
    def has_every_monitor_recovered():
        monitors = cluster.get_status()["monitors"]
        return all(monitor["state"] in ("leader", "follower") for monitor in monitors)

    wait_until(has_every_monitor_recovered, "every monitor has made its cold start")
    for node in cluster.targets + old_hosts:
        node.resume_process()
    force_named_target(cluster)
    cluster.wait_for_state(old_hosts[0], "active")
    run_qemu_io(old_hosts[0], disk, *(f"read -P {NEW_PATTERN} {offset} 4k" for offset in offsets))


@pytest.mark.parametrize("stale_index", [0, 1])
def test_status_names_the_target_with_the_newest_logs(cluster, stale_index):
    stale_target, current_target = cluster.targets[stale_index], cluster.targets[1 - stale_index]
    disk = cluster.create_disk()
    copy_disks(cluster.monitors)
    for target in [stale_target, current_target]:
        target.restart_process()
        cluster.wait_for_health("redundant")
    stale_target.stop_process()
    cluster.wait_for_exclusion(stale_target)
    # A new epoch makes every log of current_target the newer one.
    current_target.restart_process()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.wait_for_health("degraded")

    restart_with_old_monitors(cluster)
    assert find_named_target(cluster) == current_target.name
    error = cluster.run_failing_cli("force", stale_target.name, "--accept-data-loss")
    assert "has the newer log of every shard" in error
    force_named_target(cluster)
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)


@pytest.mark.parametrize("change", ["volume_size", "min_copies", "hold"])
def test_old_monitors_do_not_undo_a_command(unstarted_cluster, change):
    cluster = unstarted_cluster
    cluster.start_cluster(volume_size="48G")
    held_host = cluster.hosts[1]
    held_host.stop_process()
    copy_disks(cluster.monitors)
    if change == "hold":
        cluster.run_cli("host", "fence", held_host.name, "--hold")
    else:
        if change == "volume_size":
            cluster.replace_config_text('"48G"', '"1T"')
        else:
            cluster.replace_config_text("volume_size =", "min_copies = 2\nvolume_size =")
        cluster.run_cli("config", "apply")

    def get_settings():
        status = cluster.get_status()
        holds = {host["name"]: host["is_held"] for host in status["hosts"]}
        return status["volume_size"], status["min_copies"], holds

    expected = get_settings()
    restart_with_old_monitors(cluster)
    force_named_target(cluster)
    assert get_settings() == expected


def test_rollback_revokes_a_client_of_an_epoch_that_the_monitors_have_lost(cluster):
    host, other_host = cluster.hosts
    disk = cluster.create_disk()
    save_pattern(host, disk, OLD_PATTERN)
    copy_disks(cluster.monitors)
    cluster.cut_power([cluster.targets[1]])
    cluster.wait_for_exclusion(cluster.targets[1])
    host.stop_process()
    host.start_process()
    cluster.wait_for_state(host, "active")
    handle = connect_handle(host, disk)
    handle.pwrite(bytes([NEW_PATTERN]) * 4096, 0, nbd.CMD_FLAG_FUA)
    host.stop_process()
    cluster.cut_power([cluster.targets[0], other_host])

    exchange_disks(cluster, cluster.monitors)
    start_nodes([*cluster.monitors, cluster.targets[1], other_host])
    wait_for_detail(cluster, "waiting for target-0 to compare logs")
    wait_until(lambda: cluster.get_node_status(cluster.targets[1])["shards"], "target-1 reports")
    assert "every client is stale" in cluster.run_cli("force", "target-1", "--accept-data-loss")
    host.start_process()
    cluster.wait_for_state(host, "active")
    with pytest.raises(nbd.Error):
        connect_handle(host, disk).pread(1, 0)
    verify_pattern(cluster, disk, OLD_PATTERN)


def erase_monitor_disks(cluster):
    cluster.cut_power(cluster.monitors)
    for monitor in cluster.monitors:
        shutil.rmtree(monitor.directory / "data")
        (monitor.directory / "data").mkdir()


def test_format_asks_the_targets_while_no_monitor_answers(cluster):
    erase_monitor_disks(cluster)
    assert "already in service" in cluster.run_failing_cli("format", "monitor-0")


def test_format_refuses_beside_nodes_with_another_key(cluster):
    monitor = cluster.monitors[0]
    cluster.cut_power([monitor])
    (monitor.directory / "data" / "monitor.state").unlink()
    key_path = cluster.directory / cluster.read_config()["key_file"]
    key_path.write_bytes(key_path.read_bytes().strip()[::-1])
    assert "another key or version" in cluster.run_failing_cli("format", monitor.name)


def test_intact_stores_survive_the_loss_of_every_monitor_disk(cluster):
    disk = cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    erase_monitor_disks(cluster)
    start_nodes(cluster.nodes)

    def force_monitor(name):
        return cluster.try_cli("force", name, "--accept-data-loss").returncode == 0

    for name in ["monitor-0", "monitor-1"]:
        wait_until(lambda: force_monitor(name), f"{name} is forced", timeout=30)
    force_named_target(cluster)
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)
    cluster.run_cli("check")


def test_removed_host_does_not_turn_an_override_into_a_rollback(cluster):
    host, removed_host = cluster.hosts
    disk = cluster.create_disk()
    save_pattern(removed_host, disk, OLD_PATTERN)
    removed_host.stop_process()
    cluster.replace_config_text(f'name = "{removed_host.name}"', 'name = "host-9"')
    cluster.run_cli("config", "apply")
    wait_until(lambda: cluster.list_events("fenced"), "the removed host is fenced", timeout=30)
    handle = connect_handle(host, disk)
    handle.pwrite(bytes([NEW_PATTERN]) * 4096, 0, nbd.CMD_FLAG_FUA)

    cluster.cut_power(cluster.targets)
    cluster.targets[0].start_process()
    wait_for_detail(cluster, "to compare logs")
    assert "the clients continue" in cluster.run_cli("force", "target-0", "--accept-data-loss")
    assert handle.pread(1, 0) == bytes([NEW_PATTERN])
