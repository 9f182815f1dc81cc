"""The outage of one pair reaches the others, or no report shows it."""

import concurrent.futures
import shutil

import nbd
import pytest

from clients import connect_handle
from harness import wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if, start_saved_write
from network import Network
from slow_clusters import LONG_TIMEOUTS, is_timed_out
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


@pytest.fixture
def second_pair_links(unstarted_cluster):
    """Proxies for the links from host-0, whose home is pair 0, to the targets of pair 1."""
    links = [("host-0", "target-2"), ("host-0", "target-3")]
    network = Network(links, unstarted_cluster.config_path)
    yield network
    network.stop_proxies()


@expect_bug("K1011")
def test_wait_fails_while_a_host_cannot_reach_a_pair(unstarted_cluster, second_pair_links):
    cluster = unstarted_cluster
    settings = [*LONG_TIMEOUTS, "host-0:target_timeout=700ms", *second_pair_links.settings]
    cluster.start_cluster(host_count=1, pair_count=2, settings=settings)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    handle = connect_handle(cluster.hosts[0], "vm")
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    second_pair_links.cut_links(["host-0"], ["target-2", "target-3"])
    second_pair_links.reset_connections("host-0")
    start_saved_write(handle)
    wait_until(
        lambda: "cannot reach" in str(cluster.get_status()["health_details"]),
        "status reports the cut",
    )
    result = cluster.try_cli("wait", "--timeout", "30s")
    report_bug_if(result.returncode == 0, "`wait` succeeds while the write hangs")
