"""`disk import` takes raw images, and refuses every other format unless `--raw` is given."""

import random

import pytest

from clients import assert_same_bytes, open_disk
from harness import MIB, run_command

QEMU_FORMATS = ["qcow", "qcow2", "qed", "vdi", "vhdx", "vmdk", "vpc", "parallels"] + [
    "vpc -o subformat=fixed",
    "vmdk -o subformat=streamOptimized",
    "vmdk -o subformat=monolithicFlat",
]
# Each command creates the file `image` from the file `raw`.
CONTAINER_COMMANDS = [
    *(f"qemu-img convert -O {name} raw image" for name in QEMU_FORMATS),
    *(f"bsdtar --format {name} -cf image raw" for name in ["zip", "7zip", "v7", "newc", "xar"]),
    *(
        f"bsdtar --format raw --{name} -cf image raw"
        for name in ["gzip", "bzip2", "xz", "lzma", "lzip", "lz4", "zstd", "compress"]
    ),
    "echo '<Envelope/>' >vm.ovf && tar --format ustar -cf image vm.ovf raw",
    "bsdtar --format raw --bzip2 -cf image raw && truncate -s 4K image",
    "bsdtar --format zip -cf image raw && truncate -s 4K image",
    "bsdtar --format 7zip -cf image raw && truncate -s 4K image",
]
RAW_COMMANDS = [
    "cp raw image",
    "truncate -s 1M image",
    "printf x >image",
    "yes | head -c 64K >image",
    "mkdir files && bsdtar -acf files/raw.zip raw && /sbin/mkfs.ext4 -d files image 2M",
    "bsdtar --format iso9660 -cf image raw",
]


def create_image(directory, command):
    (directory / "raw").write_bytes(random.Random(1).randbytes(MIB // 4))
    run_command("env", "--chdir", directory, "sh", "-c", command)
    return directory / "image"


def assert_import_keeps_the_bytes(cluster, path, *options):
    name = path.parent.name
    cluster.run_cli("disk", "import", name, path, *options)
    with open_disk(cluster.hosts[1], name) as handle:
        assert_same_bytes(handle.pread(handle.get_size(), 0), path.read_bytes())
    cluster.run_cli("disk", "delete", name)


@pytest.mark.parametrize("command", CONTAINER_COMMANDS)
def test_container_is_imported_only_with_the_raw_flag(shared_cluster, tmp_path, command):
    path = create_image(tmp_path, command)
    assert "--raw" in shared_cluster.run_failing_cli("disk", "import", tmp_path.name, path)
    assert_import_keeps_the_bytes(shared_cluster, path, "--raw")


@pytest.mark.parametrize("command", RAW_COMMANDS)
def test_raw_image_needs_no_flag(shared_cluster, tmp_path, command):
    assert_import_keeps_the_bytes(shared_cluster, create_image(tmp_path, command))
