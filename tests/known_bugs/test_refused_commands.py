"""Commands and requests fail without a need, or succeed without an effect."""

import os
import shutil

import pytest

from harness import MIB, run_command
from known_bug import expect_bug, report_bug_if
from loop_device import attach_loop_device
from slow_clusters import LONG_TIMEOUTS
from store_files import create_sparse_file


@pytest.fixture
def xfs_directory(tmp_path):
    """A mounted XFS of the minimum size."""
    if os.geteuid() != 0:
        pytest.skip("a mount needs root")
    image, directory = create_sparse_file(tmp_path / "image", 300 * MIB), tmp_path / "xfs"
    directory.mkdir()
    run_command("mkfs.xfs", "-q", image)
    with attach_loop_device(image) as device:
        if (result := run_command("mount", device, directory, check=False)).returncode != 0:
            pytest.skip(result.stderr)
        try:
            yield directory
        finally:
            run_command("umount", directory)
            image.unlink()


@expect_bug("K1008")
def test_store_grows_on_xfs_if_the_added_space_is_free(xfs_directory, unstarted_cluster):
    cluster = unstarted_cluster
    settings = [*LONG_TIMEOUTS, f"target-1:data_directory={xfs_directory / 'data'}"]
    cluster.start_cluster(host_count=1, settings=settings)
    cluster.stop_cluster()
    filler_size = shutil.disk_usage(xfs_directory).free - 48 * MIB
    run_command("fallocate", "--length", filler_size, xfs_directory / "filler")
    cluster.replace_config_text('store_size = "64M"', 'store_size = "80M"')
    result = cluster.try_cli("target", "grow", "target-1")
    report_bug_if("No space left" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
