"""Disks that are empty, old, foreign, corrupt, failing, slow or full."""

import json
import random
import shutil
import time

import pytest

from harness import FENCEVOL, MIB, create_cluster, run_command, wait_until
from history import EXTENT_CELL_COUNT, NO_SPACE, SUCCESS
from scenario import find_node_status

BLOCK_SIZE = 4096


def copy_disk(scenario, node, name):
    """Returns a copy of the data directory of a node that is not running."""
    return shutil.copytree(scenario.get_data_directory(node), scenario.root / f"data-{name}")


def take_old_copy(scenario, node):
    """Returns a copy of the node's disk that lacks saved writes and several views."""
    scenario.kill_nodes(node)
    old_copy = copy_disk(scenario, node, "old")
    scenario.heal_faults()
    scenario.wait_for_recovery()
    scenario.fence_host(scenario.hosts[2])
    scenario.run_load(1)
    return old_copy


def get_counter(scenario, name):
    statistics = json.loads(scenario.cluster.run_cli("statistics"))
    return sum(target["counters"][name] for target in statistics)


@pytest.mark.parametrize("fault", ["kill_nodes", "cut_power"])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("role", ["monitors", "targets"])
def test_server_returns_with_another_disk(scenario, role, disk, fault):
    node, peer = getattr(scenario, role)[:2]
    old_copy = take_old_copy(scenario, node)
    getattr(scenario, fault)(node)
    scenario.replace_disk(node, old_copy if disk == "old" else None)
    scenario.start_nodes(node)
    scenario.wait_for_recovery()
    # The cluster now depends on the node that has caught up.
    scenario.kill_nodes(peer)
    scenario.run_load(1)
    scenario.check_promises(may_fence=scenario.hosts[2:])


@pytest.mark.parametrize("fault", ["kill_nodes", "cut_power"])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("role", ["monitors", "targets"])
def test_server_with_another_disk_waits_for_its_peer(scenario, role, disk, fault):
    node, peer = getattr(scenario, role)[:2]
    old_copy = take_old_copy(scenario, node)
    getattr(scenario, fault)(node, peer)
    if role == "monitors":
        scenario.expect_no_service(*scenario.hosts)
    scenario.replace_disk(node, old_copy if disk == "old" else None)
    scenario.start_nodes(node)
    time.sleep(3)
    status = scenario.wait_for_status(
        lambda status: find_node_status(status, node)["waiting_reason"], "status gives a reason"
    )
    assert not status["quorum"] or not any(shard["is_serving"] for shard in status["shards"])
    scenario.check_promises(may_fence=scenario.hosts[2:])


@pytest.mark.parametrize("role", ["monitors", "targets", "hosts"])
def test_node_returns_with_the_disk_of_another_cluster(scenario, role):
    node = getattr(scenario, role)[0]
    scenario.kill_nodes(node)
    with create_cluster() as foreign_cluster:
        foreign_cluster.start_cluster()
        foreign_cluster.create_disk()
        foreign_cluster.stop_cluster()
        scenario.replace_disk(node, foreign_cluster.directory / node.name / "data")
    if role == "targets":
        command = [FENCEVOL, "cluster", "start", "--dir", scenario.cluster.directory, node.name]
        run_command(*command, check=False)
        wait_until(lambda: node.get_pid() is None, f"{node.name} has refused the store")
        scenario.run_load(1)
        scenario.replace_disk(node)
    scenario.check_promises(may_fence=[node])


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_host_returns_with_another_disk(scenario, disk):
    host = scenario.hosts[2]
    old_copy = take_old_copy(scenario, host)
    scenario.kill_nodes(host)
    scenario.replace_disk(host, old_copy if disk == "old" else None)
    scenario.check_promises(may_fence=[host])


def test_only_current_target_returns_with_an_old_disk(scenario):
    current, other = scenario.targets
    old_copy = take_old_copy(scenario, current)
    scenario.kill_nodes(other)
    scenario.run_load(1)
    scenario.cut_power(current)
    current_copy = copy_disk(scenario, current, "current")
    scenario.replace_disk(current, old_copy)
    scenario.start_nodes(current, other)
    time.sleep(4)
    status = scenario.wait_for_status(lambda status: status["quorum"], "the monitors answer")
    assert not any(shard["is_serving"] for shard in status["shards"])
    scenario.cut_power(current)
    scenario.replace_disk(current, current_copy)
    scenario.check_promises(may_fence=scenario.hosts[2:])


def flip_bits(path, probability, generator):
    """Flips one bit in each nonzero block with `probability`, and returns the count."""
    flip_count = 0
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size, BLOCK_SIZE):
            file.seek(offset)
            block = file.read(BLOCK_SIZE).rstrip(b"\0")
            if block and generator.random() < probability:
                index = generator.randrange(len(block))
                file.seek(offset + index)
                file.write(bytes([block[index] ^ 1 << generator.randrange(8)]))
                flip_count += 1
    return flip_count


def test_bits_flip_under_a_running_target(scenario):
    store_path = scenario.get_data_directory(scenario.targets[0]) / "store"
    assert flip_bits(store_path, 0.3, random.Random(1)) > 100
    scenario.run_load(2)
    scenario.cluster.run_cli("scrub")
    assert get_counter(scenario, "replication.block_repaired") > 0
    scenario.kill_nodes(scenario.targets[1])
    scenario.run_load(1)
    scenario.check_promises()


@pytest.mark.parametrize("probability", [0.002, 0.05, 1])
def test_bits_flip_under_a_stopped_target(scenario, probability):
    target = scenario.targets[0]
    scenario.run_load(1)
    scenario.kill_nodes(target)
    store_path = scenario.get_data_directory(target) / "store"
    assert flip_bits(store_path, probability, random.Random(1)) > 0
    scenario.heal_faults()
    scenario.wait_for_recovery()
    scenario.cluster.run_cli("scrub")
    scenario.kill_nodes(scenario.targets[1])
    scenario.run_load(1)
    scenario.check_promises()


def test_bits_flip_in_the_state_of_a_monitor(scenario):
    monitor = scenario.monitors[0]
    scenario.cut_power(monitor)
    assert flip_bits(scenario.get_data_directory(monitor) / "monitor.state", 1, random.Random(1))
    scenario.heal_faults()
    scenario.wait_for_recovery()
    scenario.kill_nodes(scenario.monitors[1])
    scenario.run_load(2)
    scenario.check_promises()


def test_block_corrupt_on_both_targets_is_an_error(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster(settings=["target.cache_size=0"])
    client = scenario.create_client(scenario.shared_disk.name, scenario.hosts[1])
    assert client.write_cells(0, 4, is_fua=True) == SUCCESS
    block = client.handle.pread(BLOCK_SIZE, 0)
    client.close_disk()
    scenario.hosts[1].restart_process()
    for target in scenario.targets:
        with (scenario.get_data_directory(target) / "store").open("r+b") as file:
            file.seek(file.read().index(block) + 100)
            file.write(bytes([block[100] ^ 1]))
    assert client.read_cells(0, 2) == "EIO"
    assert client.read_cells(2, 2) == SUCCESS
    assert "corrupt" in scenario.cluster.run_failing_cli("scrub").lower()
    assert client.write_cells(0, 2, is_fua=True) == SUCCESS
    scenario.cluster.run_cli("scrub")


@pytest.mark.parametrize("role", ["monitors", "targets"])
def test_failed_sync_takes_the_node_out_of_service(scenario, role):
    node = scenario.find_leader() if role == "monitors" else scenario.targets[0]
    scenario.shim.set_faults(node.name, fails_writes=True)
    scenario.fence_host(scenario.hosts[2])
    wait_until(lambda: node.get_pid() is None, f"{node.name} has exited")
    scenario.run_load(1)
    scenario.check_promises(may_fence=scenario.hosts[2:])


def test_failed_sync_on_both_targets(scenario):
    for target in scenario.targets:
        scenario.shim.set_faults(target.name, fails_writes=True)
    wait_until(lambda: any(n.get_pid() is None for n in scenario.targets), "a target has exited")
    time.sleep(3)
    scenario.check_promises()


def test_read_errors_on_one_target(scenario):
    scenario.shim.set_faults(scenario.targets[0].name, fails_reads=True)
    wait_until(lambda: get_counter(scenario, "store.unreadable_block"), "a read has failed")
    scenario.run_load(3)
    scenario.check_promises()


@pytest.mark.parametrize("delay_ms", [50, 400])
@pytest.mark.parametrize("names", ["target-0", "target-0 target-1", "monitor-0 monitor-1"])
def test_slow_disk(scenario, names, delay_ms):
    for name in names.split():
        scenario.shim.set_faults(name, disk_delay_ms=delay_ms)
    time.sleep(8)
    scenario.check_promises()


@pytest.mark.parametrize("role", ["monitors", "targets"])
def test_one_stalled_disk_does_not_stop_the_cluster(scenario, role):
    scenario.stall_disks(scenario.find_leader() if role == "monitors" else scenario.targets[0])
    scenario.fence_host(scenario.hosts[2])
    scenario.run_load(2)
    scenario.check_promises(may_fence=scenario.hosts[2:])


def test_crashes_during_compaction_and_checkpoints(unstarted_scenario):
    """In a store this small, both run almost all the time."""
    scenario = unstarted_scenario
    scenario.start_cluster(store_size="20M")
    scenario.start_load()
    for victims in [scenario.targets[:1], scenario.targets, scenario.targets[1:], scenario.targets]:
        pass_count = get_counter(scenario, "store.compaction_pass")
        wait_until(lambda: get_counter(scenario, "store.compaction_pass") > pass_count, "a pass")
        scenario.cut_power(*victims)
        scenario.heal_faults()
        scenario.wait_for_recovery()
    scenario.check_promises()


@pytest.mark.parametrize("resource", ["store", "volume"])
def test_full_cluster_recovers_when_a_disk_is_deleted(unstarted_scenario, resource):
    scenario = unstarted_scenario
    scenario.start_cluster(volume_size="128M" if resource == "volume" else "8T")
    scenario.start_load()
    scenario.cluster.run_cli("disk", "create", "filler", "--size", 128 * MIB)
    client = scenario.create_client("filler", scenario.hosts[1])
    cell_count = EXTENT_CELL_COUNT if resource == "store" else 1
    for extent in range(128):
        if (result := client.write_cells(extent * EXTENT_CELL_COUNT, cell_count)) != SUCCESS:
            break
    assert result == NO_SPACE
    assert client.flush_disk() == SUCCESS
    scenario.run_load(1)
    # Fencing, failover and resync must work without free space.
    scenario.fence_host(scenario.hosts[2])
    scenario.kill_nodes(scenario.targets[0])
    scenario.run_load(1)
    scenario.heal_faults()
    scenario.wait_for_recovery()
    for written_extent in range(extent):
        assert client.read_cells(written_extent * EXTENT_CELL_COUNT, cell_count) == SUCCESS
    client.close_disk()
    scenario.cluster.run_cli("disk", "delete", "filler")
    deletion_time = time.monotonic()
    scenario.run_load(2)
    history = scenario.check_promises(may_fence=scenario.hosts[2:], may_fill=True)
    requests = [request for session in history.sessions for request in session.requests]
    assert not [r for r in requests if r.result == NO_SPACE and r.start > deletion_time]
