"""A successor tells the crash of its source from its clean end."""

import nbd
import pytest

from attachments import attach_disks, get_states, run_on_host, run_refused
from clients import COMMAND_WRITE, REPLY_ACK, RawClient, connect_handle, run_qemu_io
from harness import wait_until

DATA = b"\1" * 4096
MAX_SHARED_MIGRATION_COUNT = 12

for_each_policy = pytest.mark.parametrize("is_shared", [False, True], ids=["owner", "shared"])


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


def create_source(cluster, is_shared):
    """Returns a new disk, its export on the first host, and the argument of --from."""
    disk = cluster.create_disk(is_shared=is_shared)
    token = attach_disks(cluster.hosts[0], disk)
    return disk, f"/{token}/{disk}", token


@for_each_policy
@pytest.mark.parametrize("trigger", ["handover", "read", "flush", "migration"])
@pytest.mark.parametrize("has_written", [False, True])
def test_successor_is_stale_after_its_source_has_lost_a_write(
    cluster, is_shared, trigger, has_written
):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, is_shared)
    source = connect_handle(host, export)
    if has_written:
        source.pwrite(DATA, 0)
    new = attach_disks(other_host, "--from", old, disk)
    destination = connect_handle(other_host, f"/{new}/{disk}")
    destination.flush()
    source.pwrite(b"lost", 0)
    host.kill_process()
    if trigger == "migration":
        assert "live owner" in run_refused(other_host, "attach", "--from", new, disk)
    elif trigger != "handover":
        with pytest.raises(nbd.Error):
            destination.flush() if trigger == "flush" else destination.pread(4, 0)
    assert "may have lost writes" in run_refused(other_host, "handover", new)
    assert get_states(other_host, new) == {disk: "stale"}


@for_each_policy
@pytest.mark.parametrize("ending", ["exit", "exit_and_crash", "stop", "restart_and_exit"])
def test_successor_continues_after_the_clean_end_of_its_source(cluster, is_shared, ending):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, is_shared)
    source = connect_handle(host, export)
    source.pwrite(b"data", 0)
    new = attach_disks(other_host, "--from", old, disk)
    if ending == "restart_and_exit":
        host.restart_process()
        source = connect_handle(host, export)
    source.pwrite(DATA, 0)
    if ending == "stop":
        host.stop_process()
        run_on_host(other_host, "handover", new)
    else:
        source.shutdown()
        run_on_host(host, "detach", "--migrated", old)
    if ending == "exit_and_crash":
        host.kill_process()
    other_host.restart_process()
    run_qemu_io(other_host, f"/{new}/{disk}", "write 4k 4k", "read -P 1 0 4k")


@for_each_policy
def test_crash_after_clean_restarts_makes_the_successor_stale(cluster, is_shared):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, is_shared)
    source = connect_handle(host, export)
    source.pwrite(DATA, 0)
    new = attach_disks(other_host, "--from", old, disk)
    for node in cluster.hosts:
        node.restart_process()
    source = connect_handle(host, export)
    source.pwrite(b"lost", 0)
    host.kill_process()
    assert "may have lost writes" in run_refused(other_host, "handover", new)


def test_second_attach_of_a_token_does_not_replace_its_crashed_source(cluster):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, True)
    new = attach_disks(other_host, "--from", old, disk)
    source = connect_handle(host, export)
    source.pwrite(b"lost", 0)
    host.kill_process()
    host.start_process()
    run_on_host(host, "detach", old, disk)
    attach_disks(host, "--token", old, disk)
    assert "without a handover" in run_refused(other_host, "handover", new)


def test_broken_connection_of_a_shared_source_hands_nothing_over(cluster):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, True)
    new = attach_disks(other_host, "--from", old, disk)
    with RawClient(host) as client:
        assert client.open_export(export)[0] == REPLY_ACK
        client.send_request(COMMAND_WRITE, 0, len(DATA), DATA)
        assert client.receive_error() == 0
    wait_until(lambda: get_states(host, old) == {disk: "stale"}, "the source is stale")
    assert "is stale" in run_refused(other_host, "handover", new)
    run_qemu_io(other_host, disk, "read -P 1 0 4k")


def test_migrations_of_a_shared_disk_are_limited_to_live_ones(cluster):
    (host, other_host), (disk, _, old) = cluster.hosts, create_source(cluster, True)
    for _ in range(MAX_SHARED_MIGRATION_COUNT):
        attach_disks(other_host, "--from", attach_disks(host, disk), disk)
    assert "without a handover" in run_refused(host, "attach", "--from", old, disk)
    other_host.kill_process()
    run_on_host(host, "handover", attach_disks(host, "--from", old, disk))
