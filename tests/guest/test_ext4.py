"""A VM with ext4 on a single-writer disk: live migration, node restarts and fencing."""

import itertools
import signal

import pytest

from attachments import attach_export, attach_successor, get_token, hand_over_export, run_on_host
from backups import copy_through_pipe, run_manual_step
from guest import GUEST_TIMEOUT, FileLoad, get_disk_options
from harness import GIB, run_command, wait_until
from image import (
    TEST_PROGRAM_DIRECTORY,
    build_initramfs,
    create_sparse_file,
    download_image,
    find_program,
    run_system_program,
    upload_image,
)

DISK_SIZE = 1 * GIB
MOUNT_COMMAND = "mount -t ext4 -o discard,errors=remount-ro /dev/vda /mnt"


@pytest.fixture
def initramfs(directory):
    return build_initramfs(directory / "initramfs", [TEST_PROGRAM_DIRECTORY / "file_load"])


@pytest.fixture
def disk(cluster, directory):
    cluster.run_cli("disk", "create", "vm", "--size", DISK_SIZE)
    image = create_sparse_file(directory / "new.img", DISK_SIZE)
    run_system_program("mkfs.ext4", "-q", image)
    upload_image(image, cluster.hosts[0], "vm")
    return "vm"


@pytest.fixture(params=[0, 1], ids=["same_host", "other_host"])
def second_host(request, cluster):
    """The host of a VM's second start. Its first start is on cluster.hosts[0]."""
    return cluster.hosts[request.param]


@pytest.fixture
def unknown_hypervisor(guests, directory):
    """Renames QEMU, so that the hosts cannot tell a second start from a migration."""
    link = directory / "hypervisor"
    link.symlink_to(find_program(guests.program))
    guests.program = str(link)


def start_load(guest):
    guest.run_command(MOUNT_COMMAND)
    load = FileLoad(guest, "/mnt/load")
    load.wait_for_progress()
    return load


def check_file_system(cluster, disk):
    image = download_image(cluster.hosts[2], disk, cluster.scratch_directory / "final.img")
    run_system_program("e2fsck", "-f", "-n", image)
    cluster.run_cli("check")
    return image


def assert_cannot_write(guest):
    status, output = guest.try_command(
        "dd if=/dev/urandom of=/dev/vda bs=4096 count=16 oflag=direct conv=fsync"
    )
    assert status != 0 and "Input/output error" in output, output


def test_guest_survives_migrations_failovers_and_host_restarts(cluster, guests, initramfs, disk):
    # Every third migration stays on its host.
    hosts = itertools.cycle([*cluster.hosts[:2], cluster.hosts[1]])
    host = next(hosts)
    export = attach_export(host, disk)
    load = start_load(guests.boot_guest(initramfs, get_disk_options(host, export)))

    def migrate_guest():
        nonlocal host, export
        source, source_host, source_token = load.guest, host, get_token(export)
        host = next(hosts)
        export = attach_successor(host, export)
        options = [*get_disk_options(host, export), "-incoming", "defer"]
        load.guest = guests.start_guest(initramfs, options)
        source.migrate_to(load.guest)
        hand_over_export(host, export)
        source.kill_process()
        run_on_host(source_host, "detach", source_token)
        load.wait_for_progress()

    for target in cluster.targets:
        migrate_guest()
        migrate_guest()
        # Each target is the primary of half of the shards, or of all after the other's failure.
        target.kill_process()
        load.wait_for_progress()
        migrate_guest()
        target.start_process()
        migrate_guest()
        cluster.wait_for_state(target, "in_sync")
        host.restart_process()
        load.wait_for_progress()
        migrate_guest()

    load.stop_process()
    load.guest.run_command(f"umount /mnt && {MOUNT_COMMAND}")
    load.verify_files(load.guest)
    load.guest.run_command("umount /mnt")
    assert [guest.log_path.name for guest in guests.guests if "error" in guest.read_log()] == []
    run_on_host(host, "detach", get_token(export))
    check_file_system(cluster, disk)


def test_snapshot_of_a_running_guest_boots_as_a_clone(cluster, guests, initramfs, disk):
    options = get_disk_options(cluster.hosts[1], attach_export(cluster.hosts[1], disk))
    load = start_load(guests.boot_guest(initramfs, options))
    cluster.run_cli("snapshot", "create", f"{disk}@old")
    load.wait_for_progress()
    saved_count = load.get_file_count()
    cluster.run_cli("snapshot", "create", f"{disk}@new")
    cluster.run_cli("snapshot", "delete", f"{disk}@old")
    cluster.run_cli("disk", "clone", f"{disk}@new", "clone")
    clone = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[0], "clone"))
    clone.run_command(f"{MOUNT_COMMAND} && file_load verify /mnt/load 0 {saved_count}")
    clone.run_command("umount /mnt")
    check_file_system(cluster, "clone")
    clone.kill_process()
    cluster.run_cli("disk", "delete", "clone")
    cluster.run_cli("snapshot", "delete", f"{disk}@new")
    load.wait_for_progress()
    load.stop_process()
    load.guest.run_command(f"umount /mnt && {MOUNT_COMMAND}")
    load.verify_files(load.guest)
    load.guest.run_command("umount /mnt")
    check_file_system(cluster, disk)


def test_backups_of_a_running_guest_restore_its_files(cluster, guests, initramfs, disk, directory):
    options = get_disk_options(cluster.hosts[0], attach_export(cluster.hosts[0], disk))
    load = start_load(guests.boot_guest(initramfs, options))
    run_manual_step(cluster, disk, 0, directory)
    copy_through_pipe(cluster, f"{disk}@monday", "streamed")
    load.wait_for_progress()
    saved_count = load.get_file_count()
    # The manual's step deletes the base of the difference.
    run_manual_step(cluster, disk, 1, directory, keeps_snapshots=True)
    copy_through_pipe(cluster, f"{disk}@tuesday", "streamed", "--since", "monday")
    load.wait_for_progress()
    load.stop_process()
    cluster.run_cli("disk", "import", "restored", directory / "vm-1.raw")
    for name in ("restored", "streamed"):
        run_command("qemu-img", "compare", "-f", "raw", "-F", "raw",
                    *(cluster.hosts[1].get_uri(export) for export in (f"{disk}@tuesday", name)))
    guest = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[1], "restored"))
    guest.run_command(f"{MOUNT_COMMAND} && file_load verify /mnt/load 0 {saved_count}")
    guest.run_command("umount /mnt")
    check_file_system(cluster, "restored")


@pytest.mark.parametrize("has_token", [False, True])
def test_guest_restarts_elsewhere_after_its_host_is_fenced(
    cluster, guests, initramfs, disk, has_token
):
    """Only a guest with a token has unsaved writes in its host's cache."""
    old_host, new_host, third_host = cluster.hosts
    export = attach_export(old_host, disk) if has_token else disk
    old_guest = guests.boot_guest(initramfs, get_disk_options(old_host, export, reconnect_delay=1))
    load = start_load(old_guest)
    load.wait_for_progress(added_count=200)
    old_host.pause_process()
    old_guest.process.send_signal(signal.SIGSTOP)

    # Nothing fences the old host explicitly: the new guest's I/O waits for its locks.
    new_guest = guests.boot_guest(initramfs, get_disk_options(new_host, disk))
    new_guest.run_command(MOUNT_COMMAND)
    assert cluster.get_node_status(old_host)["state"] == "fenced"
    new_load = FileLoad(new_guest, "/mnt/new-load")
    new_load.wait_for_progress()
    new_load.stop_process()
    new_guest.run_command("umount /mnt")
    expected_image = check_file_system(cluster, disk)

    def has_been_refused():
        assert_cannot_write(old_guest)
        client = f"token {get_token(export)}" if has_token else f"process {old_guest.process.pid}"
        return f"{client} is stale" in old_host.read_log()

    old_guest.process.send_signal(signal.SIGCONT)
    old_host.resume_process()
    status, errors = load.wait_for_exit()
    assert status == 1 and "wrong content" not in errors, errors
    cluster.wait_for_state(old_host, "active")
    assert_cannot_write(old_guest)
    # The restart closes the connection, so QEMU reconnects.
    old_host.restart_process()
    wait_until(has_been_refused, "the old QEMU has reconnected", GUEST_TIMEOUT)
    assert_cannot_write(old_guest)
    run_command("qemu-img", "compare", "-f", "raw", expected_image, third_host.get_uri(disk))

    # The old guest's count includes any fsync that returned after it woke.
    new_guest.run_command(MOUNT_COMMAND)
    load.verify_files(new_guest)
    new_load.verify_files(new_guest)


def verify_files_after_restart(cluster, guests, initramfs, disk, load):
    file_count = load.get_file_count()
    load.guest.kill_process()
    guest = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[2], disk))
    guest.run_command(MOUNT_COMMAND)
    guest.run_command(f"file_load verify {load.directory} 0 {file_count} && umount /mnt")
    check_file_system(cluster, disk)


def test_second_start_fails(cluster, guests, initramfs, disk, second_host):
    source = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[0], disk))
    load, options = start_load(source), get_disk_options(second_host, disk)
    guests.assert_start_is_refused(initramfs, options)
    source.run_monitor_command("stop")
    guests.assert_start_is_refused(initramfs, options)
    source.run_monitor_command("cont")
    load.wait_for_progress()
    load.stop_process()
    source.run_command("mount -o remount,ro /mnt")
    guests.assert_start_is_refused(initramfs, options)
    source.run_command("mount -o remount,rw /mnt && touch /mnt/file && sync /mnt/file")
    verify_files_after_restart(cluster, guests, initramfs, disk, load)


@pytest.mark.usefixtures("unknown_hypervisor")
def test_guest_that_is_started_twice_loses_no_file(cluster, guests, initramfs, disk, second_host):
    old_host = cluster.hosts[0]
    old_guest = guests.boot_guest(initramfs, get_disk_options(old_host, disk))
    load = start_load(old_guest)
    new_guest = guests.boot_guest(initramfs, get_disk_options(second_host, disk))
    load.wait_for_progress()

    assert new_guest.try_command(MOUNT_COMMAND)[0] != 0
    assert_cannot_write(new_guest)
    load.wait_for_progress()
    load.stop_process()
    assert cluster.get_node_status(old_host)["state"] == "active"
    verify_files_after_restart(cluster, guests, initramfs, disk, load)


@pytest.mark.usefixtures("unknown_hypervisor")
def test_second_guest_with_outdated_metadata_cannot_write(
    cluster, guests, initramfs, disk, second_host
):
    load = start_load(guests.boot_guest(initramfs, get_disk_options(cluster.hosts[0], disk)))
    new_guest = guests.boot_guest(initramfs, get_disk_options(second_host, disk))
    # The open descriptor keeps the superblock, the bitmaps and the inodes in the page cache.
    new_guest.run_command("(sleep 3600 </dev/vda &); dd if=/dev/vda of=/dev/null bs=1M count=8")
    load.wait_for_progress()

    assert new_guest.try_command(MOUNT_COMMAND)[0] != 0
    assert_cannot_write(new_guest)
    load.wait_for_progress()
    load.stop_process()
    verify_files_after_restart(cluster, guests, initramfs, disk, load)


@pytest.mark.usefixtures("unknown_hypervisor")
def test_second_guest_takes_over_from_a_paused_one(cluster, guests, initramfs, disk, second_host):
    old_guest = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[0], disk))
    load = start_load(old_guest)
    old_guest.run_monitor_command("stop")
    export = attach_export(second_host, disk, "--force")
    new_guest = guests.boot_guest(initramfs, get_disk_options(second_host, export))
    new_guest.run_command(MOUNT_COMMAND)

    old_guest.run_monitor_command("cont")
    status, errors = load.wait_for_exit()
    assert status == 1 and "wrong content" not in errors, errors
    assert_cannot_write(old_guest)
    load.verify_files(new_guest)
    new_guest.run_command("umount /mnt")
    check_file_system(cluster, disk)
