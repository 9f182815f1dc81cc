"""The attachment commands and exports on a healthy cluster."""

import json
import re
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import (
    attach_disks, get_states, list_attachments, open_refused_export, run_on_host, run_refused
)
from clients import COMMAND_WRITE, REPLY_ACK, QemuClient, RawClient, open_disk, run_qemu_io
from harness import FENCEVOL, MIB, run_command
from test_second_starts import Vm, start_refused_vm

OPTION_ATTACHMENTS = 0x46560010
UNKNOWN_TOKEN = "0123456789abcdef"


@pytest.fixture(params=[0, 1], ids=["same_host", "other_host"])
def second_host(request, shared_cluster):
    return shared_cluster.hosts[request.param]


def assert_stale(handle):
    for request in (lambda: handle.pwrite(b"late", 0), lambda: handle.pread(4, 0), handle.flush):
        with pytest.raises(nbd.Error):
            request()


def write_and_detach(host, disk, *options):
    token = attach_disks(host, *options, disk)
    run_qemu_io(host, f"/{token}/{disk}", "write 0 4k")
    run_on_host(host, "detach", "--saved", token)
    return token


def test_owner_excludes_other_clients_until_its_detach(host, second_host, disk):
    token = attach_disks(host, disk)
    assert re.fullmatch("[0-9a-f]{16}", token)
    with open_disk(host, f"/{token}/{disk}") as handle:
        assert not handle.can_multi_conn()
        handle.pwrite(b"mine", 0)
        assert "another connection" in open_refused_export(host, f"/{token}/{disk}")
    for options in ([], ["--read-only"], ["--after", token]):
        assert f"token {token} on host-0" in run_refused(second_host, "attach", *options, disk)
    assert f"token {token} on host-0" in start_refused_vm(second_host, disk)
    with open_disk(second_host, disk) as plain:
        assert plain.pread(4, 0) == b"mine"
        with pytest.raises(nbd.Error):
            plain.pwrite(b"else", 0)
    with open_disk(host, f"/{token}/{disk}") as handle:
        assert handle.pread(4, 0) == b"mine"
        handle.pwrite(b"last", 0)
        run_on_host(host, "detach", token)
        assert_stale(handle)
    assert "has no token" in open_refused_export(host, f"/{token}/{disk}")
    with open_disk(second_host, f"/{attach_disks(second_host, disk)}/{disk}") as handle:
        assert handle.pread(4, 0) == b"last"


def test_one_of_concurrent_attaches_succeeds(shared_cluster, disk):
    def try_attach(host):
        return run_command(FENCEVOL, "attach", "--socket", host.socket_path, disk, check=False)

    hosts = shared_cluster.hosts * 4
    with ThreadPoolExecutor(len(hosts)) as pool:
        results = list(pool.map(try_attach, hosts))
    [(host, result)] = [pair for pair in zip(hosts, results) if pair[1].returncode == 0]
    run_qemu_io(host, f"/{result.stdout.strip()}/{disk}", "write 0 4k")


@pytest.mark.parametrize("trigger", ["handover", "detach"])
def test_successor_becomes_the_owner(host, second_host, disk, trigger):
    old = attach_disks(host, disk)
    new = attach_disks(second_host, "--from", old, disk)
    assert "its successor is" in run_refused(host, "attach", "--from", old, disk)
    assert "not the disk's live owner" in run_refused(host, "attach", "--from", new, disk)
    with open_disk(host, f"/{old}/{disk}") as source:
        with open_disk(second_host, f"/{new}/{disk}") as destination:
            assert destination.pread(4, 0) == bytes(4)
            source.pwrite(b"old1", 0)
            destination.flush()
            source.pwrite(b"old2", 0)
            assert get_states(second_host, new) == {disk: "successor"}
            if trigger == "handover":
                run_on_host(second_host, "handover", new)
            else:
                run_on_host(host, "detach", "--migrated", old)
            assert get_states(second_host, new) == {disk: "owner"}
            assert_stale(source)
            run_on_host(second_host, "handover", new)
            destination.pwrite(b"new2", 4)
            assert destination.pread(8, 0) == b"old2new2"
    open_refused_export(host, f"/{old}/{disk}")


def test_detach_of_a_successor_aborts_the_migration(host, second_host, disk):
    old = attach_disks(host, disk)
    for _ in range(2):
        new = attach_disks(second_host, "--from", old, disk)
        with open_disk(second_host, f"/{new}/{disk}") as destination:
            run_on_host(second_host, "detach", new)
            assert_stale(destination)
        run_qemu_io(host, f"/{old}/{disk}", "read -P 0 0 4k", "write 4k 4k")


def test_forced_attach_makes_the_owner_and_its_successor_stale(host, second_host, disk):
    owner = attach_disks(host, disk)
    successor = attach_disks(host, "--from", owner, disk)
    with open_disk(host, f"/{owner}/{disk}") as handle:
        handle.pwrite(b"\1" * 4096, 0)
        token = attach_disks(second_host, "--force", disk)
        assert_stale(handle)
    assert f"passed to token {token}" in run_refused(host, "handover", successor)
    assert "already attached" in run_refused(host, "attach", "--force", "--token", owner, disk)
    for stale_token in (owner, successor):
        run_on_host(host, "detach", stale_token)
    run_qemu_io(second_host, f"/{token}/{disk}", "read -P 1 0 4k", "write 0 4k")


def test_restore_can_be_repeated_until_it_has_written(host, second_host, disk):
    saved = write_and_detach(host, disk)
    run_on_host(second_host, "detach", attach_disks(second_host, "--after", saved, disk))
    run_on_host(second_host, "detach", attach_disks(second_host, "--read-only", disk))
    restored = write_and_detach(second_host, disk, "--after", saved)
    assert "may not match" in run_refused(host, "attach", "--after", saved, disk)
    attach_disks(host, "--after", restored, disk)


@pytest.mark.parametrize("change", ["attachment", "plain_write", "shrink", "policy"])
def test_restore_is_refused_after_a_change(shared_cluster, host, disk, change):
    saved = write_and_detach(host, disk)
    if change == "attachment":
        write_and_detach(host, disk)
    elif change == "plain_write":
        run_qemu_io(host, disk, "write 0 4k")
    elif change == "shrink":
        shared_cluster.run_cli("disk", "resize", disk, "--size", "32M", "--shrink")
    else:
        shared_cluster.run_cli("disk", "set", disk, "--shared")
        shared_cluster.run_cli("disk", "set", disk, "--single-writer")
    assert "may not match" in run_refused(host, "attach", "--after", saved, disk)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("change", ["policy", "exchanged_names", "recreation"])
def test_restore_is_refused_on_another_disk_or_policy(shared_cluster, host, change, is_shared):
    disks = [shared_cluster.create_disk(is_shared=is_shared) for _ in range(2)]
    saved = attach_disks(host, *disks)
    run_on_host(host, "detach", "--saved", saved)
    if change == "policy":
        policy = "--single-writer" if is_shared else "--shared"
        shared_cluster.run_cli("disk", "set", disks[0], policy)
        run_qemu_io(host, disks[0], "write -P 2 0 4k")
    elif change == "exchanged_names":
        for names in ((disks[0], saved), (disks[1], disks[0]), (saved, disks[1])):
            shared_cluster.run_cli("disk", "rename", *names)
    else:
        shared_cluster.run_cli("disk", "delete", disks[0])
        shared_cluster.run_cli("disk", "create", disks[0], "--size", "1M", "--shared")
    assert "may not match" in run_refused(host, "attach", "--after", saved, *disks)


@pytest.mark.parametrize("writer", ["same_token", "other_token"])
def test_restore_is_refused_if_the_token_has_attached_the_disk_again(host, disk, writer):
    saved = attach_disks(host, disk)
    run_on_host(host, "detach", "--saved", saved, disk)
    if writer == "other_token":
        write_and_detach(host, disk)
    attach_disks(host, "--token", saved, disk)
    if writer == "same_token":
        run_qemu_io(host, f"/{saved}/{disk}", "write -P 2 0 4k")
    run_on_host(host, "detach", "--saved", saved)
    assert "may not match" in run_refused(host, "attach", "--after", saved, disk)


def test_restore_of_a_shared_disk_permits_other_writers(shared_cluster, host, second_host):
    disk = shared_cluster.create_disk(is_shared=True)
    saved = write_and_detach(host, disk)
    write_and_detach(second_host, disk)
    run_qemu_io(host, disk, "write 0 4k")
    attach_disks(host, disk)
    write_and_detach(second_host, disk, "--after", saved)


def test_failed_attach_changes_no_disk(shared_cluster, host, disk):
    saved, busy_disk = write_and_detach(host, disk), shared_cluster.create_disk()
    owner = attach_disks(host, busy_disk)
    assert "in use" in run_refused(host, "attach", "--alias", disk, disk, busy_disk)
    assert "does not exist" in run_refused(host, "attach", "--force", busy_disk, "missing")
    assert "named twice" in run_refused(host, "attach", disk, disk)
    assert get_states(host, owner) == {busy_disk: "owner"}
    attach_disks(host, "--alias", disk, "--after", saved, disk)


def test_readers_exclude_writers_and_migrate(host, second_host, disk):
    first = attach_disks(host, "--read-only", disk)
    second = attach_disks(second_host, "--from", first, disk)
    assert get_states(second_host, second) == {disk: "read_only"}
    assert "--read-only" in run_refused(second_host, "attach", disk)
    with open_disk(host, f"/{first}/{disk}") as reader, open_disk(second_host, disk) as plain:
        assert reader.is_read_only()
        for handle in (reader, plain):
            with pytest.raises(nbd.Error, match="not permitted"):
                handle.pwrite(b"data", 0)
        with pytest.raises(nbd.Error, match="not permitted"):
            reader.trim(MIB, 0)
        assert reader.pread(4, 0) == bytes(4)
        write_and_detach(second_host, disk, "--force")
        assert_stale(reader)
    assert "not the disk's live owner" in run_refused(second_host, "attach", "--from", first, disk)


def test_snapshot_with_the_longest_names_is_attached(shared_cluster, host):
    """K952."""
    disk = "d" * 255
    snapshot = f"{disk}@{'s' * 64}"
    shared_cluster.run_cli("disk", "create", disk, "--size", "1M")
    shared_cluster.run_cli("snapshot", "create", snapshot)
    token = attach_disks(host, "--read-only", snapshot)
    with open_disk(host, f"/{token}/{snapshot}") as handle:
        assert handle.pread(4, 0) == bytes(4)
    run_on_host(host, "detach", token, snapshot)


def test_plain_writer_and_plain_vm_exclude_an_attach(host, second_host, disk):
    with open_disk(host, disk) as writer:
        writer.pwrite(b"data", 0)
        assert "a writer without a token" in run_refused(second_host, "attach", disk)
        assert "expected a token" in run_refused(second_host, "attach", "--from", "plain", disk)
    with Vm(host, disk) as vm:
        assert "a VM without a token" in run_refused(second_host, "attach", disk)
        assert vm.run_request("write 0 4k")


def test_shared_disk_has_several_writers(host, second_host, shared_disk):
    first = attach_disks(host, shared_disk)
    second = attach_disks(second_host, "--from", first, shared_disk)
    run_on_host(second_host, "handover", second)
    with open_disk(host, f"/{first}/{shared_disk}") as handle:
        run_qemu_io(second_host, f"/{second}/{shared_disk}", "write -P 1 0 4k")
        run_qemu_io(second_host, shared_disk, "write -P 2 4k 4k")
        handle.pwrite(b"\3", 4097)
        assert handle.pread(3, 4095) == b"\1\2\3"
    assert get_states(host, first) == {shared_disk: "shared"}
    run_refused(second_host, "attach", "--from", UNKNOWN_TOKEN, shared_disk)


@pytest.mark.parametrize("has_written", [False, True])
def test_broken_connection_makes_only_a_shared_writer_stale(host, shared_disk, has_written):
    export = f"/{attach_disks(host, shared_disk)}/{shared_disk}"
    with RawClient(host) as client:
        assert client.open_export(export)[0] == REPLY_ACK
        if has_written:
            client.send_request(COMMAND_WRITE, 0, 4, b"data")
            assert client.receive_error() == 0
    if has_written:
        assert "could repeat a write" in open_refused_export(host, export)
    else:
        run_qemu_io(host, export, "write 0 4k")


def test_listing_shows_a_dash_for_no_alias_and_no_reason(host, disk):
    token = attach_disks(host, disk)
    assert re.search(f"{token} +- +{disk} +owner +no +-$", run_on_host(host, "attachments", token))
    run_on_host(host, "detach", token)


def test_alias_replaces_the_token(shared_cluster, host, disk):
    alias, other_disk = f"vm ü {disk}", shared_cluster.create_disk()
    token = attach_disks(host, "--alias", alias)
    assert f"in use by token {token}" in run_refused(host, "attach", "--alias", alias, disk)
    assert attach_disks(host, "--token", alias, disk) == token
    assert attach_disks(host, "--token", token, "--read-only", other_disk) == token
    with QemuClient(host, f"/{alias}/{disk}", 0) as client:
        assert client.run_request("write 0 4k")
        run_on_host(host, "detach", alias, other_disk)
        assert list_attachments(host, alias) == [{
            "token": token, "alias": alias, "disk": disk, "state": "owner", "connected": True,
            "stale_reason": None,
        }]
    assert re.search(f"{token} +{alias} +{disk} +owner", run_on_host(host, "attachments"))
    successor = attach_disks(host, "--from", alias, "--alias", disk, disk)
    assert f"use token {successor}" in open_refused_export(host, f"/{disk}/{disk}")
    run_on_host(host, "handover", disk)
    run_on_host(host, "detach", alias)
    assert attach_disks(host, "--alias", alias) != token


def test_attached_disk_grows_but_is_not_removed(shared_cluster, host, disk):
    token = attach_disks(host, disk)
    assert f"{token} on host-0: owner" in shared_cluster.run_cli("disk", "info", disk)
    info = json.loads(shared_cluster.run_cli("disk", "info", "--json", disk))
    assert info["open_hosts"] == ["host-0"]
    assert info["attachments"] == [
        {"host": "host-0", "token": token, "state": "owner", "connected": False}
    ]
    assert "is open" in shared_cluster.run_failing_cli("disk", "delete", disk)
    shared_cluster.run_cli("disk", "resize", disk, "--size", "128M")
    with open_disk(host, f"/{token}/{disk}") as handle:
        assert handle.get_size() == 128 * MIB
    run_on_host(host, "detach", token)
    shared_cluster.run_cli("disk", "delete", disk)


def test_unknown_malformed_and_foreign_tokens_change_nothing(shared_cluster, host, disk):
    other_host = shared_cluster.hosts[1]
    foreign = attach_disks(other_host, disk)
    before = list_attachments(host), list_attachments(other_host)
    for token in (foreign, UNKNOWN_TOKEN, "f" * 16, "0" * 16, foreign[1:], "x\ny"):
        for arguments in (["handover"], ["detach"], ["attachments"], ["attach", disk, "--token"]):
            assert "host-0 has no token or alias" in run_refused(host, *arguments, token)
        assert "host-0 has no token or alias" in open_refused_export(host, f"/{token}/{disk}")
    for option in ("--from", "--after"):
        assert "expected a token" in run_refused(host, "attach", option, foreign[1:], disk)
        assert "the value is empty" in run_refused(host, "attach", option, "", disk)
        run_refused(host, "attach", option, UNKNOWN_TOKEN, disk)
    for export in ("/", "//", f"/{foreign}", f"/{foreign}/", f"//{disk}"):
        assert "expected DISK or /TOKEN/DISK" in open_refused_export(other_host, export)
    assert "has not attached" in open_refused_export(other_host, f"/{foreign}/other")
    assert "has not attached" in run_refused(other_host, "detach", foreign, disk, "other")
    for alias in ("a/b", UNKNOWN_TOKEN, "x" * 256):
        assert "is invalid" in run_refused(host, "attach", "--force", "--alias", alias, disk)
    assert "name fewer disks" in run_refused(host, "attach", *[disk] * 5000)
    assert "excludes" in run_refused(host, "attach", "--force", "--read-only", disk)
    assert (list_attachments(host), list_attachments(other_host)) == before
    run_qemu_io(other_host, f"/{foreign}/{disk}", "write 0 4k")


def test_malformed_option_leaves_the_connection_usable(host, disk):
    unknown_mode = b"\0" + struct.pack("<II", 1, len(disk)) + disk.encode() + b"\xff" + bytes(16)
    before = list_attachments(host)
    with RawClient(host) as client:
        for data in (b"", b"\xff", b"\0\xff\xff\xff\xff", unknown_mode):
            assert client.run_option(OPTION_ATTACHMENTS, data)[0] == REPLY_ACK
        assert client.open_export(disk)[0] == REPLY_ACK
    assert list_attachments(host) == before
