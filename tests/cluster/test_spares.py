"""A spare replaces a failed target, which then neither returns nor loses its store."""

import hashlib
import shutil

import nbd
import pytest
import time

from clients import open_disk, run_qemu_io
from harness import MIB, wait_until
from store_files import get_store_path, wait_for_reason, write_bytes_at
from test_alert_inputs import fetch_cluster_values
from test_damaged_log_end import BLOCK_SIZE, expect_data, tear_log
from test_misread_blocks import stop_target_with_the_last_good_copy
from verifying_load import run_load

SETTINGS = ["spare_delay=2s"]


def list_target_names(cluster):
    return [target["name"] for target in cluster.get_status()["targets"]]


def get_spare_states(cluster):
    return {spare["name"]: spare["state"] for spare in cluster.get_status()["spares"]}


def wait_for_targets(cluster, expected_names):
    wait_until(lambda: list_target_names(cluster) == expected_names, f"{expected_names} serve")
    cluster.wait_for_health("redundant")


def wait_for_warning(cluster, text):
    wait_until(lambda: text in str(cluster.get_status()["warnings"]), f"status warns: {text}")


def hash_store(target):
    return hashlib.sha256(get_store_path(target).read_bytes()).digest()


def start_new_spare(cluster):
    """Unlike `cluster up`, it starts no other node."""
    name = f"spare-{len(cluster.spares)}"
    address = cluster.make_unused_address(cluster.targets[0])
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[spares]]\nname = "{name}"\naddress = "{address}"\n')
    (cluster.directory / name).mkdir()
    cluster.spares[-1].start_process()
    return cluster.spares[-1]


def replace_second_target(cluster):
    """Returns a disk whose first MiB was 1 for target-1, and has been 2 since its failure."""
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M")
    cluster.reopen_cluster("--spares", 1)
    cluster.targets[1].kill_process()
    run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 1M")
    wait_for_targets(cluster, ["target-0", "spare-0"])
    return disk


def test_spare_restores_two_copies_under_load(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    with run_load(cluster) as load:
        cluster.targets[0].kill_process()
        wait_for_targets(cluster, ["spare-0", "target-1"])
        cluster.targets[1].kill_process()  # Only the spare has the data now.
        load.wait_for_writes()
        cluster.targets[1].start_process()
    status = cluster.get_status()
    assert status["warnings"] == []
    assert status["targets"][0]["replaced_targets"] == ["target-0"]
    assert get_spare_states(cluster) == {"spare-0": "in_use"}
    assert [event["subject"] for event in cluster.list_events("replacement")] == ["target-0"]
    metric = "fencevol_cluster_target_replacements"
    wait_until(lambda: fetch_cluster_values(cluster, metric, '"spare-0"') == [1], "it is counted")
    assert "changes applied: 0" in cluster.run_cli("config", "apply")
    cluster.run_cli("scrub")


def test_spare_that_is_added_later_serves_another_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS, pair_count=2)
    cluster.run_cli("disk", "create", "vm", "--size", 8 * MIB, "--pair", 1)
    cluster.targets[3].kill_process()
    run_qemu_io(cluster.hosts[0], "vm", "write -P 3 0 4M")
    spare = start_new_spare(cluster)
    wait_for_targets(cluster, ["target-0", "target-1", "target-2", "spare-0"])
    cluster.run_cli("check")
    spare.stop_process()
    cluster.run_cli("target", "grow", spare.name)
    spare.start_process()
    cluster.run_cli("wait")
    cluster.run_cli("target", "drain", "target-2")
    cluster.hosts[0].restart_process()
    run_qemu_io(cluster.hosts[0], "vm", "read -P 3 0 4M")


def test_replaced_target_is_refused_and_kept_also_after_a_power_cut(unstarted_cluster):
    cluster = unstarted_cluster
    disk = replace_second_target(cluster)
    survivor, replaced = cluster.targets
    store_hash = hash_store(replaced)
    replaced.start_process()
    wait_for_warning(cluster, "target-1 is refused, because spare-0 has replaced it")
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, survivor, replaced]:
        node.start_process()
    wait_for_warning(cluster, "target-1 is refused")
    wait_until(lambda: "waiting for spare-0" in cluster.run_cli("status"), "the cold start waits")
    assert cluster.get_status()["health"] == "unavailable"
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[0], disk, "read -P 2 0 1M", "write -P 3 0 1M")
    assert list_target_names(cluster) == ["target-0", "spare-0"]
    assert hash_store(replaced) == store_hash
    cluster.cut_power([survivor, cluster.spares[0]])
    cluster.wait_for_health("unavailable")
    cluster.wait_for_state(cluster.spares[0], "down")
    cluster.run_cli("force", replaced.name, "--accept-data-loss")
    cluster.wait_for_state(cluster.hosts[0], "active")
    run_qemu_io(cluster.hosts[0], disk, "read -P 1 0 1M")


def test_only_force_readmits_a_replaced_target(unstarted_cluster):
    cluster = unstarted_cluster
    disk = replace_second_target(cluster)
    survivor, replaced = cluster.targets
    replaced.start_process()
    force_command = ["force", replaced.name, "--accept-data-loss"]
    assert "and is running; stop it first" in cluster.run_failing_cli(*force_command)
    cluster.cut_power([survivor, cluster.spares[0]])
    cluster.wait_for_health("unavailable")
    cluster.wait_for_state(cluster.spares[0], "down")
    assert "saved writes may be lost" in cluster.run_cli(*force_command)
    assert list_target_names(cluster) == ["target-0", "target-1"]
    cluster.wait_for_state(cluster.hosts[0], "active")
    run_qemu_io(cluster.hosts[0], disk, "read -P 1 0 1M")
    cluster.spares[0].start_process()
    wait_for_warning(cluster, "spare-0 is refused, because target-1 has replaced it")


def test_monitors_from_before_the_replacement_adopt_the_spare(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    disk = cluster.create_disk()
    cluster.stop_cluster()
    for monitor in cluster.monitors:
        shutil.copytree(monitor.directory / "data", monitor.directory / "old")
    cluster.reopen_cluster("--spares", 1)
    cluster.targets[1].kill_process()
    wait_for_targets(cluster, ["target-0", "spare-0"])
    run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 1M")
    cluster.cut_power(cluster.nodes)
    for monitor in cluster.monitors:
        shutil.rmtree(monitor.directory / "data")
        (monitor.directory / "old").rename(monitor.directory / "data")
    for node in [*cluster.monitors, cluster.spares[0]]:
        node.start_process()
    wait_until(lambda: "state is old" in cluster.run_cli("status"), "the view is exposed as old")
    cluster.run_cli("force", "spare-0", "--accept-data-loss")
    cluster.reopen_cluster()
    assert list_target_names(cluster) == ["target-0", "spare-0"]
    run_qemu_io(cluster.hosts[0], disk, "read -P 2 0 1M")


def test_target_with_the_only_intact_copy_of_a_block_is_not_replaced(unstarted_cluster):
    cluster = unstarted_cluster
    disk, block = stop_target_with_the_last_good_copy(cluster, SETTINGS)
    start_new_spare(cluster)
    wait_for_reason(cluster, cluster.targets[0], "a spare replaces target-1, which waits until")
    metric = "fencevol_cluster_target_replacement_due"
    wait_until(lambda: fetch_cluster_values(cluster, metric, '"target-1"') == [1], "it is due")
    time.sleep(2)  # The spare repeats its offer four times.
    assert list_target_names(cluster) == ["target-0", "target-1"]
    cluster.targets[1].start_process()
    expect_data(cluster, disk, block)


def test_unsuitable_spares_are_named_and_not_used(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*SETTINGS, "target-0:failure_domain=rack-a"])
    used_path = cluster.scratch_directory / "used-store"
    shutil.copy(get_store_path(cluster.targets[0]), used_path)
    used_content = used_path.read_bytes()
    settings = [
        "spare-0:failure_domain=RACK-A",
        "spare-1:target.store_size=32M",
        f"spare-2:store_path={used_path}",
    ]
    cluster.reopen_cluster("--spares", 3, *(f"--set={setting}" for setting in settings))
    cluster.targets[1].kill_process()
    wait_for_warning(cluster, "spare-0 cannot replace target-1: it shares the failure_domain")
    wait_for_warning(cluster, "spare-1 cannot replace target-1: its store holds")
    wait_for_warning(cluster, f"spare-2 cannot replace target-1: {used_path} is not blank")
    assert get_spare_states(cluster)["spare-2"] == "unusable"
    start_new_spare(cluster)
    wait_for_targets(cluster, ["target-0", "spare-3"])
    assert used_path.read_bytes() == used_content


@pytest.mark.parametrize("damage", ["torn", "damaged"])
def test_replaced_target_with_a_damaged_log_end_can_be_forced(unstarted_cluster, damage):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    disk = cluster.create_disk()
    survivor, replaced = cluster.targets
    blocks = [bytes([101 + index]) * BLOCK_SIZE for index in range(10)]
    with open_disk(cluster.hosts[0], disk) as handle:
        for index, block in enumerate(blocks):
            handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
        cluster.cut_power([replaced])
    path = get_store_path(replaced)
    offsets = [path.read_bytes().index(block) for block in blocks]
    if damage == "torn":
        tear_log(path, offsets[-1])
    else:
        # The parity of each batch is in the next one, so two adjacent headers are beyond repair.
        write_bytes_at(path, offsets[5], b"\x5a" * (offsets[8] - offsets[5]))
    wait_for_targets(cluster, ["target-0", "spare-0"])
    cluster.cut_power([survivor, cluster.spares[0]])
    cluster.wait_for_state(cluster.spares[0], "down")
    replaced.start_process()
    force_command = ["force", replaced.name, "--accept-data-loss"]
    if damage == "damaged":
        assert "a repeated command drops" in cluster.run_failing_cli(*force_command)
    cluster.run_cli(*force_command)
    cluster.wait_for_state(cluster.hosts[0], "active")
    kept_count = 9 if damage == "torn" else 5
    reads = [f"read -P {101 + index} {index * BLOCK_SIZE} 4k" for index in range(kept_count)]
    run_qemu_io(cluster.hosts[0], disk, *reads)
