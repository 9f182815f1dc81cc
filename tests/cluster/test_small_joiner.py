"""A target whose store is smaller than its peer's data."""

import re

from clients import run_qemu_io
from harness import GIB, wait_until
from store_files import get_store_path

REGION_SIZE = 4 * GIB  # Consecutive regions of a disk lie in consecutive shards.
REGION_COUNT = 6


def test_small_joiner_fails_no_write_and_joins_after_its_growth(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, store_size="256M")
    host, joiner = cluster.hosts[0], cluster.targets[0]
    disk = cluster.create_disk(REGION_COUNT * REGION_SIZE)
    run_qemu_io(host, disk, "write -P 9 16M 64M", "flush")
    joiner.kill_process()
    cluster.wait_for_exclusion(joiner)
    get_store_path(joiner).unlink()
    cluster.replace_config_text('"256M"', '"64M"')
    joiner.start_process()
    wait_until(
        lambda: re.search(r"it lacks [\d.]+ MiB of capacity", cluster.run_cli("status")),
        "status shows the missing capacity",
    )

    ranges = [f"-P {index + 1} {index * REGION_SIZE} 12M" for index in range(REGION_COUNT)]
    run_qemu_io(host, disk, *(f"write {arguments}" for arguments in ranges), "flush")

    joiner.stop_process()
    cluster.replace_config_text('"64M"', '"256M"')
    cluster.run_cli("target", "grow", joiner.name)
    joiner.start_process()
    cluster.run_cli("wait")
    cluster.targets[1].kill_process()
    run_qemu_io(host, disk, "read -P 9 16M 64M", *(f"read {arguments}" for arguments in ranges))
