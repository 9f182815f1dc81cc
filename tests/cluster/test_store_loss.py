"""The store disappears under a running target."""

import os
import shutil
import signal

import nbd
import pytest

from clients import open_disk, run_qemu_io
from harness import FENCEVOL, MIB, run_failing_command, wait_until
from loop_device import attach_loop_device, resize_loop_device
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    get_store_path,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)
from test_force import force_target

LOSSES = {
    "unlinked": lambda path: path.unlink(),
    "replaced": lambda path: shutil.copy(path, path.with_name("copy")).rename(path),
    "renamed": lambda path: path.rename(path.with_name("other")),
    "truncated": lambda path: os.truncate(path, 0),
    "overwritten": lambda path: write_bytes_at(path, 0, bytes(MIB)),
}


def wait_for_exit(target):
    wait_until(lambda: target.get_pid() is None, f"{target.name} has exited")
    assert "its store is lost" in target.read_log().splitlines()[-1]


def assert_stop_is_refused(target):
    target.send_signal(signal.SIGTERM)
    wait_until(lambda: "refusing to stop" in target.read_log() or not target.get_pid(), "a refusal")
    assert target.get_pid() is not None


@pytest.mark.parametrize("loss", LOSSES)
def test_target_whose_store_is_lost_leaves_its_shards_to_its_peer(cluster, loss):
    target = cluster.targets[0]
    disk = create_written_disk(cluster)
    LOSSES[loss](get_store_path(target))
    wait_for_exit(target)
    assert cluster.get_status()["health"] == "degraded"
    assert cluster.list_events("store_lost")
    get_store_path(target).unlink(missing_ok=True)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


@pytest.mark.parametrize("is_host_restarted", [False, True])
def test_lost_store_is_replaced_while_a_crashed_host_needs_two_copies_for_its_fence(
    unstarted_cluster, is_host_restarted
):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    target, (host, crashed_host) = cluster.targets[0], cluster.hosts
    disk = cluster.create_disk()
    run_qemu_io(crashed_host, disk, "write -P 1 0 4k", "flush")
    crashed_host.kill_process()
    wait_until(lambda: not cluster.get_node_status(crashed_host)["has_lease"], "the lease is over")
    get_store_path(target).unlink()
    wait_until(lambda: cluster.list_events("store_lost"), "the loss is recorded")
    if is_host_restarted:
        crashed_host.start_process()
    wait_for_exit(target)
    target.start_process()
    run_qemu_io(host, disk, "read -P 1 0 4k", "write 0 4k", "flush")


def test_target_notices_that_its_device_has_shrunk(unstarted_cluster):
    cluster = unstarted_cluster
    image = create_sparse_file(cluster.scratch_directory / "image", 64 * MIB)
    with attach_loop_device(image) as device:
        cluster.start_cluster(settings=[f"target-1:store_path={device}"])
        resize_loop_device(device, image, 48 * MIB)
        wait_for_exit(cluster.targets[1])
        assert cluster.get_status()["health"] == "degraded"


def test_truncated_store_destroys_nothing_on_its_peer(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["target.cache_size=0"])
    target, peer = cluster.targets
    host = cluster.hosts[0]
    disk = cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 2M", "flush")
    stop_second_target(cluster)
    run_qemu_io(host, disk, "write -P 2 8M 4k", "flush")
    host.stop_process()
    os.truncate(get_store_path(target), 0)
    wait_until(lambda: "force the peer" in cluster.run_cli("status"), "status names the remedy")
    peer.start_process()
    wait_until(lambda: "is readable" in cluster.run_cli("status"), "the resync waits")
    target.kill_process()
    force_target(cluster, peer)
    host.start_process()
    run_qemu_io(host, disk, "read -P 1 0 2M")


@pytest.mark.parametrize("has_link", [False, True])
def test_only_current_copy_is_kept_until_the_peer_has_it(cluster, has_link):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    link = get_store_path(target).with_suffix(".link")
    if not has_link:
        link.unlink()
    get_store_path(target).unlink()
    assert_stop_is_refused(target)
    command = ["cluster", "stop", "--dir", cluster.directory, target.name]
    assert "refuses to stop" in run_failing_command(FENCEVOL, *command)
    wait_for_reason(cluster, target, str(link) if has_link else f"/proc/{target.get_pid()}/fd/")
    peer.start_process()
    wait_for_exit(target)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_write_is_not_saved_while_only_a_lost_store_has_it(cluster):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    data = nbd.Buffer.from_bytearray(bytearray([9] * 4096))
    with open_disk(cluster.hosts[0], disk) as handle:
        handle.pwrite(b"\x08" * 4096, 0, nbd.CMD_FLAG_FUA)
        get_store_path(target).unlink()
        wait_until(lambda: cluster.list_events("store_lost"), "the monitors know")
        cookie = handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA)
        handle.poll(3000)
        assert not handle.aio_command_completed(cookie)
        assert cluster.get_status()["health"] == "writes_wait"
        peer.start_process()
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    wait_for_exit(target)
    run_qemu_io(cluster.hosts[1], disk, "read -P 9 0 4k", "read -P 7 4k 4M")
    assert cluster.list_events("fencing") == []


def test_loss_of_the_only_current_store_cancels_the_drain_of_the_peer(cluster):
    target, peer = cluster.targets
    cluster.run_cli("target", "drain", peer.name)
    disk = create_written_disk(cluster)
    get_store_path(target).unlink()
    wait_for_exit(target)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


def delete_both_stores(cluster):
    # The monitors learn of both losses together, so neither target leaves.
    for monitor in cluster.monitors:
        monitor.pause_process()
    for target in cluster.targets:
        get_store_path(target).unlink()
    wait_until(lambda: all("is lost" in node.read_log() for node in cluster.targets), "both notice")
    for monitor in cluster.monitors:
        monitor.resume_process()
    wait_until(lambda: len(cluster.list_events("store_lost")) >= 2, "the monitors know")
    assert cluster.wait_for_health("writes_wait")


def test_check_does_not_wait_for_a_commit_to_lost_stores(cluster):
    """K1020: the creation leaves a change of the metadata that cannot commit."""
    delete_both_stores(cluster)
    cluster.run_failing_cli("disk", "create", "vm", "--size", "1M", "--timeout", "1s")
    assert "is lost" in cluster.run_failing_cli("check", "--timeout", "1h")


def test_data_survives_the_loss_of_both_stores(cluster):
    first, second = cluster.targets
    disk = create_written_disk(cluster)
    delete_both_stores(cluster)
    for command in (["check"], ["scrub"], ["target", "drain", second.name]):
        assert "is lost" in cluster.run_failing_cli(*command)
    assert_stop_is_refused(first)
    second.restart_process()
    wait_for_exit(first)
    first.start_process()
    assert_written_disk_is_intact(cluster, disk)


@pytest.mark.parametrize("deleted_index", [0, 1])
def test_deleted_store_outlasts_a_truncated_one(cluster, deleted_index):
    deleted, truncated = cluster.targets[deleted_index], cluster.targets[1 - deleted_index]
    disk = create_written_disk(cluster)
    for monitor in cluster.monitors:
        monitor.pause_process()
    get_store_path(deleted).unlink()
    os.truncate(get_store_path(truncated), 0)
    wait_until(lambda: all("is lost" in node.read_log() for node in cluster.targets), "both notice")
    for monitor in cluster.monitors:
        monitor.resume_process()
    wait_for_exit(truncated)
    cluster.wait_for_health("writes_wait")
    assert_stop_is_refused(deleted)
    get_store_path(truncated).unlink()
    truncated.start_process()
    wait_for_exit(deleted)
    deleted.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_renamed_store_counts_again_once_it_is_renamed_back(cluster):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    renamed_path = LOSSES["renamed"](get_store_path(target))
    wait_for_reason(cluster, target, "no longer names")
    renamed_path.rename(get_store_path(target))
    wait_until(lambda: not cluster.get_node_status(target)["waiting_reason"], "the store is back")
    peer.start_process()
    assert_written_disk_is_intact(cluster, disk)
