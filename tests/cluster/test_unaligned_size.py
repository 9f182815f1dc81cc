"""A disk whose size is no multiple of 512 bytes, which QEMU rounds up."""

import os

import nbd
import pytest

from clients import assert_same_bytes, open_disk
from harness import MIB, run_command

DISK_SIZE = MIB + 700
ROUNDED_SIZE = MIB + 1024


def test_qemu_copies_an_image_of_that_size(shared_cluster, host, tmp_path):
    disk = shared_cluster.create_disk(DISK_SIZE)
    image = tmp_path / "image.raw"
    image.write_bytes(os.urandom(DISK_SIZE))
    run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, host.get_uri(disk))
    with open_disk(host, disk) as handle:
        assert_same_bytes(handle.pread(DISK_SIZE, 0), image.read_bytes())


def test_only_zeros_fit_into_the_rest_of_the_last_sector(shared_cluster, host):
    with open_disk(host, shared_cluster.create_disk(DISK_SIZE)) as handle:
        handle.pwrite(b"\1" * 700 + bytes(324), MIB)
        for data in [b"\2" * 701 + bytes(323), bytes(1025), bytes(701)]:
            with pytest.raises(nbd.Error, match="No space left"):
                handle.pwrite(data, MIB)
        assert handle.pread(700, MIB) == b"\1" * 700
        handle.zero(512, ROUNDED_SIZE - 512)
        assert handle.pread(700, MIB) == b"\1" * 512 + bytes(188)
        handle.trim(1024, MIB)
        assert handle.pread(700, MIB) == bytes(700)
