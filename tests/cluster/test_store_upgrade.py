"""Stores of release 0.2.0 store zeros, and have the cluster id as their checksum key."""

import random
import shutil
import time

import pytest

from clients import open_disk
from harness import KIB, MIB
from store_files import get_store_path
from test_histories import wait_for_warning
from test_old_disks import start_nodes
from test_upgrade import install_fixture

pytestmark = pytest.mark.usefixtures("fixed_addresses")

DISK_SIZE = 64 * MIB
VERSION_OFFSET = 16
# The offset, length and pattern of each write of fixtures/create.
WRITES = {
    "first": [(0, 4 * MIB, 1), (8 * MIB, 900 * KIB, 2), (16 * MIB, 512, 5)],
    "second": [(0, 3 * MIB, 3)],
}


def verify_every_block(host):
    for disk, writes in WRITES.items():
        expected = bytearray(DISK_SIZE)
        for offset, length, pattern in writes:
            expected[offset:offset + length] = bytes([pattern]) * length
        with open_disk(host, disk) as handle:
            for offset in range(0, DISK_SIZE, MIB):
                is_equal = handle.pread(MIB, offset) == expected[offset:offset + MIB]
                assert is_equal, f"{disk} differs in the MiB at offset {offset}"


def read_format_versions(cluster):
    return [get_store_path(target).read_bytes()[VERSION_OFFSET] for target in cluster.targets]


@pytest.mark.parametrize("crash_count", [0, 10])
def test_every_block_of_release_0_2_0_is_read_back_from_each_target(unstarted_cluster, crash_count):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.2.0")
    assert read_format_versions(cluster) == [3, 3]
    for _ in range(crash_count):
        start_nodes(cluster.monitors + cluster.targets)
        time.sleep(random.uniform(0, 0.5))
        cluster.cut_power(cluster.monitors + cluster.targets)
    cluster.reopen_cluster()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")  # Compares the converted checksums.
    assert read_format_versions(cluster) == [4, 4]
    cluster.cut_power(cluster.nodes)
    cluster.reopen_cluster()
    for drained_target, host in zip(cluster.targets, cluster.hosts):
        cluster.wait_for_health("redundant")
        cluster.run_cli("target", "drain", drained_target.name)
        verify_every_block(host)
        cluster.run_cli("target", "undrain", drained_target.name)


def test_log_without_a_volume_id_is_accepted_only_in_the_registered_store(unstarted_cluster):
    """K923. Once a target has another store, its former one equals that of another volume."""
    cluster = unstarted_cluster
    install_fixture(cluster, "0.2.0")
    target = cluster.targets[1]
    shutil.copytree(target.directory / "data", target.directory / "old-data")
    cluster.reopen_cluster()

    def restart_with_data(source):
        cluster.wait_for_health("redundant")
        cluster.cut_power([target])
        cluster.wait_for_exclusion(target)
        shutil.rmtree(target.directory / "data")
        if source:
            shutil.copytree(target.directory / source, target.directory / "data")
        target.start_process()

    restart_with_data("old-data")
    restart_with_data(None)
    restart_with_data("old-data")
    wait_for_warning(cluster, "the store of target-1 belongs to another volume")
    cluster.run_failing_cli("wait", "--timeout", "3s")
    verify_every_block(cluster.hosts[0])
