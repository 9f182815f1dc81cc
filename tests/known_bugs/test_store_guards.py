"""K34: a target uses a store that it should refuse."""

import subprocess
from pathlib import Path

import pytest

from harness import FENCEVOL, KIB, MIB, run_command, wait_until
from known_bug import expect_bug, report_bug_if
from loop_device import attach_loop_device
from store_files import create_sparse_file, get_store_path, stop_second_target, write_bytes_at


@pytest.fixture
def cluster(unstarted_cluster):
    """target-1 is stopped."""
    unstarted_cluster.start_cluster(host_count=1)
    stop_second_target(unstarted_cluster)
    return unstarted_cluster


def is_store_accepted(cluster, target):
    run_command(FENCEVOL, "cluster", "start", "--dir", cluster.directory, target.name, check=False)
    wait_until(
        lambda: not target.get_pid() or cluster.get_node_status(target)["state"] == "in_sync",
        f"{target.name} has exited or joined",
    )
    return target.get_pid() is not None


@expect_bug("K34", is_deterministic=True)
def test_large_file_with_little_foreign_data_is_refused(cluster):
    target = cluster.targets[1]
    path = create_sparse_file(get_store_path(target), 384 * MIB)
    # From 16 MiB on, the samples cover the first 256 KiB of each 384 KiB.
    write_bytes_at(path, 16 * MIB + 300 * KIB, b"data")
    report_bug_if(is_store_accepted(cluster, target), "the target formatted a file with data")


@expect_bug("K34", is_deterministic=True)
def test_misaligned_partition_is_refused(cluster):
    """Each 4 KiB sector of a disk would hold parts of two blocks, and a torn write harm both."""
    target = cluster.targets[1]
    image = create_sparse_file(cluster.scratch_directory / "image", 66 * MIB)
    with attach_loop_device(image) as device:
        subprocess.run(["addpart", device, "1", "63", str(64 * MIB // 512)], check=False)
        try:
            partition = Path(f"{device}p1")
            if not partition.is_block_device():
                pytest.skip(f"this machine does not create {partition}")
            get_store_path(target).unlink()
            get_store_path(target).symlink_to(partition)
            is_accepted = is_store_accepted(cluster, target)
        finally:
            cluster.kill_nodes()
            subprocess.run(["delpart", device, "1"], check=False)
    report_bug_if(is_accepted, "the target formatted a partition that starts at sector 63")
