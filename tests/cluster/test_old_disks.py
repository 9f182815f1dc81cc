"""Old copies of the disks of targets and monitors cause a wait, never old data."""

import shutil

import nbd
import pytest

from clients import connect_handle, run_qemu_io
from harness import wait_until

OLD_PATTERN = 1
NEW_PATTERN = 2


def save_pattern(host, disk, pattern):
    run_qemu_io(host, disk, f"write -P {pattern} 0 400k", "flush")


def verify_pattern(cluster, disk, pattern):
    for host in cluster.hosts:
        run_qemu_io(host, disk, f"read -P {pattern} 0 400k")


def copy_disks(nodes):
    for node in nodes:
        node.pause_process()
    for node in nodes:
        shutil.copytree(node.directory / "data", node.directory / "other-data")
    for node in nodes:
        node.resume_process()


def exchange_disks(cluster, nodes):
    """Cuts the power of `nodes`, and exchanges each one's disk with its copy."""
    cluster.cut_power(nodes)
    for node in nodes:
        (node.directory / "data").rename(node.directory / "removed-data")
        (node.directory / "other-data").rename(node.directory / "data")
        (node.directory / "removed-data").rename(node.directory / "other-data")


def start_nodes(nodes):
    for node in nodes:
        node.start_process()


def wait_for_reason(cluster, text):
    """Waits until a shard waits for that reason, and fails if one serves before."""

    def has_reason():
        status = cluster.get_status()
        reasons = [shard["waiting_reason"] for shard in status["shards"]]
        assert all(reasons), status["shards"]
        return status["quorum"] and any(text in reason for reason in reasons)

    wait_until(has_reason, f"a shard waits because of {text!r}")


def force_first_target(cluster):
    """Ends a cold start that waits for target-1."""
    wait_for_reason(cluster, "waiting for target-1 to compare logs")
    cluster.run_cli("force", "target-0", "--accept-data-loss")


@pytest.fixture
def disk(cluster):
    """A disk with OLD_PATTERN, of which target-0 has the only copy."""
    name = cluster.create_disk()
    save_pattern(cluster.hosts[0], name, OLD_PATTERN)
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    save_pattern(cluster.hosts[0], name, OLD_PATTERN)
    return name


@pytest.mark.parametrize("is_power_cut_complete", [True, False])
def test_recent_copy_of_the_only_in_sync_target_is_refused(cluster, disk, is_power_cut_complete):
    target, host = cluster.targets[0], cluster.hosts[0]
    stopped_nodes = cluster.nodes if is_power_cut_complete else [target, host]
    copy_disks([target])
    save_pattern(host, disk, NEW_PATTERN)
    cluster.cut_power(stopped_nodes)

    exchange_disks(cluster, [target])
    start_nodes(stopped_nodes)
    wait_for_reason(cluster, "its disk is stale")

    exchange_disks(cluster, [target])
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)


@pytest.mark.parametrize("remedy", ["current_disks", "force"])
def test_old_monitors_wait_for_the_target_that_they_list_as_excluded(cluster, disk, remedy):
    old_target, new_target = cluster.targets
    copy_disks(cluster.monitors)
    new_target.start_process()
    cluster.wait_for_state(new_target, "in_sync")
    old_target.kill_process()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)

    exchange_disks(cluster, cluster.monitors)
    start_nodes([*cluster.monitors, old_target, *cluster.hosts])
    # A fail-back before the kill has left a newer epoch in the log of old_target.
    wait_for_reason(cluster, "monitors")
    new_target.start_process()
    wait_for_reason(cluster, "the monitors' state is old")

    if remedy == "force":
        wait_until(lambda: cluster.get_node_status(new_target)["shards"], "target-1 reports")
        cluster.run_cli("force", new_target.name, "--accept-data-loss")
    else:
        exchange_disks(cluster, cluster.monitors)
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)
    cluster.run_cli("check")


def test_old_monitors_that_lack_only_a_host_epoch_replay_its_journal(cluster):
    host = cluster.hosts[0]
    disk = cluster.create_disk()
    host.stop_process()
    copy_disks(cluster.monitors)
    cluster.reopen_cluster()
    save_pattern(host, disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)

    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.nodes)
    wait_for_reason(cluster, "the monitors' state is old")
    cluster.run_cli("force", "target-0", "--accept-data-loss")
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)
    save_pattern(host, disk, OLD_PATTERN)
    verify_pattern(cluster, disk, OLD_PATTERN)


@pytest.mark.parametrize("cold_start_end", ["reports", "force"])
def test_host_with_a_lost_view_serves_nothing_from_its_cache(cluster, disk, cold_start_end):
    *other_nodes, host = cluster.nodes
    old_nodes = [*cluster.monitors, cluster.targets[0]]
    host.stop_process()
    copy_disks(old_nodes)
    # The lost views include a cold start, and outnumber those that follow the second one.
    cluster.cut_power(cluster.monitors)
    start_nodes([*cluster.monitors, host])
    force_first_target(cluster)
    for _ in range(10):
        cluster.wait_for_state(host, "active")
        cluster.run_cli("host", "fence", host.name)
    save_pattern(host, disk, NEW_PATTERN)
    handle = connect_handle(host, disk)
    assert handle.pread(1, 0) == bytes([NEW_PATTERN])
    host.pause_process()
    cluster.cut_power(other_nodes)

    exchange_disks(cluster, old_nodes)
    start_nodes([*old_nodes, cluster.hosts[0]])
    if cold_start_end == "force":
        force_first_target(cluster)
    else:
        cluster.targets[1].start_process()
    run_qemu_io(cluster.hosts[0], disk, f"read -P {OLD_PATTERN} 0 400k")
    host.resume_process()
    with pytest.raises(nbd.Error):
        handle.pread(1, 0)
    cluster.wait_for_state(host, "active")
    verify_pattern(cluster, disk, OLD_PATTERN)


def test_cold_start_without_a_target_needs_one_override_and_loses_nothing(cluster, disk):
    cluster.cut_power(cluster.nodes)
    start_nodes([*cluster.monitors, cluster.targets[0], *cluster.hosts])
    force_first_target(cluster)
    verify_pattern(cluster, disk, OLD_PATTERN)
    cluster.reopen_cluster()
    cluster.run_cli("check")


def test_only_in_sync_target_serves_after_a_reboot_although_a_host_is_down(cluster, disk):
    cluster.cut_power([cluster.targets[0], cluster.hosts[0]])
    cluster.targets[0].start_process()
    run_qemu_io(cluster.hosts[1], disk, f"read -P {OLD_PATTERN} 0 400k")


def test_status_names_a_monitor_whose_state_file_is_gone(cluster):
    monitor = cluster.monitors[1]
    state_path = monitor.directory / "data" / "monitor.state"
    state_path.unlink()
    warnings = wait_until(lambda: cluster.get_status()["warnings"], "status has a warning")
    assert monitor.name in warnings[0] and "monitor.state" in warnings[0]
    monitor.restart_process()
    wait_until(lambda: not cluster.get_status()["warnings"], "the warning is gone")
    assert state_path.exists()


def test_target_at_a_newer_address_exposes_old_monitors(cluster, disk):
    old_target, moved_target = cluster.targets
    copy_disks(cluster.monitors)
    old_address = cluster.read_node_config(moved_target)["address"]
    cluster.replace_config_text(old_address, cluster.make_unused_address(moved_target))
    cluster.run_cli("config", "apply")
    cluster.reopen_cluster()
    cluster.wait_for_health("redundant")
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power([*cluster.monitors, old_target, *cluster.hosts])

    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.monitors)

    def are_disks_exposed():
        status = cluster.get_status()
        assert not status["quorum"]
        return any("disks are old" in monitor["waiting_reason"] for monitor in status["monitors"])

    wait_until(are_disks_exposed, "the monitors know that their disks are old")
    cluster.run_cli("force", "monitor-0", "--accept-data-loss")
    cluster.reopen_cluster()
    verify_pattern(cluster, disk, NEW_PATTERN)
