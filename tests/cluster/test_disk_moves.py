"""`disk move` and `pair remove`: closed and open disks, refusals, and faults during the copy."""

import concurrent.futures
import contextlib
import json
import os
import random
import shutil
import subprocess
import threading

import nbd
import pytest

from attachments import (
    attach_export,
    get_states,
    get_token,
    open_refused_export,
    remove_crash_log,
    run_on_host,
    run_refused,
)
from clients import (
    QemuClient,
    assert_refused_after_reconnect,
    assert_same_bytes,
    connect_handle,
    open_disk,
    read_range,
    run_qemu_io,
)
from harness import DEFAULT_TIMEOUT, FENCEVOL, KIB, MIB, wait_until
from store_files import get_store_path, wait_for_reason
from test_pairs import get_targets

DISK_SIZE = 8 * MIB + 512


@pytest.fixture
def cluster(unstarted_cluster):
    """Two pairs. Disk vm is in pair 0."""
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M")
    unstarted_cluster.run_cli("disk", "create", "vm", "--size", DISK_SIZE, "--pair", 0)
    return unstarted_cluster


def describe_disk(cluster, disk="vm"):
    return json.loads(cluster.run_cli("disk", "info", disk, "--json"))


def move_disk(cluster, pair, disk="vm"):
    cluster.run_cli("disk", "move", disk, "--pair", pair)
    assert describe_disk(cluster, disk)["pair"] == pair


def try_move(cluster, pair):
    return cluster.try_cli("disk", "move", "vm", "--pair", pair).returncode == 0


def refuse_move(cluster, disk="vm", pair=1):
    """Returns the error message."""
    message = cluster.run_failing_cli("disk", "move", disk, "--pair", pair)
    assert describe_disk(cluster, disk)["pair"] == 0
    return message


def fill_disk(host, export, size=DISK_SIZE):
    """Returns the content."""
    content = bytearray(os.urandom(size))
    with open_disk(host, export) as handle:
        for offset in range(0, size, 4 * MIB):
            handle.pwrite(content[offset:offset + 4 * MIB], offset)
    return content


def verify_disk(host, export, content):
    with open_disk(host, export) as handle:
        assert_same_bytes(read_range(handle, 0, len(content)), content)


def wait_for_entry_count(cluster, disk_count):
    """The count of `check` includes the unsettled entries."""

    def has_count():
        report = json.loads(cluster.run_cli("check", "--json"))
        return report["metadata"]["disk_count"] == disk_count

    wait_until(has_count, f"the catalogs have {disk_count} disks")


def get_live_bytes(cluster, pair):
    return cluster.get_node_status(get_targets(cluster, pair)[0])["live_bytes"]


class Writer:
    """Modifies and verifies random ranges over one connection, and tolerates no error."""

    def __init__(self, handle, content):
        self.handle = handle
        self.content = content
        self.request_count = 0
        self.stop_event = threading.Event()
        self.future = None

    def run_requests(self):
        generator = random.Random(1)
        while not self.stop_event.wait(0.002):
            length = generator.choice([512, 4096, 5000, 65536, MIB + 4096])
            offset = generator.randrange(len(self.content) - length + 1)
            action = generator.randrange(10)
            if action < 4:
                self.content[offset:offset + length] = data = generator.randbytes(length)
                self.handle.pwrite(data, offset, nbd.CMD_FLAG_FUA if action == 0 else 0)
            elif action == 4:
                self.content[offset:offset + length] = bytes(length)
                self.handle.zero(length, offset)
            else:
                expected = self.content[offset:offset + length]
                assert_same_bytes(self.handle.pread(length, offset), expected)
            self.request_count += 1

    def wait_for_requests(self):
        goal = self.request_count + 20
        wait_until(lambda: self.future.done() or self.request_count >= goal, "20 more requests")
        assert not self.future.done(), self.future.exception()


@contextlib.contextmanager
def run_writer(host, export, content):
    with open_disk(host, export) as handle, concurrent.futures.ThreadPoolExecutor() as executor:
        writer = Writer(handle, content)
        writer.future = executor.submit(writer.run_requests)
        try:
            writer.wait_for_requests()
            yield writer
            writer.wait_for_requests()
        finally:
            writer.stop_event.set()
        writer.future.result()
        assert_same_bytes(read_range(handle, 0, len(content)), content)


def test_closed_disk_keeps_its_content_holes_and_settings(cluster):
    cluster.run_cli("disk", "resize", "vm", "--size", "1T")
    cluster.run_cli("disk", "set", "vm", "--shared", "--write-through")
    cluster.run_cli("disk", "set", "vm", "--iops-limit", 5000)
    content = fill_disk(cluster.hosts[1], "vm", 3 * MIB + 512)
    with open_disk(cluster.hosts[1], "vm") as handle:
        handle.pwrite(b"last", (1 << 40) - 4)
    description = describe_disk(cluster)

    for pair in (1, 1, 0, 1):
        move_disk(cluster, pair)
        moved = describe_disk(cluster)
        assert moved == description | {"pair": pair, "id": moved["id"]}
        assert [disk["pair"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))] == [
            pair
        ]
    verify_disk(cluster.hosts[1], "vm", content + bytes(MIB))
    with open_disk(cluster.hosts[0], "vm") as handle:
        assert handle.pread(8, (1 << 40) - 8) == b"\0\0\0\0last"
    wait_for_entry_count(cluster, 1)


def test_zeros_keep_their_space_in_a_full_destination(cluster):
    host = cluster.hosts[0]
    with open_disk(host, "vm") as handle:
        handle.zero(3 * MIB + 4 * KIB, 0, nbd.CMD_FLAG_NO_HOLE)
        handle.pread(MIB, 0)  # The cache takes these blocks for holes.
        handle.pwrite(bytes(64 * KIB), 4 * MIB)
        move_disk(cluster, 1)
    cluster.run_cli("disk", "create", "filler", "--size", "1G", "--pair", 1)
    with open_disk(host, "filler") as handle:
        end = 0
        for length in [MIB, 64 * KIB, 4 * KIB]:
            with pytest.raises(nbd.Error, match="ENOSPC"):
                while True:
                    handle.pwrite(b"\1" * length, end, nbd.CMD_FLAG_FUA)
                    end += length
    verify_disk(host, "vm", bytes(DISK_SIZE))
    with open_disk(host, "vm") as handle:
        handle.pwrite(b"\2" * (3 * MIB + 4 * KIB), 0, nbd.CMD_FLAG_FUA)
        handle.pwrite(b"\2" * 64 * KIB, 4 * MIB, nbd.CMD_FLAG_FUA)
        # The holes of those extents have stayed holes. Each data shard may have some quota left.
        with pytest.raises(nbd.Error, match="ENOSPC"):
            handle.pwrite(b"\2" * 2 * MIB, 3 * MIB, nbd.CMD_FLAG_FUA)


@pytest.mark.parametrize("damage", ["old_and_current", "blank_and_current", "old_and_blank"])
def test_replaced_destination_stores_lose_no_moved_disk_silently(cluster, damage):
    """The monitors' floors may be from before the move, because it does not wait for them."""
    content = fill_disk(cluster.hosts[0], "vm")
    targets = get_targets(cluster, 1)
    paths = [get_store_path(target) for target in targets]
    cluster.stop_cluster()
    old_copy = shutil.copy(paths[0], cluster.scratch_directory / "old")
    cluster.reopen_cluster()
    move_disk(cluster, 1)
    # Without a current store, the record of the commits is in the memory of the other nodes.
    stopped_nodes = targets if damage == "old_and_blank" else cluster.nodes
    cluster.cut_power(stopped_nodes)
    for path, state in zip(paths, damage.split("_and_")):
        if state != "current":
            path.rename(path.with_suffix(".current"))
        if state == "old":
            shutil.copy(old_copy, path)
    for node in stopped_nodes:
        node.start_process()
    if damage == "old_and_blank":
        wait_for_reason(cluster, targets[0], "old copy")
        for target, path in zip(targets, paths):
            target.kill_process()
            path.with_suffix(".current").rename(path)
            target.start_process()
    cluster.run_cli("wait")
    cluster.run_cli("disk", "export", "vm", cluster.scratch_directory / "image")
    assert_same_bytes((cluster.scratch_directory / "image").read_bytes(), content)
    wait_for_entry_count(cluster, 1)


def test_disk_of_a_lost_owner_is_moved_by_the_host_of_that_owner(cluster):
    for pair, host in zip([1, 0], cluster.hosts):
        attach_export(host, "vm")
        cluster.cut_power([host])
        host.start_process()
        cluster.run_cli("wait")
        cluster.run_cli("disk", "move", "vm", "--pair", pair)
        assert describe_disk(cluster)["pair"] == pair


@pytest.mark.parametrize("has_token", [True, False])
def test_writer_keeps_its_connection_and_its_data(cluster, has_token):
    host = cluster.hosts[1]
    export = attach_export(host, "vm") if has_token else "vm"
    content = fill_disk(host, export)
    with run_writer(host, export, content) as writer:
        for pair in (1, 0, 1):
            move_disk(cluster, pair)
            writer.wait_for_requests()
        if has_token:
            assert "owner" in run_refused(cluster.hosts[0], "attach", "vm")
        for target in get_targets(cluster, 0):
            target.kill_process()
    verify_disk(cluster.hosts[0], "vm", content)


def test_moved_attachment_survives_a_crash_and_migrates(cluster):
    source, destination = cluster.hosts
    export = attach_export(source, "vm")
    with QemuClient(source, export, reconnect_delay=DEFAULT_TIMEOUT) as client:
        assert client.run_request("write -P 1 0 4k")
        move_disk(cluster, 1)
        assert client.run_request("write -P 2 4k 4k")
        source.kill_process()
        source.start_process()
        assert client.run_request("read -P 1 0 4k")
        assert client.run_request("read -P 2 4k 4k")

        successor = attach_export(destination, "vm", "--from", get_token(export))
        run_on_host(destination, "handover", get_token(successor))
        assert not client.run_request("write -P 3 0 4k")
    move_disk(cluster, 0)
    assert get_states(source, get_token(export)) == {"vm": "stale"}
    assert "stale" in open_refused_export(source, export)
    verify_disk(destination, successor, b"\1" * 4096 + b"\2" * 4096)

    run_on_host(destination, "detach", "--saved", get_token(successor))
    move_disk(cluster, 1)
    assert "saved" in run_refused(source, "attach", "--after", get_token(export), "vm")
    attach_export(source, "vm", "--after", get_token(successor))


def test_stale_plain_client_stays_stale(cluster):
    host = cluster.hosts[1]
    with QemuClient(host, "vm", reconnect_delay=0) as client:
        assert client.run_request("write -f -P 1 0 4k")
        host.kill_process()
        host.start_process()
        cluster.run_cli("wait")
        move_disk(cluster, 1)
        assert_refused_after_reconnect(client, host)
    verify_disk(host, "vm", b"\1" * 4096)


def test_stale_plain_client_is_refused_after_its_host_has_lost_the_registry(cluster):
    """Only the summary in the source pair lists this process, and that pair answers last."""
    host = cluster.hosts[1]
    move_disk(cluster, 1)
    handle = connect_handle(host, "vm")
    handle.pwrite(b"\1" * 4096, 0)
    host.kill_process()
    shutil.rmtree(cluster.get_runtime_directory(host))
    cluster.run_cli("host", "fence", host.name)
    move_disk(cluster, 0)
    for target in get_targets(cluster, 1):
        target.pause_process()
    host.start_process()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        refusal = executor.submit(open_refused_export, host, "vm")
        run_qemu_io(host, "vm", "read -P 0 1M 4k")  # A new process does not wait for the source.
        for target in get_targets(cluster, 1):
            target.resume_process()
        assert "is stale" in refusal.result()


def test_disk_stays_for_a_plain_client_that_the_destination_would_refuse(cluster):
    """The host loses only the destination's registry, whose summary lists this process."""
    host = cluster.hosts[1]
    cluster.run_cli("disk", "create", "other", "--size", MIB, "--pair", 1)
    handles = [connect_handle(host, disk) for disk in ("vm", "other")]
    host.stop_process()
    del handles
    (registry_path,) = cluster.get_runtime_directory(host).glob("*1/clients")
    registry_path.unlink()
    host.start_process()
    with open_disk(host, "vm") as handle:
        assert "is stale in pair 1" in refuse_move(cluster)
        handle.pwrite(b"\2" * 4096, 0, nbd.CMD_FLAG_FUA)


def test_clone_is_flattened_and_its_template_is_refused(cluster):
    content = fill_disk(cluster.hosts[0], "vm")
    cluster.run_cli("snapshot", "create", "vm@v1")
    cluster.run_cli("disk", "clone", "vm@v1", "clone")
    assert "has snapshots, such as 'vm@v1'" in refuse_move(cluster)

    clone_content = bytearray(content)
    with run_writer(cluster.hosts[1], "clone", clone_content):
        move_disk(cluster, 1, "clone")
    assert describe_disk(cluster, "clone")["layer_count"] == 1
    cluster.run_cli("snapshot", "delete", "vm@v1")
    move_disk(cluster, 1)
    verify_disk(cluster.hosts[0], "vm", content)
    verify_disk(cluster.hosts[0], "clone", clone_content)
    wait_for_entry_count(cluster, 2)


def test_refusals_name_their_cause(cluster):
    first, second = cluster.hosts
    content = fill_disk(first, "vm")
    assert "pair 2 does not exist" in refuse_move(cluster, pair=2)
    assert "does not exist" in cluster.run_failing_cli("disk", "move", "unknown", "--pair", 1)
    assert "--pair is required" in cluster.run_failing_cli("disk", "move", "vm")
    with open_disk(first, "vm"), open_disk(second, "vm"):
        assert "is open on host-0 and host-1" in refuse_move(cluster)

    cluster.run_cli("disk", "create", "shared", "--size", MIB, "--shared", "--pair", 0)
    with open_disk(first, "shared"):
        assert "it is shared and open" in refuse_move(cluster, "shared")

    export = attach_export(second, "vm")
    with open_disk(second, "vm"):
        assert "both an attachment and a client without a token" in refuse_move(cluster)
    second.stop_process()
    assert "waits for the restart of host-1" in refuse_move(cluster)
    second.start_process()
    verify_disk(second, export, content)

    target = get_targets(cluster, 1)[1]
    target.stop_process()
    cluster.wait_for_health("degraded")
    wait_until(lambda: "is not in sync" in refuse_move(cluster), "the host knows of the exclusion")
    verify_disk(second, export, content)
    target.start_process()
    cluster.run_cli("wait")
    wait_for_entry_count(cluster, 2)


def test_full_destination_is_refused_and_freed(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, store_size="64M")
    for pair, disk in enumerate(["vm", "other"]):
        cluster.run_cli("disk", "create", disk, "--size", "64M", "--pair", pair)
    host = cluster.hosts[0]
    content = fill_disk(host, "vm", 24 * MIB)
    other_content = fill_disk(host, "other", 32 * MIB)
    with run_writer(host, "vm", content):
        result = cluster.try_cli("disk", "move", "vm", "--pair", 1, "--json")
    assert json.loads(result.stdout)["error"]["code"] == "no_space"
    assert describe_disk(cluster)["pair"] == 0
    wait_for_entry_count(cluster, 2)
    verify_disk(host, "other", other_content)
    cluster.run_cli("disk", "delete", "other")
    move_disk(cluster, 1)
    verify_disk(host, "vm", content)


@pytest.mark.parametrize("victim", ["command", "host", "source", "destination"])
def test_kill_during_the_copy_leaves_one_current_disk(cluster, victim):
    host = cluster.hosts[0]
    cluster.run_cli("disk", "resize", "vm", "--size", "32M")
    export = attach_export(host, "vm")
    content = fill_disk(host, export, 32 * MIB)
    store_size = get_live_bytes(cluster, 1)
    command = [FENCEVOL, "--config", cluster.config_path, "disk", "move", "vm", "--pair", "1"]
    nodes = {"host": host, "source": get_targets(cluster, 0)[0]}
    node = (nodes | {"destination": get_targets(cluster, 1)[0]}).get(victim)
    with contextlib.ExitStack() as stack:
        if victim != "host":
            stack.enter_context(run_writer(host, export, content))
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        wait_until(lambda: get_live_bytes(cluster, 1) > store_size + MIB, "the copy has begun")
        if node is None:
            process.kill()
        else:
            node.kill_process()
            node.start_process()
        process.wait()
    cluster.run_cli("wait")
    wait_for_entry_count(cluster, 1)
    verify_disk(cluster.hosts[1], "vm", content)

    wait_until(lambda: try_move(cluster, 1), "the repeated command succeeds")
    assert describe_disk(cluster)["pair"] == 1
    verify_disk(cluster.hosts[1], "vm", content)


@pytest.mark.parametrize("opener_index", [0, 1])
def test_opens_and_commands_find_a_disk_that_keeps_moving(cluster, opener_index):
    host = cluster.hosts[opener_index]
    content = fill_disk(host, "vm", 4096)

    def move_repeatedly():
        for pair in (1, 0) * 3:
            wait_until(lambda pair=pair: try_move(cluster, pair), "no open interrupts the move")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        moves = executor.submit(move_repeatedly)
        while not moves.done():
            verify_disk(host, "vm", content)
            content = fill_disk(host, "vm", 4096)
            describe_disk(cluster)
            assert "already exists" in cluster.run_failing_cli("disk", "create", "vm", "--size", 1)
            concurrent.futures.wait([moves], timeout=random.expovariate(10))
        moves.result()
    verify_disk(host, "vm", content)
    wait_for_entry_count(cluster, 1)


def test_host_fence_revokes_a_client_whose_disk_keeps_moving(cluster):
    host = cluster.hosts[1]
    export = attach_export(host, "vm")
    move_disk(cluster, 1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        moves = executor.submit(lambda: [try_move(cluster, pair) for pair in (0, 1) * 3])
        wait_until(lambda: len(cluster.list_events("disk_moved")) >= 2, "another move has ended")
        cluster.run_cli("host", "fence", host.name)
        moves.result()
    wait_until(lambda: get_states(host, get_token(export)) == {"vm": "stale"}, "it is stale")
    attach_export(cluster.hosts[0], "vm")


def test_pair_remove_empties_and_closes_a_pair(cluster):
    host = cluster.hosts[1]
    cluster.run_cli("disk", "create", "closed", "empty", "--size", DISK_SIZE, "--pair", 0)
    closed_content = fill_disk(host, "closed")
    export = attach_export(host, "vm")
    content = fill_disk(host, export)
    cluster.run_cli("snapshot", "create", "closed@v1")
    assert "'closed@v1'" in cluster.run_failing_cli("pair", "remove", 0)
    assert "pair 2 does not exist" in cluster.run_failing_cli("pair", "remove", 2)
    assert "other than pair 0" in cluster.run_failing_cli("pair", "remove", 0, "--to", 0)
    assert not cluster.get_status()["pairs"][0]["is_closed"]
    cluster.run_cli("snapshot", "delete", "closed@v1")

    with run_writer(host, export, content):
        with open_disk(host, "empty"), open_disk(cluster.hosts[0], "empty"):
            assert "1 of 3 disks have not moved" in cluster.run_failing_cli("pair", "remove", 0)
        cluster.run_cli("pair", "remove", 0)
    assert "accepts no new disk" in cluster.run_failing_cli("disk", "move", "vm", "--pair", 0)
    assert "other than pair 1" in cluster.run_failing_cli("pair", "remove", 1)
    options = ["--size", MIB, "--pair", 0]
    assert "accepts no new disk" in cluster.run_failing_cli("disk", "create", "refused", *options)
    cluster.run_cli("disk", "create", "new-1", "new-2", "--size", MIB)
    disks = json.loads(cluster.run_cli("disk", "list", "--json"))
    assert [disk["pair"] for disk in disks] == [1] * 5
    verify_disk(cluster.hosts[0], "closed", closed_content)

    cluster.run_cli("pair", "reopen", 0)
    move_disk(cluster, 0)
    verify_disk(host, export, content)


@pytest.mark.parametrize("source", [0, 1])
def test_disk_that_force_restores_does_not_replace_the_moved_one(cluster, source):
    host = cluster.hosts[0]
    move_disk(cluster, source)
    old_content = fill_disk(host, "vm", MIB)
    current_target, old_target = get_targets(cluster, source)
    old_target.stop_process()
    cluster.wait_for_health("degraded")
    move_disk(cluster, 1 - source)
    content = fill_disk(host, "vm", MIB)
    current_target.kill_process()
    old_target.start_process()

    def force_target():
        return cluster.try_cli("force", old_target.name, "--accept-data-loss").returncode == 0

    def list_renamed_disks():
        verify_disk(cluster.hosts[1], "vm", content)
        result = cluster.try_cli("disk", "list", "--json")
        disks = json.loads(result.stdout) if result.returncode == 0 else []
        return [disk for disk in disks if disk["name"] != "vm"]

    wait_until(force_target, "the old target is forced")
    (restored,) = wait_until(list_renamed_disks, "the restored disk is renamed")
    assert restored["name"] == f"vm.restored-{source}-{restored['id']}"
    verify_disk(host, restored["name"], old_content)
    verify_disk(host, "vm", content)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_disk_of_a_crashed_reader_moves_only_after_its_detach_or_fence(cluster, is_revoked):
    """K949."""
    host = cluster.hosts[1]
    export = attach_export(host, "vm", "--read-only")
    run_qemu_io(host, "vm", "read 0 4k")  # A plain open commits the registry.
    host.kill_process()
    remove_crash_log(cluster, host)  # A fence can prevent its drain.
    assert f"waits for the restart of {host.name}" in refuse_move(cluster)
    if is_revoked:
        cluster.run_cli("host", "fence", host.name)
    else:
        host.start_process()
        connect_handle(host, export).shutdown()
        run_on_host(host, "detach", get_token(export))
    move_disk(cluster, 1)
