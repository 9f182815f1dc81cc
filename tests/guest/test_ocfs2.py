"""Two VMs on different hosts mount one disk with OCFS2."""

import socket

from attachments import attach_export
from guest import FileLoad, get_disk_options
from harness import MIB
from image import (
    TEST_PROGRAM_DIRECTORY,
    build_initramfs,
    create_sparse_file,
    download_image,
    find_program,
    run_system_program,
    upload_image,
)

DISK_SIZE = 512 * MIB
CLUSTER_DIRECTORY = "/sys/kernel/config/cluster/test"


def get_guest_address(index):
    return f"192.168.0.{index + 1}"


def join_ocfs2_cluster(guest, index):
    """Configures the kernel's cluster stack, with timeouts that a busy machine does not reach."""
    guest.run_command("modprobe -a virtio_net ocfs2 ocfs2_stack_o2cb")
    guest.run_command(f"ip address add {get_guest_address(index)}/24 dev eth0; ip link set eth0 up")
    guest.run_command(f"mount -t configfs none /sys/kernel/config && mkdir {CLUSTER_DIRECTORY}")
    guest.run_command(
        f"cd {CLUSTER_DIRECTORY} && echo 120000 >idle_timeout_ms"
        " && echo 61 >heartbeat/dead_threshold && echo o2cb >/sys/fs/ocfs2/cluster_stack"
    )
    for node_index in range(2):
        node_directory = f"{CLUSTER_DIRECTORY}/node/guest{node_index}"
        guest.run_command(
            f"mkdir {node_directory} && cd {node_directory} && echo 7777 >ipv4_port"
            f" && echo {get_guest_address(node_index)} >ipv4_address && echo {node_index} >num"
            f" && echo {int(node_index == index)} >local"
        )
    guest.run_command("mkdir -p /etc && touch /etc/mtab && mount.ocfs2 /dev/vda /mnt")


def boot_connected_guests(cluster, guests, initramfs, disk):
    """Returns two guests whose only network is a socket pair between them."""
    for index, (host, link) in enumerate(zip(cluster.hosts, socket.socketpair())):
        with link:
            options = get_disk_options(host, attach_export(host, disk))
            options += ["-netdev", f"socket,id=link,fd={link.fileno()}", "-device"]
            options += [f"virtio-net-pci,netdev=link,romfile=,mac=52:54:00:00:00:0{index}"]
            guests.start_guest(initramfs, options, descriptors=[link.fileno()])
    for guest in guests.guests:
        guest.wait_for_boot()
    return guests.guests


def test_two_guests_share_an_ocfs2_file_system(cluster, guests, directory):
    programs = [find_program("mount.ocfs2"), find_program("ocfs2_hb_ctl")]
    programs.append(TEST_PROGRAM_DIRECTORY / "file_load")
    initramfs = build_initramfs(directory / "initramfs", programs)
    disk = cluster.create_disk(DISK_SIZE, is_shared=True)
    image = create_sparse_file(directory / "new.img", DISK_SIZE)
    options = ["--quiet", "--force", "--block-size", "4K", "--node-slots", "2", "-J", "size=8M"]
    run_system_program("mkfs.ocfs2", *options, image)
    upload_image(image, cluster.hosts[2], disk)

    first, second = boot_connected_guests(cluster, guests, initramfs, disk)
    join_ocfs2_cluster(first, 0)
    join_ocfs2_cluster(second, 1)
    loads = {second: FileLoad(first, "/mnt/first"), first: FileLoad(second, "/mnt/second")}
    expected_lines = []
    for round_index in range(3):
        for reader, load in loads.items():
            load.wait_for_progress(added_count=20)
            load.verify_files(reader, newest_count=5)
            # Both guests append to one block, without fsync.
            expected_lines.append(f"{load.directory} {round_index}")
            load.guest.run_command(f"echo {expected_lines[-1]} >>/mnt/shared")
            assert reader.run_command("cat /mnt/shared").splitlines() == expected_lines
    for load in loads.values():
        load.stop_process()
    for reader, load in loads.items():
        load.verify_files(reader)
    for guest in (first, second):
        guest.run_command("umount /mnt")
        assert "ERROR" not in guest.read_log()

    image = download_image(cluster.hosts[2], disk, directory / "final.img")
    # With -n, fsck.ocfs2 prints a question for each inconsistency, and can still exit with 0.
    report = run_system_program("fsck.ocfs2", "-f", "-n", image)
    assert "All passes succeeded" in report and "?" not in report, report
    cluster.run_cli("check")
