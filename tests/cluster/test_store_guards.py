"""A target formats only a medium that is blank throughout, and aligned."""

import subprocess
from pathlib import Path

import pytest

from harness import KIB, MIB
from loop_device import attach_loop_device
from store_files import (
    create_sparse_file,
    get_store_path,
    start_refusing_target,
    stop_second_target,
    write_bytes_at,
)


@pytest.fixture
def cluster(unstarted_cluster):
    """target-1 is stopped."""
    unstarted_cluster.start_cluster(host_count=1)
    stop_second_target(unstarted_cluster)
    return unstarted_cluster


def test_large_file_with_little_foreign_data_is_refused(cluster):
    target, offset = cluster.targets[1], 16 * MIB + 300 * KIB
    write_bytes_at(create_sparse_file(get_store_path(target), 384 * MIB), offset, b"data")
    assert f"unknown data at offset {offset}" in start_refusing_target(cluster, target)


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
            assert "is not aligned" in start_refusing_target(cluster, target)
        finally:
            cluster.kill_nodes()
            subprocess.run(["delpart", device, "1"], check=False)
