"""`snapshot export` and `snapshot import`."""

import contextlib
import json
import os
import signal
import struct
import subprocess

import pytest

from clients import assert_same_bytes, open_disk, read_range, run_qemu_io
from harness import DEFAULT_TIMEOUT, FENCEVOL, KIB, MIB, wait_until

SIGNATURE = b"fencevol stream 1\n"
FRAME_HEADER_SIZE = 12


def make_command(cluster, *arguments):
    return [FENCEVOL, "--config", cluster.config_path, "snapshot", *arguments, "--quiet"]


def export_stream(cluster, *arguments):
    return subprocess.check_output(make_command(cluster, "export", *arguments),
                                   timeout=DEFAULT_TIMEOUT)


def import_stream(cluster, disk, stream):
    """Returns the error as CODE: MESSAGE, or None."""
    result = subprocess.run(make_command(cluster, "import", disk, "--json"), input=stream,
                            stdout=subprocess.PIPE, timeout=DEFAULT_TIMEOUT)
    error = json.loads(result.stdout).get("error")
    assert result.returncode == (1 if error else 0)
    return error and f"{error['code']}: {error['message']}"


def split_frames(stream):
    frames, offset = [], len(SIGNATURE)
    while offset < len(stream):
        size = FRAME_HEADER_SIZE + struct.unpack_from("<I", stream, offset)[0]
        frames.append(stream[offset:offset + size])
        offset += size
    return frames


def read_export(cluster, name):
    with open_disk(cluster.hosts[0], name) as handle:
        return read_range(handle, 0, handle.get_size())


def list_disks(cluster):
    return [disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))]


def list_snapshots(cluster, disk):
    return json.loads(cluster.run_cli("snapshot", "list", disk, "--json"))


def create_streams(cluster):
    """Returns a disk with the snapshots 0 to 2, a full stream of the first, and two differences."""
    disk = cluster.create_disk(5 * MIB + 100)
    with open_disk(cluster.hosts[0], disk) as handle:
        handle.pwrite(os.urandom(3 * MIB), 0)
        handle.pwrite(b"last", 5 * MIB + 96)
        cluster.run_cli("snapshot", "create", f"{disk}@0")
        handle.pwrite(b"partial", 5000)
        handle.trim(MIB + 8 * KIB, MIB - 8 * KIB)
        handle.pwrite(os.urandom(MIB + 4 * KIB), 3 * MIB)
        cluster.run_cli("snapshot", "create", f"{disk}@1")
    cluster.run_cli("disk", "resize", disk, "--size", "8M")
    run_qemu_io(cluster.hosts[0], disk, "write -P 7 7M 4k", "write -z 4k 4k")
    cluster.run_cli("snapshot", "create", f"{disk}@2")
    return disk, [export_stream(cluster, f"{disk}@0"),
                  export_stream(cluster, f"{disk}@1", "--since", "0"),
                  export_stream(cluster, f"{disk}@2", "--since", f"{disk}@1")]


def test_second_site_follows_the_differences_and_sends_them_back(shared_cluster, cluster):
    disk, streams = create_streams(shared_cluster)
    assert len(streams[2]) < 5 * KIB
    for index, stream in enumerate(streams):
        assert import_stream(cluster, "copy", stream) is None
        assert_same_bytes(read_export(cluster, "copy"),
                          read_export(shared_cluster, f"{disk}@{index}"))
    cluster.run_cli("check")
    for index in range(2):
        assert_same_bytes(read_export(cluster, f"copy@{index}"),
                          read_export(shared_cluster, f"{disk}@{index}"))
        cluster.run_cli("snapshot", "delete", f"copy@{index}")
    assert json.loads(cluster.run_cli("disk", "info", "copy", "--json"))["layer_count"] == 2

    run_qemu_io(cluster.hosts[1], "copy", "write -P 9 2M 64k")
    cluster.run_cli("snapshot", "create", "copy@3")
    assert import_stream(shared_cluster, disk,
                         export_stream(cluster, "copy@3", "--since", "2")) is None
    assert_same_bytes(read_export(shared_cluster, disk), read_export(cluster, "copy"))
    assert list_disks(cluster) == ["copy"]
    cluster.run_cli("check")


def test_full_stream_of_a_sparse_clone_has_only_its_visible_blocks(cluster):
    disk, _ = create_streams(cluster)
    cluster.run_cli("disk", "clone", f"{disk}@0", "clone")
    with open_disk(cluster.hosts[0], "clone") as handle:
        handle.trim(2 * MIB, 0)
        handle.trim(MIB - 4 * KIB, 2 * MIB)
        for offset in (0, 8 * KIB, 512 * KIB, 4 * MIB):
            handle.pwrite(b"data", offset)
    cluster.run_cli("snapshot", "create", "clone@0")
    stream = export_stream(cluster, "clone@0")
    assert len(stream) < 6 * 4 * KIB
    assert import_stream(cluster, "copy", stream) is None
    assert_same_bytes(read_export(cluster, "copy"), read_export(cluster, "clone"))


@pytest.mark.parametrize("stream_index", [0, 1], ids=["full", "difference"])
def test_damaged_stream_leaves_the_destination_unchanged(cluster, stream_index):
    disk, streams = create_streams(cluster)
    assert import_stream(cluster, "copy", streams[0]) is None
    destination, stream = ["new", "copy"][stream_index], streams[stream_index]
    header, first, second, *others = frames = split_frames(stream)
    snapshots = list_snapshots(cluster, "copy")

    def flip_bit(offset):
        return stream[:offset] + bytes([stream[offset] ^ 1]) + stream[offset + 1:]

    for damaged_stream, expected_error in [
        (b"", "empty"),
        (bytes(MIB), "another format"),
        (stream[:len(SIGNATURE) + 5], "truncated"),
        (stream[:len(stream) // 2], "truncated"),
        (stream[:-len(frames[-1])], "truncated"),
        (stream[:-1], "truncated"),
        (flip_bit(len(SIGNATURE) + 20), "damaged"),
        (flip_bit(len(SIGNATURE) + len(header) + 3), "damaged"),
        (flip_bit(len(stream) // 2), "damaged"),
        (b"".join([SIGNATURE, header, second, first, *others]), "out of order"),
        (b"".join([SIGNATURE, header, second, *others]), "out of order"),
        (b"".join([SIGNATURE, header, first, first, second, *others]), "out of order"),
        (stream + streams[2], "continues after the end"),
    ]:
        assert expected_error in import_stream(cluster, destination, damaged_stream)
    assert list_disks(cluster) == ["copy", disk]
    assert list_snapshots(cluster, "copy") == snapshots
    assert_same_bytes(read_export(cluster, "copy"), read_export(cluster, f"{disk}@0"))
    assert import_stream(cluster, destination, stream) is None
    cluster.run_cli("check")


def test_difference_needs_its_own_base_and_an_unchanged_closed_disk(cluster):
    disk, streams = create_streams(cluster)
    assert import_stream(cluster, "copy", streams[1]).startswith("not_found")
    assert import_stream(cluster, "copy", streams[0]) is None
    assert import_stream(cluster, "copy", streams[0]).startswith("already_exists")
    assert "import the earlier ones first" in import_stream(cluster, "copy", streams[2])
    other_disk = cluster.create_disk(5 * MIB + 100)
    cluster.run_cli("snapshot", "create", f"{other_disk}@0")
    assert "is another snapshot" in import_stream(cluster, other_disk, streams[1])
    with open_disk(cluster.hosts[1], "copy") as handle:
        assert "is open" in import_stream(cluster, "copy", streams[1])
        handle.pwrite(b"local", 0)
    assert "has changed" in import_stream(cluster, "copy", streams[1])
    cluster.run_cli("snapshot", "create", "copy@local")
    assert "has changed" in import_stream(cluster, "copy", streams[1])
    cluster.run_cli("snapshot", "rollback", "copy@0")
    assert import_stream(cluster, "copy", streams[1]) is None
    assert import_stream(cluster, "copy", streams[1]).startswith("already_exists")
    assert read_export(cluster, "copy@local").startswith(b"local")
    assert_same_bytes(read_export(cluster, "copy"), read_export(cluster, f"{disk}@1"))
    assert list_disks(cluster) == ["copy", disk, other_disk]

    for arguments in ([disk], [f"{disk}@1", "--since", "2"], [f"{disk}@1", "--since", "1"],
                      [f"{disk}@1", "--since", "missing"], [f"{disk}@1", "--since", ""]):
        result = cluster.try_cli("snapshot", "export", *arguments)
        assert result.returncode != 0 and result.stdout == ""
    cluster.run_cli("check")


@pytest.mark.parametrize("event", ["sigterm", "sigkill", "host_crash", "write"])
def test_interrupted_import_leaves_the_destination_unchanged(cluster, event):
    disk, streams = create_streams(cluster)
    assert import_stream(cluster, "copy", streams[0]) is None
    expected = bytearray(read_export(cluster, "copy"))

    def find_open_temporary_disk():
        for name in set(list_disks(cluster)) - {disk, "copy"}:
            info = json.loads(cluster.run_cli("disk", "info", name, "--json"))
            return name if info["open_hosts"] else None

    command = make_command(cluster, "import", "copy", "--host", cluster.hosts[1].name)
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:
        assert process.stdin.write(streams[1][:-1]) == len(streams[1]) - 1
        temporary_disk = wait_until(find_open_temporary_disk, "the import has opened its disk")
        if event.startswith("sig"):
            process.send_signal(signal.Signals[event.upper()])
            process.wait(DEFAULT_TIMEOUT)
        else:
            if event == "write":
                run_qemu_io(cluster.hosts[0], "copy", "write -P 1 0 4k")
                expected[:4 * KIB] = b"\1" * 4 * KIB
            else:
                cluster.hosts[1].restart_process(signal.SIGKILL)
            # A request that was running at the crash has already ended the import.
            with contextlib.suppress(BrokenPipeError):
                process.stdin.write(streams[1][-1:])
    assert process.returncode != 0
    assert_same_bytes(read_export(cluster, "copy"), expected)
    assert [snapshot["name"] for snapshot in list_snapshots(cluster, "copy")] == ["0"]
    if event in ("sigkill", "host_crash") and temporary_disk in list_disks(cluster):
        cluster.run_cli("disk", "delete", temporary_disk)
    assert list_disks(cluster) == ["copy", disk]
    cluster.run_cli("snapshot", "rollback", "copy@0")
    assert import_stream(cluster, "copy", streams[1]) is None
    assert_same_bytes(read_export(cluster, "copy"), read_export(cluster, f"{disk}@1"))
    cluster.run_cli("check")
