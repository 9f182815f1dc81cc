"""`pair reset` gives up a pair that has lost both stores, and refuses every other outage."""

import json
import shutil
import subprocess

import pytest

from attachments import attach_export, open_refused_export
from clients import QemuClient, run_qemu_io
from harness import FENCEVOL, MIB, wait_until
from store_files import get_store_path, wait_for_reason
from test_disk_moves import get_live_bytes, wait_for_entry_count
from test_histories import wait_for_warning
from test_old_disks import exchange_disks, start_nodes
from test_pairs import cluster, get_targets, verify_disks, wait_for_name_filters  # noqa: F401

# flake8: noqa: F811

BLANK_REASON = "an empty one is created"


def replace_drives(cluster, targets):
    """Leaves the targets stopped. exchange_disks() puts the former drives back."""
    for target in targets:
        (target.directory / "other-data").mkdir()
    exchange_disks(cluster, targets)


def start_blank_targets(cluster, targets):
    start_nodes(targets)
    for target in targets:
        wait_for_reason(cluster, target, BLANK_REASON)
        wait_until(lambda: cluster.get_node_status(target)["shards"], f"{target.name} reports")


def assert_reset_is_refused(cluster, expected_text):
    assert expected_text in cluster.run_failing_cli("pair", "reset", 1, "--accept-data-loss")


def list_disk_names(cluster):
    return [disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))]


@pytest.mark.parametrize("is_cold_start", [False, True])
@pytest.mark.parametrize("pair", [0, 1])
def test_reset_frees_the_names_and_keeps_the_other_pair(cluster, pair, is_cold_start):
    host, targets = cluster.hosts[0], get_targets(cluster, pair)
    name, other_name = f"vm-{pair}", f"vm-{1 - pair}"
    export = attach_export(host, name)
    with (
        QemuClient(host, export, 1) as client,
        QemuClient(host, attach_export(host, other_name), 1) as other_client,
    ):
        assert client.run_request("write -P 7 0 4k") and other_client.run_request("write 2M 4k")
        if is_cold_start:
            cluster.cut_power(cluster.nodes)
        replace_drives(cluster, targets)
        if is_cold_start:
            start_nodes(cluster.monitors + get_targets(cluster, 1 - pair) + cluster.hosts)
        start_blank_targets(cluster, targets)
        assert cluster.try_cli("pair", "reset", pair).returncode == 2
        cluster.run_cli("pair", "reset", pair, "--accept-data-loss")
        cluster.run_cli("wait")
        assert list_disk_names(cluster) == [other_name]
        wait_for_name_filters(cluster, [pair, 1 - pair])

        # The new disk has the name and the id of the lost one.
        cluster.run_cli("disk", "create", name, "--size", "8M", "--pair", pair)
        assert not client.run_request("write -f -P 7 0 4k")
        open_refused_export(host, export)
        assert is_cold_start or other_client.run_request("write -f 2M 4k")
    run_qemu_io(host, name, "read -P 0 0 8M", "write -f 0 4k")
    verify_disks(cluster, 1 - pair)
    cluster.run_cli("check")


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_former_stores_never_serve_again(cluster, is_cold_start):
    targets = get_targets(cluster, 1)
    replace_drives(cluster, targets)
    start_blank_targets(cluster, targets)
    cluster.run_cli("pair", "reset", 1, "--accept-data-loss")
    cluster.run_cli("wait")
    cluster.run_cli("disk", "create", "vm-1", "--size", "8M", "--pair", 1)
    run_qemu_io(cluster.hosts[0], "vm-1", "write -f -P 9 0 1M")

    restarted_nodes = cluster.nodes if is_cold_start else targets
    cluster.cut_power(restarted_nodes)
    exchange_disks(cluster, targets)
    start_nodes(restarted_nodes)
    for target in targets:
        wait_for_warning(cluster, f"the store of {target.name} belongs to another volume")
    for target in targets:
        message = cluster.run_failing_cli("force", target.name, "--accept-data-loss")
        assert "another volume" in message
    assert_reset_is_refused(cluster, "may have data")
    cluster.run_failing_cli("wait", "--timeout", "1s")

    exchange_disks(cluster, targets)
    start_nodes(targets)
    cluster.run_cli("wait")
    run_qemu_io(cluster.hosts[1], "vm-1", "read -P 9 0 1M")


def test_unfinished_copy_from_a_reset_pair_does_not_become_the_disk(cluster):
    """K790. The simulator's RolledBackMove tests interrupt the move at exact steps."""
    sources, destinations = get_targets(cluster, 0), get_targets(cluster, 1)
    cluster.run_cli("disk", "create", "moved", "--size", "32M", "--pair", 0)
    run_qemu_io(cluster.hosts[0], "moved", "write -f -P 7 0 32M")
    live_bytes = get_live_bytes(cluster, 1)
    command = [FENCEVOL, "--config", cluster.config_path, "disk", "move", "moved", "--pair", "1"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        wait_until(lambda: get_live_bytes(cluster, 1) > live_bytes + MIB, "the copy has begun")
        cluster.cut_power(cluster.nodes)
        process.kill()
    replace_drives(cluster, sources)
    start_nodes(cluster.monitors + destinations[:1])
    start_blank_targets(cluster, sources)
    cluster.run_cli("pair", "reset", 0, "--accept-data-loss")
    force_arguments = ("force", destinations[0].name, "--accept-data-loss")
    wait_until(lambda: cluster.try_cli(*force_arguments).returncode == 0, "the target is forced")
    start_nodes(destinations[1:] + cluster.hosts)
    cluster.run_cli("wait")

    # A search for the name waits for its settlement. The move may have ended before the power loss.
    if cluster.try_cli("disk", "info", "moved").returncode == 0:
        run_qemu_io(cluster.hosts[0], "moved", "read -P 7 0 32M")
    else:
        (name,) = set(list_disk_names(cluster)) - {"vm-1"}
        assert name.startswith("moved.unverified-1-")
        assert name in json.dumps(cluster.list_events("unverified_copy_kept"))
        run_qemu_io(cluster.hosts[1], name, "read 0 32M")
    wait_for_entry_count(cluster, 2)


def test_reset_is_refused_while_a_store_may_have_data(cluster):
    first, second = targets = get_targets(cluster, 1)
    assert "does not exist" in cluster.run_failing_cli("pair", "reset", 2, "--accept-data-loss")
    assert_reset_is_refused(cluster, "may have data")

    cluster.cut_power(targets)
    replace_drives(cluster, [first])
    start_blank_targets(cluster, [first])
    cluster.wait_for_state(second, "down")
    assert_reset_is_refused(cluster, f"{second.name} is down")

    path = get_store_path(second)
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.write(bytes(len(content)))
    second.start_process()
    wait_for_reason(cluster, second, "it is the device that held the store")
    assert_reset_is_refused(cluster, f"{second.name} may have data")

    second.kill_process()
    path.write_bytes(content)
    path.unlink()
    second.start_process()
    wait_for_reason(cluster, second, "A deleted store is kept")
    assert_reset_is_refused(cluster, "A deleted store is kept")
    assert not get_store_path(first).exists()

    second.kill_process()
    path.with_name(f"{path.name}.deleted.0").rename(path)
    second.start_process()
    cluster.run_cli("wait")
    verify_disks(cluster, 0, 1)


def test_only_pair_is_reset_twice_with_two_required_copies(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    for _ in range(2):
        cluster.run_cli("disk", "create", "vm", "--size", "8M")
        run_qemu_io(cluster.hosts[0], "vm", "read -P 0 0 8M", "write -f -P 1 0 1M")
        cluster.cut_power(cluster.targets)
        for target in cluster.targets:
            shutil.rmtree(target.directory / "data")
        start_blank_targets(cluster, cluster.targets)
        assert "pair reset" in cluster.run_failing_cli("force", "target-0", "--accept-data-loss")
        cluster.run_cli("pair", "reset", 0, "--accept-data-loss")
        cluster.run_cli("wait")
    cluster.run_cli("check")
