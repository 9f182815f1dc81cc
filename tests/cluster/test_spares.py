"""A spare replaces a failed target, which then neither returns nor loses its store."""

import hashlib
import os
import shutil

import nbd
import pytest
import time

from clients import open_disk, run_qemu_io
from harness import FENCEVOL, MIB, run_command, run_failing_command, wait_until
from store_files import (
    create_sparse_file, find_block_offset, get_store_path, wait_for_reason, write_bytes_at
)
from test_alert_inputs import fetch_cluster_values
from test_damaged_log_end import BLOCK_SIZE, expect_data, flip_bit, tear_log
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


def wait_for_spare_problem(cluster, text):
    def has_problem():
        (spare,) = cluster.get_status()["spares"]
        return spare["state"] == "unusable" and text in spare["problem"]

    wait_until(has_problem, f"the spare is unusable: {text}")


def start_new_spare(cluster, extra_lines=""):
    """Unlike `cluster up`, it starts no other node."""
    name = f"spare-{len(cluster.spares)}"
    address = cluster.make_unused_address(cluster.targets[0])
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[spares]]\nname = "{name}"\naddress = "{address}"\n{extra_lines}')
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


def test_first_start_of_a_spare_reads_no_uninitialized_memory(unstarted_cluster, monkeypatch):
    """K1301: the check of an absent store file succeeds without suspending."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    monkeypatch.setenv("MALLOC_PERTURB_", "165")
    spare = start_new_spare(cluster)
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    assert "can replace no target" not in spare.read_log()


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
    offsets = [find_block_offset(path, block) for block in blocks]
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


def test_block_that_is_damaged_after_the_verification_stops_the_replacement(unstarted_cluster):
    """K906. The spare is paused after its first offer, so that its claim follows the damage."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["spare_delay=3s", "target.cache_size=0"])
    peer, target = cluster.targets
    disk, block = cluster.create_disk(is_shared=True), os.urandom(BLOCK_SIZE)
    with open_disk(cluster.hosts[0], disk) as writer:
        writer.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    cluster.hosts[0].restart_process()
    spare = start_new_spare(cluster)
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    spare.pause_process()
    target.kill_process()

    def is_verified():
        is_due = "once its peer has verified" in str(cluster.get_status()["health_details"])
        return is_due and not cluster.get_node_status(peer)["waiting_reason"]

    wait_until(is_verified, "the peer has verified its blocks")
    time.sleep(0.5)  # The verification starts at the peer's next tick.
    while (offset := get_store_path(peer).read_bytes().find(block)) >= 0:
        flip_bit(get_store_path(peer), offset)
    with open_disk(cluster.hosts[1], disk) as reader, pytest.raises(nbd.Error):
        reader.pread(BLOCK_SIZE, 0)
    spare.resume_process()
    time.sleep(3)  # The spare repeats its offer four times.
    assert list_target_names(cluster) == ["target-0", "target-1"]
    wait_for_reason(cluster, peer, "a spare replaces target-1, which waits until")
    target.start_process()
    expect_data(cluster, disk, block)


@pytest.mark.parametrize("cuts_power", [False, True])
def test_replaced_target_supplies_a_block_that_its_peer_cannot_read(unstarted_cluster, cuts_power):
    """K1268. The spare loses its store, so that the damage precedes its resync."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*SETTINGS, "target.cache_size=0"])
    cluster.reopen_cluster("--spares", 1)
    (peer, replaced), (spare,) = cluster.targets, cluster.spares
    spare.pause_process()
    disk = cluster.create_disk(is_shared=True)
    old_block, new_block, unchanged_block = (os.urandom(BLOCK_SIZE) for _ in range(3))
    with open_disk(cluster.hosts[0], disk) as writer:
        writer.pwrite(old_block, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
        writer.pwrite(unchanged_block, 0, nbd.CMD_FLAG_FUA)
        if cuts_power:  # The block is then usually in the uncommitted tail.
            cluster.cut_power([replaced])
        else:
            replaced.stop_process()
        writer.pwrite(new_block, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    cluster.hosts[0].restart_process()
    store_hash = hash_store(replaced)
    spare.resume_process()
    wait_for_targets(cluster, ["target-0", "spare-0"])
    cluster.cut_power([spare])
    get_store_path(spare).with_suffix(".link").unlink()
    get_store_path(spare).unlink()
    for block in (unchanged_block, new_block):
        while (offset := get_store_path(peer).read_bytes().find(block)) >= 0:
            flip_bit(get_store_path(peer), offset)
    spare.start_process()
    wait_for_reason(cluster, peer, "the resync of spare-0 waits until extent")

    replaced.start_process()
    wait_until(lambda: "from target-1" in str(cluster.list_events("repair")), "it is repaired")
    with open_disk(cluster.hosts[1], disk) as client:
        assert client.pread(BLOCK_SIZE, 0) == unchanged_block
        with pytest.raises(nbd.Error):  # The replaced target has only `old_block`.
            client.pread(BLOCK_SIZE, BLOCK_SIZE)
        client.pwrite(new_block, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    expect_data(cluster, disk, unchanged_block + new_block)
    assert hash_store(replaced) == store_hash

    cluster.cut_power([peer, spare])
    cluster.wait_for_health("unavailable")
    cluster.wait_for_state(spare, "down")
    cluster.run_cli("force", replaced.name, "--accept-data-loss")


def test_pair_reset_is_refused_while_a_replaced_target_may_have_data(unstarted_cluster):
    """K907."""
    cluster = unstarted_cluster
    replace_second_target(cluster)
    (peer, replaced), (spare,) = cluster.targets, cluster.spares
    cluster.cut_power([peer, spare])
    for node in (peer, spare):
        shutil.rmtree(node.directory / "data")
        node.start_process()
    for node in (peer, spare):
        wait_for_reason(cluster, node, "an empty one is created")
    reset_command = ["pair", "reset", 0, "--accept-data-loss"]
    error = cluster.run_failing_cli(*reset_command)
    assert "target-1, which spare-0 has replaced, may have data" in error

    replaced.start_process()
    wait_for_warning(cluster, "target-1 is refused")
    cluster.replace_config_text('name = "target-1"', 'name = "retired"')
    assert "target-1 runs beside spare-0" in cluster.run_failing_cli(*reset_command)
    replaced.kill_process()
    wait_until(lambda: not cluster.get_status()["warnings"], "the monitors hear no other target")
    cluster.run_cli(*reset_command)
    cluster.wait_for_health("redundant")


def test_replaced_target_does_not_open_its_store_beside_an_outdated_monitor(unstarted_cluster):
    """K1003."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    cluster.reopen_cluster("--spares", 1)
    outdated_monitor, replaced = cluster.monitors[2], cluster.targets[1]
    cluster.cut_power([outdated_monitor, replaced])
    wait_for_targets(cluster, ["target-0", "spare-0"])
    store_hash = hash_store(replaced)
    for monitor in cluster.monitors[:2]:
        monitor.pause_process()
    outdated_monitor.start_process()
    replaced.start_process()
    wait_until(lambda: cluster.get_node_status(replaced)["state"] != "down", "it is heard")
    time.sleep(1)  # An accepted target would open its store.
    for monitor in cluster.monitors[:2]:
        monitor.resume_process()
    wait_for_warning(cluster, "target-1 is refused")
    assert hash_store(replaced) == store_hash


@pytest.mark.parametrize("is_written_when_ready", [False, True])
def test_spare_with_data_after_its_first_mebibyte_is_unusable(
    unstarted_cluster, is_written_when_ready
):
    """K1001."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*SETTINGS, "min_copies=2"])
    disk, target = cluster.create_disk(), cluster.targets[1]
    path = create_sparse_file(cluster.scratch_directory / "spare-store", 64 * MIB)
    if not is_written_when_ready:
        write_bytes_at(path, 40 * MIB, b"old data")
    start_new_spare(cluster, f'store_path = "{path}"\n')
    if is_written_when_ready:
        wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
        write_bytes_at(path, 40 * MIB, b"new data")
        target.kill_process()
    wait_for_spare_problem(cluster, f"unknown data at offset {40 * MIB}")
    assert list_target_names(cluster) == ["target-0", "target-1"]
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 4k", "flush")


def test_smaller_spare_is_ready_only_while_the_data_fits(unstarted_cluster):
    """K1001."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    start_new_spare(cluster, 'target.store_size = "56M"\n')
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    size = cluster.get_node_status(cluster.targets[0])["data_capacity_bytes"] * 94 // 100 // MIB
    writes = [f"write -P 1 {offset}M 1M" for offset in range(size)]
    run_qemu_io(cluster.hosts[0], cluster.create_disk(), *writes, "flush")
    wait_for_spare_problem(cluster, "of data would fill over 90%")
    cluster.targets[1].kill_process()
    wait_for_warning(cluster, "spare-0 cannot replace target-1: its store holds")


def shrink_second_store(cluster, settings):
    """Returns a disk that does not fit into the new store of target-1, whose other shards do."""
    cluster.start_cluster(host_count=1, settings=settings)
    disk, target = cluster.create_disk(), cluster.targets[1]
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 32M", "flush")
    cluster.cut_power([target])
    shutil.rmtree(target.directory / "data")
    (target.directory / "data").mkdir()
    create_sparse_file(get_store_path(target), 32 * MIB)
    target.start_process()
    wait_for_reason(cluster, target, "the store is full")

    def count_sole_copies():
        return sum(len(shard["in_sync"]) == 1 for shard in cluster.get_status()["shards"])

    wait_until(lambda: count_sole_copies() == 1, "only one shard has one copy")
    return disk


def test_target_that_cannot_resync_one_shard_is_replaced(unstarted_cluster):
    """K1002."""
    cluster = unstarted_cluster
    disk = shrink_second_store(cluster, SETTINGS)
    start_new_spare(cluster)
    wait_for_targets(cluster, ["target-0", "spare-0"])
    run_qemu_io(cluster.hosts[0], disk, "read -P 1 0 32M", "write -P 2 0 4k", "flush")
    cluster.run_cli("scrub")


def test_store_that_lacks_a_shard_is_no_second_copy(unstarted_cluster):
    """K1130. After the peer's loss, no store could serve a write that was saved in that state."""
    cluster = unstarted_cluster
    shrink_second_store(cluster, [*SETTINGS, "min_copies=2"])
    cluster.run_failing_cli("disk", "create", "vm", "--size", "1M", "--timeout", "3s")
    assert cluster.get_status()["health"] == "writes_wait"
    start_new_spare(cluster)
    wait_for_targets(cluster, ["target-0", "spare-0"])
    cluster.create_disk()


def get_claim_path(spare):
    return spare.directory / "data" / "spare-claim"


@pytest.mark.parametrize("damage", ["flipped_bit", "truncation"])
def test_spare_in_use_restores_its_damaged_claim_file(unstarted_cluster, damage):
    """K1258. The cold start waits for that spare."""
    cluster = unstarted_cluster
    disk = replace_second_target(cluster)
    path = get_claim_path(cluster.spares[0])
    content = path.read_bytes()
    cluster.cut_power(cluster.nodes)
    if damage == "flipped_bit":
        flip_bit(path, 10)
    else:
        os.truncate(path, 10)
    for node in [*cluster.spares, *cluster.monitors, cluster.targets[0], *cluster.hosts]:
        node.start_process()
    wait_for_targets(cluster, ["target-0", "spare-0"])
    assert path.read_bytes() == content
    cluster.run_cli("wait")
    run_qemu_io(cluster.hosts[0], disk, "read -P 2 0 1M")


def test_spare_with_a_damaged_claim_file_makes_no_claim(unstarted_cluster):
    """K1258. The file may have held a claim in another pair."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    spare = start_new_spare(cluster)
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    spare.stop_process()
    get_claim_path(spare).write_bytes(b"\x5a" * BLOCK_SIZE)
    spare.start_process()
    wait_for_spare_problem(cluster, "spare-claim is damaged")
    cluster.targets[1].kill_process()
    wait_for_warning(cluster, "spare-0 cannot replace target-1: its file spare-claim is damaged")
    time.sleep(3)  # Longer than spare_delay.
    assert list_target_names(cluster) == ["target-0", "target-1"]
    get_claim_path(spare).unlink()
    wait_for_targets(cluster, ["target-0", "spare-0"])


def start_two_pairs_with_a_spare_in_use(cluster):
    """Returns the file from before the spare, which has replaced target-2 in pair 1."""
    cluster.start_cluster(host_count=1, settings=SETTINGS, pair_count=2)
    cluster.run_cli("disk", "create", "vm", "--size", 8 * MIB, "--pair", 1)
    run_qemu_io(cluster.hosts[0], "vm", "write -P 3 0 1M")
    other_path = shutil.copy(cluster.config_path, cluster.directory / "other.toml")
    cluster.reopen_cluster("--spares", 1)
    cluster.targets[2].kill_process()
    wait_for_targets(cluster, ["target-0", "target-1", "spare-0", "target-3"])
    return other_path


def test_config_applies_after_the_reset_of_a_pair_with_a_spare(unstarted_cluster):
    """K1650."""
    cluster = unstarted_cluster
    other_path = start_two_pairs_with_a_spare_in_use(cluster)
    nodes = [cluster.targets[3], cluster.spares[0]]
    cluster.cut_power(nodes)
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        node.start_process()
    for node in nodes:
        wait_for_reason(cluster, node, "an empty one is created")
    reset_command = ["pair", "reset", 1, "--accept-data-loss"]
    assert "another name in a copy of the file" in cluster.run_failing_cli(*reset_command)
    other_path.write_text(other_path.read_text().replace('name = "target-2"', 'name = "retired"'))
    run_command(FENCEVOL, "--config", other_path, *reset_command)
    cluster.wait_for_health("redundant")
    assert "changes applied: 0" in cluster.run_cli("config", "apply")


def test_spare_that_the_file_lacks_can_be_forced(unstarted_cluster):
    """K1651."""
    cluster = unstarted_cluster
    other_path = start_two_pairs_with_a_spare_in_use(cluster)
    cluster.cut_power([*cluster.monitors, cluster.targets[3]])
    for monitor in cluster.monitors:
        monitor.start_process()
    wait_until(lambda: "waiting for target-3" in cluster.try_cli("status").stdout, "pair 1 waits")
    force_command = [FENCEVOL, "--config", other_path, "force", "--accept-data-loss"]
    assert 'no node named "spare-1"' in run_failing_command(*force_command, "spare-1")
    assert "spare-0 is the primary" in run_command(*force_command, "spare-0").stdout
    cluster.targets[3].start_process()
    cluster.run_cli("wait")
    run_qemu_io(cluster.hosts[0], "vm", "read -P 3 0 1M")
