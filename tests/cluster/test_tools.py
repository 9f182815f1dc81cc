"""qemu-img, qemu-io, fio, nbdcopy and nbdinfo as clients."""

import json
import os

import pytest

from clients import assert_same_bytes, run_qemu_io
from harness import MIB, run_command, run_failing_command


@pytest.fixture
def sparse_image(tmp_path):
    """A raw image of 64 MiB whose data lies in the extents 0, 10 to 14 and 63."""
    path = tmp_path / "image.raw"
    with path.open("wb") as image:
        for offset, length in [(0, 1000), (10 * MIB + 512, 4 * MIB), (64 * MIB - 10, 10)]:
            image.seek(offset)
            image.write(os.urandom(length))
    return path


def test_qemu_img_converts_compares_and_maps(shared_cluster, disk, sparse_image):
    first_uri, second_uri = (host.get_uri(disk) for host in shared_cluster.hosts[:2])
    run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", sparse_image, first_uri)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", sparse_image, second_uri)
    entries = json.loads(run_command("qemu-img", "map", "--output=json", second_uri).stdout)
    assert [(entry["start"], entry["length"]) for entry in entries if not entry["zero"]] == [
        (0, MIB),
        (10 * MIB, 5 * MIB),
        (63 * MIB, MIB),
    ]


def test_qemu_img_keeps_a_qcow2_image_consistent(shared_cluster, sparse_image):
    disk = shared_cluster.create_disk(128 * MIB)
    first_uri, second_uri = (host.get_uri(disk) for host in shared_cluster.hosts[:2])
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", sparse_image, first_uri)
    run_command("qemu-img", "check", "-f", "qcow2", second_uri)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "qcow2", sparse_image, second_uri)


def test_qemu_io_patterns_are_visible_on_another_host(shared_cluster, disk):
    writes = ["write -P 1 0 32M", "write -f -P 2 4095 3", "write -z 1M 1M", "write -z -u 2M 1M"]
    run_qemu_io(shared_cluster.hosts[0], disk, *writes, "flush")
    reads = ["read -P 1 0 4095", "read -P 2 4095 3", "read -P 0 1M 2M", "read -P 1 3M 29M"]
    run_qemu_io(shared_cluster.hosts[1], disk, *reads)


def test_qemu_reports_an_unknown_export(host):
    assert "missing" in run_failing_command("qemu-img", "info", host.get_uri("missing"))


def test_fio_verifies_its_writes_on_another_host(shared_cluster, disk):
    job = ["fio", "--name=verify", "--ioengine=nbd", "--rw=randwrite", "--bsrange=512-64k"]
    job += ["--size=16M", "--iodepth=16", "--verify=crc32c", "--verify_state_save=0"]
    run_command(*job, f"--uri={shared_cluster.hosts[0].get_uri(disk)}", "--end_fsync=1")
    result = run_command(
        *job, f"--uri={shared_cluster.hosts[1].get_uri(disk)}", "--verify_only",
        "--output-format=json",
    )
    report = json.loads(result.stdout[result.stdout.index("{"):])["jobs"][0]
    assert report["error"] == 0 and report["read"]["io_bytes"] > 15 * MIB


def test_nbdcopy_round_trip_with_several_connections(shared_cluster, disk, sparse_image, tmp_path):
    copy = tmp_path / "copy.raw"
    options = ["--connections=4", "--threads=4"]
    run_command("nbdcopy", *options, "--flush", sparse_image, shared_cluster.hosts[0].get_uri(disk))
    run_command("nbdcopy", *options, shared_cluster.hosts[1].get_uri(disk), copy)
    assert_same_bytes(copy.read_bytes(), sparse_image.read_bytes())


def test_nbdinfo_lists_and_maps(host, disk):
    listing = json.loads(run_command("nbdinfo", "--list", "--json", host.get_uri("")).stdout)
    export = next(each for each in listing["exports"] if each["export-name"] == disk)
    assert export["export-size"] == 64 * MIB
    assert export["contexts"] == ["base:allocation"]
    run_qemu_io(host, disk, "write 3M 1")
    entries = json.loads(run_command("nbdinfo", "--map", "--json", host.get_uri(disk)).stdout)
    assert [(each["offset"], each["length"]) for each in entries if each["type"] == 0] == [
        (3 * MIB, MIB)
    ]
