"""Space that no disk or snapshot needs returns, and no move or merge takes it from other disks."""

import json
import random
import subprocess

import nbd
import pytest

from clients import open_disk, run_qemu_io
from harness import FENCEVOL, KIB, MIB
from test_snapshot_streams import export_stream, import_stream, read_export

BLOCK_SIZE = 4 * KIB
DATA_SIZE = 4 * MIB
LONG_TIMEOUTS = ["lease_timeout=10s", "fence_timeout=60s", "target_timeout=60s"]


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    return unstarted_cluster


def get_stored_bytes(cluster):
    disks = json.loads(cluster.run_cli("disk", "list", "--usage", "--json"))
    return {disk["name"]: disk["stored_bytes"] for disk in disks}


def get_layer_count(cluster, disk):
    return json.loads(cluster.run_cli("disk", "info", disk, "--json"))["layer_count"]


def get_capacity(cluster):
    return cluster.get_node_status(cluster.targets[0])["data_capacity_bytes"] // MIB * MIB


def create_written_disk(cluster, disk, size, *options):
    cluster.run_cli("disk", "create", disk, "--size", size + MIB, *options)
    run_qemu_io(cluster.hosts[0], disk, f"write -P 1 0 {size}")


def run_beside_writer(cluster, disk, offset, *arguments):
    """Runs a command while `disk` writes and trims the extent at `offset`, without an error."""
    command = [str(word) for word in (FENCEVOL, "--config", cluster.config_path, *arguments)]
    with open_disk(cluster.hosts[0], disk) as handle:
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            while process.poll() is None:
                handle.pwrite(b"\2" * (MIB - BLOCK_SIZE), offset, nbd.CMD_FLAG_FUA)
                handle.trim(MIB, offset, nbd.CMD_FLAG_FUA)
            return process.returncode, process.stderr.read()


# K1004.
def test_incremental_import_of_trimmed_extents_takes_no_space(cluster):
    create_written_disk(cluster, "vm", DATA_SIZE)
    cluster.run_cli("snapshot", "create", "vm@first")
    assert import_stream(cluster, "copy", export_stream(cluster, "vm@first")) is None
    run_qemu_io(cluster.hosts[0], "vm", f"discard 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "vm@second")
    stream = export_stream(cluster, "vm@second", "--since", "first")
    assert import_stream(cluster, "copy", stream) is None
    assert get_stored_bytes(cluster) == {"vm": DATA_SIZE, "copy": DATA_SIZE}
    cluster.run_cli("snapshot", "delete", "vm@first", "copy@first")
    assert get_stored_bytes(cluster) == {"vm": 0, "copy": 0}


# K1004. The guest writes a file to new blocks each day, and trims the oldest of its files.
# SpaceReturn in the unit tests does so for a year.
def test_daily_incremental_backups_have_bounded_space_and_layers(cluster):
    disk_size, max_file_count = 64 * MIB, 6
    generator, files, content = random.Random(1), [], bytearray(disk_size)
    cluster.run_cli("disk", "create", "vm", "--size", disk_size)
    cluster.run_cli("snapshot", "create", "vm@0")
    assert import_stream(cluster, "copy", export_stream(cluster, "vm@0")) is None
    with open_disk(cluster.hosts[0], "vm") as handle:
        for day in range(1, 21):
            length = 2 * MIB if day == 5 else generator.randint(1, 32) * BLOCK_SIZE
            offset = (files[-1][0] + files[-1][1]) % (disk_size - 2 * MIB) if files else 0
            files.append((offset, length))
            content[offset:offset + length] = data = generator.randbytes(length)
            handle.pwrite(data, offset)
            if len(files) > max_file_count:
                offset, length = files.pop(0)
                content[offset:offset + length] = bytes(length)
                handle.trim(length, offset)
            cluster.run_cli("snapshot", "create", f"vm@{day}")
            stream = export_stream(cluster, f"vm@{day}", "--since", str(day - 1))
            assert import_stream(cluster, "copy", stream) is None
            cluster.run_cli("snapshot", "delete", f"vm@{day - 1}", f"copy@{day - 1}")
            if day % 10 == 0:
                expected = sum(length for _, length in files)
                assert get_stored_bytes(cluster) == {"vm": expected, "copy": expected}, day
                assert [get_layer_count(cluster, disk) for disk in ("vm", "copy")] == [2, 2]
                assert read_export(cluster, f"copy@{day}") == content


# K1005.
def test_disk_has_a_snapshot_after_many_restores_by_clone(cluster):
    create_written_disk(cluster, "vm-0", BLOCK_SIZE)
    for index in range(33):
        cluster.run_cli("snapshot", "create", f"vm-{index}@backup")
        cluster.run_cli("disk", "clone", f"vm-{index}@backup", f"vm-{index + 1}")
        cluster.run_cli("snapshot", "delete", f"vm-{index}@backup")
        cluster.run_cli("disk", "delete", f"vm-{index}")
    assert read_export(cluster, "vm-33") == b"\1" * BLOCK_SIZE + bytes(MIB)


# K1006.
def test_move_that_does_not_fit_leaves_space_for_other_disks(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    size = get_capacity(cluster) * 2 // 3 // MIB * MIB
    for pair, disk in enumerate(["large", "other"]):
        create_written_disk(cluster, disk, size, "--pair", pair)
    status, error = run_beside_writer(cluster, "other", size, "disk", "move", "large", "--pair", 1)
    assert status == 1 and f"which needs {size // MIB}" in error, error


# K1006. A snapshot that has had a clone is merged by copying it.
def test_merges_in_a_nearly_full_store_leave_space_for_other_disks(cluster):
    disks = [f"vm-{index}" for index in range(4)]
    size = (get_capacity(cluster) - 6 * MIB) // len(disks) // MIB * MIB
    for disk in disks:
        create_written_disk(cluster, disk, size)
        cluster.run_cli("snapshot", "create", f"{disk}@old")
        cluster.run_cli("disk", "clone", f"{disk}@old", "clone")
        cluster.run_cli("disk", "delete", "clone")
        cluster.run_cli("snapshot", "create", f"{disk}@new")
    cluster.run_cli("disk", "create", "other", "--size", MIB)
    snapshots = [f"{disk}@old" for disk in disks]
    status, error = run_beside_writer(cluster, "other", 0, "snapshot", "delete", *snapshots)
    assert status == 0, error
    assert [get_layer_count(cluster, disk) for disk in disks] == [2] * len(disks)
