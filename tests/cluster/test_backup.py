"""Backups of snapshots with stock tools, by the commands of docs/guide/backups.md."""

import json
import os

import nbd
import pytest

from backups import run_manual_step
from clients import open_disk
from harness import KIB, MIB, run_command


def test_incremental_backup_of_the_manual_has_writes_and_trims(shared_cluster, host, tmp_path):
    disk = shared_cluster.create_disk(8 * MIB)
    with open_disk(host, disk) as handle:
        handle.pwrite(os.urandom(4 * MIB), 0)
        run_manual_step(shared_cluster, disk, 0, tmp_path)
        handle.pwrite(b"partial", 5000)
        handle.trim(MIB, MIB)
        handle.zero(8 * KIB, 3 * MIB)
        handle.pwrite(os.urandom(4 * KIB), 6 * MIB)
        run_manual_step(shared_cluster, disk, 1, tmp_path)
        assert (tmp_path / "vm-1.raw").read_bytes() == handle.pread(8 * MIB, 0)
    runs = [line.split() for line in (tmp_path / "changes").read_text().splitlines()]
    assert [(int(run[0]), int(run[1])) for run in runs if run[3] == "dirty"] == [
        (4 * KIB, 4 * KIB), (MIB, MIB), (3 * MIB, 8 * KIB), (6 * MIB, 4 * KIB)
    ]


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
