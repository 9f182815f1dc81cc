"""K1652: the guide's incremental backup does not succeed on a copy of another snapshot."""

import subprocess

import pytest

from backups import read_guide_script, run_guide_script
from clients import run_qemu_io
from harness import MIB


def try_backup(cluster, step_index, base="monday", snapshot="tuesday"):
    script = read_guide_script("backups", step_index)
    script = script.replace("tuesday", "\0").replace("monday", base).replace("\0", snapshot)
    try:
        run_guide_script(cluster, script, cluster.scratch_directory)
    except subprocess.CalledProcessError:
        return False
    return True


def is_copy_current(cluster):
    return (cluster.scratch_directory / "vm-1.raw").read_bytes()[:MIB] == b"\2" * MIB


@pytest.fixture
def changed_cluster(cluster):
    """vm-1 has changed since its full backup of the snapshot `sunday`."""
    cluster.run_cli("disk", "create", "vm-1", "--size", "4M")
    run_qemu_io(cluster.hosts[0], "vm-1", "write -P 1 0 1M")
    assert try_backup(cluster, 0, base="sunday")
    run_qemu_io(cluster.hosts[0], "vm-1", "write -P 2 0 1M")
    return cluster


def test_incremental_backup_follows_a_full_one(changed_cluster):
    assert try_backup(changed_cluster, 0) and try_backup(changed_cluster, 1)
    assert is_copy_current(changed_cluster)


def test_incremental_backup_fails_after_a_failed_full_one(changed_cluster):
    cluster = changed_cluster
    cluster.hosts[1].stop_process()
    assert not try_backup(cluster, 0)
    cluster.hosts[1].start_process()
    cluster.run_cli("wait")
    assert not try_backup(cluster, 1) or is_copy_current(cluster)


def test_incremental_backup_fails_after_one_without_its_base(changed_cluster):
    cluster = changed_cluster
    cluster.run_cli("snapshot", "delete", "vm-1@sunday")
    assert not try_backup(cluster, 1, base="sunday", snapshot="monday")
    assert not try_backup(cluster, 1) or is_copy_current(cluster)
