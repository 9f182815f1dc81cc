"""File systems and devices that lack what a local ext4 offers."""

import os

from harness import FENCEVOL, MIB, run_command, run_failing_command
from loop_device import attach_loop_device
from store_files import get_store_path

# The errors of exfat-fuse, which has neither RENAME_NOREPLACE nor hard links.
STRACE_COMMAND = ["strace", "-f", "-o", os.devnull, "-e", "inject=renameat2:error=EINVAL"]
STRACE_COMMAND += ["-e", "inject=/^link:error=EPERM"]


def test_export_needs_no_hard_links(shared_cluster, tmp_path):
    disk, path = shared_cluster.create_disk(MIB), tmp_path / "image"
    command = [*STRACE_COMMAND, FENCEVOL, "--config", shared_cluster.config_path]
    run_command(*command, "disk", "export", disk, path)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == bytes(MIB)


def test_format_needs_no_hard_links(cluster):
    target = cluster.targets[1]
    cluster.kill_nodes()
    get_store_path(target).unlink()
    run_command(*STRACE_COMMAND, FENCEVOL, "--config", cluster.config_path, "format", target.name)
    assert get_store_path(target).stat().st_size == 64 * MIB


def test_format_names_an_unsupported_sector_size(cluster):
    target = cluster.targets[1]
    cluster.kill_nodes()
    image = get_store_path(target).rename(cluster.scratch_directory / "image")
    with attach_loop_device(image, "--sector-size=16384") as device:
        get_store_path(target).symlink_to(device)
        error = run_failing_command(FENCEVOL, "--config", cluster.config_path, "format", "target-1")
    assert "sectors of 16384 bytes" in error


def test_format_refuses_a_store_without_data_capacity(unstarted_cluster):
    command = [FENCEVOL, "cluster", "up", "--dir", unstarted_cluster.directory]
    command += ["--store-size=4M", "--set", "data_shard_count=32", "--set", "shard_group_count=8"]
    assert "no space for data" in run_failing_command(*command)
