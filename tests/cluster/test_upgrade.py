"""The disks of a cluster of an earlier release, from fixtures/create, open with all their data."""

import json
import re
import shutil
from pathlib import Path

import pytest

from clients import QemuClient, run_qemu_io
from harness import run_command, wait_until
from store_files import get_store_path, write_bytes_at

pytestmark = pytest.mark.usefixtures("fixed_addresses")

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"


def verify_disks(host):
    run_qemu_io(host, "first", "read -P 1 0 4M", "read -P 0 4M 4M", "read -P 2 8M 900k")
    run_qemu_io(host, "second", "read -P 3 0 3M", "read -P 0 3M 61M")


def install_fixture(cluster, name, **options):
    cluster.start_cluster(store_size="32M", **options)
    cluster.cut_power(cluster.nodes)
    for node in cluster.nodes:
        shutil.rmtree(node.directory / "data")
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{name}.tar.xz", cluster.directory)
    lines = iter((cluster.directory / "identities").read_text().splitlines())
    config = cluster.config_path.read_text()
    config = re.sub(r"^(cluster_id|address).*", lambda _: next(lines), config, flags=re.MULTILINE)
    cluster.config_path.write_text(config)


@pytest.mark.parametrize("release", ["0.1.0", "3321fdc"])
def test_cluster_of_an_earlier_release_keeps_its_data(unstarted_cluster, release):
    cluster = unstarted_cluster
    install_fixture(cluster, release)
    cluster.reopen_cluster()
    verify_disks(cluster.hosts[0])
    disks = json.loads(cluster.run_cli("disk", "list", "--json"))
    assert sorted(disk["name"] for disk in disks) == ["first", "second"]
    assert json.loads(cluster.run_cli("disk", "info", "first", "--json"))["policy"] != "shared"
    run_qemu_io(cluster.hosts[1], cluster.create_disk(), "write -P 4 0 4k", "read -P 0 4k 4M")
    cluster.wait_for_health("redundant")
    cluster.run_cli("check")

    # The resynced copy is complete, and an override keeps the extents of that release.
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, cluster.targets[1], *cluster.hosts]:
        node.start_process()
    cluster.run_cli("force", "target-1", "--accept-data-loss")
    if release == "0.1.0":
        result = cluster.try_cli("check", "--repair", "--accept-unverified", "first", "second")
        assert "accepted 5 unverified extents of disk 'first'" in result.stdout, result.stderr
    verify_disks(cluster.hosts[1])


def test_clone_accepts_the_unverified_data_of_its_deleted_template(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0")
    cluster.reopen_cluster()
    cluster.run_cli("snapshot", "create", "first@v1")
    cluster.run_cli("disk", "clone", "first@v1", "vm")
    cluster.run_cli("snapshot", "delete", "first@v1")
    cluster.run_cli("disk", "delete", "first")
    cluster.wait_for_health("redundant")
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, cluster.targets[1], *cluster.hosts]:
        node.start_process()
    cluster.run_cli("force", "target-1", "--accept-data-loss")
    cluster.try_cli("check", "--repair", "--accept-unverified", "vm")  # One target is down.
    run_qemu_io(cluster.hosts[1], "vm", "read -P 1 0 4M")


def test_cluster_of_release_0_2_0_becomes_pair_0(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.2.0")
    cluster.reopen_cluster("--pairs", 2)
    run_qemu_io(cluster.hosts[0], cluster.create_disk(), "write -P 4 0 1M", "read -P 4 0 1M")
    disks = json.loads(cluster.run_cli("disk", "list", "--json"))
    assert {disk["name"]: disk["pair"] for disk in disks} == {"first": 0, "second": 0, "disk-0": 1}
    verify_disks(cluster.hosts[0])
    cluster.run_cli("check")


def test_torn_last_batches_of_commit_3321fdc_need_no_operator(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "3321fdc-overwritten")
    for path in map(get_store_path, cluster.targets):
        # Of the last write and its commit marks, only the first header is stored.
        write_bytes_at(path, path.read_bytes().index(b"\3" * 4096), bytes(4 * 4096))
    cluster.reopen_cluster()
    run_qemu_io(cluster.hosts[0], "first", "read -P 2 0 4k")


def test_a_host_that_commit_3321fdc_stopped_without_clients_reserves_no_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "3321fdc-stopped")
    for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
        node.start_process()
    cluster.wait_for_state(cluster.hosts[0], "active")
    assert cluster.get_node_status(cluster.hosts[1])["state"] == "stopped"
    cluster.run_cli("disk", "delete", "first")


@pytest.mark.parametrize("fixture", ["0.1.0-stopped", "0.1.0-stopped-3321fdc"])
def test_a_host_that_release_0_1_0_stopped_reserves_every_disk(unstarted_cluster, fixture):
    cluster = unstarted_cluster
    install_fixture(cluster, fixture)
    first_host, second_host = cluster.hosts
    for node in [*cluster.monitors, *cluster.targets, first_host]:
        node.start_process()
    cluster.wait_for_state(first_host, "active")
    assert f"{second_host.name} has stopped" in cluster.run_failing_cli("disk", "delete", "first")

    # Once it has started, it reserves only the disks of its clients.
    cluster.reopen_cluster()
    run_qemu_io(second_host, cluster.create_disk(), "read -P 0 0 4k")
    second_host.stop_process()
    cluster.run_cli("disk", "delete", "first")


def test_a_host_that_stays_stopped_after_the_upgrade_blocks_no_import(unstarted_cluster):
    cluster = unstarted_cluster
    path = cluster.scratch_directory / "image"
    path.write_bytes(b"\1" * 4096)
    install_fixture(cluster, "0.1.0-stopped")
    for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
        node.start_process()
    cluster.run_cli("disk", "import", "--raw", "new", path)
    run_qemu_io(cluster.hosts[0], "new", "read -P 1 0 4k")
    cluster.run_cli("disk", "delete", "new")


def test_later_opens_and_shrinks_change_no_reservation_of_a_stopped_host(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-stopped")
    for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
        node.start_process()
    cluster.run_cli("disk", "create", "new", "--size", "2M")
    run_qemu_io(cluster.hosts[0], "first", "read 0 4k")
    run_qemu_io(cluster.hosts[0], "new", "read 0 4k")
    cluster.run_cli("disk", "resize", "--shrink", "new", "--size", "1M")
    cluster.run_cli("disk", "delete", "new")
    assert "host-1 has stopped" in cluster.run_failing_cli("disk", "delete", "first")


def test_a_host_that_is_removed_after_the_upgrade_reserves_no_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-stopped")
    for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
        node.start_process()
    cluster.replace_config_text('name = "host-1"', 'name = "host-9"')
    cluster.run_cli("config", "apply")
    wait_until(lambda: cluster.list_events("fenced"), "the removed host is fenced", timeout=30)
    cluster.run_cli("disk", "delete", "first")


def test_disk_of_release_0_1_0_has_one_writer_until_it_is_declared_shared(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0")
    cluster.reopen_cluster()

    def run_second_writer(expected_pattern):
        with QemuClient(cluster.hosts[0], "first", reconnect_delay=0) as writer:
            assert writer.run_request("write -f -P 5 0 4k")
            command = ["timeout", 10, "qemu-io", "-f", "raw", "-c", "write -P 6 0 4k"]
            run_command(*command, cluster.hosts[1].get_uri("first"), check=False)
            assert writer.run_request(f"read -P {expected_pattern} 0 4k")

    run_second_writer(expected_pattern=5)
    command = ["disk", "set", "first", "--shared"]
    wait_until(lambda: cluster.try_cli(*command).returncode == 0, "the disk is closed and shared")
    cluster.stop_cluster()
    cluster.reopen_cluster()
    run_second_writer(expected_pattern=6)
