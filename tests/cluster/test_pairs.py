"""Several pairs under one namespace: the commands, adding a pair, and the loss of a whole pair."""

import concurrent.futures
import json
import shutil

import pytest

from clients import QemuClient, run_qemu_io
from harness import FENCEVOL, run_command, run_failing_command, wait_until
from test_monitoring import fetch_metrics, get_values
from test_operations import erase_machine
from verifying_load import run_load


@pytest.fixture
def cluster(unstarted_cluster):
    """Two pairs. Disk vm-N is in pair N, and starts with the byte N + 1."""
    unstarted_cluster.start_cluster(pair_count=2)
    for pair in range(2):
        create_written_disk(unstarted_cluster, pair)
    wait_for_name_filters(unstarted_cluster, [1, 1])
    return unstarted_cluster


def wait_for_name_filters(cluster, disk_counts):
    expected = [{"is_complete": True, "name_count": count} for count in disk_counts]
    wait_until(
        lambda: [pair["name_filter"] for pair in cluster.get_status()["pairs"]] == expected,
        "the name filters are current",
    )


def create_written_disk(cluster, pair):
    cluster.run_cli("disk", "create", f"vm-{pair}", "--size", "8M", "--pair", pair)
    run_qemu_io(cluster.hosts[0], f"vm-{pair}", f"write -P {pair + 1} 0 1M", "flush")


def verify_disks(cluster, *pairs):
    for pair in pairs:
        run_qemu_io(cluster.hosts[1], f"vm-{pair}", f"read -P {pair + 1} 0 1M")


def get_targets(cluster, pair):
    return cluster.targets[2 * pair:2 * pair + 2]


def parse_disk_pairs(text):
    return [(disk["name"], disk["pair"]) for disk in json.loads(text)]


def list_disk_pairs(cluster):
    return parse_disk_pairs(cluster.run_cli("disk", "list", "--json"))


def list_memberships(cluster, name):
    pairs = cluster.get_status()["pairs"]
    return [host for pair in pairs for host in pair["hosts"] if host["name"] == name]


def copy_config(cluster):
    return shutil.copy(cluster.config_path, cluster.directory / "old.toml")


@pytest.mark.parametrize("lost", [0, 1])
def test_one_pair_serves_while_both_targets_of_another_are_dead(cluster, lost):
    kept = 1 - lost
    with (
        QemuClient(cluster.hosts[0], f"vm-{lost}", 600) as waiting_client,
        QemuClient(cluster.hosts[0], f"vm-{kept}", 600) as client,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        for target in get_targets(cluster, lost):
            target.kill_process()
        waiting_write = executor.submit(waiting_client.run_request, "write -f -P 8 1M 4k")
        status = cluster.wait_for_health("unavailable")
        assert status["pairs"][lost]["health"] == "unavailable"
        for index in range(20):
            assert client.run_request(f"write -f -P 9 {1024 + 4 * index}k 4k")
        verify_disks(cluster, kept)
        cluster.run_cli("disk", "resize", f"vm-{kept}", "--size", "16M")

        commands = [["disk", "list"], ["check"], ["scrub"], ["locks"]]
        results = list(executor.map(lambda words: cluster.try_cli(*words, "--json"), commands))
        for result in results:
            assert result.returncode == 1 and f"pair {lost}: " in result.stderr, result
        assert parse_disk_pairs(results[0].stdout) == [(f"vm-{kept}", kept)]
        assert json.loads(results[1].stdout)["metadata"]["disk_count"] == 1
        error = cluster.run_failing_cli(
            "disk", "create", f"vm-{lost}", "--size", "1M", "--pair", kept
        )
        assert f"pair {lost}: it is unavailable" in error
        image = cluster.scratch_directory / "image"
        image.write_bytes(bytes([5]) * 4096)
        cluster.run_cli("disk", "create", "a", "b", "--size", "1M")
        cluster.run_cli("disk", "import", "c", image)
        cluster.run_cli("disk", "rename", "c", "d")
        run_qemu_io(cluster.hosts[1], "d", "read -P 5 0 4k")
        assert "does not exist" in cluster.run_failing_cli("disk", "info", "absent")

        assert not waiting_write.done()
        for target in get_targets(cluster, lost):
            target.start_process()
        assert waiting_write.result()
    cluster.run_cli("wait")
    verify_disks(cluster, 0, 1)
    run_qemu_io(cluster.hosts[1], f"vm-{lost}", "read -P 8 1M 4k")
    run_qemu_io(cluster.hosts[1], f"vm-{kept}", "read -P 9 1M 80k")
    cluster.run_cli("check")


@pytest.mark.parametrize("lost", [0, 1])
def test_cold_start_and_force_concern_one_pair(cluster, lost):
    cluster.cut_power(cluster.nodes)
    for node in cluster.monitors + get_targets(cluster, 1 - lost) + get_targets(cluster, lost)[:1]:
        node.start_process()
    run_command(FENCEVOL, "cluster", "start", "--dir", cluster.directory, "host-1")
    verify_disks(cluster, 1 - lost)
    error = cluster.run_failing_cli("host", "fence", "host-0", "--timeout", "2s")
    assert f"pair {lost}: host-0 is not fenced" in error
    cluster.run_cli("force", f"target-{2 * lost}", "--accept-data-loss")
    verify_disks(cluster, 0, 1)
    assert {event["pair"] for event in cluster.list_events("override")} == {lost}


@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.parametrize("options", [[], ["--hold"]])
def test_host_is_fenced_while_a_pair_is_dead(cluster, lost, options):
    host = cluster.hosts[0]
    with QemuClient(host, "vm-0", 0) as first, QemuClient(host, "vm-1", 0) as second:
        clients = [first, second]
        assert all(client.run_request("write -f -P 7 1M 4k") for client in clients)
        epoch = list_memberships(cluster, host.name)[1 - lost]["epoch"]
        for target in get_targets(cluster, lost):
            target.kill_process()
        result = cluster.try_cli("host", "fence", host.name, *options)
        assert result.returncode == 0 and f"pair {lost} is unavailable" in result.stderr, result
        assert list_memberships(cluster, host.name)[1 - lost]["epoch"] > epoch
        assert list_memberships(cluster, host.name)[lost]["state"] == "fencing"
        assert not any(client.run_request("write -f -P 9 0 4k") for client in clients)
        verify_disks(cluster, 1 - lost)
        for target in get_targets(cluster, lost):
            target.start_process()
        verify_disks(cluster, lost)
        assert not any(client.run_request("write -f -P 9 0 4k") for client in clients)
    verify_disks(cluster, 0, 1)
    memberships = list_memberships(cluster, host.name)
    assert [membership["is_held"] for membership in memberships] == [bool(options)] * 2


def test_mutual_fences_have_the_same_winner_in_every_pair(cluster):
    def hold_host(index):
        arguments = ["--hold", "--requester", f"host-{1 - index}"]
        return cluster.try_cli("host", "fence", f"host-{index}", *arguments).returncode

    for _ in range(3):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            exit_statuses = list(executor.map(hold_host, range(2)))
        assert sorted(exit_statuses) == [0, 1]
        loser = f"host-{exit_statuses.index(0)}"
        for pair in cluster.get_status()["pairs"]:
            assert [host["name"] for host in pair["hosts"] if host["is_held"]] == [loser]
        cluster.run_cli("host", "unfence", loser)
    verify_disks(cluster, 0, 1)


def test_pairs_are_added_under_load_and_copy_the_holds(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3)
    create_written_disk(cluster, 0)
    cluster.run_cli("host", "fence", "host-2", "--hold")
    old_config = copy_config(cluster)
    nodes = cluster.nodes
    pids = [node.get_pid() for node in nodes]
    with QemuClient(cluster.hosts[0], "vm-0", 0) as client:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            addition = executor.submit(cluster.reopen_cluster, "--pairs", 3)
            while not addition.done():
                assert client.run_request("write -f -P 7 1M 4k")
            addition.result()
    assert [node.get_pid() for node in nodes] == pids
    assert [host["is_held"] for host in list_memberships(cluster, "host-2")] == [True] * 3
    create_written_disk(cluster, 2)
    verify_disks(cluster, 0, 2)

    # A command with the earlier file still covers every pair.
    old_cli = [FENCEVOL, "--config", old_config]
    listing = run_command(*old_cli, "disk", "list", "--json").stdout
    assert parse_disk_pairs(listing) == [("vm-0", 0), ("vm-2", 2)]
    with QemuClient(cluster.hosts[0], "vm-2", 0) as client:
        run_command(*old_cli, "host", "fence", "host-0")
        assert not client.run_request("write -f -P 9 0 4k")
    assert "cannot be removed" in run_failing_command(*old_cli, "config", "apply")
    error = run_failing_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--pairs", 2)
    assert "cannot be removed" in error

    cluster.cut_power(cluster.nodes)
    cluster.reopen_cluster("--pairs", 4)
    create_written_disk(cluster, 3)
    verify_disks(cluster, 0, 2, 3)


def test_format_and_config_apply_add_a_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    tables = "".join(
        f'[[targets]]\nname = "target-{2 + index}"\nfailure_domain = "rack-{index}"\n'
        f'address = "{cluster.make_unused_address(target)}"\n'
        for index, target in enumerate(cluster.targets)
    )
    old_config = copy_config(cluster)
    cluster.config_path.write_text(cluster.config_path.read_text() + tables)
    assert "config apply" in cluster.get_status()["pairs"][1]["warnings"][0]
    cluster.run_cli("format", "target-2", "target-3")
    assert "already in service" in cluster.run_failing_cli("format", "target-0")

    # The refused command leaves a first view without the hold, which monitor-2 keeps.
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace('name = "target-0"', 'name = "renamed"'))
    cluster.run_failing_cli("config", "apply")
    assert (cluster.directory / "monitor-2/data/pair-1/monitor.state").exists()
    cluster.config_path.write_text(text)
    cluster.monitors[2].kill_process()
    run_command(FENCEVOL, "--config", old_config, "host", "fence", "host-1", "--hold")
    for node in get_targets(cluster, 1):
        node.start_process()
    cluster.run_cli("config", "apply")
    create_written_disk(cluster, 1)
    cluster.monitors[2].start_process()
    cluster.run_cli("wait")
    cluster.monitors[0].kill_process()
    wait_until(lambda: cluster.get_status()["quorum"], "monitor-2 votes in both pairs")
    assert [host["is_held"] for host in list_memberships(cluster, "host-1")] == [True] * 2
    cluster.run_cli("host", "unfence", "host-1")
    verify_disks(cluster, 1)
    assert "already in service" in cluster.run_failing_cli("format", "target-2")


def test_monitor_that_missed_the_addition_of_a_pair_recovers_it(cluster):
    cluster.monitors[0].kill_process()
    tables = "".join(
        f'[[targets]]\nname = "target-{4 + index}"\n'
        f'address = "{cluster.make_unused_address(target)}"\n'
        for index, target in enumerate(get_targets(cluster, 0))
    )
    cluster.config_path.write_text(cluster.config_path.read_text() + tables)
    cluster.run_cli("format", "target-4", "target-5")
    for node in get_targets(cluster, 2):
        node.start_process()
    cluster.run_cli("config", "apply")
    create_written_disk(cluster, 2)
    cluster.monitors[0].start_process()
    cluster.run_cli("wait")
    cluster.monitors[1].kill_process()
    verify_disks(cluster, 0, 1, 2)


def test_machines_are_replaced_under_load(cluster):
    with run_load(cluster) as load:
        for node in get_targets(cluster, 1) + cluster.monitors:
            erase_machine(cluster, node)
            load.wait_for_writes()
            if node.name.startswith("target"):
                cluster.wait_for_exclusion(node)
            address = cluster.make_unused_address(node)
            cluster.replace_config_text(cluster.read_node_config(node)["address"], address)
            assert address in cluster.run_cli("config", "apply")
            node.start_process()
            cluster.run_cli("wait")
    cluster.cut_power(cluster.nodes)
    cluster.reopen_cluster()
    verify_disks(cluster, 0, 1)


def test_monitor_is_forced_in_every_pair(cluster):
    assert "not waiting" in cluster.run_failing_cli("force", "monitor-0", "--accept-data-loss")

    cluster.cut_power(cluster.monitors)
    for monitor in cluster.monitors[:2]:
        monitor.start_process()
    for monitor in cluster.monitors[:2]:
        output = cluster.run_cli("force", monitor.name, "--accept-data-loss")
        assert all(f"pair {pair}: {monitor.name} accepts" in output for pair in range(2))
    wait_until(lambda: cluster.get_status()["quorum"], "every pair has a quorum")
    verify_disks(cluster, 0, 1)


def test_names_are_unique_across_pairs(cluster):
    create = ["disk", "create", "--size", "1M"]
    assert "already exists" in cluster.run_failing_cli(*create, "vm-1", "--pair", 0)
    assert "exists" in cluster.run_failing_cli("disk", "rename", "vm-0", "vm-1")
    assert "last pair is 1" in cluster.run_failing_cli(*create, "a", "--pair", 2)
    for name in ["vm-0", "a", "/invalid"]:
        cluster.run_failing_cli(*create, "a", "b", "c", name)
    assert list_disk_pairs(cluster) == [("vm-0", 0), ("vm-1", 1)]

    expected = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for index in range(10):
            name = f"contended-{index}"
            commands = [
                executor.submit(cluster.try_cli, *create, name, "--pair", pair) for pair in range(2)
            ]
            exit_statuses = [command.result().returncode for command in commands]
            assert sorted(exit_statuses) == [0, 1]
            expected.append((name, exit_statuses.index(0)))
    assert list_disk_pairs(cluster)[:-2] == expected


def test_disk_commands_reach_the_pair_of_the_disk(cluster):
    cluster.run_cli("disk", "delete", "vm-0")
    wait_for_name_filters(cluster, [0, 1])
    cluster.run_cli("disk", "create", *"abcde", "--size", "1M")
    assert [pair for _, pair in list_disk_pairs(cluster)] == [0, 0, 0, 1, 1, 1]
    image = cluster.scratch_directory / "image"
    cluster.run_cli("disk", "export", "vm-1", image)
    cluster.run_cli("disk", "delete", *"abcde", "vm-1")
    cluster.run_cli("disk", "import", "copy", image, "--pair", 1)
    cluster.run_cli("disk", "rename", "copy", "vm-1")
    cluster.run_cli("disk", "set", "vm-1", "--shared")
    disk = json.loads(cluster.run_cli("disk", "info", "vm-1", "--json"))
    assert (disk["pair"], disk["policy"]) == (1, "shared")
    assert cluster.run_cli("disk", "list").split() == "NAME SIZE PAIR vm-1 8M 1".split()
    cluster.run_cli("check", "--repair", "--zero-lost", "vm-1")
    verify_disks(cluster, 1)


def test_inspection_commands_cover_every_pair(cluster):
    status = cluster.wait_for_health("redundant")
    assert [target["pair"] for target in status["targets"]] == [0, 0, 1, 1]
    assert sorted(host["name"] for host in status["hosts"]) == ["host-0", "host-1"]
    assert "target-2,target-3" in cluster.run_cli("status")
    report = json.loads(cluster.run_cli("check", "--json"))
    assert (report["metadata"]["disk_count"], report["shards"]["equal_count"]) == (2, 14)
    assert len(json.loads(cluster.run_cli("scrub", "--json"))["replicas"]) == 28
    assert len(json.loads(cluster.run_cli("statistics"))) == 4
    host = cluster.hosts[0]
    with QemuClient(host, "vm-0", 0) as first, QemuClient(host, "vm-1", 0) as second:
        assert first.run_request("write 1M 4k") and second.run_request("write 1M 4k")
        disks = json.loads(cluster.run_cli("top", "--json", "--interval", "10ms"))["disks"]
        assert sorted(disk["name"] for disk in disks) == ["vm-0", "vm-1"]
        assert {holder["pair"] for holder in cluster.get_locks()["holders"]} == {0, 1}
        assert "PAIR" in cluster.run_cli("locks")

    cluster.run_cli("target", "drain", "target-3")
    status = cluster.wait_for_health("degraded")
    assert any("pair 1: target-3 is drained" in detail for detail in status["health_details"])
    assert "pair 1: target-3 is drained" in cluster.run_failing_cli("wait", "--timeout", "1s")

    def count_copies(pair):
        text = "".join(map(fetch_metrics, cluster.monitors))
        return set(get_values(text, "fencevol_cluster_shard_copies", f'pair="{pair}"'))

    wait_until(lambda: (count_copies(0), count_copies(1)) == ({2}, {1}), "the metrics agree")
    assert get_values(fetch_metrics(cluster.targets[2]), "fencevol_target_primary", 'pair="1"')
    cluster.run_cli("target", "undrain", "target-3")
    run_command(FENCEVOL, "cluster", "restart", "--dir", cluster.directory)
    verify_disks(cluster, 0, 1)
