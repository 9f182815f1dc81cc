"""Requests and commands wait for something that they do not need, and nothing ends the wait."""

import nbd

from clients import connect_handle
from harness import wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import is_timed_out, repeat_on_new_clusters


@expect_bug("K973")
def test_crash_of_an_idle_host_does_not_delay_a_drain():
    def run_attempt(cluster):
        cluster.start_cluster(settings=["target_timeout=60s"])
        host = cluster.hosts[1]
        host.kill_process()
        wait_until(lambda: not cluster.get_node_status(host)["has_lease"], "its lease has expired")
        is_blocked = is_timed_out(cluster, "target", "drain", "target-0", timeout="5s")
        report_bug_if(is_blocked, "the hand-over waits for idle_fence_timeout")

    repeat_on_new_clusters(run_attempt)


@expect_bug("K1233")
def test_disk_info_does_not_wait_for_a_crashed_writer():
    def run_attempt(cluster):
        cluster.start_cluster(settings=["target_timeout=60s"])
        host, disk = cluster.hosts[1], cluster.create_disk()
        handle = connect_handle(host, disk)
        handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
        host.kill_process()
        is_blocked = is_timed_out(cluster, "disk", "info", disk, timeout="5s")
        report_bug_if(is_blocked, "the command waits for idle_fence_timeout")

    repeat_on_new_clusters(run_attempt)
