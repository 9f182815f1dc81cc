"""Damaged blocks in the store of the only in-sync target."""

import os
import signal

import nbd
import pytest

from clients import connect_handle, open_disk, run_qemu_io
from harness import wait_until
from store_damage import abandon_resync_blocks, corrupt_blocks, is_superblock
from store_files import (
    assert_written_disk_is_intact,
    create_written_disk,
    erase_runtime_directory,
    find_block_offset,
    get_store_path,
    stop_second_target,
    wait_for_reason,
    write_bytes_at,
)

BLOCK_SIZE = 4096
BLOCK_COUNT = 16


def damage_blocks(target, offsets):
    for offset in offsets:
        write_bytes_at(get_store_path(target), offset, b"\xaa" * BLOCK_SIZE)


@pytest.mark.parametrize("fault", ["process_crash", "power_cut"])
def test_damaged_data_in_the_last_batch_is_an_error_for_those_blocks(cluster, fault):
    target = cluster.targets[0]
    disk = cluster.create_disk()
    stop_second_target(cluster)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(os.urandom(BLOCK_COUNT * BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
    running_nodes = [node for node in cluster.nodes if node.get_pid()]
    victims = running_nodes if fault == "power_cut" else [target]
    pid = target.get_pid()
    handle.pwrite(b"".join(blocks), 0, nbd.CMD_FLAG_FUA)
    # The next batch, with the commit marks, would follow after 20 ms.
    os.kill(pid, signal.SIGSTOP)
    for node in victims:
        node.pause_process()
    for node in victims:
        node.kill_process()
        if fault == "power_cut":
            erase_runtime_directory(cluster, node)

    store_path = get_store_path(target)
    damaged_blocks = blocks[5:7]  # The batch's parity would restore a single one.
    for block in damaged_blocks:
        write_bytes_at(store_path, store_path.read_bytes().index(block), bytes([block[0] ^ 1]))
    for node in cluster.nodes:
        if not node.get_pid():
            node.start_process()
    abandon_resync_blocks(cluster)
    cluster.reopen_cluster()
    with open_disk(cluster.hosts[1], disk) as reader:
        for index, block in enumerate(blocks):
            if block in damaged_blocks:
                with pytest.raises(nbd.Error, match="EIO"):
                    reader.pread(BLOCK_SIZE, index * BLOCK_SIZE)
            else:
                assert reader.pread(BLOCK_SIZE, index * BLOCK_SIZE) == block


def test_damaged_data_of_a_batch_that_waits_for_the_floor_needs_no_force(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=4s", "fence_timeout=5s"])
    target, store_path = cluster.targets[0], get_store_path(cluster.targets[0])
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    handle, block = connect_handle(cluster.hosts[0], disk), os.urandom(BLOCK_SIZE)
    handle.pwrite(os.urandom(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    for monitor in cluster.monitors[1:]:
        monitor.pause_process()
    state_path = cluster.monitors[0].directory / "data" / "monitor.state"

    def read_floors():
        state = state_path.read_bytes()
        return [state[end - BLOCK_SIZE:end] for end in (len(state) // 2, len(state))]

    floors = read_floors()
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0, flags=nbd.CMD_FLAG_FUA)
    wait_until(lambda: block in store_path.read_bytes(), "the store has the block")
    wait_until(lambda: read_floors() != floors, "monitor-0 has its position")
    target.kill_process()
    for monitor in cluster.monitors[1:]:
        monitor.resume_process()

    damage_blocks(target, [store_path.read_bytes().index(block)])
    target.start_process()
    run_qemu_io(cluster.hosts[1], disk, "read -P 7 4k 4k")


@pytest.mark.parametrize("damaged_count", [1, 2])
def test_damaged_batch_headers_need_force_only_if_they_are_consecutive(cluster, damaged_count):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 8M 16k")
    target.restart_process()  # Its checkpoint leaves the following writes in the log.
    patterns = [0x51, 0x52, 0x53, 0x54]
    writes = [f"write -f -P {pattern} {8192 + 4 * i}k 4k" for i, pattern in enumerate(patterns)]
    run_qemu_io(cluster.hosts[0], disk, *writes)
    target.kill_process()
    data_offset = find_block_offset(get_store_path(target), bytes([patterns[1]]) * BLOCK_SIZE)
    damage_blocks(target, [data_offset - BLOCK_SIZE, data_offset + BLOCK_SIZE][:damaged_count])
    target.start_process()
    peer.start_process()
    if damaged_count == 2:
        wait_for_reason(cluster, target, "is damaged")
        cluster.run_cli("force", target.name, "--accept-data-loss")
        patterns[1:] = [1, 1, 1]
    assert_written_disk_is_intact(cluster, disk)
    reads = [f"read -P {pattern} {8192 + 4 * i}k 4k" for i, pattern in enumerate(patterns)]
    run_qemu_io(cluster.hosts[1], disk, *reads)


def test_force_restores_the_superblocks_of_the_only_current_store(cluster):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    target.kill_process()
    damage_blocks(target, [0, BLOCK_SIZE])
    target.start_process()
    peer.start_process()
    wait_for_reason(cluster, target, "has lost both superblocks")
    cluster.run_cli("force", target.name, "--accept-data-loss")
    assert_written_disk_is_intact(cluster, disk)
    assert cluster.list_events("override") == []


def test_restored_superblock_has_the_shard_count_of_the_volume(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["data_shard_count=2"])
    target = cluster.targets[0]
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    target.kill_process()
    damage_blocks(target, [0, BLOCK_SIZE])
    # Both counts give one group.
    config = cluster.config_path.read_text()
    assert "data_shard_count = 2" in config
    cluster.config_path.write_text(config.replace("data_shard_count = 2", "data_shard_count = 1"))
    target.start_process()
    wait_for_reason(cluster, target, "has lost both superblocks")
    cluster.run_cli("force", target.name, "--accept-data-loss")
    run_qemu_io(cluster.hosts[1], disk, "read -P 7 0 8M")


def test_force_refuses_a_target_without_a_store(cluster):
    target, peer = cluster.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    target.kill_process()
    moved_path = get_store_path(target).rename(cluster.scratch_directory / "store")
    target.start_process()
    peer.start_process()
    wait_for_reason(cluster, target, "no usable store")
    assert "no store" in cluster.run_failing_cli("force", target.name, "--accept-data-loss")
    moved_path.rename(get_store_path(target))
    assert_written_disk_is_intact(cluster, disk)


def test_repair_ends_the_wait_for_damaged_metadata_with_two_required_copies(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["min_copies=2", "target.cache_size=0"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    host.stop_process()
    cluster.targets[1].kill_process()
    get_store_path(cluster.targets[1]).unlink()
    corrupt_blocks(cluster.targets[:1], is_superblock)
    cluster.targets[1].start_process()
    host.start_process()
    abandon_resync_blocks(cluster)
    cluster.run_cli("check", "--repair")
    run_qemu_io(host, disk, "read -P 1 0 4k")
