"""Data of release 0.1.0 lacks what later guards rely on."""

import contextlib
import subprocess
from pathlib import Path

import nbd
import pytest

from clients import open_disk
from harness import MIB
from known_bug import expect_bug, report_bug_if
from loop_device import attach_loop_device
from store_damage import corrupt_blocks
from store_files import get_store_path, stop_second_target
from test_upgrade import install_fixture

SECOND_PATTERN = 9


@expect_bug("K34", is_deterministic=True)
@pytest.mark.usefixtures("fixed_addresses")
def test_lost_journal_of_release_0_1_0_shows_no_other_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-trimmed")
    corrupt_blocks(cluster.targets, lambda block: block.startswith(b"FVOLJRNL", 4))
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check", "--repair")
    with open_disk(cluster.hosts[0], "first") as handle:
        for offset in range(0, 8 * MIB, MIB):
            with contextlib.suppress(nbd.Error):
                value = handle.pread(1, offset)[0]
                report_bug_if(value == SECOND_PATTERN, f"offset={offset} shows the second disk")


@expect_bug("K34", is_deterministic=False)
def test_existing_store_is_not_used_on_a_misaligned_partition(unstarted_cluster):
    """Shows only the condition: no test can tear a physical sector."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, store_size="32M")
    target = cluster.targets[1]
    stop_second_target(cluster)
    path, image = get_store_path(target), cluster.scratch_directory / "image"
    image.write_bytes(bytes(63 * 512) + path.read_bytes() + bytes(MIB))
    with attach_loop_device(image) as device:
        subprocess.run(["addpart", device, "1", "63", str(path.stat().st_size // 512)], check=False)
        try:
            partition = Path(f"{device}p1")
            if not partition.is_block_device():
                pytest.skip(f"this machine does not create {partition}")
            path.unlink()
            path.symlink_to(partition)
            cluster.try_cli("cluster", "start", "--dir", cluster.directory, target.name)
            is_used = cluster.try_cli("wait", "--timeout", "15s").returncode == 0
        finally:
            cluster.kill_nodes()
            subprocess.run(["delpart", device, "1"], check=False)
    report_bug_if(is_used, "the target uses a partition that starts at sector 63")
