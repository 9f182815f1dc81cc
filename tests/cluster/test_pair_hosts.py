"""One host in several pairs: its socket, its restarts, and isolation from a dead pair."""

import concurrent.futures
import contextlib
import os
import signal
import struct
import threading

import nbd
import pytest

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
from harness import MIB

OPTION_LIST = 3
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
    dead_targets = cluster.targets[2 * dead_pair:2 * dead_pair + 2]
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


def test_clients_of_all_pairs_resume_after_a_clean_restart(cluster):
    host = cluster.hosts[0]
    with QemuClient(host, "vm-0", 600) as first, QemuClient(host, "vm-1", 600) as second:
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
