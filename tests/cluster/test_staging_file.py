"""A target with an empty metadata shard cannot read its metadata.staged."""

import time

import pytest

from harness import MIB, wait_until
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    get_store_path,
    stop_second_target,
)


def test_torn_staging_file_does_not_block_the_resync_of_a_new_store(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk, target = create_written_disk(cluster), cluster.targets[1]
    stop_second_target(cluster)
    create_sparse_file(get_store_path(target).with_name("metadata.staged"), MIB)
    get_store_path(target).unlink()
    target.start_process()
    cluster.wait_for_health("redundant")
    assert_written_disk_is_intact(cluster, disk)


def test_failed_open_of_the_staging_file_is_repeated(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk, target = create_written_disk(cluster), cluster.targets[1]
    stop_second_target(cluster)
    # Both open() and unlink() fail with EISDIR.
    path = get_store_path(target).with_name("metadata.staged")
    path.mkdir()
    get_store_path(target).unlink()
    target.start_process()
    wait_until(lambda: "the metadata shard waits" in target.read_log(), "the shard waits")
    assert cluster.get_status()["health"] != "redundant"
    path.rmdir()
    assert_written_disk_is_intact(cluster, disk)


@pytest.mark.parametrize(("is_peer_late", "size"), [(False, MIB), (True, MIB), (False, 8209)])
def test_damaged_staging_file_is_ignored_once_the_peer_serves(
    unstarted_cluster, is_peer_late, size
):
    """K660, K1722. Unlike a target's own format, the command leaves the file."""
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk, (peer, target) = create_written_disk(cluster), cluster.targets
    stop_second_target(cluster)
    cluster.stop_cluster()
    get_store_path(target).unlink()
    cluster.run_cli("format", target.name)
    path = create_sparse_file(get_store_path(target).with_name("metadata.staged"), size)
    for node in cluster.nodes:
        if node.name != peer.name or not is_peer_late:
            node.start_process()
    wait_until(lambda: "wrong checksum" in target.read_log(), "the target has read the file")
    message = "the metadata is copied from the peer"
    if is_peer_late:
        time.sleep(5)  # The target reads the file five more times.
        assert message not in target.read_log()
        peer.start_process()
    wait_until(lambda: message in target.read_log(), "the target ignores the file")
    assert_written_disk_is_intact(cluster, disk)
    assert path.exists()
