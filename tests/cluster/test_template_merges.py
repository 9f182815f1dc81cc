"""The merge of a deleted template into its last clone makes no host wait for a paused one.

Each such wait would last for `fence_timeout`, and end with a fence.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from attachments import attach_export
from clients import open_disk, read_range, run_qemu_io
from harness import MIB, create_cluster, wait_until
from test_returned_space import BLOCK_SIZE, LONG_TIMEOUTS, get_layer_count

DATA_SIZE = 16 * BLOCK_SIZE  # A large copy would bypass the cache of the merging host.
HOLE_OFFSET = 7 * MIB
MAX_ATTEMPT_COUNT = 3
TRANSIENT_LOCKS = ("catalog bucket", "allocation bitmap", "slot pool", "superblock", "header of")


class TransientLockError(Exception):
    """The host was paused with a lock that it keeps for only 20 ms, and for which others wait."""


def create_clone(cluster, settings):
    """The commands run on host 0. They would select host 1 if host 0 answered 20 ms late."""
    cluster.start_cluster(settings=settings)
    text = cluster.config_path.read_text().rpartition("[[hosts]]")[0]
    cluster.config_path = cluster.config_path.with_name("first-host.toml")
    cluster.config_path.write_text(text)
    cluster.run_cli("disk", "create", "template", "--size", "8M")
    run_qemu_io(cluster.hosts[0], "template", f"write -P 1 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "template@base")
    cluster.run_cli("disk", "clone", "template@base", "clone")


def run_attempts(cluster, run_attempt, *arguments, settings=LONG_TIMEOUTS):
    """Only TransientLockError repeats an attempt. A wait for a map or for data fails the test."""
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_ATTEMPT_COUNT):
            create_clone(cluster, settings)
            with contextlib.suppress(TransientLockError):
                return run_attempt(cluster, *arguments)
            cluster.kill_nodes()
            cluster = stack.enter_context(create_cluster())
    pytest.fail(f"the paused host held a transient lock in {MAX_ATTEMPT_COUNT} attempts")


def run_during_pause(cluster, host, run_requests, is_finished=lambda: True, extra_seconds=0):
    """Resumes `host` `extra_seconds` after `run_requests` has returned and `is_finished` holds."""

    def poll_completion():
        if future.done():
            future.result()
            if is_finished():
                return True
        if time.monotonic() < start_time + 10:
            return False
        for waiter in cluster.get_locks()["waiters"]:
            if waiter["description"].startswith(TRANSIENT_LOCKS) and waiter["wait_ms"] > 5000:
                raise TransientLockError(waiter)
        return False

    with ThreadPoolExecutor(1) as executor:
        host.pause_process()
        start_time = time.monotonic()
        try:
            future = executor.submit(run_requests)
            wait_until(poll_completion, f"the requests end during the pause of {host.name}")
            time.sleep(extra_seconds)
        finally:
            host.resume_process()


def count_deferrals(cluster):
    return cluster.hosts[0].read_log().count("is merged later")


def delete_template_during_pause(cluster, handle, extra_seconds=0):
    """`handle` is a connection to host 1, which has written the first block of the clone."""
    cluster.run_cli("snapshot", "delete", "template@base")
    # A host releases the locks of the catalog and the bitmaps 20 ms after their last use.
    time.sleep(0.2)
    handle.flush()
    run_during_pause(
        cluster,
        cluster.hosts[1],
        lambda: cluster.run_cli("disk", "delete", "template"),
        lambda: count_deferrals(cluster) >= 2,
        extra_seconds,
    )
    wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
    assert cluster.list_events("fencing") == []
    handle.pwrite(b"\3" * BLOCK_SIZE, BLOCK_SIZE)
    expected = (b"\2" * BLOCK_SIZE + b"\3" * BLOCK_SIZE).ljust(DATA_SIZE, b"\1")
    assert read_range(handle, 0, DATA_SIZE) == expected


# K1620.
@pytest.mark.parametrize("has_trim_mask", [False, True])
def test_deletion_of_a_template_does_not_fence_a_paused_host(unstarted_cluster, has_trim_mask):
    run_attempts(unstarted_cluster, delete_template_of_attached_clone, has_trim_mask)


# K1620.
def test_deferred_merge_does_not_fence_a_host_after_the_fence_timeout(unstarted_cluster):
    settings = ["lease_timeout=10s", "fence_timeout=15s", "stall_timeout=15s"]
    settings += ["idle_fence_timeout=10min", "target_timeout=60s"]
    run_attempts(unstarted_cluster, delete_template_of_attached_clone, False, 20, settings=settings)


def delete_template_of_attached_clone(cluster, has_trim_mask, extra_seconds=0):
    if has_trim_mask:
        cluster.run_cli("disk", "delete", "clone")
        run_qemu_io(cluster.hosts[0], "template", f"discard 0 {BLOCK_SIZE}")
        cluster.run_cli("snapshot", "create", "template@trimmed")
        cluster.run_cli("disk", "clone", "template@trimmed", "clone")
        cluster.run_cli("snapshot", "delete", "template@trimmed")
    with open_disk(cluster.hosts[1], attach_export(cluster.hosts[1], "clone")) as handle:
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        handle.flush()
        delete_template_during_pause(cluster, handle, extra_seconds)


# K1620.
def test_merge_does_not_fence_a_paused_host_that_holds_only_data_locks(unstarted_cluster):
    run_attempts(unstarted_cluster, delete_template_of_shared_clone)


def delete_template_of_shared_clone(cluster):
    cluster.run_cli("disk", "set", "clone", "--shared")
    with open_disk(cluster.hosts[1], "clone") as handle:
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        handle.flush()
        # The new extent takes the lock of the map block from host 1.
        run_qemu_io(cluster.hosts[0], "clone", f"write {HOLE_OFFSET} {BLOCK_SIZE}")
        delete_template_during_pause(cluster, handle)


# K1690.
def test_clone_does_not_wait_for_the_host_that_has_merged_its_template(unstarted_cluster):
    run_attempts(unstarted_cluster, pause_host_after_merge)


def pause_host_after_merge(cluster):
    def access_clone():
        assert read_range(handle, 0, DATA_SIZE) == b"\1" * DATA_SIZE
        handle.pwrite(b"\2" * DATA_SIZE, 0)
        handle.flush()

    with open_disk(cluster.hosts[1], attach_export(cluster.hosts[1], "clone")) as handle:
        handle.pwrite(b"\1" * BLOCK_SIZE, 0)
        cluster.run_cli("snapshot", "delete", "template@base")
        cluster.run_cli("disk", "delete", "template")
        wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
        handle.pread(BLOCK_SIZE, HOLE_OFFSET)  # It takes the locks of the map blocks.
        run_during_pause(cluster, cluster.hosts[0], access_clone)
    assert cluster.list_events("fencing") == []


# K1721.
@pytest.mark.parametrize("is_template_deleted", [False, True])
def test_deletion_of_a_clone_does_not_fence_the_paused_host_of_another(
    unstarted_cluster, is_template_deleted
):
    run_attempts(unstarted_cluster, delete_sibling_clone, is_template_deleted)


def delete_sibling_clone(cluster, is_template_deleted):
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
        run_during_pause(
            cluster, cluster.hosts[1], lambda: cluster.run_cli("disk", "delete", "clone")
        )
        assert cluster.list_events("fencing") == []
        wait_until(lambda: get_layer_count(cluster, "paused") == 2, "the two layers are merged")
        expected = (b"\4" * BLOCK_SIZE + b"\2" * BLOCK_SIZE).ljust(DATA_SIZE, b"\1")
        assert read_range(handle, 0, DATA_SIZE) == expected
