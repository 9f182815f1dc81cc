"""Backups of snapshots with stock tools, by the commands of docs/guide/backups.md."""

import json
import os
import subprocess

import nbd
import pytest

from backups import read_guide_script, run_guide_script, run_manual_step
from clients import open_disk
from harness import KIB, MIB, run_command


def list_dirty_ranges(host, disk):
    command = ["nbdinfo", "--map=qemu:dirty-bitmap:monday", host.get_uri(f"{disk}@tuesday")]
    runs = [line.split() for line in run_command(*command).stdout.splitlines()]
    return [(int(run[0]), int(run[1])) for run in runs if run[3] == "dirty"]


def test_incremental_backup_of_the_manual_has_writes_and_trims(shared_cluster, host, tmp_path):
    disk = shared_cluster.create_disk(8 * MIB)
    with open_disk(host, disk) as handle:
        handle.pwrite(os.urandom(4 * MIB), 0)
        run_manual_step(shared_cluster, disk, 0, tmp_path)
        handle.pwrite(b"partial", 5000)
        handle.trim(MIB, MIB)
        handle.zero(8 * KIB, 3 * MIB)
        handle.pwrite(os.urandom(4 * KIB), 6 * MIB)
        run_manual_step(shared_cluster, disk, 1, tmp_path, keeps_snapshots=True)
        assert (tmp_path / "vm-1.raw").read_bytes() == handle.pread(8 * MIB, 0)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["vm-1.base", "vm-1.raw"]
    assert list_dirty_ranges(host, disk) == [
        (4 * KIB, 4 * KIB), (MIB, MIB), (3 * MIB, 8 * KIB), (6 * MIB, 4 * KIB)
    ]


def test_bitmap_lists_each_change_that_leaves_a_hole(shared_cluster, host):
    """K910. The snapshot has a block in the first and the second MiB."""
    disk = shared_cluster.create_disk(8 * MIB)
    with open_disk(host, disk) as handle:
        handle.pwrite(b"data" * 2, MIB - 4)
        shared_cluster.run_cli("snapshot", "create", f"{disk}@monday")
        for offset in (0, 3 * MIB):
            handle.pwrite(b"data", offset, nbd.CMD_FLAG_FUA)
            handle.trim(8 * KIB, offset)
        handle.zero(4 * KIB, MIB + 8 * KIB)
        handle.zero(4 * KIB, 5 * MIB)
        handle.trim(MIB + 4 * KIB, 6 * MIB)  # Only these holes stay unlisted.
        shared_cluster.run_cli("snapshot", "create", f"{disk}@tuesday")
    assert list_dirty_ranges(host, disk) == [
        (0, 4 * KIB), (MIB + 8 * KIB, 4 * KIB), (3 * MIB, MIB), (5 * MIB, MIB)
    ]


def fail_incremental_backup(cluster, disk, directory, file_size_limit):
    """A write across the limit is short, and one beyond it fails, as on a full file system."""
    script = read_guide_script("backups", 1).replace("vm-1@", f"{disk}@")
    with pytest.raises(subprocess.CalledProcessError):
        run_guide_script(cluster, f"ulimit -f {file_size_limit // 512}; trap '' XFSZ\n{script}",
                         directory)
    assert "monday" in cluster.run_cli("snapshot", "list", disk)
    cluster.run_cli("snapshot", "delete", f"{disk}@tuesday")


# K909. Without space, the list of changes is cut off. With it, the last write of data is short.
@pytest.mark.parametrize("file_size_limit", [0, 6 * MIB + 256 * KIB])
def test_incremental_backup_fails_without_space(shared_cluster, host, tmp_path, file_size_limit):
    disk = shared_cluster.create_disk(8 * MIB)
    with open_disk(host, disk) as handle:
        run_manual_step(shared_cluster, disk, 0, tmp_path)
        handle.pwrite(os.urandom(MIB), 6 * MIB)
        fail_incremental_backup(shared_cluster, disk, tmp_path, file_size_limit)
        run_manual_step(shared_cluster, disk, 1, tmp_path)
        assert (tmp_path / "vm-1.raw").read_bytes() == handle.pread(8 * MIB, 0)


# K910. Both changes leave holes, and no bitmap lists those of the rollback.
@pytest.mark.parametrize("change", ["zeroing", "rollback"])
def test_repeated_backup_undoes_the_failed_attempt(shared_cluster, host, tmp_path, change):
    disk = shared_cluster.create_disk(8 * MIB)
    with open_disk(host, disk) as handle:
        run_manual_step(shared_cluster, disk, 0, tmp_path)
        handle.pwrite(os.urandom(8 * KIB), 2 * MIB)
        handle.pwrite(os.urandom(4 * KIB), 6 * MIB)
        fail_incremental_backup(shared_cluster, disk, tmp_path, 4 * MIB)
        handle.zero(4 * KIB, 2 * MIB)
    if change == "rollback":
        shared_cluster.run_cli("snapshot", "rollback", f"{disk}@monday")
    run_manual_step(shared_cluster, disk, 1, tmp_path)
    with open_disk(host, disk) as handle:
        assert (tmp_path / "vm-1.raw").read_bytes() == handle.pread(8 * MIB, 0)


def test_clients_list_and_combine_the_contexts(shared_cluster, host):
    disk = shared_cluster.create_disk(2 * MIB)
    with open_disk(host, disk) as handle:
        for index, name in enumerate(["a", "b: ü", "c"]):
            handle.pwrite(b"data", index * 4 * KIB)
            shared_cluster.run_cli("snapshot", "create", f"{disk}@{name}")
    contexts = ["base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b: ü"]
    info = json.loads(run_command("nbdinfo", "--json", host.get_uri(f"{disk}@c")).stdout)
    assert info["exports"][0]["contexts"] == contexts and info["exports"][0]["is_read_only"]

    client = nbd.NBD()
    for context in [*contexts, "qemu:dirty-bitmap:c", "qemu:dirty-bitmap:missing"]:
        client.add_meta_context(context)
    client.connect_uri(host.get_uri(f"{disk}@c"))
    replies = {}
    client.block_status(2 * MIB, 0, lambda name, _, runs, error: replies.update({name: runs}))
    assert replies == dict(zip(contexts, [
        [MIB, 0, MIB, 3],
        [4 * KIB, 0, 8 * KIB, 1, 2 * MIB - 12 * KIB, 0],
        [8 * KIB, 0, 4 * KIB, 1, 2 * MIB - 12 * KIB, 0],
    ]))
    client.set_strict_mode(0)
    with pytest.raises(nbd.Error, match="not permitted"):
        client.pwrite(b"data", 0)
    client.shutdown()

    options = f"driver=nbd,path={host.socket_path},export={disk}@c,x-dirty-bitmap={contexts[1]}"
    output = run_command("qemu-img", "map", "--output=json", "--image-opts", options).stdout
    runs = json.loads(output)
    assert [(run["start"], run["length"]) for run in runs if not run["data"]] == [(4096, 8192)]
