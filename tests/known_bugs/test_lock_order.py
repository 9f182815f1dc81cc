"""Only the lock master's memory has the order of the waiters."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from known_bug import expect_bug, report_bug_if
from library import Disk

WAITER_COUNT = 6


@expect_bug("K1710")
def test_failover_keeps_the_order_of_the_waiters(unstarted_cluster):
    """The waiters alternate in pairs, so neither host order nor round robin restores the order."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=10s", "fence_timeout=60s"])
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    grant_order = []

    def record_grant(index):
        with Disk(cluster.hosts[index // 2 % 2], disk) as waiter:
            lock = waiter.acquire_lock(0, 1, timeout_ms=60000)
            grant_order.append(index)
            waiter.release_lock(lock)

    def wait_for_requests(count):
        def has_requests():
            output = cluster.try_cli("locks", "--json").stdout
            return len(json.loads(output).get("application_locks", [])) == count

        wait_until(has_requests, f"the master has {count} requests")

    with ThreadPoolExecutor(WAITER_COUNT) as executor, Disk(host, disk) as holder:
        lock = holder.acquire_lock(0, 1)
        waits = []
        for index in range(WAITER_COUNT):
            waits.append(executor.submit(record_grant, index))
            wait_for_requests(index + 2)
        # The last copy is never excluded, and a busy machine can have excluded the other one.
        primary_name = cluster.wait_for_health("redundant")["shards"][0]["primary"]
        primary = next(target for target in cluster.targets if target.name == primary_name)
        primary.kill_process()
        cluster.wait_for_exclusion(primary)
        wait_for_requests(WAITER_COUNT + 1)
        holder.release_lock(lock)
        for wait in waits:
            wait.result()
    report_bug_if(grant_order != sorted(grant_order), f"the grants had the order {grant_order}")
