"""The outage of one pair reaches the others."""

import concurrent.futures
import shutil

from known_bug import expect_bug, report_bug_if
from slow_clusters import is_timed_out
from test_pairs import get_targets


@expect_bug("K969")
def test_disk_is_created_after_a_cold_start_without_an_emptied_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    cluster.run_cli("pair", "remove", 1, "--to", 0)
    nodes = [*cluster.monitors, *get_targets(cluster, 0), *cluster.hosts]
    for node in [*nodes, *get_targets(cluster, 1)]:
        node.kill_process()
        shutil.rmtree(cluster.get_runtime_directory(node))
    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(lambda node: node.start_process(), nodes))
    is_blocked = is_timed_out(
        cluster, "disk", "create", "vm", "--size", "1M", "--pair", 0, timeout="15s"
    )
    report_bug_if(is_blocked, "the creation waits for the empty pair")
