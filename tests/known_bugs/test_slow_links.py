"""A slow link between the targets delays writes, or keeps a shard where it is."""

import time

import nbd

from clients import connect_handle
from harness import MIB, wait_until
from known_bug import expect_bug, report_bug_if, start_saved_write, wait_for_reply
from proxy import Conditions
from sole_copies import SLOW_LINK, create_sole_copies
from store_files import stop_second_target


@expect_bug("K58", is_deterministic=False)
def test_resync_that_cannot_follow_slows_no_write(unstarted_cluster, target_links):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*target_links.settings, "data_shard_count=1"])
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    stop_second_target(cluster)
    handle.pwrite(b"\x01" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
    target_links.set_conditions(SLOW_LINK)
    cluster.targets[1].start_process()
    joiner = cluster.targets[1]
    wait_until(lambda: cluster.get_node_status(joiner)["resync_copied_bytes"] > MIB, "it copies")
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        is_answered = wait_for_reply(handle, start_saved_write(handle, 0, MIB), timeout=0.8)
        report_bug_if(not is_answered, "a saved write waits for a target that is not in sync")
        time.sleep(0.3)


@expect_bug("K58", is_deterministic=False)
def test_fail_back_succeeds_on_an_overloaded_link(unstarted_cluster, target_links):
    cluster = unstarted_cluster
    settings = ["data_shard_count=1", "host.writeback_window=8M", "idle_fence_timeout=10min"]
    cluster.start_cluster(store_size="1G", settings=[*target_links.settings, *settings])
    host, idle_host = cluster.hosts
    handle = connect_handle(host, cluster.create_disk())

    def get_data_shard():
        return cluster.get_status()["shards"][1]

    stop_second_target(cluster)
    handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    idle_host.pause_process()  # No shard moves while a host has no lease.
    time.sleep(1.5)
    cluster.targets[1].start_process()
    wait_until(lambda: len(get_data_shard()["in_sync"]) == 2, "target-1 is in sync")
    target_links.set_conditions(Conditions(bytes_per_second=MIB * 3 // 2))
    cookie = start_saved_write(handle, 0, 32 * MIB)
    wait_for_reply(handle, cookie, timeout=1)
    idle_host.resume_process()
    wait_for_reply(handle, cookie, timeout=8)
    report_bug_if(get_data_shard()["primary"] != "target-1", "the shard has not moved back")


@expect_bug("K170", is_deterministic=False)
def test_new_blocks_are_written_while_each_target_has_a_sole_copy(unstarted_cluster, target_links):
    handle = create_sole_copies(unstarted_cluster, target_links, store_size="64M")
    is_answered = wait_for_reply(handle, start_saved_write(handle, 0, 8 * MIB), timeout=3)
    report_bug_if(not is_answered, "a write to a shard that is served waits, in an empty store")
