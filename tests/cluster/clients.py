"""NBD clients for the cluster tests: libnbd, a raw socket, and a long-lived qemu-io."""

import contextlib
import os
import select
import socket
import struct
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import nbd

from harness import DEFAULT_TIMEOUT, MIB, Node, run_command, wait_until

OPTION_MAGIC = 0x49484156454F5054
REQUEST_MAGIC = 0x25609513
OPTION_GO = 7
REPLY_ACK = 1
REPLY_ERROR_BIT = 1 << 31
COMMAND_READ = 0
COMMAND_WRITE = 1


def connect_handle(host: Node, disk: str, is_structured: bool = True) -> Any:
    """Returns a connected nbd.NBD that does not validate requests itself."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_request_structured_replies(is_structured)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(host.get_uri(disk))
    return handle


@contextlib.contextmanager
def open_disk(host: Node, disk: str, is_structured: bool = True) -> Iterator[Any]:
    """Yields a connected nbd.NBD. On exit, waits until the host has closed the disk."""
    handle = connect_handle(host, disk, is_structured)
    try:
        yield handle
    finally:
        if handle.aio_is_ready():
            handle.shutdown()


def read_range(handle: Any, offset: int, length: int) -> bytes:
    """Reads a range of any length."""
    end = offset + length
    return b"".join(
        handle.pread(min(8 * MIB, end - start), start) for start in range(offset, end, 8 * MIB)
    )


def assert_same_bytes(actual: bytes, expected: bytes | bytearray) -> None:
    """Reports the first difference; pytest's own comparison of large values takes minutes."""
    assert len(actual) == len(expected)
    if actual != expected:
        offset = next(index for index in range(len(actual)) if actual[index] != expected[index])
        raise AssertionError(
            f"at offset {offset}: read {actual[offset:offset + 16].hex()}, "
            f"expected {expected[offset:offset + 16].hex()}"
        )


def run_qemu_io(host: Node, disk: str, *commands: str) -> None:
    """Runs `commands` in a new qemu-io process, and fails if one of them does."""
    options = [argument for command in commands for argument in ("-c", command)]
    run_command("qemu-io", "-f", "raw", *options, host.get_uri(disk))


def is_request_successful(command: str, output: str) -> bool:
    """Returns False if qemu-io's `output` of a read or write `command` shows an I/O error."""
    assert "Pattern verification failed" not in output, f"{command}: {output}"
    if "failed:" in output:
        return False
    assert "bytes at offset" in output, f"{command}: {output}"
    return True


class RawClient(contextlib.AbstractContextManager["RawClient"]):
    """Sends exactly the bytes that it is given, and uses simple replies."""

    def __init__(self, host: Node) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(host.socket_path))
        self.socket.settimeout(DEFAULT_TIMEOUT)
        assert self.receive_bytes(18).startswith(b"NBDMAGICIHAVEOPT")
        self.socket.sendall(struct.pack(">I", 3))

    def __exit__(self, *exception: object) -> None:
        self.socket.close()

    def receive_bytes(self, size: int) -> bytes:
        """Returns fewer than `size` bytes only if the host closes the connection."""
        data = bytearray()
        with contextlib.suppress(ConnectionResetError):
            while len(data) < size and (part := self.socket.recv(size - len(data))):
                data += part
        return bytes(data)

    def run_option(self, option: int, data: bytes) -> tuple[int, bytes]:
        """Returns the type and data of the final reply."""
        self.socket.sendall(struct.pack(">QII", OPTION_MAGIC, option, len(data)) + data)
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            reply_data = self.receive_bytes(length)
            if reply_type == REPLY_ACK or reply_type & REPLY_ERROR_BIT:
                return reply_type, reply_data

    def open_export(self, name: str) -> tuple[int, bytes]:
        return self.run_option(OPTION_GO, struct.pack(">I", len(name)) + name.encode() + b"\0\0")

    def send_request(self, command: int, offset: int, length: int, payload: bytes = b"") -> None:
        self.socket.sendall(encode_request(command, offset, length) + payload)

    def receive_error(self) -> int:
        """Returns the error value of the next reply."""
        return int(struct.unpack(">IIQ", self.receive_bytes(16))[1])


def encode_request(command: int, offset: int, length: int) -> bytes:
    return struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, offset, length)


class QemuClient(contextlib.AbstractContextManager["QemuClient"]):
    """A qemu-io process that keeps a disk open, and reconnects by itself as a VM's QEMU does."""

    PROMPT = b"qemu-io> "

    def __init__(
        self,
        host: Node,
        disk: str,
        reconnect_delay: float,
        is_read_only: bool = False,
        program_name: str = "fencevol-qemu-io",
    ) -> None:
        """Under the default `program_name`, it has unflushed writes even with a plain name."""
        options = (
            f"driver=nbd,server.type=unix,server.path={host.socket_path},export={disk},"
            f"reconnect-delay={reconnect_delay:.0f}"
        )
        flags = ["--read-only"] if is_read_only else []
        self.process = subprocess.Popen(
            [program_name, *flags, "--cache", "writeback", "--image-opts", options],
            executable="qemu-io",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
        )
        self._read_until_prompt()

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        self.process.communicate()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def run_request(self, command: str) -> bool:
        """Runs a read or write command, and returns False if it ends with an I/O error."""
        assert self.process.stdin is not None
        self.process.stdin.write(f"{command}\n".encode())
        return is_request_successful(command, self._read_until_prompt())

    def wait_for_reconnect(self) -> None:
        """Without a reconnect delay, requests fail until the new connection is established."""
        wait_until(lambda: self.run_request("read 0 512"), "QEMU has reconnected")

    def detach_disk(self) -> None:
        """Closes the disk, as a hot-unplug does. The process keeps running."""
        assert self.process.stdin is not None
        self.process.stdin.write(b"close\n")
        self._read_until_prompt()

    def _read_until_prompt(self) -> str:
        assert self.process.stdout is not None
        output = b""
        while not output.endswith(self.PROMPT):
            if not select.select([self.process.stdout], [], [], DEFAULT_TIMEOUT)[0]:
                raise TimeoutError(f"qemu-io printed no prompt after {output!r}")
            part = os.read(self.process.stdout.fileno(), 4096)
            assert part, f"qemu-io exited after {output!r}"
            output += part
        return output.decode()


def assert_refused_after_reconnect(client: QemuClient, host: Node) -> None:
    """Requests must fail both before and after the host has refused the client's reconnect."""

    def has_been_refused() -> bool:
        assert not client.run_request("write -f -P 9 0 4k")
        return f"process {client.process.pid} is stale" in host.read_log()

    wait_until(has_been_refused, "QEMU has reconnected")
    assert not client.run_request("read 0 4k")


def start_waiting_write(host: Node, write: Callable[..., Any], *arguments: Any) -> Future[Any]:
    """Calls `write` in a thread, and returns once it waits on `host` for another client."""

    def count_waits() -> int:
        return host.read_log().count(" waits for its ")

    wait_count, executor = count_waits(), ThreadPoolExecutor(1)
    future = executor.submit(write, *arguments)
    executor.shutdown(wait=False)
    wait_until(lambda: count_waits() > wait_count or future.done(), "the write waits")
    assert not future.done()
    return future


def map_extents(handle: Any, size: int) -> None:
    """Maps the extents of the first `size` bytes, and leaves no block of them in the stores."""
    offsets = range(0, size, 1 << 20)
    for start in range(0, len(offsets), 256):
        for request, flags in [(handle.aio_zero, nbd.CMD_FLAG_NO_HOLE), (handle.aio_trim, 0)]:
            cookies = [request(4096, offset, flags=flags) for offset in offsets[start:start + 256]]
            while handle.aio_in_flight() != 0:
                handle.poll(-1)
            for cookie in cookies:
                handle.aio_command_completed(cookie)
    handle.flush()
