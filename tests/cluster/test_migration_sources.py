"""A successor tells the crash of a plain or shared source from its clean end."""

import nbd
import pytest

from attachments import attach_disks, get_states, run_on_host, run_refused
from clients import (
    COMMAND_WRITE,
    REPLY_ACK,
    QemuClient,
    RawClient,
    connect_handle,
    open_disk,
    run_qemu_io,
)
from harness import wait_until

DATA = b"\1" * 4096
MAX_SHARED_MIGRATION_COUNT = 12

for_each_policy = pytest.mark.parametrize("is_shared", [False, True], ids=["plain", "shared"])


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


def create_source(cluster, is_shared):
    """Returns a new disk, its export on the first host, and the argument of --from."""
    disk = cluster.create_disk(is_shared=is_shared)
    if not is_shared:
        return disk, disk, "plain"
    token = attach_disks(cluster.hosts[0], disk)
    return disk, f"/{token}/{disk}", token


@for_each_policy
@pytest.mark.parametrize("trigger", ["handover", "write", "flush", "migration"])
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
            destination.flush() if trigger == "flush" else destination.pwrite(DATA, 4096)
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
    else:
        source.shutdown()
        if is_shared:
            run_on_host(host, "detach", old)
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


def test_lost_write_of_a_plain_source_prevents_a_restore_and_a_migration(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    source = connect_handle(host, disk)
    source.pwrite(DATA, 0)
    new = attach_disks(other_host, "--from", "plain", disk)
    with open_disk(host, disk) as second_connection:
        second_connection.pwrite(DATA, 4096)
    source.pwrite(b"lost", 0)
    host.kill_process()
    host.start_process()
    run_on_host(other_host, "detach", new)
    assert "may not match" in run_refused(other_host, "attach", "--after", new, disk)
    assert "finds no source" in run_refused(other_host, "attach", "--from", "plain", disk)


def test_second_attach_of_a_token_does_not_replace_its_crashed_source(cluster):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, True)
    new = attach_disks(other_host, "--from", old, disk)
    source = connect_handle(host, export)
    source.pwrite(b"lost", 0)
    host.kill_process()
    host.start_process()
    run_on_host(host, "detach", old, disk)
    attach_disks(host, "--token", old, disk)
    assert "may have lost writes" in run_refused(other_host, "handover", new)


def test_broken_connection_of_a_shared_source_loses_no_write(cluster):
    (host, other_host), (disk, export, old) = cluster.hosts, create_source(cluster, True)
    new = attach_disks(other_host, "--from", old, disk)
    with RawClient(host) as client:
        assert client.open_export(export)[0] == REPLY_ACK
        client.send_request(COMMAND_WRITE, 0, len(DATA), DATA)
        assert client.receive_error() == 0
    wait_until(lambda: get_states(host, old) == {disk: "stale"}, "the source is stale")
    run_qemu_io(other_host, f"/{new}/{disk}", "write 4k 4k", "read -P 1 0 4k")


def test_migrations_of_a_shared_disk_are_limited_to_live_ones(cluster):
    (host, other_host), (disk, _, old) = cluster.hosts, create_source(cluster, True)
    for _ in range(MAX_SHARED_MIGRATION_COUNT):
        attach_disks(other_host, "--from", old, disk)
    assert "without a handover" in run_refused(host, "attach", "--from", old, disk)
    other_host.kill_process()
    run_on_host(host, "handover", attach_disks(host, "--from", old, disk))


@pytest.mark.parametrize("trigger", ["handover", "write", "migration", "trust"])
def test_successor_is_stale_after_a_shared_disks_plain_source_has_lost_a_write(cluster, trigger):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    source = connect_handle(host, disk)
    new = attach_disks(other_host, "--from", "plain", disk)
    host.restart_process()
    source = connect_handle(host, disk)
    source.pwrite(b"lost", 0)
    host.kill_process()
    if trigger == "write":
        with pytest.raises(nbd.Error):
            connect_handle(other_host, f"/{new}/{disk}").pwrite(DATA, 4096)
    elif trigger == "migration":
        assert "live owner" in run_refused(other_host, "attach", "--from", new, disk)
    elif trigger == "trust":
        attach_disks(other_host, "--from", "plain", "--trust-source", disk)
    assert "may have lost writes" in run_refused(other_host, "handover", new)


@pytest.mark.parametrize("ending", ["none", "exit", "stop"])
def test_handover_commits_the_writes_of_a_shared_disks_plain_source(cluster, ending):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    source = connect_handle(host, disk)
    new = attach_disks(other_host, "--from", "plain", disk)
    source.pwrite(DATA, 0)
    if ending == "exit":
        source.shutdown()
    elif ending == "stop":
        host.stop_process()
    run_on_host(other_host, "handover", new)
    if ending != "stop":
        host.kill_process()
    run_qemu_io(other_host, f"/{new}/{disk}", "write 4k 4k", "read -P 1 0 4k")


@pytest.mark.parametrize("is_shared", [False, True], ids=["single_writer", "shared"])
@pytest.mark.parametrize("other_client", ["reader", "writer", "writer_on_the_same_host"])
def test_other_client_does_not_pass_for_a_crashed_plain_source(cluster, is_shared, other_client):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=is_shared)
    with QemuClient(host, disk, 1) as source:
        assert source.run_request("write -P 2 0 4k")
        host.kill_process()
        host.start_process()
        client = connect_handle(host if "same_host" in other_client else other_host, disk)
        if other_client != "reader":
            client.pwrite(DATA, 4096)
        assert "--trust-source" in run_refused(other_host, "attach", "--from", "plain", disk)
    # The confirmation outlasts its token, so that the libvirt hook can attach afterwards.
    trusted = attach_disks(other_host, "--from", "plain", "--trust-source", disk)
    run_on_host(other_host, "detach", trusted)
    new = attach_disks(other_host, "--from", "plain", disk)
    client.pwrite(DATA, 0)
    run_qemu_io(other_host, f"/{new}/{disk}", "write 4k 4k", "read -P 1 0 4k")


def test_other_client_does_not_pass_for_a_displaced_plain_source(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with QemuClient(host, disk, 1) as source:
        assert source.run_request("write 0 4k")
        run_on_host(host, "detach", attach_disks(host, "--force", disk))
        with open_disk(host, disk) as client:
            client.pwrite(DATA, 0)
            assert "--trust-source" in run_refused(other_host, "attach", "--from", "plain", disk)
    assert "requires" in run_refused(host, "attach", "--trust-source", disk)
