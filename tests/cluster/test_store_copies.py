"""Another program writes the store of a running target: a copy (K925), or a truncation."""

import contextlib
import os
import shutil

import nbd
import pytest

from clients import open_disk
from harness import MIB, run_command, wait_until
from loop_device import attach_loop_device
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    find_block_offset,
    get_store_path,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)
from test_damaged_log_end import BLOCK_SIZE, expect_data


def take_only_store(cluster):
    """Returns a disk, and the store of target-0, which is off and has the only current copy."""
    disk, target = create_written_disk(cluster), cluster.targets[0]
    stop_second_target(cluster)
    cluster.cut_power([target])
    saved_path = get_store_path(target).rename(cluster.scratch_directory / "saved-store")
    shutil.rmtree(target.directory / "data")
    (target.directory / "data").mkdir()
    return disk, saved_path


@contextlib.contextmanager
def attach_blank_device(cluster, target):
    """Yields the target's store_path, which links to the device."""
    backing_file = create_sparse_file(cluster.scratch_directory / "device", 64 * MIB)
    with attach_loop_device(backing_file) as device:
        get_store_path(target).symlink_to(device)
        try:
            yield get_store_path(target)
        finally:
            cluster.kill_nodes()


def copy_mebibytes(source_path, path, first, count):
    range_arguments = [f"skip={first}", f"seek={first}", f"count={count}"]
    run_command("dd", f"if={source_path}", f"of={path}", "bs=1M", "conv=notrunc,fsync",
                *range_arguments)


def restart_with_complete_copy(cluster, disk, saved_path):
    target, peer = cluster.targets
    assert get_store_path(target).read_bytes() == saved_path.read_bytes()
    target.restart_process()
    peer.start_process()
    assert_written_disk_is_intact(cluster, disk)


@pytest.mark.parametrize("is_device", [False, True])
def test_store_that_is_written_in_place_is_opened_only_after_a_restart(cluster, is_device):
    disk, saved_path = take_only_store(cluster)
    target, path = cluster.targets[0], get_store_path(cluster.targets[0])
    with contextlib.ExitStack() as stack:
        if is_device:
            stack.enter_context(attach_blank_device(cluster, target))
        else:
            create_sparse_file(path, 64 * MIB)
        target.start_process()
        wait_for_reason(cluster, target, "an empty one is created")
        copy_mebibytes(saved_path, path, 0, 48)
        wait_for_reason(cluster, target, "restart the target once it is complete")
        copy_mebibytes(saved_path, path, 48, 16)
        restart_with_complete_copy(cluster, disk, saved_path)


def test_file_is_opened_once_its_writer_has_closed_it(cluster):
    disk, saved_path = take_only_store(cluster)
    target, content = cluster.targets[0], saved_path.read_bytes()
    with get_store_path(target).open("wb") as file:
        file.truncate(len(content))
        os.pwrite(file.fileno(), content[:48 * MIB], 0)
        target.start_process()
        wait_for_reason(cluster, target, "open for writing")
        os.pwrite(file.fileno(), content[48 * MIB:], 48 * MIB)
    cluster.targets[1].start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_device_with_a_stalled_writer_is_not_opened(cluster):
    """K1265."""
    disk, saved_path = take_only_store(cluster)
    target, content = cluster.targets[0], saved_path.read_bytes()
    with attach_blank_device(cluster, target) as path:
        copy_mebibytes(saved_path, path, 0, 48)
        with path.open("r+b") as device:
            target.start_process()
            wait_for_reason(cluster, target, "open for writing")
            os.pwrite(device.fileno(), content[48 * MIB:], 48 * MIB)
            os.fsync(device.fileno())
        restart_with_complete_copy(cluster, disk, saved_path)


def test_device_that_is_written_during_the_start_is_not_opened(cluster):
    """K1265. Its writer has exited before the check, so /proc does not show it."""
    disk, saved_path = take_only_store(cluster)
    target = cluster.targets[0]
    with attach_blank_device(cluster, target) as path:
        copy_mebibytes(saved_path, path, 0, 40)
        for monitor in cluster.monitors:
            monitor.kill_process()
        target.start_process()
        wait_until(lambda: "waits until the monitors accept" in target.read_log(), "it waits")
        copy_mebibytes(saved_path, path, 40, 8)
        for monitor in cluster.monitors:
            monitor.start_process()
        wait_for_reason(cluster, target, "restart the target once it is complete")
        copy_mebibytes(saved_path, path, 48, 16)
        restart_with_complete_copy(cluster, disk, saved_path)


def test_writes_of_a_failed_recovery_do_not_count_as_a_copy(cluster):
    """K1360. Each attempt rewrites the checkpoint roots, and then finds the damaged log."""
    disk, target = cluster.create_disk(), cluster.targets[0]
    blocks = [bytes([101 + index]) * BLOCK_SIZE for index in range(10)]
    with open_disk(cluster.hosts[0], disk) as handle:
        for index, block in enumerate(blocks):
            handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
        cluster.cut_power([target])
    saved_path = get_store_path(target).rename(cluster.scratch_directory / "saved-store")
    offsets = [find_block_offset(saved_path, block) for block in blocks]
    write_bytes_at(saved_path, offsets[5], b"\x5a" * (offsets[8] - offsets[5]))
    with attach_blank_device(cluster, target) as path:
        copy_mebibytes(saved_path, path, 0, 64)
        target.start_process()
        wait_until(lambda: "store_replaced" in target.read_log(), "the store is formatted")
        expect_data(cluster, disk, b"".join(blocks))


def test_store_that_is_truncated_under_a_writer_is_replaced(cluster):
    """K560."""
    disk, target = create_written_disk(cluster), cluster.targets[1]
    os.truncate(get_store_path(target), 0)
    cluster.create_disk()
    wait_until(lambda: target.get_pid() is None, "target-1 has exited")
    # Whether the target has written a batch before it noticed depends on the timing.
    write_bytes_at(get_store_path(target), 20 * MIB, b"the target's last batch")
    target.start_process()
    wait_until(lambda: "store_replaced" in target.read_log(), "the store is formatted")
    assert_written_disk_is_intact(cluster, disk)
    marks = target.directory / "data"
    wait_until(lambda: not list(marks.glob("erased-store-*")), "the mark is removed")
