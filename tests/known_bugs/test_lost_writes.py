"""Several faults together lose saved writes."""

import os
import re
import shutil
import signal
from unittest import mock

import nbd
import pytest

from clients import connect_handle, run_qemu_io
from harness import MIB, run_command, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from packet_filter import SERVER_NAMES
from shim import FaultShim
from store_files import get_store_path, write_bytes_at
from test_force import force_target
from test_old_disks import start_nodes

SEGMENT_SIZE = 64 * BLOCK_SIZE


@expect_bug("K23", is_deterministic=False)
@pytest.mark.parametrize("damaged_part", ["batch", "segment", "bit"])
def test_erased_last_header_is_noticed(unstarted_cluster, damaged_part):
    """The peer is blank, or after one flipped bit has an old disk that lacks only that batch."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, (target, peer), disk = cluster.hosts[0], cluster.targets, cluster.create_disk()
    handle, block = connect_handle(host, disk), b"\x5a" * BLOCK_SIZE
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    if damaged_part == "segment":
        # The last segment starts above the monitors' floor, which lags by up to 5 s.
        for _ in range(5):
            handle.pwrite(b"\x02" * (SEGMENT_SIZE // 4), MIB, nbd.CMD_FLAG_FUA)
    pids = [node.get_pid() for node in cluster.targets + cluster.monitors]
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    # The next batch, with the commit marks, would follow after 20 ms.
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.cut_power(cluster.nodes)

    path, peer_path = get_store_path(target), get_store_path(peer)
    store = path.read_bytes()
    header_offset = store.index(block) - BLOCK_SIZE
    if damaged_part == "bit":
        write_bytes_at(path, header_offset + 20, bytes([store[header_offset + 20] ^ 1]))
        peer_offset = peer_path.read_bytes().index(block) - BLOCK_SIZE
        write_bytes_at(peer_path, peer_offset, bytes(4 * BLOCK_SIZE))
    else:
        shutil.rmtree(peer.directory / "data")
        if damaged_part == "batch":
            write_bytes_at(path, header_offset, bytes(BLOCK_SIZE))
        else:
            segment_offset = store.index(block) // SEGMENT_SIZE * SEGMENT_SIZE
            write_bytes_at(path, segment_offset, bytes(2 * BLOCK_SIZE))
    start_nodes(cluster.nodes)
    if cluster.try_cli("wait", "--timeout", "15s").returncode == 0:
        read = ["qemu-io", "-f", "raw", "-c", "read -P 1 0 4k", host.get_uri(disk)]
        is_reverted = run_command(*read, check=False).returncode == 0
        report_bug_if(is_reverted, "a saved block reads as older data")


def get_health_details(cluster):
    return "\n".join(cluster.get_status()["health_details"])


def force_after_restore(cluster, target):
    """Restores the monitors' backup, and continues with `target` alone."""
    cluster.cut_power(cluster.nodes)
    for monitor in cluster.monitors:
        shutil.rmtree(monitor.directory / "data")
        shutil.copytree(monitor.directory / "backup", monitor.directory / "data")
    start_nodes([*cluster.monitors, target])
    wait_until(lambda: "to compare logs" in get_health_details(cluster), "the cold start waits")
    force_target(cluster, target)
    cluster.hosts[0].start_process()
    wait_until(lambda: cluster.get_node_status(cluster.hosts[0])["has_lease"], "the host serves")


@expect_bug("K32", is_deterministic=False)
def test_status_does_not_name_a_discarded_log_after_the_clock_was_set_back(unstarted_cluster):
    cluster = unstarted_cluster
    shim = FaultShim(cluster.scratch_directory / "faults", [*SERVER_NAMES, "host-0"])
    for name in SERVER_NAMES:
        shim.reset_undo_file(name)
    with mock.patch.dict(os.environ, shim.environment):
        cluster.start_cluster(host_count=1)
        disk = cluster.create_disk()
        cluster.cut_power(cluster.nodes)
        for monitor in cluster.monitors:
            shutil.copytree(monitor.directory / "data", monitor.directory / "backup")
        force_after_restore(cluster, cluster.targets[0])
        run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
        for monitor in cluster.monitors:
            shim.set_faults(monitor.name, wall_clock_offset_seconds=-3600)
        force_after_restore(cluster, cluster.targets[1])
        run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 4k")

        cluster.cut_power(cluster.nodes)
        start_nodes(cluster.monitors + cluster.targets)
    cluster.try_cli("wait", "--timeout", "6s")
    details = get_health_details(cluster)
    report_bug_if(re.search("state is old: target-0 has", details), details)
