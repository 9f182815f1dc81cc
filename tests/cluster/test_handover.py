"""Only `handover` and `detach --migrated` let a successor write, and only `--saved` a restore."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import (
    attach_disks, attach_export, attach_successor, get_states, get_token, hand_over_export,
    run_on_host, run_refused,
)
from clients import QemuClient, open_disk, run_qemu_io, start_waiting_write
from harness import FENCEVOL, run_command
from slow_clusters import LONG_TIMEOUTS
from test_resumption import FENCE_SETTINGS, pause_until_fenced

for_each_policy = pytest.mark.parametrize("is_shared", [False, True], ids=["owner", "shared"])


def start_migration(cluster, is_shared=False):
    """Returns a new disk, and its exports on the first two hosts."""
    disk = cluster.create_disk(is_shared=is_shared)
    export = attach_export(cluster.hosts[0], disk)
    return disk, export, attach_successor(cluster.hosts[1], export)


@for_each_policy
@pytest.mark.parametrize("ending", ["handover", "--migrated", "--saved", "detach"])
def test_write_of_a_successor_waits_for_the_end_of_its_source(shared_cluster, is_shared, ending):
    """K931, K933."""
    host, other_host = shared_cluster.hosts[:2]
    disk, old, new = start_migration(shared_cluster, is_shared)
    with open_disk(host, old) as source, open_disk(other_host, new) as destination:
        write = start_waiting_write(other_host, destination.pwrite, b"late", 0)
        source.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
        assert source.pread(4, 0) == b"data" and not write.done()
        if ending == "handover":
            hand_over_export(other_host, new)
        else:
            run_on_host(host, "detach", *([] if ending == "detach" else [ending]), get_token(old))
        is_handed_over = ending in ("handover", "--migrated")
        assert (write.exception() is None) == is_handed_over
    with open_disk(host, disk) as reader:
        assert reader.pread(4, 0) == (b"late" if is_handed_over else b"data")
    if not is_handed_over:
        assert "has ended without a handover" in run_refused(other_host, "handover", get_token(new))
    if ending == "--saved":
        attach_disks(host, "--after", get_token(old), disk)  # K950


@for_each_policy
def test_successor_cannot_migrate_before_its_handover(shared_cluster, is_shared):
    host, other_host = shared_cluster.hosts[:2]
    disk, _, new = start_migration(shared_cluster, is_shared)
    assert "fencevol handover" in run_refused(host, "attach", "--from", get_token(new), disk)
    hand_over_export(other_host, new)
    attach_successor(host, new)


@for_each_policy
def test_waiting_write_continues_after_a_restart_of_its_host(cluster, is_shared):
    (host, other_host), (disk, old, new) = cluster.hosts, start_migration(cluster, is_shared)
    with QemuClient(other_host, new, 100) as destination:
        write = start_waiting_write(other_host, destination.run_request, "write -P 2 0 4k")
        other_host.restart_process()
        run_qemu_io(host, old, "read -P 0 0 4k", "write -P 1 0 8k")
        run_on_host(host, "detach", "--migrated", get_token(old))
        assert write.result()
    run_qemu_io(host, disk, "read -P 2 0 4k", "read -P 1 4k 4k")


@pytest.mark.parametrize("is_restarted_first", [False, True])
def test_migration_survives_a_crash_of_the_destination(cluster, is_restarted_first):
    """K946."""
    (host, other_host), (disk, old, new) = cluster.hosts, start_migration(cluster)
    run_qemu_io(host, old, "write -P 1 0 4k")
    other_host.kill_process()
    if is_restarted_first:
        other_host.start_process()
    run_on_host(host, "detach", "--migrated", get_token(old))
    if not is_restarted_first:
        other_host.start_process()
    run_qemu_io(other_host, new, "read -P 1 0 4k", "write 0 4k")
    assert get_states(other_host, get_token(new)) == {disk: "owner"}


@pytest.mark.parametrize("request_kind", ["read", "flush"])
def test_migration_survives_a_crash_of_the_source(unstarted_cluster, request_kind):
    """K1321: the request waits for the end of the source's epoch, which precedes its resumption."""
    cluster = unstarted_cluster
    settings = ["fence_timeout=1h", "idle_fence_timeout=1h", "stall_timeout=1h"]
    cluster.start_cluster(settings=settings)
    (host, other_host), (_, old, new) = cluster.hosts, start_migration(cluster)
    run_qemu_io(host, old, "write -P 1 0 4k")
    with open_disk(other_host, new) as destination:
        host.kill_process()
        is_read = request_kind == "read"
        cookie = destination.aio_pread(nbd.Buffer(4), 0) if is_read else destination.aio_flush()
        host.start_process()
        while not destination.aio_command_completed(cookie):
            destination.poll(-1)
        run_on_host(host, "detach", "--migrated", get_token(old))
        destination.pwrite(b"data", 0)
        assert destination.pread(5, 0) == b"data\1"


def test_successor_that_resumes_after_a_fence_displaces_nobody(unstarted_cluster):
    """K934."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=FENCE_SETTINGS)
    (host, other_host), (disk, old, new) = cluster.hosts, start_migration(cluster)
    pause_until_fenced(cluster, other_host)
    run_qemu_io(host, old, "write -f -P 1 0 4k")
    other_host.resume_process()
    cluster.wait_for_state(other_host, "active")
    with open_disk(other_host, new) as destination:
        write = start_waiting_write(other_host, destination.pwrite, b"late", 0)
        run_qemu_io(host, old, "write -f -P 2 4k 4k")
        run_on_host(host, "detach", get_token(old))
        assert write.exception() is not None
    run_qemu_io(host, disk, "read -P 1 0 4k")


@for_each_policy
@pytest.mark.parametrize("options", [[], ["--read-only"]], ids=["writer", "reader"])
def test_only_a_saved_token_permits_a_restore(shared_cluster, host, is_shared, options):
    """K935."""
    disk = shared_cluster.create_disk(is_shared=is_shared)
    for reason in ([], ["--migrated"]):
        token = attach_disks(host, *options, disk)
        run_on_host(host, "detach", *reason, token)
        assert "detach --saved" in run_refused(host, "attach", *options, "--after", token, disk)
    token = attach_disks(host, *options, disk)
    run_on_host(host, "detach", "--saved", token)
    attach_disks(host, *options, "--after", token, disk)


@pytest.mark.parametrize("change", ["plain_write", "attachment", "force_before_the_save"])
def test_restore_of_a_reader_is_refused_after_a_write(shared_cluster, host, disk, change):
    """K935."""
    other_host, reader = shared_cluster.hosts[1], attach_disks(host, "--read-only", disk)
    if change != "force_before_the_save":
        run_on_host(host, "detach", "--saved", reader)
    export = disk if change == "plain_write" else attach_export(other_host, disk, "--force")
    run_qemu_io(other_host, export, "write 0 4k")
    if change != "plain_write":
        run_on_host(other_host, "detach", "--saved", get_token(export))
    if change == "force_before_the_save":
        run_on_host(host, "detach", "--saved", reader)
    assert "may not match" in run_refused(host, "attach", "--read-only", "--after", reader, disk)


def test_disk_that_was_unplugged_and_plugged_again_is_restored(host, disk):
    token = attach_disks(host, disk)
    run_on_host(host, "detach", token, disk)
    attach_disks(host, "--token", token, disk)
    run_qemu_io(host, f"/{token}/{disk}", "write 0 4k")
    assert "excludes" in run_refused(host, "detach", "--saved", "--migrated", token)
    run_on_host(host, "detach", "--saved", token)
    attach_disks(host, "--after", token, disk)


def test_clean_stop_of_a_shared_source_refuses_a_running_attach(unstarted_cluster):
    """K947: the attach has tested the shared disk, and waits for the root disk's reader."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=LONG_TIMEOUTS)
    source, destination, reader_host = cluster.hosts
    disks = [cluster.create_disk(), cluster.create_disk(is_shared=True)]
    token = attach_disks(source, *disks)
    with open_disk(reader_host, disks[0]), ThreadPoolExecutor() as executor:
        reader_host.pause_process()
        try:
            command = [FENCEVOL, "attach", "--socket", destination.socket_path, "--from", token]
            attach = executor.submit(run_command, *command, *disks, check=False)
            time.sleep(1)  # If the attach begins later, its first test refuses it.
            source.stop_process()
        finally:
            reader_host.resume_process()
    assert "--from" in attach.result().stderr
    source.start_process()
    assert get_states(source, token) == dict(zip(disks, ["owner", "shared"]))
    hand_over_export(destination, f"/{attach_disks(destination, '--from', token, *disks)}/")


def attach_many_disks(cluster, host, count):
    """Returns the token and the disks."""
    disks = [f"many-{index}" for index in range(count)]
    cluster.run_cli("disk", "create", *disks, "--size", "1M")
    return attach_disks(host, *disks), disks


def test_host_with_too_many_reservations_hands_over_during_its_stop(unstarted_cluster):
    """K947."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=LONG_TIMEOUTS)
    host, other_host = cluster.hosts
    attach_many_disks(cluster, host, 500)
    migrations = [start_migration(cluster, is_shared) for is_shared in (False, True)]
    host.stop_process()
    for _, _, new in migrations:
        hand_over_export(other_host, new)
        run_qemu_io(other_host, new, "write 0 4k")


def test_successor_outlasts_a_stop_that_cannot_list_its_predecessor(unstarted_cluster):
    """K947."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=LONG_TIMEOUTS)
    host, other_host = cluster.hosts
    token, disks = attach_many_disks(cluster, host, 501)
    successor = attach_disks(other_host, "--from", token, *disks)
    host.stop_process()
    assert "start that host" in run_refused(other_host, "handover", successor)
    host.start_process()
    run_on_host(host, "detach", "--migrated", token)
    assert get_states(other_host, successor) == dict.fromkeys(disks, "owner")


def test_source_of_a_shared_disk_has_one_successor(shared_cluster):
    """K1491: the first successor is that of a failed migration."""
    disk, old, outdated = start_migration(shared_cluster, is_shared=True)
    host, outdated_host, other_host = shared_cluster.hosts
    assert get_token(outdated) in run_refused(other_host, "attach", "--from", get_token(old), disk)
    run_on_host(outdated_host, "detach", get_token(outdated))
    new = attach_successor(other_host, old)
    run_on_host(host, "detach", "--migrated", get_token(old))
    run_qemu_io(other_host, new, "write 0 4k")
