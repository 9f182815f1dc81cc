"""Live migration of VMs that have further block nodes above the NBD node."""

import pytest

from attachments import attach_export, attach_successor, hand_over_export
from clients import open_disk, run_qemu_io
from harness import MIB, run_command
from luks import create_luks_image
from test_second_starts import INCOMING, Vm

DEVICE = ["-machine", "pc", "-m", "32", "-device", "virtio-blk,drive=top,share-rw=on"]
SECRET = "secret,id=key,data=password"
LUKS_GRAPH = "driver=luks,key-secret=key,file=root"


def create_luks_disk(cluster, directory, payload_size):
    image = directory / "luks"
    create_luks_image(image, payload_size)
    disk = cluster.create_disk(size=2 * MIB + payload_size)
    with open_disk(cluster.hosts[0], disk) as handle:
        handle.pwrite(image.read_bytes()[:MIB], 0)
    return disk


def make_export_names(cluster, disk):
    """Returns those of a migration's source and destination."""
    export = attach_export(cluster.hosts[0], disk)
    return export, attach_successor(cluster.hosts[1], export)


def can_write_after_migration(cluster, disk, graph):
    """The source overwrites what the destination has read at its start."""
    options = ["-object", SECRET, "-blockdev", f"node-name=top,{graph}", *DEVICE]
    exports = make_export_names(cluster, disk)
    with Vm(cluster.hosts[0], exports[0], *options) as source:
        assert source.run_request("write -P 1 0 64k", "top")
        with Vm(cluster.hosts[1], exports[1], *options, *INCOMING) as destination:
            assert source.run_request("write -P 2 0 1M", "top")
            assert source.migrate_to(destination, cluster.scratch_directory / disk)
            hand_over_export(cluster.hosts[1], exports[1])
            assert destination.run_request("read -P 2 0 1M", "top")
            return destination.run_request("write 0 4k", "top")


def test_vm_with_a_copy_on_read_filter_migrates(shared_cluster, disk):
    assert can_write_after_migration(shared_cluster, disk, "driver=copy-on-read,file=root")


@pytest.mark.parametrize("driver", ["qcow2", "copy-on-read"])
def test_image_at_an_offset_migrates(
    shared_cluster, disk, tmp_path, driver
):
    """K479."""
    run_command("qemu-img", "create", "-f", "qcow2", tmp_path / "image", "32M")
    with open_disk(shared_cluster.hosts[0], disk) as handle:
        handle.pwrite((tmp_path / "image").read_bytes(), MIB)
    graph = f"driver={driver},file.driver=raw,file.offset={MIB},file.file=root"
    assert can_write_after_migration(shared_cluster, disk, graph)


def test_qcow2_inside_luks_migrates(shared_cluster, tmp_path):
    """K594."""
    disk, image = create_luks_disk(shared_cluster, tmp_path, 8 * MIB), tmp_path / "image"
    run_command("qemu-img", "create", "-f", "qcow2", image, "4M")
    server = f"file.server.type=unix,file.server.path={shared_cluster.hosts[0].socket_path}"
    target = f"driver=luks,key-secret=key,file.driver=nbd,file.export={disk},{server}"
    options = ["-n", "--object", SECRET, "-f", "raw", "--target-image-opts"]
    run_command("qemu-img", "convert", *options, image, target)
    graph = "driver=qcow2,file.driver=luks,file.key-secret=key,file.file=root"
    assert can_write_after_migration(shared_cluster, disk, graph)


def test_vm_with_a_probed_luks_image_migrates(shared_cluster, tmp_path):
    disk, hosts = create_luks_disk(shared_cluster, tmp_path, MIB), shared_cluster.hosts
    options = ["-object", SECRET, "-drive", "if=none,id=top,key-secret=key,file=json:"]
    options[-1] += '{"file":"root"}'
    exports = make_export_names(shared_cluster, disk)
    with Vm(hosts[0], exports[0], *options, *DEVICE) as source:
        with Vm(hosts[1], exports[1], *options, *DEVICE, *INCOMING) as destination:
            assert source.run_request("write -P 1 0 4k", "top")
            assert source.migrate_to(destination, shared_cluster.scratch_directory / disk)
            hand_over_export(hosts[1], exports[1])
            assert destination.run_request("write 0 4k", "top")


def test_destination_flushes_before_its_activation(shared_cluster):
    """K780: QEMU 11.1 sends this flush when a VM that is paused since its migration migrates again.

    With `late-block-activate`, it has not read the qcow2 header again by then.
    """
    cluster = shared_cluster
    disk = cluster.create_disk()
    exports = make_export_names(cluster, disk)
    with open_disk(cluster.hosts[1], exports[1]) as destination:
        destination.pread(4096, 0)
        run_qemu_io(cluster.hosts[0], exports[0], "write -f -P 1 0 4k")
        destination.flush()
        assert destination.pread(4096, 0) == b"\1" * 4096
