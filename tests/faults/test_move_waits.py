"""A move ends, and what waits for it ends with its caller."""

import contextlib
import socket
import subprocess
import sys

import nbd

from harness import wait_until
from known_bug import BLOCK_SIZE
from slow_clusters import COMMIT_DELAY_MS, set_pair_faults, start_command, start_with_shim
from test_monitoring import fetch_metrics, get_values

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
