"""K1000: a store whose check for blankness takes longer than spare_delay has not failed."""

import contextlib
import os
import shutil
from unittest import mock

import pytest

from harness import MIB, wait_until
from shim import FaultShim
from store_files import get_store_path, write_bytes_at
from test_spares import SETTINGS, get_spare_states, list_target_names, wait_for_targets

STORE_SIZE = 32 * MIB
READ_RATE = STORE_SIZE // 5  # In bytes per second.


@pytest.fixture
def shim(unstarted_cluster):
    roles = ["monitor", "target", "spare", "host"]
    names = [f"{role}-{index}" for role in roles for index in range(3)]
    shim = FaultShim(unstarted_cluster.scratch_directory / "faults", names)
    with mock.patch.dict(os.environ, shim.environment):
        unstarted_cluster.start_cluster(host_count=1, store_size="32M", settings=SETTINGS)
        yield shim


def write_blank_store(path):
    """Like a block device, it has no holes that the check could skip."""
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(bytes(STORE_SIZE))
    return path


def restart_with_blank_store(cluster, target):
    cluster.reopen_cluster("--spares", 1)
    wait_until(lambda: get_spare_states(cluster) == {"spare-0": "ready"}, "the spare is ready")
    cluster.spares[0].pause_process()
    cluster.cut_power([target])
    shutil.rmtree(target.directory / "data")
    write_blank_store(get_store_path(target))


def test_one_failure_uses_one_spare(unstarted_cluster, shim):
    cluster, options = unstarted_cluster, []
    for name in ("spare-0", "spare-1"):
        path = write_blank_store(cluster.scratch_directory / f"{name}-store")
        options.append(f"--set={name}:store_path={path}")
        shim.set_faults(name, disk_bytes_per_second=READ_RATE)
    cluster.reopen_cluster("--spares", 2, *options)
    cluster.targets[1].kill_process()
    wait_until(lambda: "target-1" not in list_target_names(cluster), "target-1 is replaced")
    cluster.wait_for_health("redundant")
    assert sorted(get_spare_states(cluster).values()) == ["in_use", "ready"]


def test_target_that_checks_its_new_store_is_not_replaced(unstarted_cluster, shim):
    cluster, target = unstarted_cluster, unstarted_cluster.targets[1]
    restart_with_blank_store(cluster, target)
    shim.set_faults(target.name, disk_bytes_per_second=READ_RATE)
    target.start_process()
    wait_until(lambda: "are blank" in target.read_log(), "the check has begun")
    cluster.spares[0].resume_process()
    cluster.wait_for_health("redundant")
    assert list_target_names(cluster) == ["target-0", "target-1"]


def test_target_whose_opening_stalls_is_replaced(unstarted_cluster, shim):
    cluster, target = unstarted_cluster, unstarted_cluster.targets[1]
    restart_with_blank_store(cluster, target)
    shim.set_faults(target.name, disk_delay_ms=1_000_000)
    target.start_process()
    cluster.wait_for_state(target, "resyncing")
    cluster.spares[0].resume_process()
    wait_for_targets(cluster, ["target-0", "spare-0"])


def test_target_that_exits_during_each_opening_is_replaced(unstarted_cluster, shim):
    """K1330. The spare runs only during the openings, as if they were far longer than a restart."""
    cluster, target = unstarted_cluster, unstarted_cluster.targets[1]
    restart_with_blank_store(cluster, target)
    write_bytes_at(get_store_path(target), STORE_SIZE - 1, b"x")  # No opening can succeed.
    shim.set_faults(target.name, disk_bytes_per_second=STORE_SIZE // 16)

    def is_replaced():
        return target.name not in list_target_names(cluster)

    def run_one_opening():
        check_count = target.read_log().count("are blank")
        target.start_process()
        wait_until(
            lambda: target.read_log().count("are blank") > check_count or is_replaced(),
            "the check has begun",
        )
        cluster.spares[0].resume_process()
        with contextlib.suppress(TimeoutError):
            wait_until(is_replaced, "target-1 is replaced", timeout=5)
        cluster.spares[0].pause_process()
        cluster.cut_power([target])
        return is_replaced()

    wait_until(run_one_opening, "target-1 is replaced")
    cluster.spares[0].resume_process()
    wait_for_targets(cluster, ["target-0", "spare-0"])
