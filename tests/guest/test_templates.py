"""The commands of docs/guide/templates.md in their order, with a VM that has two disks."""

import json

from backups import read_guide_script, run_guide_script
from guest import FileLoad, get_nbd_options
from harness import GIB, MIB
from image import TEST_PROGRAM_DIRECTORY, build_initramfs, create_sparse_file, run_system_program

DISKS = ["vm-1", "vm-2"]
MOUNT_COMMAND = "mkdir /data && mount -t ext4 /dev/vda /mnt && mount -t ext4 /dev/vdb /data"


def test_clones_of_a_template_are_snapshotted_and_rolled_back(cluster, guests, directory):
    host = cluster.hosts[2]
    initramfs = build_initramfs(directory / "initramfs", [TEST_PROGRAM_DIRECTORY / "file_load"])

    def run_guide_step(index):
        run_guide_script(cluster, read_guide_script("templates", index), directory)

    def start_vm():
        token = cluster.run_cli("attach", "--host", host.name, *DISKS).strip()
        options = []
        for name in DISKS:
            options += ["-blockdev", get_nbd_options(host, f"/{token}/{name}", name)]
            options += ["-device", f"virtio-blk-pci,drive={name}"]
        guest = guests.boot_guest(initramfs, options)
        guest.run_command(MOUNT_COMMAND)
        return guest, token

    image = create_sparse_file(directory / "debian-12.raw", 256 * MIB)
    run_system_program("mkfs.ext4", "-q", image)
    run_guide_step(0)
    guest, token = start_vm()
    assert int(guest.run_command("cat /sys/block/vda/size")) * 512 == 40 * GIB
    guest.run_command("echo old >/data/version && sync /data/version /data")
    load = FileLoad(guest, "/mnt/load")
    load.wait_for_progress(10)
    saved_count = load.get_file_count()
    run_guide_step(1)
    load.stop_process()
    guest.run_command("rm -r /mnt/load && echo new >/data/version && umount /mnt /data")
    guest.kill_process()
    cluster.run_cli("detach", "--host", host.name, token)

    run_guide_step(2)
    guest, _ = start_vm()
    run_guide_step(3)
    snapshots = json.loads(cluster.run_cli("snapshot", "list", "--json"))
    assert [snapshot["disk"] for snapshot in snapshots] == ["debian-12"]
    assert guest.run_command("cat /data/version") == "old"
    guest.run_command(f"file_load verify /mnt/load 0 {saved_count}")
