"""After a reboot, the cluster waits for the operator although enough nodes are intact."""

import os

import nbd

from clients import connect_handle, run_qemu_io
from harness import wait_until
from known_bug import BLOCK_SIZE, expect_bug, is_start_blocked, is_true_within, report_bug_if
from last_batch import advance_into_segments
from store_files import SEGMENT_SIZE, get_store_path, write_bytes_at
from test_rolling_upgrade import start_refused_node


@expect_bug("K970")
def test_bad_sector_of_a_torn_batch_does_not_stop_a_redundant_pair(scenario):
    scenario.start_cluster(settings=["target_timeout=60s"])
    cluster, (intact_target, target) = scenario.cluster, scenario.targets
    disk = cluster.create_disk()
    data, path = os.urandom(4 * BLOCK_SIZE), get_store_path(target)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
    cluster.hosts[0].restart_process()  # Its journal then has nothing left to write.
    handle = connect_handle(cluster.hosts[0], disk)
    advance_into_segments(handle, [target])
    old_content = path.read_bytes()
    scenario.stall_disks(intact_target)  # The next write is never committed.
    scenario.shim.set_faults(target.name, last_batch_tag=data[:8])
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0, flags=nbd.CMD_FLAG_FUA)
    wait_until(lambda: data[:BLOCK_SIZE] in path.read_bytes(), f"{target.name} has the write")
    scenario.kill_nodes(*scenario.hosts)
    scenario.cut_power(*scenario.monitors, *scenario.targets)
    offset = path.read_bytes().index(data[:BLOCK_SIZE])
    write_bytes_at(path, offset, old_content[offset:offset - offset % SEGMENT_SIZE + SEGMENT_SIZE])
    scenario.shim.set_faults(target.name, unreadable_offset=offset)
    scenario.start_nodes(*scenario.monitors, *scenario.targets)
    for host in scenario.hosts:
        start_refused_node(cluster, host)
    report_bug_if(is_start_blocked(cluster, "no usable store", timeout="5s"), "it stays closed")


@expect_bug("K1232")
def test_two_monitors_regain_their_quorum_after_a_reboot_of_one(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    cluster.cut_power(cluster.monitors[:2])
    wait_until(lambda: not cluster.get_status()["quorum"], "the quorum is lost")
    cluster.monitors[1].start_process()
    has_quorum = is_true_within(lambda: cluster.get_status()["quorum"], timeout=5)
    report_bug_if(not has_quorum, "the rebooted monitor waits for the dead one")
