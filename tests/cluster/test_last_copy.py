"""No store is formatted or closed while it may have the last intact copy of a block."""

import os
import shutil
import time

import nbd
import pytest

from clients import connect_handle, run_qemu_io
from harness import MIB, run_command, wait_until
from store_damage import BLOCK_SIZE, corrupt_blocks
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    get_store_path,
    mount_image,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)
from test_damaged_log_end import expect_data
from test_misread_blocks import misread_blocks, stop_target_with_the_last_good_copy
from test_store_loss import LOSSES, wait_for_exit


def list_data_files(node):
    return sorted(path.name for path in (node.directory / "data").iterdir())


def restore_deleted_store(cluster, target):
    path = get_store_path(target)
    target.start_process()
    wait_for_reason(cluster, target, f"kept as {path}.deleted.0")
    os.rename(f"{path}.deleted.0", path)


def test_store_that_reads_as_zeros_keeps_the_last_good_copy(unstarted_cluster):
    """K451."""
    cluster = unstarted_cluster
    disk, block = stop_target_with_the_last_good_copy(cluster)
    peer, target = cluster.targets
    path = get_store_path(target)
    content = path.read_bytes()
    write_bytes_at(path, 0, bytes(len(content)))
    target.start_process()
    wait_for_reason(cluster, peer, "waits until extent")
    time.sleep(7)  # A format would be due after 5 s.
    target.kill_process()
    assert path.read_bytes().count(0) == len(content)
    write_bytes_at(path, 0, content)
    target.start_process()
    expect_data(cluster, disk, block)


def test_new_device_is_formatted_although_the_peer_has_a_corrupt_block(unstarted_cluster):
    cluster = unstarted_cluster
    stop_target_with_the_last_good_copy(cluster)
    target = cluster.targets[1]
    get_store_path(target).unlink()
    create_sparse_file(get_store_path(target), 32 * MIB)
    target.start_process()
    wait_until(lambda: "store_replaced" in target.read_log(), "the new file is formatted")


def test_deleted_only_copy_survives_sigkill(cluster):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    target.pause_process()  # It never notices the deletion.
    get_store_path(target).unlink()
    target.kill_process()
    peer.start_process()
    restore_deleted_store(cluster, target)
    assert_written_disk_is_intact(cluster, disk)


def test_deleted_store_is_kept_while_an_old_copy_is_in_its_place(cluster):
    target = cluster.targets[0]
    stop_second_target(cluster)
    target.stop_process()
    assert list_data_files(target) == ["store"]
    old_copy = shutil.copy(get_store_path(target), cluster.scratch_directory / "old")
    target.start_process()
    disk = create_written_disk(cluster)
    target.kill_process()
    get_store_path(target).unlink()
    shutil.copy(old_copy, get_store_path(target))
    target.start_process()
    wait_for_reason(cluster, target, "old")
    target.stop_process()
    os.rename(f"{get_store_path(target)}.deleted.0", get_store_path(target))
    for node in cluster.targets:
        node.start_process()
    assert_written_disk_is_intact(cluster, disk)


def replace_deleted_store(cluster, target):
    disk = create_written_disk(cluster)
    get_store_path(target).unlink()
    wait_for_exit(target)
    assert "store.link" in list_data_files(target)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_deleted_store_is_removed_once_its_replacement_is_in_sync(cluster):
    target = cluster.targets[1]
    replace_deleted_store(cluster, target)
    wait_until(lambda: list_data_files(target) == ["store", "store.link"], "its space is free")


def test_deleted_store_is_replaced_in_a_file_system_with_space_for_one(cluster):
    target = cluster.targets[1]
    stop_second_target(cluster)
    size = get_store_path(target).stat().st_size * 3 // 2
    image = create_sparse_file(cluster.scratch_directory / "image", size)
    run_command("mkfs.ext4", "-q", "-b", "4096", image)
    with mount_image(cluster, image, target.directory / "data"):
        target.start_process()
        cluster.wait_for_health("redundant")
        replace_deleted_store(cluster, target)
        target.wait_for_log("needs the space of the deleted one")


def test_peer_is_repaired_before_a_store_without_any_link_is_closed(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["target.cache_size=0"])
    peer, target = cluster.targets
    disk = create_written_disk(cluster)
    run_qemu_io(cluster.hosts[0], disk, "write -f -P 9 9M 64k")
    corrupt_blocks([peer], (b"\x09" * BLOCK_SIZE).__eq__)
    shutil.rmtree(target.directory / "data")
    wait_for_exit(target)
    run_qemu_io(cluster.hosts[1], disk, "read -P 9 9M 64k")


def test_deleted_store_is_kept_if_the_peer_is_zeroed_after_the_hand_over(cluster):
    """K631: the peer's fault comes too late for any check before the exit."""
    zeroed, deleted = cluster.targets
    disk = create_written_disk(cluster)
    get_store_path(deleted).unlink()
    wait_for_exit(deleted)
    zeroed.kill_process()
    path = get_store_path(zeroed)
    write_bytes_at(path, 0, bytes(path.stat().st_size))
    restore_deleted_store(cluster, deleted)
    wait_until(lambda: "store.link" in list_data_files(deleted), "the store is open")
    cluster.run_cli("force", deleted.name, "--accept-data-loss")
    zeroed.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_no_drain_remains_if_the_intact_lost_store_returns_first(cluster):
    """K632."""
    renamed, truncated = cluster.targets
    disk = create_written_disk(cluster)
    for monitor in cluster.monitors:
        monitor.pause_process()
    renamed_path = LOSSES["renamed"](get_store_path(renamed))
    os.truncate(get_store_path(truncated), 0)
    wait_until(lambda: all("is lost" in node.read_log() for node in cluster.targets), "two losses")
    for monitor in cluster.monitors:
        monitor.resume_process()
    wait_for_exit(truncated)
    renamed_path.rename(get_store_path(renamed))
    cluster.wait_for_health("degraded")
    get_store_path(truncated).unlink()
    truncated.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_writes_resume_after_a_longer_misread_of_the_superblocks(cluster):
    """K452."""
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    stop_second_target(cluster)
    end_fault = misread_blocks(get_store_path(cluster.targets[0]), [0, BLOCK_SIZE])
    cluster.wait_for_health("writes_wait")
    end_fault()
    cluster.wait_for_health("degraded")
    handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)


@pytest.mark.parametrize("attempt_count", [1, 2])
def test_state_of_another_monitor_is_kept(cluster, attempt_count):
    owner, _, monitor = cluster.monitors
    owner.stop_process()
    state = (owner.directory / "data/monitor.state").read_bytes()
    owner.start_process()
    cluster.run_cli("wait")
    for _ in range(attempt_count):
        monitor.stop_process()
        (monitor.directory / "data/monitor.state").write_bytes(state)
        monitor.start_process()
        cluster.run_cli("wait")

    def read_kept_states():
        return [path.read_bytes() for path in monitor.directory.glob("data/*.foreign.*")]

    wait_until(lambda: read_kept_states() == [state] * attempt_count, "each state is renamed")
