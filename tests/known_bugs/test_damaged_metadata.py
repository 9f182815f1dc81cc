"""One torn block costs intact data."""

import os
import signal

import nbd

from clients import QemuClient, connect_handle
from harness import wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path, stop_second_target
from test_force import force_target


def check_data_is_readable(host, disk, command):
    with QemuClient(host, disk, reconnect_delay=0) as client:
        report_bug_if(not client.run_request(command), f"`{command}` of intact data failed")


@expect_bug("K33")
def test_forced_copy_of_a_running_target_serves_a_torn_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, target, disk = cluster.hosts[0], cluster.targets[0], cluster.create_disk()
    stop_second_target(cluster)
    handle, block, pid = connect_handle(host, disk), os.urandom(BLOCK_SIZE), target.get_pid()
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    # The parity would restore a block of the last batch.
    handle.pwrite(b"\x02" * BLOCK_SIZE, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    os.kill(pid, signal.SIGSTOP)
    # The copy has the header of a batch, but has read its data block too early.
    torn_copy = get_store_path(target).read_bytes().replace(block, bytes(BLOCK_SIZE))
    target.resume_process()
    cluster.create_disk()
    cluster.cut_power([target])
    get_store_path(target).write_bytes(torn_copy)
    target.start_process()
    wait_until(lambda: "stale" in str(cluster.get_status()["health_details"]), "it is refused")
    force_target(cluster, target)
    check_data_is_readable(host, disk, "read 0 4k")
