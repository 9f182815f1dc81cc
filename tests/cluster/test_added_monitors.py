"""A running cluster grows from three monitors to five."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import run_qemu_io
from harness import FENCEVOL, run_failing_command, wait_until
from test_old_disks import copy_disks, exchange_disks, start_nodes
from verifying_load import run_load


def list_voters(cluster):
    monitors = cluster.get_status()["monitors"]
    return [entry["name"] for entry in monitors if entry["state"] in ("leader", "follower")]


def append_monitors(cluster):
    """Adds two monitors to the file, and starts neither."""
    for index in (3, 4):
        name = f"monitor-{index}"
        address = cluster.make_unused_address(cluster.monitors[index - 3])
        directory = cluster.get_runtime_directory(cluster.monitors[0]).with_name(name)
        with cluster.config_path.open("a") as file:
            file.write(f'\n[[monitors]]\nname = "{name}"\naddress = "{address}"\n')
            file.write(f'runtime_directory = "{directory}"\n')
        (cluster.directory / name).mkdir()


def test_five_monitors_serve_without_two_of_the_first_three(cluster):
    with run_load(cluster) as load:
        cluster.reopen_cluster("--monitors", 5)
        assert len(list_voters(cluster)) == 5
        for monitor in cluster.monitors[:2]:
            monitor.kill_process()
        load.wait_for_writes()
        # The failover needs a leader, and every later write a majority for its floor.
        cluster.targets[0].kill_process()
        cluster.wait_for_exclusion(cluster.targets[0])
        load.wait_for_writes()
        cluster.reopen_cluster()


@pytest.mark.parametrize("killed_state", ["leader", "follower"])
def test_addition_continues_after_a_kill_while_a_shard_has_one_copy(cluster, killed_state):
    with run_load(cluster) as load, ThreadPoolExecutor(1) as executor:
        cluster.targets[0].kill_process()
        cluster.wait_for_exclusion(cluster.targets[0])
        append_monitors(cluster)
        start_nodes(cluster.monitors[3:])
        command = executor.submit(cluster.run_cli, "config", "apply")
        wait_until(lambda: len(list_voters(cluster)) >= 4, "monitor-3 votes")
        killed_monitor = wait_until(
            lambda: [m for m in cluster.monitors[:4] if find_state(cluster, m) == killed_state],
            f"a monitor is {killed_state}",
        )[0]
        killed_monitor.kill_process()
        load.wait_for_writes()
        killed_monitor.start_process()
        assert "monitor-4: added at" in command.result()
        wait_until(lambda: len(list_voters(cluster)) == 5, "five monitors vote")
        for monitor in cluster.monitors[:2]:
            monitor.kill_process()
        load.wait_for_writes()
        cluster.reopen_cluster()


def find_state(cluster, monitor):
    return cluster.get_node_status(monitor)["state"]


def test_nodes_with_the_old_file_count_five_monitors(cluster):
    old_config = cluster.config_path.read_text()
    disk = cluster.create_disk()
    cluster.reopen_cluster("--monitors", 5)
    new_config = cluster.config_path.read_text()
    cluster.config_path.write_text(old_config)
    for node in (cluster.monitors[0], cluster.targets[0], cluster.hosts[0]):
        node.restart_process()
        cluster.run_cli("wait")
    assert "the number of monitors is 5, not 3" in str(cluster.get_status()["warnings"])
    assert "monitors: more can be appended" in cluster.run_failing_cli("config", "apply")
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")

    cluster.config_path.write_text(new_config)
    for monitor in cluster.monitors[2:]:
        monitor.kill_process()
    wait_until(lambda: not cluster.get_status()["quorum"], "two of five have no quorum")
    wait_until(
        lambda: not cluster.get_node_status(cluster.hosts[0])["has_lease"], "the lease has expired"
    )
    cluster.reopen_cluster("--pairs", 2)
    run_qemu_io(cluster.hosts[0], disk, "read -P 1 0 4k")
    run_qemu_io(cluster.hosts[0], cluster.create_disk(), "write -P 1 0 4k")


def test_disks_from_before_the_addition_start_no_cluster_of_three(cluster):
    old_config = cluster.config_path.read_text()
    first_monitors = cluster.monitors
    copy_disks(first_monitors)
    cluster.reopen_cluster("--monitors", 5)
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, first_monitors)
    cluster.config_path.write_text(old_config)
    start_nodes(first_monitors + cluster.targets)
    wait_until(
        lambda: "the monitors' state is old" in cluster.try_cli("status").stdout,
        "the logs expose the view",
    )


def test_monitor_that_does_not_run_is_not_added(cluster):
    append_monitors(cluster)
    cluster.monitors[3].start_process()
    error = cluster.run_failing_cli("config", "apply", "--timeout", "1s")
    assert "start monitor-4 before it is added" in error
    assert len(cluster.get_status()["monitors"]) == 3


def test_monitors_are_added_to_one_pair_only(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    arguments = [FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--monitors"]
    assert "with one pair" in run_failing_command(*arguments, 5)
    assert "none can be removed" in run_failing_command(*arguments, 1)
    append_monitors(cluster)
    start_nodes(cluster.monitors[3:])
    assert "only while the cluster has one pair" in cluster.run_failing_cli("config", "apply")
    assert len(cluster.get_status()["monitors"]) == 3
