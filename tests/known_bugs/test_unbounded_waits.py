"""Requests and commands wait for something that they do not need, and nothing ends the wait."""


from harness import wait_until
from known_bug import expect_bug, report_bug_if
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
