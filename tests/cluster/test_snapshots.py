"""The commands for snapshots and clones, with real clients."""

import json
import re
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from attachments import attach_disks, run_on_host, run_refused
from clients import open_disk, run_qemu_io
from harness import MIB


def list_snapshots(cluster, *arguments):
    return json.loads(cluster.run_cli("snapshot", "list", "--json", *arguments))


def get_error_code(cluster, *arguments):
    result = cluster.try_cli(*arguments, "--json")
    outcome = json.loads(result.stdout)
    assert outcome["ok"] == (result.returncode == 0)
    return outcome.get("error", {}).get("code")


def read_counter(host, export):
    with open_disk(host, export) as handle:
        assert handle.is_read_only()
        return struct.unpack("<Q", handle.pread(8, 0))[0]


def test_snapshots_of_running_disks_are_of_one_instant(shared_cluster):
    other_host, host = shared_cluster.hosts[:2]
    disks = [shared_cluster.create_disk(), shared_cluster.create_disk()]
    token = attach_disks(host, *disks)
    is_stopping = threading.Event()
    with (open_disk(host, f"/{token}/{disks[0]}") as first,
          open_disk(host, f"/{token}/{disks[1]}") as second):
        completed_counts = [0]

        def write_counters():
            while not is_stopping.is_set():
                for handle in (first, second):
                    handle.pwrite(struct.pack("<Q", completed_counts[0] + 1), 0)
                completed_counts[0] += 1

        writer = threading.Thread(target=write_counters)
        writer.start()
        try:
            for index in range(4):
                names = [f"{disk}@{index}" for disk in disks]
                lower_bound = completed_counts[0]
                shared_cluster.run_cli("snapshot", "create", *names)
                upper_bound = completed_counts[0] + 1
                counts = [read_counter(other_host, name) for name in names]
                assert lower_bound <= counts[1] <= counts[0] <= min(counts[1] + 1, upper_bound)
                shared_cluster.run_cli("snapshot", "delete", *names)
        finally:
            is_stopping.set()
            writer.join()
        assert first.pread(8, 0) == second.pread(8, 0) == struct.pack("<Q", completed_counts[0])


def test_clone_export_and_rollback_have_the_snapshots_content(shared_cluster, host, disk, tmp_path):
    snapshot, clone, copy = f"{disk}@first", f"{disk}-clone", f"{disk}-copy"
    token = attach_disks(host, disk)
    run_qemu_io(host, f"/{token}/{disk}", "write -P 1 0 2M")
    shared_cluster.run_cli("snapshot", "create", snapshot)
    run_qemu_io(host, f"/{token}/{disk}", "write -P 2 0 64k", "flush")
    shared_cluster.run_cli("disk", "export", snapshot, tmp_path / "image")
    assert (tmp_path / "image").read_bytes() == b"\1" * 2 * MIB + bytes(62 * MIB)
    shared_cluster.run_cli("disk", "clone", snapshot, copy, "--full")
    [entry] = list_snapshots(shared_cluster, disk)
    assert (entry["written_bytes"], entry["exclusive_bytes"]) == (2 * MIB, 65536)
    shared_cluster.run_cli("disk", "clone", snapshot, clone)
    [entry] = list_snapshots(shared_cluster, disk, "--no-usage")
    assert (entry["name"], entry["clones"], entry["state"]) == ("first", [clone], "ok")

    assert get_error_code(shared_cluster, "snapshot", "rollback", snapshot) == "busy"
    run_on_host(host, "detach", "--saved", token)
    shared_cluster.run_cli("snapshot", "rollback", snapshot)
    assert "may not match" in run_refused(host, "attach", "--after", token, disk)
    shared_cluster.run_cli("snapshot", "delete", snapshot)
    for name in (disk, copy, clone):
        run_qemu_io(host, name, "read -P 1 0 2M", "read -P 0 2M 2M")
        shared_cluster.run_cli("disk", "delete", name)


def test_commands_can_be_repeated(shared_cluster, disk):
    snapshot, other_disk = f"{disk}@first", shared_cluster.create_disk()
    for arguments, code, option in [
        (("snapshot", "create", snapshot), "already_exists", "--if-not-exists"),
        (("disk", "clone", snapshot, f"{disk}-clone"), "already_exists", "--if-not-exists"),
        (("snapshot", "delete", snapshot), "not_found", "--if-exists"),
    ]:
        assert get_error_code(shared_cluster, *arguments) is None
        assert get_error_code(shared_cluster, *arguments) == code
        assert get_error_code(shared_cluster, *arguments, option) is None
    shared_cluster.run_cli("snapshot", "create", snapshot)
    for arguments in (("disk", "clone", snapshot, f"{disk}-clone"),
                      ("snapshot", "create", snapshot, f"{other_disk}@first")):
        assert get_error_code(shared_cluster, *arguments, "--if-not-exists") == "already_exists"
    assert get_error_code(shared_cluster, "snapshot", "create", disk) == "invalid_argument"
    assert get_error_code(shared_cluster, "snapshot", "list", "missing") == "not_found"


@pytest.fixture
def two_pairs(unstarted_cluster):
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M")
    for pair in range(2):
        unstarted_cluster.run_cli("disk", "create", f"vm-{pair}", "--size", "8M", "--pair", pair)
    return unstarted_cluster


def test_clones_stay_in_their_pair_unless_they_are_copied(two_pairs):
    host = two_pairs.hosts[0]
    run_qemu_io(host, "vm-1", "write -P 1 0 1M")
    error = two_pairs.run_failing_cli("snapshot", "create", "vm-0@s", "vm-1@s")
    assert "pair 0" in error and "pair 1" in error
    for name in ("vm-0@s", "vm-1@s"):
        two_pairs.run_cli("snapshot", "create", name)
    assert get_error_code(two_pairs, "disk", "clone", "vm-1@s", "vm-0") == "already_exists"
    two_pairs.run_cli("disk", "clone", "vm-1@s", "clone")
    two_pairs.run_cli("disk", "clone", "vm-1@s", "copy", "--pair", 0)
    assert [entry["clones"] for entry in list_snapshots(two_pairs)] == [[], ["clone"]]
    two_pairs.run_cli("snapshot", "delete", "vm-0@s", "vm-1@s")
    for name, pair in (("clone", 1), ("copy", 0)):
        assert json.loads(two_pairs.run_cli("disk", "info", name, "--json"))["pair"] == pair
        run_qemu_io(host, name, "read -P 1 0 1M")
    two_pairs.run_cli("check")


# K984. A host needs its cache of 32 MiB, and 128 MiB.
def test_concurrent_deletions_keep_the_memory_bound(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, store_size="512M")
    other_disks = [f"volume-{index:036d}" for index in range(10_000)]
    cluster.run_cli("disk", "create", "template", *other_disks, "--size", "1M")
    cluster.run_cli("snapshot", "create", "template@base")
    clones = [f"clone-{index}" for index in range(64)]
    cluster.run_cli("disk", "clone", "template@base", *clones)
    with ThreadPoolExecutor(len(clones)) as executor:
        list(executor.map(lambda clone: cluster.run_cli("disk", "delete", clone), clones))
    status = Path(f"/proc/{cluster.hosts[0].get_pid()}/status").read_text()
    assert int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 < 160 * MIB
