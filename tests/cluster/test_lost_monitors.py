"""Recoveries after most monitors have lost their disks or their addresses."""

import itertools
import shutil
import time

import nbd
import pytest

from clients import connect_handle
from harness import wait_until
from network import Network
from test_old_disks import NEW_PATTERN, save_pattern, start_nodes, verify_pattern
from test_old_monitors import erase_monitor_disks, find_named_target


def force_monitors(cluster, monitors):
    for monitor in monitors:
        command = ["force", monitor.name, "--accept-data-loss"]
        wait_until(lambda: cluster.try_cli(*command).returncode == 0, f"{command} succeeds", 30)


def test_status_names_each_target_that_has_a_longer_log(unstarted_cluster):
    cluster, names = unstarted_cluster, ["target-0", "target-1"]
    network = Network(list(itertools.permutations(names)), cluster.config_path)
    try:
        cluster.start_cluster(host_count=1, settings=[*network.settings, "target_timeout=20s"])
        disks = [cluster.create_disk() for _ in range(6)]
        handles = [connect_handle(cluster.hosts[0], disk) for disk in disks]
        for handle in handles:
            handle.pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
        network.cut_links(names, names)
        data = nbd.Buffer.from_bytearray(bytearray(b"new"))
        for handle in handles:
            handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA)

        def has_each_target_uncommitted_records():
            return all(target["uncommitted_bytes"] for target in cluster.get_status()["targets"])

        wait_until(has_each_target_uncommitted_records, "each target is ahead on some shard", 15)
        time.sleep(0.5)  # Those records become durable.
        cluster.cut_power(cluster.nodes)
        network.heal_links()
        erase_monitor_disks(cluster)
        start_nodes(cluster.monitors + cluster.targets)
        force_monitors(cluster, cluster.monitors[:2])

        first = find_named_target(cluster)
        result = cluster.try_cli("force", first, "--accept-data-loss")
        assert "were left out" in result.stderr
        assert 0 < result.stdout.count("is the primary") < len(cluster.get_status()["shards"])
        assert "force the peer" in cluster.run_failing_cli("force", first, "--accept-data-loss")
        second = find_named_target(cluster)
        assert second != first
        assert "is stale" in cluster.run_cli("force", second, "--accept-data-loss")
        cluster.reopen_cluster()
        cluster.run_cli("check")
    finally:
        network.stop_proxies()


@pytest.mark.parametrize("are_replaced", [True, False])
def test_most_monitors_return_at_new_addresses(cluster, are_replaced):
    disk = cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power(cluster.monitors)
    for monitor in cluster.monitors[1:] if are_replaced else cluster.monitors:
        address = cluster.read_node_config(monitor)["address"]
        cluster.replace_config_text(address, cluster.make_unused_address(monitor))
        if are_replaced:
            shutil.rmtree(monitor.directory / "data")
    start_nodes(cluster.monitors)
    if are_replaced:

        def has_every_report():
            reasons = [monitor["waiting_reason"] for monitor in cluster.get_status()["monitors"]]
            return all("no majority" in reason for reason in reasons)

        wait_until(has_every_report, "the monitors have heard each other", 30)
        force_monitors(cluster, cluster.monitors[:2])
    cluster.run_cli("wait", "--timeout", "30s")
    assert "changes applied: 0" in cluster.run_cli("config", "apply")
    verify_pattern(cluster, disk, NEW_PATTERN)
