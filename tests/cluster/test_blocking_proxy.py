"""K971: a proxy that blocks in a large send reads no reply meanwhile."""

import socket
import subprocess

import nbd
import pytest

from attachments import attach_disks, run_on_host
from clients import run_qemu_io
from harness import DEFAULT_TIMEOUT, MIB


@pytest.mark.parametrize("is_structured", [True, False])
def test_pipelined_requests_pass_a_proxy_with_a_large_buffer(host, disk, is_structured):
    run_qemu_io(host, disk, "write -P 1 0 4M")
    proxy_socket, client_socket = socket.socketpair()
    addresses = [f"FD:{proxy_socket.fileno()}", f"UNIX-CONNECT:{host.socket_path}"]
    token = attach_disks(host, disk)
    handle = nbd.NBD()
    handle.set_request_structured_replies(is_structured)
    handle.set_export_name(f"/{token}/{disk}")
    command = ["socat", "-b", "262144", *addresses]
    with proxy_socket, subprocess.Popen(command, pass_fds=[proxy_socket.fileno()]) as proxy:
        try:
            handle.connect_socket(client_socket.detach())
            payload = nbd.Buffer.from_bytearray(bytearray(b"\2" * MIB))
            buffers = [nbd.Buffer(4 * MIB) for _ in range(16)]
            for _ in range(5):
                cookies = []
                for buffer in buffers:
                    cookies += [handle.aio_pread(buffer, 0), handle.aio_pwrite(payload, 4 * MIB)]
                while handle.aio_in_flight():
                    assert handle.poll(int(DEFAULT_TIMEOUT * 1000)), "nothing is transferred"
                assert all(map(handle.aio_command_completed, cookies))
                assert all(buffer.to_bytearray() == b"\1" * 4 * MIB for buffer in buffers)
        finally:
            proxy.kill()
    run_on_host(host, "detach", token)
