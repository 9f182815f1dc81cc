"""`pair balance` moves running disks from a busy pair to an idle one."""

import contextlib
import json

import pytest

from attachments import attach_export
from harness import wait_until
from test_disk_moves import DISK_SIZE, describe_disk, fill_disk, run_writer

DISK_NAMES = ["vm-a", "vm-b", "vm-c"]


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M")
    return unstarted_cluster


@contextlib.contextmanager
def run_writers(cluster):
    with contextlib.ExitStack() as stack:
        for index, name in enumerate(DISK_NAMES):
            host = cluster.hosts[index % len(cluster.hosts)]
            export = attach_export(host, name)
            stack.enter_context(run_writer(host, export, fill_disk(host, export)))
        yield


def balance_pairs(cluster, *options):
    """Returns the names of the disks that move."""
    output = cluster.run_cli("pair", "balance", "--interval", "300ms", "--json", *options)
    return [move["name"] for move in json.loads(output)["moves"]]


def list_moved_disks(cluster):
    return [name for name in DISK_NAMES if describe_disk(cluster, name)["pair"] == 1]


def test_running_disks_move_to_an_idle_pair(cluster):
    cluster.run_cli("disk", "create", *DISK_NAMES, "--size", DISK_SIZE, "--pair", 0)
    assert balance_pairs(cluster) == []
    with run_writers(cluster):
        wait_until(lambda: balance_pairs(cluster, "--dry-run"), "a move is planned")
        assert balance_pairs(cluster, "--exclude", "vm-") == []
        assert list_moved_disks(cluster) == []
        moved_names = wait_until(lambda: balance_pairs(cluster), "a disk moves")
        assert list_moved_disks(cluster) == sorted(moved_names) != DISK_NAMES
    cluster.run_cli("check")


def test_clones_stay_in_their_pair(cluster):
    cluster.run_cli("disk", "create", "template", "--size", DISK_SIZE, "--pair", 0)
    cluster.run_cli("snapshot", "create", "template@v1")
    cluster.run_cli("disk", "clone", "template@v1", *DISK_NAMES)
    with run_writers(cluster):
        command = ["pair", "balance", "--interval", "300ms"]
        wait_until(lambda: "it is a clone" in cluster.try_cli(*command).stderr, "one is skipped")
        assert list_moved_disks(cluster) == []
    assert "--interval must be" in cluster.run_failing_cli(*command, "--timeout", "200ms")
