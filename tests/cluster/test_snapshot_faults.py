"""Snapshots and clones through resync, scrub, repair, `force` and a full store."""

import json
import os

import nbd
import pytest

import store_damage
from backups import copy_through_pipe
from clients import assert_same_bytes, open_disk, read_range, run_qemu_io
from harness import KIB, MIB, wait_until
from test_force import check_with_both_targets, exclude_target, replace_current_target

DISK_SIZE = 4 * MIB


class Family:
    """A disk with two snapshots and a clone, and a full copy of each."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.contents = {"vm": bytearray(DISK_SIZE)}
        cluster.run_cli("disk", "create", "vm", "--size", DISK_SIZE)
        self.write_range("vm", 0, 3 * MIB)
        self.create_snapshot("vm@1")
        cluster.run_cli("disk", "clone", "vm@1", "clone")
        self.contents["clone"] = bytearray(self.contents["vm"])
        self.write_range("vm", 1000, 64 * KIB)
        self.create_snapshot("vm@2")
        self.write_range("vm", 32 * KIB, MIB)
        self.write_range("clone", 2 * MIB, 4 * KIB)
        with open_disk(cluster.hosts[0], "clone") as handle:
            handle.trim(MIB, MIB)
            handle.flush()
        self.contents["clone"][MIB:2 * MIB] = bytes(MIB)

    def write_range(self, name, offset, length):
        self.contents[name][offset:offset + length] = data = os.urandom(length)
        with open_disk(self.cluster.hosts[0], name) as handle:
            handle.pwrite(data, offset)
            handle.flush()

    def create_snapshot(self, name):
        self.cluster.run_cli("snapshot", "create", name)
        self.contents[name] = bytes(self.contents[name.split("@")[0]])

    def delete_name(self, name):
        self.cluster.run_cli("snapshot" if "@" in name else "disk", "delete", name)
        del self.contents[name]

    def check_contents(self):
        for name, content in self.contents.items():
            with open_disk(self.cluster.hosts[1], name) as handle:
                assert_same_bytes(read_range(handle, 0, DISK_SIZE), content)

    def check_deletions(self):
        for name in ["vm@2", "vm@1", "vm", "clone"]:
            self.check_contents()
            if name in self.contents:
                self.delete_name(name)
        self.cluster.run_cli("check")


def get_used_size(cluster):
    return cluster.get_node_status(cluster.targets[0])["live_bytes"]


@pytest.fixture
def family(cluster):
    return Family(cluster)


def test_resynced_target_has_the_merged_layers(cluster, family):
    source, joiner = cluster.targets
    exclude_target(cluster, joiner)
    family.delete_name("vm@2")
    family.create_snapshot("clone@1")
    family.write_range("clone", 0, 8 * KIB)
    joiner.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")
    exclude_target(cluster, source)
    family.check_contents()


def test_scrub_restores_a_corrupt_block_of_a_template(cluster, family):
    block = family.contents["vm@1"][2 * MIB + 8 * KIB:2 * MIB + 12 * KIB]
    cluster.stop_cluster()
    store_damage.corrupt_blocks(cluster.targets[:1], lambda stored: stored == block)
    cluster.reopen_cluster()
    cluster.wait_for_health("redundant")
    cluster.run_cli("scrub")
    cluster.run_cli("check")
    exclude_target(cluster, cluster.targets[1])
    family.check_contents()


def test_export_fails_at_a_block_that_no_target_can_read(cluster, family):
    block = family.contents["vm@1"][2 * MIB + 8 * KIB:2 * MIB + 12 * KIB]
    cluster.stop_cluster()
    store_damage.corrupt_blocks(cluster.targets, lambda stored: stored == block)
    cluster.reopen_cluster()
    assert f"offset {2 * MIB}" in cluster.run_failing_cli("snapshot", "export", "vm@2")
    with pytest.raises(AssertionError, match="truncated"):
        copy_through_pipe(cluster, "vm@2", "copy")
    assert "copy" not in cluster.run_cli("disk", "list")


def test_repair_rebuilds_the_catalog_pages_of_snapshots(cluster, family):
    cluster.stop_cluster()
    store_damage.corrupt_blocks(cluster.targets, lambda block: b"@2" in block[:1024]
                                and block[:1024].count(0) > 512)
    cluster.reopen_cluster()
    assert cluster.try_cli("check").returncode != 0
    cluster.run_cli("check", "--repair")
    family.check_deletions()


def test_force_keeps_the_names_and_marks_the_snapshots_unverified(cluster, family):
    contents = {name: bytearray(content) for name, content in family.contents.items()}
    exclude_target(cluster, cluster.targets[1])
    family.write_range("vm", 0, MIB)
    family.delete_name("clone")
    family.delete_name("vm@1")
    family.create_snapshot("vm@3")
    replace_current_target(cluster)
    family.contents = contents
    family.check_contents()
    snapshots = json.loads(cluster.run_cli("snapshot", "list", "--json"))
    assert [(entry["name"], entry["state"]) for entry in snapshots] == [
        ("1", "unverified"), ("2", "unverified")
    ]
    assert "no dirty bitmap" in cluster.run_failing_cli("snapshot", "export", "vm@2", "--since", 1)
    check_with_both_targets(cluster)
    family.check_deletions()


def test_deletion_in_a_full_store_frees_the_space_that_the_list_shows(cluster):
    host, size = cluster.hosts[0], 8 * MIB
    disk, filler = cluster.create_disk(size), cluster.create_disk(256 * MIB)
    run_qemu_io(host, disk, f"write -P 1 0 {size}")
    cluster.run_cli("snapshot", "create", f"{disk}@1")
    run_qemu_io(host, disk, *[f"write -P 2 {offset} 768k" for offset in range(0, size, MIB)])
    [entry] = json.loads(cluster.run_cli("snapshot", "list", "--json"))
    assert entry["exclusive_bytes"] == 6 * MIB
    with open_disk(host, filler) as handle:
        stored_offsets = []
        for offset in range(0, 256 * MIB, MIB):
            try:
                handle.pwrite(os.urandom(MIB), offset)
                stored_offsets.append(offset)
            except nbd.Error as error:
                assert error.errno == "ENOSPC"
            # Each refusal takes a while, and consecutive extents lie on different shards.
            if offset // MIB - len(stored_offsets) == 8:
                break
        assert len(stored_offsets) < 64
        handle.flush()
    wait_until(lambda: get_used_size(cluster) >= (14 + len(stored_offsets)) * MIB,
               "the status has all writes")
    used_size = get_used_size(cluster)
    cluster.run_cli("snapshot", "delete", f"{disk}@1")
    wait_until(lambda: get_used_size(cluster) <= used_size - 5 * MIB, "the space is free")
    with open_disk(cluster.hosts[1], disk) as handle:
        assert_same_bytes(read_range(handle, 0, size), (b"\2" * 768 * KIB + b"\1" * 256 * KIB) * 8)
    assert json.loads(cluster.run_cli("disk", "info", disk, "--json"))["layer_count"] == 1
    cluster.run_cli("check")
