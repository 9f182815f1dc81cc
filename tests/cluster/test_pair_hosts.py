"""One host in several pairs: its socket, its restarts, and isolation from a dead pair."""

import concurrent.futures
import contextlib
import os
import signal
import struct
import subprocess
import threading

import nbd
import pytest

from attachments import attach_disks, get_states, list_attachments, run_on_host, run_refused
from clients import (
    OPTION_GO,
    OPTION_MAGIC,
    QemuClient,
    RawClient,
    assert_refused_after_reconnect,
    assert_same_bytes,
    open_disk,
    run_qemu_io,
)
from harness import FENCEVOL, MIB, run_command, wait_until
from test_pairs import get_targets

OPTION_LIST = 3
DISKS = ["vm-0", "vm-1"]
DISK_SIZE = 32 * MIB  # Twice the hosts' dirty limit.
MAX_CONNECTION_COUNT = 8192


@pytest.fixture
def cluster(unstarted_cluster):
    """Two pairs. Disk vm-N is in pair N."""
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M")
    for pair in range(2):
        options = ["--size", DISK_SIZE, "--pair", pair]
        unstarted_cluster.run_cli("disk", "create", f"vm-{pair}", *options)
    return unstarted_cluster


class OptionFlood:
    """Sends opens of `disk` and of an unknown name, and lists, and disconnects after each."""

    def __init__(self, host, disk):
        self.host = host
        self.options = [(OPTION_LIST, b"")] + [
            (OPTION_GO, struct.pack(">I", len(name)) + name.encode() + b"\0\0")
            for name in (disk, "unknown")
        ]
        self.option_count = 0
        self.stop_event = threading.Event()

    def send_options(self):
        while not self.stop_event.is_set():
            option, data = self.options[self.option_count % len(self.options)]
            with RawClient(self.host) as client:
                client.socket.sendall(struct.pack(">QII", OPTION_MAGIC, option, len(data)) + data)
            self.option_count += 1


@pytest.mark.parametrize("dead_pair", [0, 1])
def test_disks_open_and_migrate_under_a_flood_for_a_dead_pair(cluster, dead_pair):
    dead_disk, live_disk = f"vm-{dead_pair}", f"vm-{1 - dead_pair}"
    dead_targets = get_targets(cluster, dead_pair)
    waiting_data = os.urandom(DISK_SIZE)
    flood = OptionFlood(cluster.hosts[0], dead_disk)
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        stack.callback(cluster.kill_nodes)  # Ends the waiting write after a failure.
        stack.callback(flood.stop_event.set)
        waiting_handle = nbd.NBD()
        waiting_handle.connect_uri(cluster.hosts[0].get_uri(dead_disk))
        # The host then has the locks, so the next write fills its cache.
        waiting_handle.pwrite(os.urandom(DISK_SIZE), 0, nbd.CMD_FLAG_FUA)
        for target in dead_targets:
            target.kill_process()
        waiting_write = executor.submit(waiting_handle.pwrite, waiting_data, 0, nbd.CMD_FLAG_FUA)
        flood_result = executor.submit(flood.send_options)

        expected = bytes(4 * MIB)
        migration_count = 0
        while migration_count < 10 or flood.option_count < 2 * MAX_CONNECTION_COUNT:
            assert not flood_result.done(), flood_result.exception()
            with open_disk(cluster.hosts[migration_count % 2], live_disk) as handle:
                assert_same_bytes(handle.pread(len(expected), 0), expected)
                expected = os.urandom(len(expected))
                handle.pwrite(expected, 0)
            migration_count += 1

        assert not waiting_write.done()
        flood.stop_event.set()
        for target in dead_targets:
            target.start_process()
        waiting_write.result()
        waiting_handle.shutdown()
        with open_disk(cluster.hosts[1], dead_disk) as handle:
            assert_same_bytes(handle.pread(DISK_SIZE, 0), waiting_data)
        cluster.run_cli("wait")
        cluster.run_cli("check")
        assert cluster.list_events("fencing") == []


def test_one_socket_lists_all_pairs_and_continues_after_each_option(cluster):
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_unix(str(cluster.hosts[0].socket_path))
    names = []
    handle.opt_list(lambda name, _: names.append(name))
    assert names == ["vm-0", "vm-1"]
    handle.set_export_name("unknown")
    with pytest.raises(nbd.Error) as error:
        handle.opt_go()
    assert error.value.errno == "ENOENT"
    handle.set_export_name("vm-1")
    handle.opt_info()
    handle.set_export_name("vm-0")
    handle.opt_go()
    handle.pwrite(b"\7" * 4096, 0)
    handle.shutdown()
    run_qemu_io(cluster.hosts[1], "vm-0", "read -P 7 0 4k")
    run_qemu_io(cluster.hosts[1], "vm-1", "read -P 0 0 4k")


@pytest.mark.parametrize("is_attached", [False, True])
def test_clients_of_all_pairs_resume_after_a_clean_restart(cluster, is_attached):
    host = cluster.hosts[0]
    prefix = f"/{attach_disks(host, *DISKS)}/" if is_attached else ""
    with (
        QemuClient(host, f"{prefix}vm-0", 600) as first,
        QemuClient(host, f"{prefix}vm-1", 600) as second,
    ):
        for pattern, client in enumerate([first, second], 1):
            assert client.run_request(f"write -P {pattern} 0 1M")
        host.restart_process()
        for pattern, client in enumerate([first, second], 1):
            assert client.run_request(f"read -P {pattern} 0 1M")
            assert client.run_request("write -f 0 4k")
    assert cluster.list_events("fencing") == []


def test_clients_of_all_pairs_are_stale_after_a_crash(cluster):
    host = cluster.hosts[0]
    with QemuClient(host, "vm-0", 0) as first, QemuClient(host, "vm-1", 0) as second:
        for client in (first, second):
            assert client.run_request("write 0 4k")
        host.restart_process(signal.SIGKILL)
        for client in (first, second):
            assert_refused_after_reconnect(client, host)


def test_stale_client_cannot_open_a_new_disk_of_its_name_in_another_pair(cluster):
    host = cluster.hosts[0]
    with QemuClient(host, "vm-1", 0) as client:
        assert client.run_request("write 0 4k")
        host.restart_process(signal.SIGKILL)
        wait_until(
            lambda: cluster.try_cli("disk", "delete", "vm-1").returncode == 0, "vm-1 is deleted"
        )
        cluster.run_cli("disk", "create", "vm-1", "--size", DISK_SIZE, "--pair", 0)
        assert_refused_after_reconnect(client, host)
    run_qemu_io(host, "vm-1", "read -P 0 0 4k")


@pytest.mark.parametrize("taken_pair", [0, 1])
def test_attach_that_fails_in_one_pair_changes_no_other(cluster, taken_pair):
    host, other_host = cluster.hosts
    free_disk = DISKS[1 - taken_pair]
    saved_token = attach_disks(host, free_disk)
    run_on_host(host, "detach", "--saved", saved_token)
    owner = attach_disks(other_host, DISKS[taken_pair])
    assert owner in run_refused(host, "attach", *DISKS)
    assert list_attachments(host) == []
    attach_disks(other_host, "--after", saved_token, free_disk)


@pytest.mark.parametrize("paused_pair", [0, 1])
def test_partial_handover_is_completed_after_its_command_is_killed(cluster, paused_pair):
    source, destination = cluster.hosts
    old_token = attach_disks(source, *DISKS)
    for disk in DISKS:
        run_qemu_io(source, f"/{old_token}/{disk}", "write -P 5 0 4k")
    token = attach_disks(destination, "--from", old_token, *DISKS)
    paused_targets = get_targets(cluster, paused_pair)
    for target in paused_targets:
        target.pause_process()
    command = subprocess.Popen([FENCEVOL, "handover", "--socket", destination.socket_path, token])
    try:
        wait_until(
            lambda: get_states(destination, token)[DISKS[1 - paused_pair]] == "owner",
            "the disk of the running pair is handed over",
        )
        assert command.poll() is None
    finally:
        command.kill()
        command.wait()
    for target in paused_targets:
        target.resume_process()
    for host, host_token, state in [(destination, token, "owner"), (source, old_token, "stale")]:
        wait_until(
            lambda: get_states(host, host_token) == dict.fromkeys(DISKS, state),
            f"every attachment on {host.name} is {state}",
        )
    for disk in DISKS:
        run_qemu_io(destination, f"/{token}/{disk}", "read -P 5 0 4k", "write -f 0 4k")


@pytest.mark.parametrize("dead_pair", [0, 1])
def test_attachment_migrates_beside_a_dead_pair(cluster, dead_pair):
    disk = DISKS[1 - dead_pair]
    for target in get_targets(cluster, dead_pair):
        target.kill_process()
    source, destination = cluster.hosts
    old_token = attach_disks(source, disk)
    with QemuClient(source, f"/{old_token}/{disk}", 0) as client:
        token = attach_disks(destination, "--from", old_token, disk)
        assert client.run_request("write -P 5 0 4k")
        run_on_host(destination, "handover", token)
        assert not client.run_request("write -P 6 0 4k")
    run_on_host(source, "detach", old_token)
    destination.restart_process()
    run_qemu_io(destination, f"/{token}/{disk}", "read -P 5 0 4k", "write -f 0 4k")


@pytest.mark.parametrize("prefix", ["", "/$FENCEVOL_TOKEN/"], ids=["plain", "token"])
def test_command_under_a_lock_writes_only_to_the_pair_of_the_lock(cluster, prefix):
    host = cluster.hosts[0]
    lock_command = [FENCEVOL, "lock", "--socket", host.socket_path]
    for pair in range(2):
        cluster.run_cli("disk", "create", f"lock-{pair}", "--size=1M", "--shared", "--pair", pair)
    script = f'qemu-io -f raw -c "write -P 7 0 4k" "nbd+unix:///{prefix}$1?socket=$0"'
    write_command = ["sh", "-c", script, host.socket_path]
    run_command(*lock_command, "lock-1", "--", *write_command, "vm-1")
    for nested_command in ([], [*lock_command, "lock-0", "--"]):
        command = [*lock_command, "lock-1", "--", *nested_command, *write_command, "vm-0"]
        result = run_command(*command, check=False)
        assert result.returncode != 0
        assert "not permitted" in result.stdout or "cannot protect" in result.stderr, result
    run_qemu_io(host, "vm-0", "read -P 0 0 4k")
    run_qemu_io(host, "vm-1", "read -P 7 0 4k")
