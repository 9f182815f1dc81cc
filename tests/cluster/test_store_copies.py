"""Another program writes the store of a running target: a copy (K925), or a truncation."""

import contextlib
import os
import shutil

import pytest

from harness import MIB, run_command, wait_until
from loop_device import attach_loop_device
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    get_store_path,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)


def take_only_store(cluster):
    """Returns a disk, and the store of target-0, which is off and has the only current copy."""
    disk, target = create_written_disk(cluster), cluster.targets[0]
    stop_second_target(cluster)
    cluster.cut_power([target])
    saved_path = get_store_path(target).rename(cluster.scratch_directory / "saved-store")
    shutil.rmtree(target.directory / "data")
    (target.directory / "data").mkdir()
    return disk, saved_path


@pytest.mark.parametrize("is_device", [False, True])
def test_store_that_is_written_in_place_is_opened_only_after_a_restart(cluster, is_device):
    disk, saved_path = take_only_store(cluster)
    target, path = cluster.targets[0], get_store_path(cluster.targets[0])
    with contextlib.ExitStack() as stack:
        if is_device:
            backing_file = create_sparse_file(cluster.scratch_directory / "device", 64 * MIB)
            path.symlink_to(stack.enter_context(attach_loop_device(backing_file)))
            stack.callback(cluster.kill_nodes)
        else:
            create_sparse_file(path, 64 * MIB)
        target.start_process()
        wait_for_reason(cluster, target, "an empty one is created")
        copy_command = ["dd", f"if={saved_path}", f"of={path}", "bs=1M", "conv=notrunc,fsync"]
        run_command(*copy_command, "count=48")
        wait_for_reason(cluster, target, "restart the target once it is complete")
        run_command(*copy_command, "skip=48", "seek=48")
        assert path.read_bytes() == saved_path.read_bytes()
        target.restart_process()
        cluster.targets[1].start_process()
        assert_written_disk_is_intact(cluster, disk)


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
