"""A failed node stalls clients for longer than it should."""

import os
import time
from unittest import mock

import nbd

from clients import connect_handle
from known_bug import expect_bug, report_bug_if, start_saved_write, wait_for_reply
from packet_filter import SERVER_NAMES, create_packet_filter, make_link_settings
from shim import FaultShim

# The longest documented delay, for one silent link, is 7 s.
MAX_STALL = 10


def connect_to_each_shard(cluster):
    """Returns a handle for each of 6 disks, whose data is on different shards."""
    handles = [connect_handle(cluster.hosts[0], cluster.create_disk()) for _ in range(6)]
    for handle in handles:
        handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    return handles


@expect_bug("K59", is_deterministic=False)
def test_target_that_large_packets_do_not_reach_is_replaced(unstarted_cluster):
    cluster = unstarted_cluster
    with create_packet_filter(mtu=9000) as packet_filter:
        cluster.start_cluster(settings=make_link_settings(["host-0", "host-1"], ["target-1"]))
        handles = connect_to_each_shard(cluster)
        with packet_filter.drop_packets(lambda packet: len(packet) > 1500):
            for handle, cookie in [(handle, start_saved_write(handle)) for handle in handles]:
                is_answered = wait_for_reply(handle, cookie, MAX_STALL)
                report_bug_if(not is_answered, f"a saved write waits after {MAX_STALL} s")


@expect_bug("K59", is_deterministic=False)
def test_very_slow_target_is_excluded_or_named(unstarted_cluster):
    cluster = unstarted_cluster
    shim = FaultShim(cluster.scratch_directory / "faults", [*SERVER_NAMES, "host-0"])
    for name in SERVER_NAMES:
        shim.reset_undo_file(name)
    with mock.patch.dict(os.environ, shim.environment):
        cluster.start_cluster(host_count=1)
    handle = connect_to_each_shard(cluster)[0]
    shim.set_faults("target-1", disk_delay_ms=200)
    deadline = time.monotonic() + MAX_STALL
    while time.monotonic() < deadline:
        handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    status = cluster.get_status()
    is_named = "target-1" in str(status["warnings"] + status["health_details"])
    report_bug_if(not is_named, "every saved write takes over 200 ms, and `status` shows no cause")
