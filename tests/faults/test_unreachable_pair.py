"""K1011: `wait` and the alerts cover every pair of a host."""

import nbd
import pytest

from clients import connect_handle
from harness import wait_until
from network import Network
from test_monitoring import fetch_metrics, get_values

BLOCK_SIZE = 4096


@pytest.fixture
def second_pair_links(unstarted_cluster):
    """Proxies for the links from host-0, whose home is pair 0, to the targets of pair 1."""
    links = [("host-0", "target-2"), ("host-0", "target-3")]
    network = Network(links, unstarted_cluster.config_path)
    yield network
    network.stop_proxies()


def test_wait_and_metrics_show_an_unreachable_pair(unstarted_cluster, second_pair_links):
    cluster = unstarted_cluster
    timeouts = ["lease_timeout=10s", "fence_timeout=60s", "target_timeout=60s"]
    settings = [*timeouts, "host-0:target_timeout=700ms", *second_pair_links.settings]
    cluster.start_cluster(host_count=1, pair_count=2, settings=settings)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    host = cluster.hosts[0]
    handle = connect_handle(host, "vm")
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    second_pair_links.cut_links(["host-0"], ["target-2", "target-3"])
    second_pair_links.reset_connections("host-0")
    handle.aio_pwrite(nbd.Buffer(BLOCK_SIZE), 0, flags=nbd.CMD_FLAG_FUA)
    wait_until(
        lambda: "pair 1: host-0 cannot reach" in cluster.try_cli("wait", "--timeout", "1s").stderr,
        "`wait` reports the cut",
    )
    wait_until(
        lambda: 0 in get_values(fetch_metrics(host), "fencevol_host_shard_reachable", 'pair="1"'),
        "the input of FencevolShardUnavailable shows the cut",
    )
