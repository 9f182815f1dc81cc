"""After `pair retire`, the cluster works without the targets of that pair."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from attachments import attach_export, open_refused_export
from clients import open_disk, run_qemu_io
from harness import MIB, wait_until
from test_added_monitors import count_monitors
from test_old_disks import copy_disks, exchange_disks, start_nodes
from test_pairs import get_targets
from verifying_load import run_load


@pytest.fixture
def cluster(unstarted_cluster):
    """Disk vm is in pair 1, which is the home pair of some of the four hosts."""
    unstarted_cluster.start_cluster(host_count=4, pair_count=2)
    unstarted_cluster.run_cli("disk", "create", "vm", "--size", MIB, "--pair", 1)
    run_qemu_io(unstarted_cluster.hosts[0], "vm", "write -P 7 0 4k")
    return unstarted_cluster


def retire_second_pair(cluster):
    """Returns the other nodes."""
    cluster.run_cli("pair", "remove", 1)
    cluster.run_cli("pair", "retire", 1)
    targets = get_targets(cluster, 1)
    for target in targets:
        target.stop_process()
        shutil.rmtree(target.directory / "data")
    return [node for node in cluster.nodes if node.name not in [target.name for target in targets]]


def check_service(cluster):
    cluster.run_cli("wait")
    wait_until(lambda: not cluster.get_status()["health_details"], "status reports no problem")
    status = cluster.get_status()
    assert (status["health"], status["warnings"]) == ("redundant", [])
    assert [pair["is_retired"] for pair in status["pairs"]] == [False, True]
    disk = cluster.create_disk()
    assert disk in cluster.run_cli("disk", "list")
    for host in cluster.hosts:
        run_qemu_io(host, "vm", "read -P 7 0 4k")
        assert "does not exist" in open_refused_export(host, "missing")


def test_clients_and_commands_need_no_retired_target(cluster):
    with run_load(cluster):
        retire_second_pair(cluster)
        check_service(cluster)
    for command in (
        ["disk", "list", "--usage"],
        ["snapshot", "list"],
        ["scrub"],
        ["locks"],
        ["statistics"],
        ["upgrade", "finalize"],
        ["config", "apply"],
        ["host", "fence", "host-1", "--hold"],
    ):
        cluster.run_cli(*command)
    assert cluster.get_node_status(cluster.hosts[1])["is_held"]
    cluster.run_cli("host", "unfence", "host-1")
    assert cluster.try_cli("events").stderr == ""
    check_service(cluster)


def test_cold_start_and_added_monitors_need_no_retired_target(cluster):
    nodes = retire_second_pair(cluster)
    cluster.cut_power(nodes)
    start_nodes(nodes)
    check_service(cluster)
    cluster.reopen_cluster("--monitors", 5)
    assert count_monitors(cluster) == [5, 5]


def test_monitor_disks_from_before_the_retirement_do_not_reopen_the_pair(cluster):
    """The retired view would hide a disk that is created afterwards, once its disks return."""
    cluster.run_cli("pair", "remove", 1)
    copy_disks(cluster.monitors)
    cluster.run_cli("pair", "retire", 1)
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.monitors + cluster.targets)

    def is_view_exposed():
        assert cluster.try_cli("pair", "reopen", 1, "--timeout", "1s").returncode != 0
        lines = cluster.try_cli("status").stdout.splitlines()
        return any("pair 1:" in line and "the monitors' state is old" in line for line in lines)

    wait_until(is_view_exposed, "the logs of pair 1 expose its view")


def test_only_an_empty_pair_is_retired_and_never_used_again(cluster):
    assert "run `fencevol pair remove 1` first" in cluster.run_failing_cli("pair", "retire", 1)
    assert "pair 0 cannot be retired" in cluster.run_failing_cli("pair", "retire", 0)
    with open_disk(cluster.hosts[0], "vm"), open_disk(cluster.hosts[1], "vm"):
        assert "have not moved" in cluster.run_failing_cli("pair", "remove", 1)
    assert "is not closed and empty" in cluster.run_failing_cli("pair", "retire", 1)
    retire_second_pair(cluster)
    cluster.run_cli("pair", "retire", 1)
    for command in (
        ["pair", "reopen", 1, "--timeout", "30s"],
        ["disk", "move", "vm", "--pair", 1],
        ["disk", "create", "new", "--size", MIB, "--pair", 1],
    ):
        assert "pair 1 is retired" in cluster.run_failing_cli(*command)


def test_process_whose_writes_only_the_retired_pair_recorded_is_refused(cluster):
    """This process is older than the restarted host."""
    host = cluster.hosts[0]
    retire_second_pair(cluster)
    host.restart_process()
    assert "retired pair 1 had the record of its writes" in open_refused_export(host, "vm")
    with open_disk(host, attach_export(host, "vm")) as handle:
        assert handle.pread(4096, 0) == b"\7" * 4096


def interrupt_move(cluster):
    """Cuts the power of the mover and of pair 2. Returns False if the copy has come too far."""

    def count_appended_bytes():
        shards = json.loads(cluster.run_cli("statistics"))[4]["shards"]
        return sum(shard["appended_bytes"] for shard in shards)

    host = cluster.hosts[0]
    first_count = count_appended_bytes()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.try_cli, "disk", "move", "vm", "--pair", 2)
        wait_until(lambda: count_appended_bytes() > first_count + 2 * MIB, "the copy has begun")
        host.pause_process()
        if count_appended_bytes() < first_count + 100 * MIB:
            cluster.cut_power([host, *get_targets(cluster, 2)])
            return True
        host.resume_process()
    cluster.run_cli("disk", "move", "vm", "--pair", 1)
    return False


def test_unsettled_copy_from_a_retired_pair_is_kept_under_another_name(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=3, store_size="256M")
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "128M", "--pair", 1)
    run_qemu_io(host, "vm", "write -P 7 0 128M")
    wait_until(lambda: interrupt_move(cluster), "the move is interrupted during its copy")
    host.start_process()
    cluster.run_cli("disk", "delete", "vm")
    retire_second_pair(cluster)
    start_nodes(get_targets(cluster, 2))
    wait_until(lambda: "unverified" in cluster.try_cli("disk", "list").stdout, "it is renamed")
    cluster.run_cli("disk", "create", "vm", "--size", MIB)
