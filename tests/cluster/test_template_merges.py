"""The merge of a deleted template into its last clone makes no host wait for a paused one.

Each such wait would last for `fence_timeout`, and end with a fence.
"""

import time

import pytest

from attachments import attach_export
from clients import open_disk, read_range, run_qemu_io
from harness import MIB, wait_until
from test_returned_space import BLOCK_SIZE, LONG_TIMEOUTS, get_layer_count

DATA_SIZE = 16 * BLOCK_SIZE  # A large copy would bypass the cache of the merging host.
HOLE_OFFSET = 7 * MIB


@pytest.fixture
def cluster(unstarted_cluster):
    """The commands run on host 0."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=LONG_TIMEOUTS)
    cluster.run_cli("disk", "create", "template", "--size", "8M")
    run_qemu_io(cluster.hosts[0], "template", f"write -P 1 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "template@base")
    cluster.run_cli("disk", "clone", "template@base", "clone")
    return cluster


def count_deferrals(cluster):
    return cluster.hosts[0].read_log().count("is merged later")


def delete_template_during_pause(cluster, handle):
    """`handle` is a connection to host 1, which has written the first block of the clone."""
    cluster.run_cli("snapshot", "delete", "template@base")
    # A host releases the locks of the catalog and the bitmaps 20 ms after their last use.
    time.sleep(0.2)
    handle.flush()
    cluster.hosts[1].pause_process()
    try:
        cluster.run_cli("disk", "delete", "template")
        wait_until(lambda: count_deferrals(cluster) >= 2, "the merge is deferred again")
    finally:
        cluster.hosts[1].resume_process()
    wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
    assert cluster.list_events("fencing") == []
    handle.pwrite(b"\3" * BLOCK_SIZE, BLOCK_SIZE)
    expected = (b"\2" * BLOCK_SIZE + b"\3" * BLOCK_SIZE).ljust(DATA_SIZE, b"\1")
    assert read_range(handle, 0, DATA_SIZE) == expected


# K1620.
@pytest.mark.parametrize("has_trim_mask", [False, True])
def test_deletion_of_a_template_does_not_fence_a_paused_host(cluster, has_trim_mask):
    if has_trim_mask:
        cluster.run_cli("disk", "delete", "clone")
        run_qemu_io(cluster.hosts[0], "template", f"discard 0 {BLOCK_SIZE}")
        cluster.run_cli("snapshot", "create", "template@trimmed")
        cluster.run_cli("disk", "clone", "template@trimmed", "clone")
        cluster.run_cli("snapshot", "delete", "template@trimmed")
    with open_disk(cluster.hosts[1], attach_export(cluster.hosts[1], "clone")) as handle:
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        handle.flush()
        delete_template_during_pause(cluster, handle)


# K1620.
def test_merge_does_not_fence_a_paused_host_that_holds_only_data_locks(cluster):
    cluster.run_cli("disk", "set", "clone", "--shared")
    with open_disk(cluster.hosts[1], "clone") as handle:
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        handle.flush()
        # The new extent takes the lock of the map block from host 1.
        run_qemu_io(cluster.hosts[0], "clone", f"write {HOLE_OFFSET} {BLOCK_SIZE}")
        delete_template_during_pause(cluster, handle)


# K1690.
def test_clone_does_not_wait_for_the_host_that_has_merged_its_template(cluster):
    with open_disk(cluster.hosts[1], attach_export(cluster.hosts[1], "clone")) as handle:
        handle.pwrite(b"\1" * BLOCK_SIZE, 0)
        cluster.run_cli("snapshot", "delete", "template@base")
        cluster.run_cli("disk", "delete", "template")
        wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
        handle.pread(BLOCK_SIZE, HOLE_OFFSET)  # It takes the locks of the map blocks.
        cluster.hosts[0].pause_process()
        try:
            assert read_range(handle, 0, DATA_SIZE) == b"\1" * DATA_SIZE
            handle.pwrite(b"\2" * DATA_SIZE, 0)
            handle.flush()
        finally:
            cluster.hosts[0].resume_process()
    assert cluster.list_events("fencing") == []


# K1721.
@pytest.mark.parametrize("is_template_deleted", [False, True])
def test_deletion_of_a_clone_does_not_fence_the_paused_host_of_another(
    cluster, is_template_deleted
):
    run_qemu_io(cluster.hosts[0], "template", f"write -P 4 0 {BLOCK_SIZE}")
    cluster.run_cli("snapshot", "create", "template@second")
    for name in ("paused", "other"):
        cluster.run_cli("disk", "clone", "template@second", name)
    cluster.run_cli("snapshot", "delete", "template@base", "template@second")
    if is_template_deleted:
        cluster.run_cli("disk", "delete", "template")
    with open_disk(cluster.hosts[1], attach_export(cluster.hosts[1], "paused")) as handle:
        handle.pwrite(b"\2" * BLOCK_SIZE, BLOCK_SIZE)
        handle.pread(BLOCK_SIZE, 2 * BLOCK_SIZE)
        time.sleep(1.5)  # Host 1 releases the locks of the catalog and the bitmaps.
        handle.flush()
        cluster.hosts[1].pause_process()
        try:
            cluster.run_cli("disk", "delete", "clone")
        finally:
            cluster.hosts[1].resume_process()
        assert cluster.list_events("fencing") == []
        wait_until(lambda: get_layer_count(cluster, "paused") == 2, "the two layers are merged")
        expected = (b"\4" * BLOCK_SIZE + b"\2" * BLOCK_SIZE).ljust(DATA_SIZE, b"\1")
        assert read_range(handle, 0, DATA_SIZE) == expected
