"""A cold start while a target runs at an address that the monitors' view does not have."""

import shutil
import subprocess

import pytest

from harness import FENCEVOL, wait_until
from test_old_disks import (
    NEW_PATTERN,
    OLD_PATTERN,
    copy_disks,
    exchange_disks,
    save_pattern,
    start_nodes,
    verify_pattern,
)
from test_old_monitors import force_named_target


@pytest.fixture
def start_former_machine(cluster):
    """Returns a function that runs target-1 at another address, with an empty data directory."""
    processes = []

    def start_process():
        entry = cluster.read_node_config(cluster.targets[1])
        directory = cluster.scratch_directory / "former"
        (directory / "data").mkdir(parents=True)
        text = cluster.config_path.read_text()
        text = text.replace(entry["address"], cluster.make_unused_address(cluster.targets[1]))
        text = text.replace(
            f'runtime_directory = "{entry["runtime_directory"]}"',
            f'runtime_directory = "{directory}/runtime"\ndata_directory = "{directory}/data"',
        )
        path = cluster.directory / "former.toml"
        path.write_text(text)
        processes.append(subprocess.Popen([FENCEVOL, "target", "target-1", "--config", path]))

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def wait_for_unknown_address(cluster):
    def has_detail():
        status = cluster.get_status()
        assert not status["quorum"] or status["health"] == "unavailable", status["health_details"]
        return "if it has moved to" in str(status["health_details"])

    wait_until(has_detail, "the cold start waits despite the target at another address", timeout=20)


def test_former_machine_does_not_confirm_an_old_view(cluster, start_former_machine):
    (old_target, current_target), disk = cluster.targets, cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    current_target.stop_process()
    cluster.wait_for_exclusion(current_target)
    save_pattern(cluster.hosts[0], disk, OLD_PATTERN)
    copy_disks(cluster.monitors)
    current_target.start_process()
    cluster.wait_for_health("redundant")
    cluster.cut_power([old_target])
    cluster.wait_for_exclusion(old_target)
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power([current_target, *cluster.hosts])

    exchange_disks(cluster, cluster.monitors)
    start_former_machine()
    start_nodes([*cluster.monitors, old_target])
    wait_for_unknown_address(cluster)
    current_target.start_process()
    force_named_target(cluster)
    start_nodes(cluster.hosts)
    verify_pattern(cluster, disk, NEW_PATTERN)


def test_former_machine_does_not_keep_the_target_out(cluster, start_former_machine):
    target = cluster.targets[1]
    cluster.cut_power([*cluster.monitors, target])
    start_former_machine()
    start_nodes(cluster.monitors)
    wait_for_unknown_address(cluster)
    target.start_process()
    cluster.wait_for_health("redundant")


def test_config_apply_moves_a_target_that_a_cold_start_waits_for(cluster):
    target, disk = cluster.targets[1], cluster.create_disk()
    save_pattern(cluster.hosts[0], disk, NEW_PATTERN)
    cluster.cut_power([*cluster.monitors, target])
    shutil.rmtree(target.directory / "data")
    (target.directory / "data").mkdir()
    start_nodes(cluster.monitors)
    address = cluster.make_unused_address(target)
    cluster.replace_config_text(cluster.read_node_config(target)["address"], address)
    target.start_process()
    wait_for_unknown_address(cluster)
    assert address in cluster.run_cli("config", "apply")
    cluster.wait_for_health("redundant")
    verify_pattern(cluster, disk, NEW_PATTERN)


def test_refused_config_apply_accepts_no_address(cluster):
    target = cluster.targets[1]
    cluster.cut_power([*cluster.monitors, target])
    start_nodes(cluster.monitors)
    address = cluster.make_unused_address(target)
    cluster.replace_config_text(cluster.read_node_config(target)["address"], address)
    target.start_process()
    wait_for_unknown_address(cluster)
    cluster.replace_config_text('volume_size = "8T"', 'volume_size = "1T"')
    assert "cannot shrink" in cluster.run_failing_cli("config", "apply")
    wait_for_unknown_address(cluster)
    cluster.replace_config_text('volume_size = "1T"', 'volume_size = "8T"')
    assert address in cluster.run_cli("config", "apply")
    cluster.wait_for_health("redundant")
