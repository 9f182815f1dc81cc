"""Damaged blocks of metadata, or one torn block, cost intact data."""

import os
import signal

import nbd

import store_damage
from clients import QemuClient, connect_handle, run_qemu_io
from harness import GIB, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path, stop_second_target
from test_force import force_target, replace_current_target


def check_data_is_readable(host, disk, command):
    with QemuClient(host, disk, reconnect_delay=0) as client:
        report_bug_if(not client.run_request(command), f"`{command}` of intact data failed")


@expect_bug("K33", is_deterministic=True)
def test_repair_recovers_the_data_of_a_lost_map_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, volume_size="4G", settings=["target.cache_size=0"])
    host, disk = cluster.hosts[0], cluster.create_disk(GIB)
    run_qemu_io(host, disk, "write -P 1 700M 64k")
    host.stop_process()
    store_damage.corrupt_blocks(cluster.targets, store_damage.match_map_block(700))
    host.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check", "--repair")
    check_data_is_readable(host, disk, "read -P 1 700M 64k")


@expect_bug("K33", is_deterministic=True)
def test_rollback_keeps_the_data_of_a_damaged_stamp_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    host.restart_process()
    cluster.wait_for_health("redundant")
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    run_qemu_io(host, disk, "write -P 2 4k 4k")
    store_damage.corrupt_blocks(cluster.targets[1:], store_damage.is_stamp_block)
    replace_current_target(cluster)
    cluster.targets[0].start_process()
    cluster.run_cli("wait", "--timeout", "100s")
    cluster.run_cli("check", "--repair")
    check_data_is_readable(host, disk, "read -P 1 0 4k")


@expect_bug("K33", is_deterministic=False)
def test_forced_copy_of_a_running_target_serves_a_torn_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, target, disk = cluster.hosts[0], cluster.targets[0], cluster.create_disk()
    stop_second_target(cluster)
    handle, block, pid = connect_handle(host, disk), os.urandom(BLOCK_SIZE), target.get_pid()
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    os.kill(pid, signal.SIGSTOP)
    # The copy has the header of the last batch, but has read its data block too early.
    torn_copy = get_store_path(target).read_bytes().replace(block, bytes(BLOCK_SIZE))
    target.resume_process()
    cluster.create_disk()
    cluster.cut_power([target])
    get_store_path(target).write_bytes(torn_copy)
    target.start_process()
    wait_until(lambda: "stale" in str(cluster.get_status()["health_details"]), "it is refused")
    force_target(cluster, target)
    check_data_is_readable(host, disk, "read 0 4k")


@expect_bug("K24", is_deterministic=True)
def test_lost_records_of_a_recovery_do_not_repeat_it(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["target.cache_size=0"])
    host = cluster.hosts[0]
    stop_second_target(cluster)
    cluster.create_disk()
    replace_current_target(cluster)
    cluster.targets[0].start_process()
    cluster.run_cli("wait", "--timeout", "100s")
    volume_epoch, disk = cluster.get_status()["volume_epoch"], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4M")
    host.stop_process()

    def is_recovery_record(block):
        return store_damage.unpack_payload(block, "<Q", 8) == (volume_epoch,)

    for is_selected in (store_damage.is_superblock, is_recovery_record, store_damage.is_stamp_copy):
        store_damage.corrupt_blocks(cluster.targets, is_selected)
    host.start_process()
    cluster.run_cli("wait", "--timeout", "100s")
    cluster.run_cli("check", "--repair")
    check_data_is_readable(host, disk, "read -P 1 0 4M")
