"""What a migration's destination reads at its start does not prevent its takeover."""

import pytest

from attachments import attach_export, attach_successor, hand_over_export
from guest import get_nbd_options
from harness import MIB, run_command
from image import build_initramfs, upload_image
from luks import create_luks_image

SECRET = ["--object", "secret,id=secret,data=password"]
DESTINATION_COMMAND = (
    "dd if=/dev/vda of=/tmp/actual bs=4096 count=256 iflag=direct && cmp /tmp/actual /tmp/expected"
    " && dd if=/dev/urandom of=/dev/vda bs=4096 count=1 oflag=direct conv=fsync"
)


def get_key_option(image_format):
    return ",key-secret=secret" if image_format == "luks" else ""


def create_image_disk(cluster, disk, image_format):
    image = cluster.scratch_directory / "image"
    if image_format == "luks":
        create_luks_image(image, 32 * MIB)
    else:
        run_command("qemu-img", "create", "-f", image_format, image, "32M")
    cluster.run_cli("disk", "create", disk, "--size", "64M")
    upload_image(image, cluster.hosts[0], disk)


def get_format_options(host, export, image_format):
    key_option = get_key_option(image_format)
    # fmt: off
    return [
        *SECRET, "-blockdev", get_nbd_options(host, export, "storage"),
        "-blockdev", f"driver={image_format},node-name=root,file=storage{key_option}",
        "-device", "virtio-blk-pci,drive=root",
    ]
    # fmt: on


@pytest.mark.parametrize("image_format", ["raw", "qcow2", "luks"])
@pytest.mark.parametrize("destination_index", [0, 1], ids=["same_host", "other_host"])
def test_source_writes_after_the_destination_has_started(
    cluster, guests, directory, image_format, destination_index
):
    create_image_disk(cluster, "vm", image_format)
    old_host, new_host = cluster.hosts[0], cluster.hosts[destination_index]
    initramfs = build_initramfs(directory / "initramfs", [])
    old_export = attach_export(old_host, "vm")
    source = guests.boot_guest(initramfs, get_format_options(old_host, old_export, image_format))
    new_export = attach_successor(new_host, old_export)
    options = [*get_format_options(new_host, new_export, image_format), "-incoming", "defer"]
    destination = guests.start_guest(initramfs, options)
    source.run_command(
        "dd if=/dev/urandom of=/dev/vda count=1024 conv=fsync"
        " && dd if=/dev/vda of=/tmp/expected bs=4096 count=256"
    )
    guests.assert_start_is_refused(initramfs, get_format_options(new_host, "vm", image_format))
    source.migrate_to(destination)
    hand_over_export(new_host, new_export)
    source.kill_process()
    destination.run_command(DESTINATION_COMMAND)
