"""K1648: QEMU repeats a write of a shared disk if a reset of its proxy has lost the reply."""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import attach_export
from clients import QemuClient
from harness import Node, run_command, wait_until
from library import Disk

# Serves one connection at a time. After the first payload of 0x01 bytes it holds the reply until a
# line arrives on its input. It then forwards the reply, or closes both connections.
PROXY = """
import os, select, socket, sys
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1] + "~")
listener.listen()
os.rename(sys.argv[1] + "~", sys.argv[1])  # A connect() before listen() would be refused.
has_payload = has_paused = False
while True:
    with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as host:
        host.connect(sys.argv[2])
        while data := (source := select.select([client, host], [], [])[0][0]).recv(65536):
            has_payload |= source is client and b"\\1" * 512 in data
            if source is host and has_payload and not has_paused:
                has_paused = True
                if sys.stdin.readline() == "reset\\n":
                    break
            (host if source is client else client).sendall(data)
"""


@pytest.mark.parametrize("export_kind", ["attachment", "plain"])
@pytest.mark.parametrize("action", ["forward", "reset"])
def test_write_is_applied_once(cluster, action, export_kind):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    export = attach_export(host, disk) if export_kind == "attachment" else disk
    endpoint = Node(cluster.scratch_directory, "proxy")
    endpoint.directory.mkdir()
    command = [sys.executable, "-c", PROXY, endpoint.socket_path, host.socket_path]
    proxy = subprocess.Popen(command, stdin=subprocess.PIPE, text=True)
    try:
        wait_until(endpoint.socket_path.exists, "the proxy listens")
        with (
            ThreadPoolExecutor() as executor,
            Disk(other_host, disk) as other,
            QemuClient(endpoint, export, reconnect_delay=3, program_name="qemu-io") as client,
        ):
            write = executor.submit(client.run_request, "write -P 1 0 512")
            wait_until(lambda: other.read_bytes(0, 4) == b"\1" * 4, "the write is visible")
            other.write_bytes(0, b"next")
            other.flush_writes()
            print(action, file=proxy.stdin, flush=True)
            assert write.result() == (action == "forward")
            assert other.read_bytes(0, 4) == b"next"
    finally:
        proxy.kill()
        proxy.communicate()


def test_libnbd_program_reopens_after_a_close_without_a_disconnect(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    for _ in range(3):
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.connect_uri(host.get_uri(disk))
        handle.pwrite(b"\1" * 512, 0)
        handle.pwrite(b"\2" * 512, 0)
        del handle


def test_qemu_under_another_name_reopens_after_a_close(cluster, tmp_path):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    program = tmp_path / "hypervisor"
    program.symlink_to(shutil.which("qemu-io"))
    commands = [f"open -o driver=raw {host.get_uri(disk)}", "write -P 1 0 512", "close"] * 50
    result = run_command(program, *(word for command in commands for word in ("-c", command)))
    assert result.stdout.count("wrote 512/512") == 50
