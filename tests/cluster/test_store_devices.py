"""A target writes only to its own store or a blank device, waits for a late one, and reserves its
space."""

import filecmp
import os
import re
import shutil
import struct
import subprocess

import pytest

from harness import MIB, run_command
from loop_device import attach_loop_device, resize_loop_device
from store_damage import read_decoded_store
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    erase_runtime_directory,
    get_store_path,
    mount_image,
    start_refusing_target,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)


def write_raid_superblock(path):
    """Linux RAID metadata of version 0.90 is in the last 64 KiB of a member."""
    size = path.stat().st_size - 65536
    write_bytes_at(path, size, struct.pack("<9I", 0xA92B4EFC, 0, 90, 0, 0, 1, 0, 1, size // 1024))


def run_with_input(text, *arguments):
    subprocess.run(arguments, input=text, text=True, check=True, capture_output=True)


# By the text that the refusal must contain.
FOREIGN_CONTENTS = {
    "ext4": lambda path: run_command("mkfs.ext4", "-q", path),
    "swap": lambda path: run_command("mkswap", path),
    "gpt": lambda path: run_with_input("label: gpt\n,\n", "sfdisk", path),
    "dos": lambda path: run_with_input("label: dos\n,\n", "sfdisk", path),
    "crypto_LUKS": lambda path: run_with_input(
        "key", "cryptsetup", "luksFormat", "--pbkdf=pbkdf2", "--pbkdf-force-iterations=1000", path
    ),
    "linux_raid_member": write_raid_superblock,
    "unknown data at offset 0": lambda path: write_bytes_at(path, 0, b"data" * 4096),
    "unknown data at offset 30000000": lambda path: write_bytes_at(path, 30_000_000, b"data"),
}


def assert_content_is_refused(cluster, target, expected_text):
    path, copy = get_store_path(target), cluster.scratch_directory / "copy"
    run_command("cp", path, copy)
    assert expected_text in start_refusing_target(cluster, target)
    # While a monitor or a target answers, `format` is refused before it examines the store.
    other_nodes = [*cluster.monitors, cluster.targets[0]]
    for node in other_nodes:
        node.kill_process()
    assert expected_text in cluster.run_failing_cli("format", target.name)
    for node in other_nodes:
        node.start_process()
    cluster.run_failing_cli("target", "grow", target.name)
    assert filecmp.cmp(path, copy, shallow=False), expected_text


def test_target_leaves_foreign_content_unchanged(cluster):
    target = cluster.targets[1]
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    for expected_text, write_content in FOREIGN_CONTENTS.items():
        write_content(create_sparse_file(get_store_path(target), 64 * MIB))
        assert_content_is_refused(cluster, target, expected_text)
    create_sparse_file(get_store_path(target), 64 * MIB)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_former_store_with_an_intact_superblock_and_a_new_signature_is_refused(cluster):
    target = cluster.targets[1]
    stop_second_target(cluster)
    store = get_store_path(target).read_bytes()
    for expected_text in ("swap", "dos", "linux_raid_member"):
        # The partial segment at the end is not part of the store.
        get_store_path(target).write_bytes(store + bytes(65536))
        FOREIGN_CONTENTS[expected_text](get_store_path(target))
        assert_content_is_refused(cluster, target, expected_text)


def test_truncated_store_of_the_peer_is_refused(cluster):
    stop_second_target(cluster)
    paths = [get_store_path(target) for target in cluster.targets]
    paths[1].write_bytes(paths[0].read_bytes()[:32 * MIB])
    assert_content_is_refused(cluster, cluster.targets[1], "belongs to target 0")


def test_signature_in_a_segment_is_a_tenants_data(cluster):
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    path = get_store_path(cluster.targets[1])
    write_raid_superblock(path)
    assert "linux_raid_member" in run_command("wipefs", path).stdout
    cluster.targets[1].start_process()
    assert_written_disk_is_intact(cluster, disk)


def test_signature_in_a_segment_does_not_prevent_the_salvage_of_the_superblocks(unstarted_cluster):
    cluster = unstarted_cluster
    # A file without unwritten extents is used from its start, so the signature replaces no data.
    path = cluster.scratch_directory / "store"
    with path.open("wb") as file:
        file.write(bytes(64 * MIB))
        os.fsync(file)
    cluster.start_cluster(settings=[f"target-0:store_path={path}"])
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    target.kill_process()
    assert not any(path.read_bytes()[-65536:])
    write_raid_superblock(path)
    write_bytes_at(path, 0, bytes(8192))
    assert "linux_raid_member" in run_command("wipefs", path).stdout
    target.start_process()
    peer.start_process()
    wait_for_reason(cluster, target, "has lost both superblocks")
    cluster.run_cli("force", target.name, "--accept-data-loss")
    assert_written_disk_is_intact(cluster, disk)


def test_growth_refuses_a_signature_in_the_added_space(unstarted_cluster):
    cluster = unstarted_cluster
    image = create_sparse_file(cluster.scratch_directory / "image", 64 * MIB)
    with attach_loop_device(image) as device:
        cluster.start_cluster(settings=[f"target-1:store_path={device}"])
        cluster.kill_nodes()
        resize_loop_device(device, image, 128 * MIB)
        write_raid_superblock(image)
        assert "linux_raid_member" in cluster.run_failing_cli("target", "grow", "target-1")


def test_targets_wait_for_devices_that_appear_late(unstarted_cluster):
    cluster = unstarted_cluster
    links = [cluster.scratch_directory / f"link-{index}" for index in range(2)]
    images = [create_sparse_file(link.with_suffix(".image"), 64 * MIB) for link in links]
    for link, image in zip(links, images):
        link.symlink_to(image)
    cluster.start_cluster(settings=[f"target-{i}:store_path={links[i]}" for i in range(2)])
    disk = create_written_disk(cluster)
    for target in cluster.targets:
        target.pause_process()
    for target, link in zip(cluster.targets, links):
        target.kill_process()
        erase_runtime_directory(cluster, target)
        link.unlink()
    for target, link in zip(cluster.targets, links):
        target.start_process()
        wait_for_reason(cluster, target, "no usable store")
    status = cluster.run_cli("status")
    assert "stale" not in status and "attach or mount it" in status

    # A rebooted target cannot know whether the late device has a newer log.
    links[0].symlink_to(images[0])
    wait_for_reason(cluster, cluster.targets[0], "waiting for target-1")
    links[1].symlink_to(images[1])
    assert_written_disk_is_intact(cluster, disk)
    assert cluster.list_events("store_replaced") == []


def test_missing_store_outside_the_data_directory_is_created_only_on_request(unstarted_cluster):
    cluster = unstarted_cluster
    path = cluster.scratch_directory / "store"
    cluster.start_cluster(settings=[f"target-1:store_path={path}"])
    stop_second_target(cluster)
    path.unlink()
    cluster.targets[1].start_process()
    wait_for_reason(cluster, cluster.targets[1], f"{path} does not exist")
    disk = create_written_disk(cluster)
    path.touch(exist_ok=False)
    assert_written_disk_is_intact(cluster, disk)
    assert path.stat().st_size == 64 * MIB


def test_target_waits_for_its_data_directory_to_be_mounted(cluster):
    target = cluster.targets[1]
    directory = get_store_path(target).parent
    stop_second_target(cluster)
    image = create_sparse_file(cluster.scratch_directory / "image", 128 * MIB)
    run_command("mkfs.ext4", "-q", "-d", directory, image)
    get_store_path(target).unlink()
    with mount_image(cluster, image, directory):
        target.start_process()
        cluster.run_cli("wait")
    target.start_process()
    wait_for_reason(cluster, target, f"{directory} is not mounted")
    disk = create_written_disk(cluster)
    assert os.listdir(directory) == []
    with mount_image(cluster, image, directory):
        assert_written_disk_is_intact(cluster, disk)
        assert cluster.list_events("store_replaced") == []


def test_sparse_copy_of_a_store_is_allocated_or_waits_for_space(cluster):
    target = cluster.targets[1]
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    path = get_store_path(target)
    # Release 0.2.0 has zeros in its unused space.
    path.write_bytes(read_decoded_store(path))
    copy = shutil.move(path, cluster.scratch_directory)
    image = create_sparse_file(cluster.scratch_directory / "image", 128 * MIB)
    run_command("mkfs.ext4", "-q", image)
    with mount_image(cluster, image, path.parent):
        run_command("cp", "--sparse=always", copy, path)
        run_command("fallocate", "--length", 80 * MIB, path.with_name("filler"))
        target.start_process()
        wait_for_reason(cluster, target, "not enough space")
        path.with_name("filler").unlink()
        assert_written_disk_is_intact(cluster, disk)
        assert path.stat().st_blocks * 512 >= 64 * MIB


def test_store_grows_behind_a_link_on_a_small_file_system(cluster):
    target = cluster.targets[1]
    stop_second_target(cluster)
    image = create_sparse_file(cluster.scratch_directory / "image", 16 * MIB)
    run_command("mkfs.ext4", "-q", image)
    link = cluster.scratch_directory / "mount" / "link"
    with mount_image(cluster, image, link.parent):
        link.symlink_to(get_store_path(target))
        name = f'name = "{target.name}"'
        cluster.replace_config_text(name, f'{name}\nstore_path = "{link}"')
        cluster.replace_config_text('store_size = "64M"', 'store_size = "128M"')
        cluster.run_cli("target", "grow", target.name)
        assert get_store_path(target).stat().st_size == 128 * MIB


def has_shared_extents(path):
    return re.search(r"\bshared\b", run_command("filefrag", "-sv", path).stdout) is not None


@pytest.fixture
def mounted_store(unstarted_cluster, request):
    """The store of target-1 in a running cluster. The parameter is its file system."""
    directory = unstarted_cluster.scratch_directory / "mount"
    image = create_sparse_file(directory.with_name("image"), 400 * MIB)
    run_command(f"mkfs.{request.param}", "-q", image)
    with mount_image(unstarted_cluster, image, directory):
        unstarted_cluster.start_cluster(settings=[f"target-1:store_path={directory}/store"])
        yield directory / "store"


@pytest.mark.parametrize("mounted_store", ["xfs", "btrfs"], indirect=True)
def test_store_with_a_reflink_copy_or_snapshot_is_unshared(unstarted_cluster, mounted_store):
    cluster, directory = unstarted_cluster, mounted_store.parent
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    if "btrfs" in run_command("stat", "--file-system", "--format=%T", directory).stdout:
        run_command("btrfs", "subvolume", "snapshot", directory, directory / "snapshot")
    else:
        run_command("cp", "--reflink=always", mounted_store, directory / "copy")
    assert has_shared_extents(mounted_store)
    cluster.targets[1].start_process()
    assert_written_disk_is_intact(cluster, disk)
    assert not has_shared_extents(mounted_store)


# K1008.
@pytest.mark.parametrize("mounted_store", ["xfs"], indirect=True)
def test_store_opens_and_grows_if_only_the_missing_space_is_free(unstarted_cluster, mounted_store):
    cluster, directory = unstarted_cluster, mounted_store.parent
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    filler_size = shutil.disk_usage(directory).free - 24 * MIB
    run_command("fallocate", "--length", filler_size, directory / "filler")
    run_command("fallocate", "--dig-holes", "--offset", 56 * MIB, mounted_store)
    cluster.replace_config_text('store_size = "64M"', 'store_size = "80M"')
    cluster.run_cli("target", "grow", "target-1")
    cluster.targets[1].start_process()
    assert_written_disk_is_intact(cluster, disk)
    assert mounted_store.stat().st_blocks * 512 >= 80 * MIB


@pytest.mark.parametrize("mounted_store", ["btrfs"], indirect=True)
def test_copy_on_write_store_is_refused_until_it_is_converted(unstarted_cluster, mounted_store):
    def replace_with_copy():
        run_command("cp", "--reflink=never", mounted_store, mounted_store.with_name("copy"))
        mounted_store.with_name("copy").rename(mounted_store)

    cluster = unstarted_cluster
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    replace_with_copy()
    assert "chattr +C" in start_refusing_target(cluster, cluster.targets[1])
    run_command("chattr", "+C", mounted_store.parent)
    replace_with_copy()
    cluster.targets[1].start_process()
    assert_written_disk_is_intact(cluster, disk)
    assert cluster.list_events("store_replaced") == []
