"""`disk info`, `rename`, `resize`, `import` and `export`."""

import json
import os
import random
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import assert_same_bytes, open_disk, run_qemu_io
from harness import DEFAULT_TIMEOUT, FENCEVOL, GIB, KIB, MIB, run_command, wait_until
from loop_device import attach_loop_device


def list_disk_names(cluster):
    return {disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))}


def get_disk_info(cluster, name):
    return json.loads(cluster.run_cli("disk", "info", name, "--json"))


def write_sparse_file(path, size, ranges):
    with open(path, "wb") as file:
        file.truncate(size)
        for offset, data in ranges.items():
            file.seek(offset)
            file.write(data)
    return path


def make_random_bytes(size):
    return random.Random(size).randbytes(size)


def start_cli(cluster, *arguments):
    # A background job of a shell inherits an ignored SIGINT.
    command = ["env", "--default-signal", FENCEVOL, "--config", cluster.config_path, *arguments]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def test_info_shows_the_allocation_and_the_hosts(shared_cluster):
    disk = shared_cluster.create_disk(9 * GIB + 1)
    hosts = shared_cluster.hosts
    with open_disk(hosts[0], disk) as handle, open_disk(hosts[2], disk):
        handle.pwrite(b"ab", MIB - 1)
        handle.pwrite(b"c", 9 * GIB)
        info = get_disk_info(shared_cluster, disk)
        assert info["allocated_size"] == 2 * MIB + 1
        assert (info["size"], info["policy"]) == (9 * GIB + 1, "single-writer")
        assert (info["open_hosts"], info["unreachable_hosts"]) == (["host-0", "host-2"], [])
        assert "host-0, host-2" in shared_cluster.run_cli("disk", "info", disk)
    assert get_disk_info(shared_cluster, disk)["open_hosts"] == []
    assert "'missing'" in shared_cluster.run_failing_cli("disk", "info", "missing")


def test_rename_keeps_the_data_and_refuses_conflicts(shared_cluster, host, disk):
    other = shared_cluster.create_disk()
    with open_disk(host, disk) as handle:
        handle.pwrite(b"data", 0)
        assert "open" in shared_cluster.run_failing_cli("disk", "rename", disk, "renamed")
    assert "exists" in shared_cluster.run_failing_cli("disk", "rename", disk, other)
    assert "name" in shared_cluster.run_failing_cli("disk", "rename", disk, "a\nb")
    shared_cluster.run_cli("disk", "rename", disk, "renamed")
    assert list_disk_names(shared_cluster) & {disk, "renamed"} == {"renamed"}
    with open_disk(shared_cluster.hosts[1], "renamed") as handle:
        assert handle.pread(4, 0) == b"data"


def test_import_and_export_keep_the_bytes_and_the_holes(shared_cluster, host, tmp_path):
    name = "vm 1/\"größe\" '日本'"
    size = 5 * GIB + 777
    ranges = {
        MIB - 100: make_random_bytes(20 * MIB),
        100 * MIB: bytes(8 * MIB),
        200 * MIB: (make_random_bytes(4 * KIB) + bytes(4 * KIB)) * 200,
        size - 1: b"z",
    }
    source = write_sparse_file(tmp_path / "source image", size, ranges)
    arguments = [FENCEVOL, "--config", shared_cluster.config_path, "disk"]
    assert "100%" in run_command(*arguments, "import", name, source, "--single-writer").stderr
    info = get_disk_info(shared_cluster, name)
    assert (info["name"], info["size"], info["policy"]) == (name, size, "single-writer")
    assert info["allocated_size"] == (21 + 2) * MIB + 777

    copy = tmp_path / "copy"
    with open_disk(host, name) as handle:
        handle.pwrite(b"z", size - 1)
        messages = run_command(*arguments, "export", name, copy, "--host", "host-1").stderr
        assert "100%" in messages and "not a snapshot" in messages
        handle.pwrite(b"z", size - 1)
    assert copy.stat().st_size == size
    assert copy.stat().st_blocks * 512 < 23 * MIB
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", source, copy)
    shared_cluster.run_cli("disk", "delete", name)


def test_nothing_is_overwritten_unasked(shared_cluster, host, disk, tmp_path):
    run_qemu_io(host, disk, "write -P 7 0 4k")
    path = write_sparse_file(tmp_path / "image", 100 * MIB, {8 * KIB: b"old"})
    assert "exists" in shared_cluster.run_failing_cli("disk", "import", disk, path)
    assert "--overwrite" in shared_cluster.run_failing_cli("disk", "export", disk, path)
    assert path.stat().st_size == 100 * MIB
    shared_cluster.run_cli("disk", "export", disk, path, "--overwrite")
    assert_same_bytes(path.read_bytes(), b"\7" * (4 * KIB) + bytes(64 * MIB - 4 * KIB))
    assert os.listdir(tmp_path) == ["image"]


def test_unsuitable_files_are_refused(shared_cluster, disk, tmp_path):
    run_command("qemu-img", "create", "-f", "qcow2", tmp_path / "qcow2", "1G")
    (tmp_path / "empty").touch()
    os.mkfifo(tmp_path / "fifo")
    causes = {"qcow2": "qemu-img", "empty": "empty", "fifo": "regular", "missing": "No such"}
    for file_name, cause in causes.items():
        message = shared_cluster.run_failing_cli("disk", "import", "bad", tmp_path / file_name)
        assert cause in message
    assert "bad" not in list_disk_names(shared_cluster)
    shared_cluster.run_cli("disk", "import", "bytes of qcow2", tmp_path / "qcow2", "--raw")

    export = ["disk", "export", "--overwrite"]
    assert "regular" in shared_cluster.run_failing_cli(*export, disk, tmp_path / "fifo")
    assert "standard input" in shared_cluster.run_failing_cli(*export, disk, "-")
    assert "'missing'" in shared_cluster.run_failing_cli(*export, "missing", tmp_path / "new")
    assert sorted(os.listdir(tmp_path)) == ["empty", "fifo", "qcow2"]


def test_import_into_a_full_store_leaves_no_disk(cluster, tmp_path):
    source = write_sparse_file(tmp_path / "image", 80 * MIB, {0: make_random_bytes(80 * MIB)})
    assert "cannot import" in cluster.run_failing_cli("disk", "import", "large", source)
    assert list_disk_names(cluster) == set()
    cluster.run_cli("check")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["term", "kill"])
def test_interrupted_import_never_takes_the_name(cluster, tmp_path, signal_number):
    source = write_sparse_file(tmp_path / "image", MIB, {0: b"data"})
    cluster.hosts[1].pause_process()
    with start_cli(cluster, "disk", "import", "vm", source, "--host", "host-1") as process:
        wait_until(lambda: list_disk_names(cluster), "the import has created its disk")
        process.send_signal(signal_number)
        assert process.wait(DEFAULT_TIMEOUT) != 0
        assert signal_number == signal.SIGKILL or "interrupted" in process.stderr.read()
    names = list_disk_names(cluster)
    assert len(names) == (signal_number == signal.SIGKILL)
    assert all(re.fullmatch("incomplete-import-[0-9a-f]{16}-vm", name) for name in names)


@pytest.mark.parametrize("ending", ["stop", "fence"])
def test_export_fails_cleanly_when_its_host_leaves(cluster, tmp_path, ending):
    # Listing the extents of this disk takes long enough for the export to be paused in the middle.
    disk = cluster.create_disk(8192 * GIB)
    host = cluster.hosts[1]
    copy_path = tmp_path / "copy"
    with start_cli(cluster, "disk", "export", disk, copy_path, "--host", host.name) as export:
        wait_until(lambda: os.listdir(tmp_path), "the export has created its file")
        export.send_signal(signal.SIGSTOP)
        if ending == "stop":
            host.stop_process()
        else:
            cluster.run_cli("host", "fence", host.name)
        export.send_signal(signal.SIGCONT)
        has_succeeded = export.wait(DEFAULT_TIMEOUT) == 0
    assert os.listdir(tmp_path) == (["copy"] if has_succeeded else [])
    cluster.run_cli("disk", "delete", disk)


@pytest.fixture
def loop_device(tmp_path):
    """A block device of 8 MiB that contains no zeros."""
    backing_file = write_sparse_file(tmp_path / "device", 8 * MIB, {0: b"\xff" * (8 * MIB)})
    with attach_loop_device(backing_file) as device:
        yield device


def test_block_device_is_written_in_full_and_imported(shared_cluster, host, disk, loop_device):
    export = ["disk", "export", "--overwrite"]
    assert "bytes" in shared_cluster.run_failing_cli(*export, disk, loop_device)
    small_disk = shared_cluster.create_disk(7 * MIB)
    run_qemu_io(host, small_disk, "write -P 7 1M 4k")
    assert "--overwrite" in shared_cluster.run_failing_cli(*export[:2], small_disk, loop_device)
    shared_cluster.run_cli(*export, small_disk, loop_device)
    expected = bytes(MIB) + b"\7" * (4 * KIB) + bytes(6 * MIB - 4 * KIB) + b"\xff" * MIB
    assert_same_bytes(loop_device.read_bytes(), expected)

    shared_cluster.run_cli("disk", "import", "from a device", loop_device, "--immutable")
    assert get_disk_info(shared_cluster, "from a device")["allocated_size"] == 2 * MIB
    with open_disk(host, "from a device") as handle:
        assert_same_bytes(handle.pread(8 * MIB, 0), expected)


def test_concurrent_resizes_never_shrink_without_the_flag(shared_cluster):
    disk = shared_cluster.create_disk(MIB)
    command = [FENCEVOL, "--config", shared_cluster.config_path, "disk", "resize", disk, "--size"]
    for first_size in range(2, 82, 8):
        sizes = [size * MIB for size in range(first_size, first_size + 8)]
        with ThreadPoolExecutor(len(sizes)) as executor:
            results = executor.map(lambda size: run_command(*command, size, check=False), sizes)
        assert all(result.returncode == 0 or "--shrink" in result.stderr for result in results)
        assert get_disk_info(shared_cluster, disk)["size"] == max(sizes)
