"""A running cluster grows from three monitors to five, and shrinks again."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import run_qemu_io
from harness import FENCEVOL, run_command, run_failing_command, wait_until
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
    assert "needs `config apply --remove-monitors`" in cluster.run_failing_cli("config", "apply")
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


def count_monitors(cluster):
    """Returns the number of monitors in each pair."""
    return [len(pair["monitors"]) for pair in cluster.get_status()["pairs"]]


def select_node(cluster, role, pair_index):
    if role in ("leader", "follower"):
        monitors = cluster.get_status()["pairs"][pair_index]["monitors"]
        names = [entry["name"] for entry in monitors if entry["state"] == role]
        return next((node for node in cluster.monitors if node.name in names), None)
    return {"target": cluster.targets[2 * pair_index], "host": cluster.hosts[pair_index]}[role]


def apply_with_kills(cluster, load, role, config_path, *options):
    """Kills a node of `role` in each pair, once the number of its monitors has changed."""
    first_counts = count_monitors(cluster)
    with ThreadPoolExecutor(1) as executor:
        arguments = [FENCEVOL, "--config", config_path, "config", "apply", *options]
        command = executor.submit(run_command, *arguments)
        for index, count in enumerate(first_counts):
            wait_until(lambda: count_monitors(cluster)[index] != count, f"pair {index} changes")
            node = wait_until(lambda: select_node(cluster, role, index), f"there is a {role}")
            node.kill_process()
            if role != "host":
                load.wait_for_writes()
            if role in ("leader", "follower"):
                cluster.create_disk()  # It needs the name filters, and the count of the pairs.
            node.start_process()
        return command.result().stdout


@pytest.mark.parametrize("role", ["leader", "follower", "target", "host"])
@pytest.mark.parametrize("is_removal", [False, True])
def test_monitors_of_two_pairs_change_with_a_kill_in_each(unstarted_cluster, role, is_removal):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2)
    three_monitor_config = cluster.config_path.read_text()
    append_monitors(cluster)
    start_nodes(cluster.monitors[3:])
    if is_removal:
        cluster.run_cli("config", "apply")
    with run_load(cluster, uses_attachments=role == "host") as load:
        if is_removal:
            path = cluster.directory / "three-monitors.toml"
            path.write_text(three_monitor_config)
            output = apply_with_kills(cluster, load, role, path, "--remove-monitors")
            assert "monitor-3: removed from" in output
        else:
            output = apply_with_kills(cluster, load, role, cluster.config_path)
            assert "monitor-4: added at" in output
        assert count_monitors(cluster) == [3 if is_removal else 5] * 2
        cluster.run_cli("wait")
        # Only the new set of monitors has a majority without these.
        killed_monitors = cluster.monitors[2:] if is_removal else cluster.monitors[:2]
        for monitor in killed_monitors:
            monitor.kill_process()
        load.wait_for_writes()
        for index in range(2):
            cluster.run_cli("disk", "create", f"new-{index}", "--size", "1M", "--pair", index)
        start_nodes(killed_monitors)
        print(f"longest stall: {load.take_longest_write_time():.2f} s")


def test_dead_monitors_are_removed_and_new_ones_added(cluster):
    cluster.reopen_cluster("--monitors", 5)
    with run_load(cluster) as load:
        for monitor in cluster.monitors[3:]:
            monitor.kill_process()
        cluster.reopen_cluster("--monitors", 3)
        assert len(cluster.monitors) == 3
        cluster.monitors[0].kill_process()
        load.wait_for_writes()
        cluster.reopen_cluster("--monitors", 5)
        assert len(list_voters(cluster)) == 5


def test_removed_monitors_and_one_other_form_no_quorum(cluster):
    three_monitor_config = cluster.config_path.read_text()
    cluster.reopen_cluster("--monitors", 5)
    five_monitor_config = cluster.config_path.read_text()
    removed_monitors = cluster.monitors[3:]
    for monitor in removed_monitors:
        monitor.kill_process()
    cluster.config_path.write_text(three_monitor_config)
    cluster.run_cli("config", "apply", "--remove-monitors")
    cluster.config_path.write_text(five_monitor_config)
    for monitor in cluster.monitors[:2]:
        monitor.kill_process()
    start_nodes(removed_monitors)
    wait_until(lambda: not cluster.get_status()["quorum"], "there is no quorum")
    wait_until(
        lambda: not cluster.get_node_status(cluster.hosts[0])["has_lease"], "the lease has expired"
    )
    cluster.reopen_cluster()  # It adds them again, with their old state.
    assert len(list_voters(cluster)) == 5


def test_removal_is_refused_if_it_would_weaken_the_quorum(cluster):
    arguments = [FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--monitors", 1]
    assert "changes only between 3 and 9" in run_failing_command(*arguments)
    three_monitor_config = cluster.config_path.read_text()
    cluster.reopen_cluster("--monitors", 5)
    cluster.config_path.write_text(three_monitor_config)
    cluster.monitors[1].kill_process()
    wait_until(lambda: len(list_voters(cluster)) == 4, "monitor-1 is down")
    error = cluster.run_failing_cli("config", "apply", "--remove-monitors", "--timeout", "2s")
    assert "monitors are removed only while monitor-1 votes" in error
    cluster.replace_config_text('"monitor-1"', '"monitor-4"')
    error = cluster.run_failing_cli("config", "apply", "--remove-monitors")
    assert "entries can be added and removed at the end" in error
    assert count_monitors(cluster) == [5]


def move_dead_monitor(cluster, monitor):
    """Erases its data directory, and changes its address in the file."""
    shutil.rmtree(monitor.directory / "data")
    address = cluster.read_node_config(monitor)["address"]
    cluster.replace_config_text(address, cluster.make_unused_address(cluster.monitors[2]))


def test_dead_monitor_moves_before_an_addition(cluster):
    """K972: the addition needs its vote."""
    monitor = cluster.monitors[0]
    cluster.cut_power([monitor])
    append_monitors(cluster)
    start_nodes(cluster.monitors[3:])
    move_dead_monitor(cluster, monitor)
    monitor.start_process()
    assert "monitor-4: added at" in cluster.run_cli("config", "apply")
    wait_until(lambda: len(list_voters(cluster)) == 5, "five monitors vote")


def test_dead_monitor_moves_after_a_power_cut(cluster):
    """K972: the others have no quorum without it, and their files have its former address."""
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
    monitor = cluster.monitors[1]
    cluster.cut_power(cluster.nodes)
    start_nodes([*cluster.monitors[::2], *cluster.targets])
    move_dead_monitor(cluster, monitor)
    monitor.start_process()
    cluster.run_cli("config", "apply")
    start_nodes(cluster.hosts)
    cluster.run_cli("wait")
    run_qemu_io(cluster.hosts[0], disk, "read -P 1 0 4k")


def test_running_host_joins_a_pair_without_the_monitors_of_its_file(unstarted_cluster):
    """K972: they are a minority, and the host knows the others from its view of pair 0."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=4, pair_count=2)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    old_config = cluster.config_path.read_text()
    cluster.reopen_cluster("--monitors", 7)
    new_config = cluster.config_path.read_text()
    host = cluster.hosts[3]  # Its home is pair 0, so its next process joins pair 1 on demand.
    cluster.config_path.write_text(old_config)
    host.restart_process()
    cluster.config_path.write_text(new_config)
    for monitor in cluster.monitors[:3]:
        monitor.kill_process()
    run_qemu_io(host, "vm", "write -P 1 0 4k")
