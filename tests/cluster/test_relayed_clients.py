"""Behind a proxy, only a token identifies a client (K30, K443, K493, K516, K517, K518)."""

import errno
import os
import signal
import socket
import subprocess
import sys
import time

import nbd
import pytest

from attachments import attach_export, get_token, hand_over_export, run_on_host
from clients import (
    COMMAND_WRITE, QemuClient, connect_handle, encode_request, open_disk, run_qemu_io
)
from harness import REPOSITORY
from test_hidden_clients import start_socat
from test_second_starts import INCOMING, Vm
from test_unrelayed_replies import find_socat_child


def kill_socat_child():
    os.kill(find_socat_child(find_socat_child(os.getpid())), signal.SIGKILL)


@pytest.mark.parametrize("is_shared", [False, True])
def test_proxy_can_only_read_through_a_plain_name(cluster, is_shared):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=is_shared)
    run_qemu_io(host, disk, "write -P 1 0 4k")
    with start_socat(cluster, host) as proxy, open_disk(proxy, disk) as handle:
        for modify, argument in ((handle.pwrite, b"data"), (handle.zero, 4), (handle.trim, 4)):
            with pytest.raises(nbd.Error, match="EPERM"):
                modify(argument, 0)
        assert handle.pread(4, 0) == b"\1" * 4
    host.wait_for_log("fencevol attach")


@pytest.mark.parametrize("steps", [
    "write displace kill",
    "write kill displace",
    "read kill displace",
    "write displace kill stop start",
    "write displace stop start",
    "write stop displace start",
    "read stop displace start",
    "write stop start displace",
    "write crash start displace",
])
def test_displaced_client_cannot_reconnect_through_its_proxy(cluster, steps):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export = attach_export(host, disk)

    def displace_client():
        successor_export = attach_export(other_host, disk, "--force")
        run_qemu_io(other_host, successor_export, "write -f -P 2 0 4k")
        run_on_host(other_host, "detach", get_token(successor_export))

    with start_socat(cluster, host) as proxy:
        handle = connect_handle(proxy, export)
        actions = {
            "read": lambda: handle.pread(4, 0),
            "write": lambda: handle.pwrite(b"old1", 0),
            "displace": displace_client,
            "kill": kill_socat_child,
            "stop": host.stop_process,
            "crash": host.kill_process,
            "start": host.start_process,
        }
        for step in steps.split():
            actions[step]()
        for name in (export, disk):
            with pytest.raises(nbd.Error):
                connect_handle(proxy, name).pwrite(b"old2", 0)
        run_qemu_io(proxy, attach_export(host, disk), "read -P 2 0 4k", "write 0 4k")


def test_writer_resumes_although_its_proxy_had_a_second_connection(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    export = attach_export(host, disk)
    with start_socat(cluster, host) as proxy, QemuClient(proxy, export, 100) as writer:
        assert writer.run_request("write -P 1 0 4k")
        with QemuClient(proxy, disk, 0, is_read_only=True):
            host.restart_process()
        run_qemu_io(proxy, disk, "read -P 1 0 4k")
        assert writer.run_request("write -P 1 0 4k")


def test_migration_from_socat_continues_across_reconnects(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export = attach_export(host, disk)
    successor_export = attach_export(other_host, disk, "--from", get_token(export))
    with start_socat(cluster, host) as proxy, Vm(proxy, export) as source:
        assert source.run_request("write 4k 4k")
        with Vm(other_host, successor_export, *INCOMING) as destination:
            for disconnect_source in (kill_socat_child, host.restart_process):
                disconnect_source()
                assert source.run_request("write -P 1 4k 4k")
            assert source.migrate_to(destination, cluster.scratch_directory / "migration.sock")
            hand_over_export(other_host, successor_export)
            assert destination.run_request("write -f -P 2 4k 4k")
    run_qemu_io(other_host, disk, "read -P 2 4k 4k")


EXITING_OPENER = """
import socket, sys
from clients import RawClient
client = RawClient.__new__(RawClient)
client.socket = socket.socket(fileno=0)
client.socket.connect(sys.argv[1])
client.receive_bytes(18)
client.socket.sendall((3).to_bytes(4, "big"))
client.open_export("vm")
"""


def test_move_keeps_the_refusal_of_a_block_server_that_has_exited(unstarted_cluster):
    """K1162: this process takes the connection over, as the kernel does from nbd-client."""
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, store_size="128M")
    cluster.run_cli("disk", "create", "vm", "--size", "4M", "--pair", 0)
    command = ["nbd-client", "-c", EXITING_OPENER, cluster.hosts[0].socket_path]
    paths = {"PYTHONHOME": sys.base_prefix, "PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    with socket.socket(socket.AF_UNIX) as connection:
        environment = os.environ | paths
        subprocess.run(
            command, executable=sys.executable, env=environment, stdin=connection, check=True
        )
        for is_moved in (False, True):
            if is_moved:
                time.sleep(0.2)  # The host caches a command line for 100 ms.
                cluster.run_cli("disk", "move", "vm", "--pair", 1)
            connection.sendall(encode_request(COMMAND_WRITE, 0, 4) + b"data")
            assert connection.recv(16, socket.MSG_WAITALL)[7] == errno.EPERM
