"""The procedures of docs/guide/maintenance.md, each while clients save and verify data."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from clients import QemuClient, open_disk, run_qemu_io
from harness import FENCEVOL, FENCEVOL_BENCH, GIB, MIB, run_command, run_failing_command, wait_until
from loop_device import attach_loop_device, resize_loop_device
from verifying_load import run_load


def erase_machine(cluster, node):
    """Kills the node and deletes its disk and its markers."""
    node.kill_process()
    shutil.rmtree(node.directory / "data")
    shutil.rmtree(cluster.get_runtime_directory(node))


def test_writes_wait_for_the_second_copy(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 7 0 1M")
    cluster.hosts[0].restart_process()  # Otherwise the reads would need it to write back.
    with QemuClient(cluster.hosts[1], disk, reconnect_delay=0) as reader, run_load(cluster) as load:
        assert "min_copies is 2" in cluster.run_failing_cli("target", "drain", "target-0")
        for index, target in enumerate(cluster.targets):
            cluster.run_cli("wait")
            target.kill_process()
            status = cluster.wait_for_health("writes_wait")
            assert any("min_copies is 2" in detail for detail in status["health_details"])
            write_counts = load.count_writes()
            assert reader.run_request(f"read -P 7 {index * MIB // 2} 4k")
            time.sleep(3)  # Longer than fence_timeout.
            assert load.count_writes() == write_counts
            target.start_process()
            load.wait_for_writes()


def test_lowering_min_copies_needs_a_flag_and_releases_the_writes(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    with run_load(cluster) as load:
        cluster.targets[0].kill_process()
        cluster.wait_for_health("writes_wait")
        cluster.replace_config_text("min_copies = 2", "min_copies = 1")
        assert "min_copies is 2, not 1" in cluster.get_status()["warnings"][0]
        assert "--accept-data-loss" in cluster.run_failing_cli("config", "apply")
        assert "from 2 to 1" in cluster.run_cli("config", "apply", "--accept-data-loss")
        load.wait_for_writes()
        assert cluster.get_status()["health"] == "degraded"
        cluster.targets[0].start_process()


def test_adds_and_removes_a_host(cluster):
    disk = cluster.create_disk()
    with run_load(cluster, removed_hosts=("host-2",)):
        cluster.reopen_cluster("--hosts", 3)
        run_qemu_io(cluster.hosts[2], disk, "write -P 3 0 1M")
        command = [FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2]
        assert "host-2 is running" in run_failing_command(*command)
        run_command(FENCEVOL, "cluster", "stop", "--dir", cluster.directory, "host-2")
        cluster.reopen_cluster("--hosts", 2)
        assert {host["name"] for host in cluster.get_status()["hosts"]} == {"host-0", "host-1"}
        run_qemu_io(cluster.hosts[0], disk, "read -P 3 0 1M")
        command = [FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, "--hosts", 4]
        assert "the 2 available hosts" in run_failing_command(*command)
        cluster.reopen_cluster("--hosts", 3)
        assert cluster.get_node_status(cluster.hosts[2])["epoch"] == 3  # After a fence.


@pytest.mark.parametrize("has_new_address", [False, True])
def test_replaces_every_target_and_monitor_with_an_empty_machine(cluster, has_new_address):
    host_pids = [host.get_pid() for host in cluster.hosts]
    with run_load(cluster) as load:
        for node in cluster.targets + cluster.monitors:
            erase_machine(cluster, node)
            load.wait_for_writes()
            if has_new_address:
                if node.name.startswith("target"):
                    cluster.wait_for_exclusion(node)
                address = cluster.make_unused_address(node)
                cluster.replace_config_text(cluster.read_node_config(node)["address"], address)
                assert address in cluster.run_cli("config", "apply")
            node.start_process()
            cluster.run_cli("wait")
    assert [host.get_pid() for host in cluster.hosts] == host_pids
    cluster.stop_cluster()
    cluster.reopen_cluster()
    assert cluster.get_status()["health"] == "redundant"


def test_repeated_apply_request_lists_its_change(cluster):
    cluster.replace_config_text("8T", "9T")
    for target in cluster.targets:
        target.pause_process()
    with ThreadPoolExecutor(1) as executor:
        output = executor.submit(cluster.run_cli, "config", "apply")
        wait_until(lambda: cluster.list_events("configuration"), "the change is committed")
        # The leader's wait for the targets times out for this request, and so for the first too.
        cluster.run_failing_cli("config", "apply", "--timeout", "1s")
        for target in cluster.targets:
            target.resume_process()
        assert "changes applied: 1" in output.result()


def test_refuses_unsafe_changes_of_the_configuration(cluster):
    text = cluster.config_path.read_text()
    for node in (cluster.targets[0], *cluster.monitors):  # One of the monitors is the leader.
        address = cluster.read_node_config(node)["address"]
        cluster.replace_config_text(address, cluster.make_unused_address(node))
        assert "still running" in cluster.run_failing_cli("config", "apply")
        cluster.config_path.write_text(text)
    for old, new, message in [("8T", "4T", "cannot shrink"), ("target-1", "other", "targets:")]:
        cluster.replace_config_text(old, new)
        assert message in cluster.run_failing_cli("config", "apply")
        cluster.config_path.write_text(text)

    cluster.stop_cluster()
    address = cluster.make_unused_address(cluster.targets[0])
    command = [FENCEVOL, "cluster", "up", "--dir", cluster.directory]
    cluster.replace_config_text(cluster.read_node_config(cluster.targets[0])["address"], address)
    assert address in run_command(*command).stdout


def test_drained_target_can_lose_power_unnoticed(cluster, record_property):
    with run_load(cluster) as load:
        for target, other in (cluster.targets, reversed(cluster.targets)):
            load.take_longest_write_time()
            cluster.run_cli("target", "drain", target.name)
            status = cluster.get_status()
            assert status["health"] == "degraded"
            assert all(shard["in_sync"] == [other.name] for shard in status["shards"])
            assert "would have 0" in cluster.run_failing_cli("target", "drain", other.name)
            target.pause_process()
            load.wait_for_writes()
            record_property(f"{target.name}_drain_stall", load.take_longest_write_time())
            target.restart_process(signal.SIGKILL)
            load.wait_for_writes(200)
            assert cluster.get_node_status(target)["state"] == "drained"
            cluster.run_cli("target", "undrain", target.name)
            cluster.run_cli("wait")
    assert cluster.list_events("failover") == []


def test_grown_volume_has_more_extents(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(volume_size="64M")
    disk = cluster.create_disk(64 * MIB)
    with run_load(cluster) as load, open_disk(cluster.hosts[0], disk) as handle:
        load.wait_for_writes(100)
        with pytest.raises(nbd.Error, match="ENOSPC|No space"):
            for index in range(64):
                handle.pwrite(b"old", index * MIB)
        cluster.reopen_cluster("--size", "1G")
        for index in range(64):
            handle.pwrite(b"new", index * MIB)
        cluster.create_disk(1024 * MIB)
        assert all(handle.pread(3, index * MIB) == b"new" for index in range(64))


def test_grown_stores_hold_more_data(cluster):
    disk = cluster.create_disk(128 * MIB)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 16M")
    with run_load(cluster) as load:
        assert "in use" in cluster.run_failing_cli("target", "grow", "target-0")
        cluster.reopen_cluster("--store-size", "256M")
        for target in cluster.targets:
            target.stop_process()
            assert "has 256M" in cluster.run_cli("target", "grow", target.name)
            target.start_process()
            cluster.run_cli("wait")
            load.wait_for_writes()
        for pattern in (2, 3, 4):  # More than the store's size in total, so it compacts.
            run_qemu_io(cluster.hosts[0], disk, f"write -P {pattern} 16M 112M")
    cluster.kill_nodes()
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[1], disk, "read -P 1 0 16M", "read -P 4 16M 112M")
    cluster.run_cli("scrub")

    cluster.targets[0].stop_process()
    cluster.replace_config_text('"256M"', '"1T"')
    assert "can have 256M to" in cluster.run_failing_cli("target", "grow", "target-0")


def test_store_on_a_block_device_grows_with_the_device(unstarted_cluster):
    cluster = unstarted_cluster
    backing_file = cluster.scratch_directory / "device"
    backing_file.write_bytes(bytes(64 * MIB))
    with attach_loop_device(backing_file) as device:
        cluster.start_cluster(store_size="256M", settings=[f"target-1:store_path={device}"])
        file_target, device_target = cluster.targets
        disk = cluster.create_disk(128 * MIB)
        run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 16M")
        with backing_file.open("ab") as file:
            file.write(b"\xff" * (192 * MIB))
        resize_loop_device(device, backing_file, 256 * MIB)
        assert "in use" in cluster.run_failing_cli("target", "grow", device_target.name)
        device_target.stop_process()
        assert "not blank" in cluster.run_failing_cli("target", "grow", device_target.name)
        run_command("blkdiscard", "--zeroout", "--force", "--offset", 64 * MIB, device)
        assert "has 256M" in cluster.run_cli("target", "grow", device_target.name)
        device_target.start_process()
        cluster.run_cli("wait")
        for pattern in (2, 3, 4):  # More than the store's size in total, so it compacts.
            run_qemu_io(cluster.hosts[0], disk, f"write -P {pattern} 16M 112M")
        cluster.run_cli("wait")
        cluster.kill_nodes()

        resize_loop_device(device, backing_file, 4 * GIB)  # Beyond the limit of the store's layout.
        assert "has 2544M" in cluster.run_cli("target", "grow", device_target.name)
        cluster.reopen_cluster()
        cluster.run_cli("wait")
        cluster.run_cli("scrub")
        file_target.kill_process()
        run_qemu_io(cluster.hosts[1], disk, "read -P 1 0 16M", "read -P 4 16M 112M")
        cluster.kill_nodes()


def test_restarts_every_node_in_turn(cluster, record_property):
    pids = {node.get_pid() for node in cluster.nodes}
    with run_load(cluster) as load:
        load.take_longest_write_time()
        run_command(FENCEVOL, "cluster", "restart", "--dir", cluster.directory)
        load.wait_for_writes()
        record_property("restart_stall", load.take_longest_write_time())
    assert pids.isdisjoint(node.get_pid() for node in cluster.nodes)


def test_status_starts_with_the_redundancy(cluster):
    assert cluster.run_cli("status").startswith("redundant")
    cluster.targets[1].kill_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    cluster.wait_for_health("degraded")
    assert cluster.run_cli("status").splitlines()[1].startswith("  target-1 is down")
    assert "target-1 is down" in cluster.run_failing_cli("wait", "--timeout", "100ms")
    cluster.targets[0].kill_process()
    status = cluster.wait_for_health("unavailable")
    expected_detail = "I/O waits for shards 0,1,2,3,4,5,6: primary target-0 is down"
    assert expected_detail in status["health_details"][0]


def test_events_outlive_the_leader_and_a_restart_of_the_cluster(cluster):
    cluster.run_cli("host", "fence", "host-0")
    (event,) = cluster.list_events("fencing")
    assert "requested by the operator" in event["detail"]
    next(node for node in cluster.monitors if node.name == event["node"]).kill_process()
    (stored,) = wait_until(lambda: cluster.list_events("fencing"), "a new leader lists the event")
    assert stored["detail"] == event["detail"]
    cluster.reopen_cluster()
    cluster.stop_cluster()
    cluster.reopen_cluster()
    assert cluster.list_events("fencing") == [stored]


def test_scrub_repairs_corrupt_blocks_and_check_replays_the_journals(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    disk, block = cluster.create_disk(), b"scrub this block" * 256
    with open_disk(cluster.hosts[0], disk) as handle:
        handle.pwrite(block, 0)
        handle.pwrite(b"only the first mapping is written in place", MIB)
        handle.flush()
        assert "journals: 2 of 2 are valid" in cluster.run_cli("check")
        corrupt_stored_copies(cluster.targets[0], block)
        replicas = json.loads(cluster.run_cli("scrub", "--json"))["replicas"]
        assert sum(replica["repaired_block_count"] for replica in replicas) == 1
        assert [event["node"] for event in cluster.list_events("repair")] == ["target-0"]
        report = json.loads(cluster.run_cli("check", "--json"))
        assert report["problems"] == [] and report["journals"]["pending_transaction_count"] > 0

        for target in cluster.targets:
            corrupt_stored_copies(target, b"FVOLJRNL")
        assert "corrupt blocks without a copy" in cluster.run_failing_cli("scrub")
        assert "journal of host-0 cannot be replayed" in cluster.run_failing_cli("check")


def corrupt_stored_copies(target, content):
    path = target.directory / "data" / "store"
    image = path.read_bytes()
    assert content in image
    with path.open("r+b", buffering=0) as file:
        offset = -1
        while (offset := image.find(content, offset + 1)) >= 0:
            file.seek(offset)
            file.write(b"\xff")
