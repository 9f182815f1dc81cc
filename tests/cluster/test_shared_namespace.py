"""One name has one disk or snapshot in all pairs, also after `force`, a repair and an upgrade."""

import concurrent.futures
import json
import shutil

import nbd
import pytest

import store_damage
from attachments import open_refused_export
from clients import connect_handle, run_qemu_io
from harness import MIB, run_command, wait_until
from test_histories import wait_for_warning
from test_pairs import get_targets
from test_upgrade import install_fixture


@pytest.fixture
def cluster(unstarted_cluster):
    """Two pairs. Disk vm is in pair 1, and has the pattern 1."""
    settings = ["target.cache_size=0", "host.dirty_timeout=10min"]
    unstarted_cluster.start_cluster(pair_count=2, volume_size="4G", settings=settings)
    create_disk(unstarted_cluster, "vm", pair=1, pattern=1)
    return unstarted_cluster


def create_disk(cluster, name, pair, pattern):
    cluster.run_cli("disk", "create", name, "--size", MIB, "--pair", pair)
    run_qemu_io(cluster.hosts[0], name, f"write -P {pattern} 0 1M")


def list_disks(cluster, *options):
    return json.loads(cluster.run_cli("disk", "list", "--json", *options))


def list_names(cluster, *options):
    return [disk["name"] for disk in list_disks(cluster, *options)]


def list_export_names(host):
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_unix(str(host.socket_path))
    names = []
    handle.opt_list(lambda name, _description: names.append(name))
    handle.opt_abort()
    return names


def test_disk_and_snapshot_in_different_pairs_cannot_share_a_name(cluster):
    cluster.run_cli("snapshot", "create", "vm@first")
    refusal = cluster.run_failing_cli("disk", "create", "vm@first", "--size", MIB, "--pair", 0)
    assert "snapshot 'vm@first' already exists" in refusal
    cluster.run_cli("disk", "create", "vm@second", "new@first", "--size", MIB, "--pair", 0)
    assert "already exists" in cluster.run_failing_cli("snapshot", "create", "vm@second")
    assert "already exists" in cluster.run_failing_cli("disk", "rename", "vm", "new")
    assert "already exists" in cluster.run_failing_cli("disk", "rename", "new@first", "vm@first")


def test_snapshot_opens_while_another_pair_waits_in_its_cold_start(cluster):
    cluster.run_cli("snapshot", "create", "vm@daily")
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, *get_targets(cluster, 1), *cluster.hosts]:
        node.start_process()
    run_qemu_io(cluster.hosts[0], "vm", "read -P 1 0 1M")
    uri = cluster.hosts[0].get_uri("vm@daily")
    run_command("qemu-io", "--read-only", "-f", "raw", "-c", "read -P 1 0 1M", uri)


def test_status_names_the_pair_that_the_opens_of_a_forced_pair_wait_for(cluster):
    """K1175."""
    forced_target = get_targets(cluster, 1)[0]
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, forced_target]:
        node.start_process()
    force = ["force", forced_target.name, "--accept-data-loss"]
    wait_until(lambda: cluster.try_cli(*force).returncode == 0, "the target is forced")
    wait_for_warning(cluster, "each open waits if pair 0 may have a newer disk of that name")
    for node in [*get_targets(cluster, 0), *cluster.hosts]:
        node.start_process()
    run_qemu_io(cluster.hosts[0], "vm", "read -P 1 0 1M")
    wait_until(lambda: "open waits" not in str(cluster.get_status()["warnings"]), "it has ended")


def test_duplicate_that_force_restores_in_a_closed_pair_is_renamed(cluster):
    current_target, old_target = get_targets(cluster, 1)
    old_target.stop_process()
    cluster.wait_for_health("degraded")
    cluster.run_cli("pair", "remove", 1, "--to", 0)
    run_qemu_io(cluster.hosts[0], "vm", "write -P 2 0 1M")
    current_target.kill_process()
    old_target.start_process()
    force = ["force", old_target.name, "--accept-data-loss"]
    wait_until(lambda: cluster.try_cli(*force).returncode == 0, "the old target is forced")
    wait_until(lambda: ".restored-1-" in cluster.try_cli("disk", "list").stdout, "it is renamed")
    run_qemu_io(cluster.hosts[1], "vm", "read -P 2 0 1M")
    run_qemu_io(cluster.hosts[1], list_names(cluster)[1], "read -P 1 0 1M")


def test_repairs_of_two_pairs_choose_names_that_no_pair_has(cluster):
    create_disk(cluster, "first", pair=0, pattern=2)
    first, vm = list_disks(cluster)
    cluster.run_cli("snapshot", "create", "first@1")  # Its entry preserves the id of the disk.
    create_disk(cluster, f"recovered-{first['id']}", pair=1, pattern=3)
    for host in cluster.hosts:
        host.stop_process()
    for disk in (first, vm):
        targets = get_targets(cluster, disk["pair"])
        store_damage.corrupt_blocks(targets, store_damage.match_catalog_page(disk["name"]))
        store_damage.corrupt_blocks(targets, store_damage.match_header(disk["id"]))
    for host in cluster.hosts:
        host.start_process()
    cluster.run_cli("check", "--repair")
    handles = [connect_handle(cluster.hosts[0], name) for name in set(list_names(cluster))]
    assert sorted(handle.pread(1, 0)[0] for handle in handles) == [1, 2, 3]


def test_each_list_has_each_moving_disk_once(cluster):
    names = [f"vm-{index:02}" for index in range(60)]
    cluster.run_cli("disk", "create", *names, "--size", MIB, "--pair", 1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        removal = executor.submit(cluster.run_cli, "pair", "remove", 1, "--to", 0)
        while not removal.done():
            assert list_names(cluster) == list_names(cluster, "--usage") == ["vm", *names]
            assert sorted(list_export_names(cluster.hosts[1])) == ["vm", *names]
        removal.result()


@pytest.mark.parametrize("fault", ["deleted", "older_copy", "older_content", "former_directory"])
def test_stale_client_is_refused_for_a_new_disk_of_its_name_in_another_pair(cluster, fault):
    """K916, K1452. Only the summary in pair 1 lists this process, and that pair answers last."""
    host = cluster.hosts[1]
    directory = cluster.get_runtime_directory(host)
    old_directory = cluster.scratch_directory / "old-runtime"
    run_qemu_io(host, "vm", "read 0 4k")
    host.stop_process()
    shutil.copytree(directory, old_directory)
    settings = [f'"{directory}"', f'"{cluster.scratch_directory}/new-runtime"']
    if fault == "former_directory":
        cluster.replace_config_text(*settings)
    host.start_process()
    handle = connect_handle(host, "vm")
    handle.pwrite(b"\2" * 4096, 0)
    host.kill_process()
    if fault == "former_directory":
        cluster.replace_config_text(*reversed(settings))
    if fault in ("deleted", "older_copy"):
        shutil.rmtree(directory)
    if fault in ("older_copy", "older_content"):
        shutil.copytree(old_directory, directory, dirs_exist_ok=True)
    cluster.run_cli("host", "fence", host.name)
    cluster.run_cli("disk", "delete", "vm")
    create_disk(cluster, "vm", pair=0, pattern=3)
    for target in get_targets(cluster, 1):
        target.pause_process()
    host.start_process()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        refusal = executor.submit(open_refused_export, host, "vm")
        run_qemu_io(host, "vm", "read -P 3 0 1M")  # A new process does not wait for pair 1.
        for target in get_targets(cluster, 1):
            target.resume_process()
        assert "is stale" in refusal.result()


def test_unverified_data_is_accepted_only_in_the_pair_of_its_disk(cluster):
    output = cluster.run_cli("check", "--repair", "--accept-unverified", "vm")
    assert "pair 1: accepted 0 unverified extents of disk 'vm'" in output


@pytest.mark.usefixtures("fixed_addresses")
def test_duplicate_names_of_release_0_3_0_are_reported_and_repaired(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.3.0-duplicates", host_count=1, pair_count=2)
    cluster.reopen_cluster()
    host = cluster.hosts[0]
    problems = cluster.run_failing_cli("check")
    assert "pairs 0 and 1 both have a disk 'recovered-" in problems
    assert "disk 'vm@daily' hides the snapshot" in problems
    run_qemu_io(host, "vm@daily", "read -P 4 0 4k")
    cluster.run_cli("disk", "rename", "vm@daily", "other")
    cluster.run_cli("check", "--repair")
    names = [name for name in list_names(cluster) if ".duplicate-" in name] + ["vm@daily"]
    assert [connect_handle(host, name).pread(1, 0)[0] for name in names] == [1, 2, 3]
