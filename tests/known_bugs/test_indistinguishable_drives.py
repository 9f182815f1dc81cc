"""Drives that hold no evidence of what is wrong with them."""

import shutil
import struct
import tarfile

import pytest

from clients import open_disk
from harness import MIB, wait_until
from history import compute_crc32c
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path
from test_lost_moves import start_nodes
from test_old_disks import NEW_PATTERN, OLD_PATTERN, exchange_disks, save_pattern
from test_old_releases import SECOND_PATTERN, upgrade_with_a_lost_journal
from test_spares import SETTINGS, wait_for_targets
from test_unstamped_resync import read_intact_extents
from test_upgrade import FIXTURE_DIRECTORY, install_fixture

PAYLOAD_OFFSET = 8  # Of a superblock, after its size and its CRC32C.
CLUSTER_ID = slice(20, 28)


def replace_cluster_id(store, cluster_id):
    for offset in (0, BLOCK_SIZE):
        superblock = store[offset:offset + BLOCK_SIZE]
        superblock[CLUSTER_ID] = cluster_id
        (size,) = struct.unpack_from("<I", superblock)
        checksum = compute_crc32c(bytes(superblock[PAYLOAD_OFFSET:PAYLOAD_OFFSET + size]))
        struct.pack_into("<I", superblock, 4, checksum)
        store[offset:offset + BLOCK_SIZE] = superblock


@expect_bug("K1264")
@pytest.mark.usefixtures("fixed_addresses")
def test_first_start_after_an_upgrade_refuses_the_store_of_another_volume(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0")
    target = cluster.targets[1]
    with tarfile.open(FIXTURE_DIRECTORY / "0.1.0-stopped.tar.xz") as archive:
        store = bytearray(archive.extractfile("target-1/data/store").read())
    replace_cluster_id(store, get_store_path(target).read_bytes()[CLUSTER_ID])
    get_store_path(target).write_bytes(store)
    start_nodes(cluster.nodes)

    def get_outcome():
        status = cluster.get_status()
        is_refused = "belongs to another volume" in str(status["warnings"])
        return "accepted" if status["health"] == "redundant" else is_refused

    outcome = wait_until(get_outcome, "the store is accepted or refused")
    report_bug_if(outcome == "accepted", "the store of another volume is in sync")


@expect_bug("K1269")
def test_replaced_target_does_not_serve_with_old_drives_of_all_other_nodes(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    disk, (witness, host) = cluster.create_disk(), cluster.hosts
    save_pattern(witness, disk, OLD_PATTERN)
    for node in [*cluster.hosts, *cluster.spares]:
        node.stop_process()
    old_nodes = [*cluster.monitors, cluster.targets[0]]
    for node in [*cluster.monitors, *cluster.targets]:
        node.kill_process()
    for node in old_nodes:
        shutil.copytree(node.directory / "data", node.directory / "other-data")
    start_nodes([*old_nodes, *cluster.spares])
    wait_for_targets(cluster, ["target-0", "spare-0"])
    witness.start_process()
    save_pattern(witness, disk, NEW_PATTERN)
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, old_nodes)
    start_nodes([*cluster.monitors, *cluster.targets, host])

    def get_outcome():
        is_waiting = "state is old" in str(cluster.get_status()["health_details"])
        return "serving" if cluster.get_node_status(host)["has_lease"] else is_waiting

    if wait_until(get_outcome, "the host joins, or the view is exposed") == "serving":
        with open_disk(host, disk) as reader:
            is_old = reader.pread(BLOCK_SIZE, 0) == bytes([OLD_PATTERN]) * BLOCK_SIZE
            report_bug_if(is_old, "a saved block reads as older data")


@expect_bug("K1220")
@pytest.mark.usefixtures("fixed_addresses")
def test_accepted_data_of_release_0_1_0_is_not_that_of_another_disk(unstarted_cluster):
    cluster = unstarted_cluster
    upgrade_with_a_lost_journal(cluster)
    cluster.run_cli("check", "--repair", "--accept-unverified", "first")
    patterns = read_intact_extents(cluster.hosts[0], "first", 8 * MIB)
    report_bug_if(SECOND_PATTERN in patterns, "the disk shows the data of another")
