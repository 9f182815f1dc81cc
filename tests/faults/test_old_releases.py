"""Data of release 0.1.0 lacks what later guards rely on."""

import os
import stat
import tempfile
from pathlib import Path

import pytest

from clients import run_qemu_io
from harness import MIB, run_command
from loop_device import attach_loop_device
from store_damage import corrupt_blocks
from store_files import get_store_path, stop_second_target
from test_force import force_target
from test_unstamped_resync import DELETED_PATTERN, read_intact_extents
from test_upgrade import install_fixture

SECOND_PATTERN = 9


def upgrade_with_a_lost_journal(cluster):
    install_fixture(cluster, "0.1.0-trimmed")
    corrupt_blocks(cluster.targets, lambda block: block.startswith(b"FVOLJRNL", 4))
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check", "--repair")


@pytest.mark.usefixtures("fixed_addresses")
def test_lost_journal_of_release_0_1_0_shows_no_other_disk(unstarted_cluster):
    cluster = unstarted_cluster
    upgrade_with_a_lost_journal(cluster)
    assert SECOND_PATTERN not in read_intact_extents(cluster.hosts[0], "first", 8 * MIB)
    assert "--accept-unverified" in cluster.run_cli("check")
    cluster.run_cli("check", "--repair", "--accept-unverified", "first")
    assert SECOND_PATTERN in read_intact_extents(cluster.hosts[0], "first", 8 * MIB)


@pytest.mark.usefixtures("fixed_addresses")
def test_forced_copy_that_commit_3321fdc_left_half_done_shows_no_other_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-reused-3321fdc")
    for node in [*cluster.monitors, cluster.targets[1]]:
        node.start_process()
    force_target(cluster, cluster.targets[1])
    cluster.hosts[0].start_process()
    path = cluster.scratch_directory / "image"
    assert "is lost" in cluster.run_failing_cli("disk", "export", "first", path)
    assert "lost data" in cluster.try_cli("check", "--repair").stdout  # One target is down.
    cluster.hosts[0].restart_process()
    cluster.run_cli("disk", "export", "first", path, "--salvage")
    assert DELETED_PATTERN not in path.read_bytes()


def test_store_on_a_misaligned_partition_is_refused_until_it_is_moved(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, target, disk = cluster.hosts[0], cluster.targets[0], cluster.create_disk()
    stop_second_target(cluster)
    run_qemu_io(host, disk, "write -f -P 90 0 4k")
    target.stop_process()
    path, image = get_store_path(target), cluster.scratch_directory / "image"
    contents = path.read_bytes()
    image.write_bytes(bytes(63 * 512) + contents + bytes(MIB))
    with attach_loop_device(image) as device, tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        run_command("addpart", device, 1, 63, len(contents) // 512)
        try:
            numbers = Path(f"/sys/class/block/{device.name}p1/dev").read_text().split(":")
            partition = Path(parent) / "partition"
            os.mknod(partition, stat.S_IFBLK | 0o600, os.makedev(*map(int, numbers)))
            path.unlink()
            path.symlink_to(partition)
            assert "is not aligned" in cluster.run_failing_cli("target", target.name)
            assert partition.read_bytes() == contents
            path.unlink()
            path.write_bytes(partition.read_bytes())
        finally:
            run_command("delpart", device, 1, check=False)
    target.start_process()
    host.restart_process()
    run_qemu_io(host, disk, "read -P 90 0 4k")
