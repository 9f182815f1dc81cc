"""A move ends, and what waits for it ends with its caller."""

import contextlib
import select
import signal
import socket
import subprocess
import sys
import time

import nbd
import pytest

from attachments import attach_disks
from clients import connect_handle, run_qemu_io
from harness import FENCEVOL, MIB, run_command, wait_until
from known_bug import BLOCK_SIZE
from slow_clusters import (
    COMMIT_DELAY_MS,
    LONG_TIMEOUTS,
    set_pair_faults,
    start_command,
    start_with_shim,
)
from test_monitoring import fetch_metrics, get_values
from test_pairs import get_targets
from test_second_starts import Vm

OPENER_SOURCE = """
import socket, sys
socket.socket(fileno=int(sys.argv[1])).connect(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def start_move(cluster, host, disk, code_path):
    """Starts a move to pair 1, and yields its process once `host` has reached `code_path` in it."""
    with start_command("--config", cluster.config_path, "disk", "move", disk, "--pair", 1) as move:
        wait_until(
            lambda: get_values(fetch_metrics(host), "fencevol_code_path_total", f'"{code_path}"'),
            f"{host.name} reaches {code_path}",
        )
        yield move


def connect_through_exiting_process(host, disk):
    """Returns a handle whose connection was opened by a process that has since exited."""
    descriptor = socket.socket(socket.AF_UNIX).detach()
    command = [sys.executable, "-c", OPENER_SOURCE, str(descriptor), host.socket_path]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[descriptor]
    ) as opener:
        opener.stdout.readline()
        handle = nbd.NBD()
        handle.set_export_name(disk)
        handle.connect_socket(descriptor)
        handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    return handle


def test_disk_moves_with_a_connection_whose_opener_has_exited(unstarted_cluster):
    """K965."""
    cluster = unstarted_cluster
    shim = start_with_shim(cluster, host_count=1, pair_count=2)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    handle = connect_through_exiting_process(host, "vm")
    set_pair_faults(shim, 1, disk_delay_ms=COMMIT_DELAY_MS // 5)
    with start_move(cluster, host, "vm", "move.commit_started") as move:
        # Each scrape removes the records of the processes that have exited.
        wait_until(lambda: fetch_metrics(host) and move.poll() is not None, "the move has ended")
        assert move.returncode == 0
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)


def test_outage_during_the_commit_does_not_block_the_token(unstarted_cluster):
    """K969."""
    cluster = unstarted_cluster
    shim = start_with_shim(cluster, host_count=1, pair_count=2)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "moving", "other", "--size", "1M", "--pair", 0)
    token = attach_disks(host, "moving", "other")
    set_pair_faults(shim, 0, disk_delay_ms=COMMIT_DELAY_MS)
    with start_move(cluster, host, "moving", "move.commit_started"):
        for target in get_targets(cluster, 1):
            target.kill_process()
        set_pair_faults(shim, 0)
        cluster.run_cli("detach", "--host", host.name, token, "other")


def test_clean_stop_during_the_commit_reserves_the_disk(unstarted_cluster):
    """K1009."""
    cluster = unstarted_cluster
    shim = start_with_shim(cluster, host_count=2, pair_count=2)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    attach_disks(host, "vm")
    set_pair_faults(shim, 0, disk_delay_ms=COMMIT_DELAY_MS)
    with start_move(cluster, host, "vm", "move.commit_started"):
        pid = host.send_signal(signal.SIGTERM)
        set_pair_faults(shim, 0)
        wait_until(lambda: host.get_pid() != pid, f"{host.name} has exited")
    command = [FENCEVOL, "attach", "--socket", cluster.hosts[1].socket_path, "vm"]
    assert run_command(*command, check=False).returncode != 0


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_disk_of_a_plain_vm_moves_after_a_restart_of_its_host(unstarted_cluster, has_reconnected):
    """K1010. The VM reconnects at its next request, before or after the first move."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    with Vm(host, "vm") as vm:
        assert vm.run_request("write -f -P 1 0 4k")
        host.restart_process()
        cluster.run_cli("wait")
        if has_reconnected:
            assert vm.run_request("write -f -P 1 0 4k")
        for pattern in (1, 2, 3):
            cluster.run_cli("disk", "move", "vm", "--pair", pattern % 2)
            assert "is open" in cluster.try_cli("disk", "delete", "vm").stderr
            assert vm.run_request(f"read -P {pattern} 0 4k")
            assert vm.run_request(f"write -f -P {pattern + 1} 0 4k")
    cluster.run_cli("disk", "delete", "vm")


def test_stalled_reader_does_not_prolong_the_pauses(unstarted_cluster):
    """K1010. The refusal names the cause that has kept the pauses short."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "4M", "--pair", 0)
    run_qemu_io(host, "vm", "write -P 1 0 4M")
    reader = connect_handle(host, "vm")
    for _ in range(8):
        reader.aio_pread(nbd.Buffer(4 * MIB), 0)
    select.select([reader.aio_get_fd()], [], [])
    result = cluster.try_cli("disk", "move", "vm", "--pair", 1)
    assert "does not take its replies" in result.stderr


def test_disk_moves_beside_a_reader_with_a_backlog_of_replies(unstarted_cluster):
    """K1571. The reader takes all replies, but needs longer for them than the first pause."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    run_qemu_io(host, "vm", "write -P 1 0 1M")
    reader = connect_handle(host, "vm")

    def process_reply(_error):
        time.sleep(0.015)
        return 1

    with start_command("--config", cluster.config_path, "disk", "move", "vm", "--pair", 1) as move:
        while move.poll() is None:
            while reader.aio_in_flight() < 12:
                reader.aio_pread(nbd.Buffer(MIB), 0, completion=process_reply)
            reader.poll(100)
        assert move.returncode == 0
