"""A raw NBD client for bench/measure_floods.py. It pipelines requests on many connections."""

import contextlib
import select
import socket
import struct
from dataclasses import dataclass
from multiprocessing.connection import Connection

OPTION_LIST, OPTION_INFO, OPTION_GO, OPTION_STRUCTURED_REPLY, OPTION_SET_CONTEXT = 3, 6, 7, 8, 10
OPTION_APPLICATIONS = 0x46560001
REPLY_ACK = 1
SIMPLE_REPLY_MAGIC = b"\x67\x44\x66\x98"
SOCKET_TIMEOUT = 30
# Thousands of default send buffers would take gigabytes of the kernel's memory.
TOTAL_SEND_BUFFER_SIZE = 128 << 20


@dataclass(frozen=True)
class Flood:
    name: str
    exports: list[str]  # The connections cycle through them.
    data: bytes  # Each connection sends it again and again.
    contexts: tuple[str, ...] = ()
    has_applications: bool = False
    is_handshake: bool = False  # `data` consists of options, and no export is opened.


def encode_text(text: str) -> bytes:
    return struct.pack(">I", len(text)) + text.encode()


def encode_option(option: int, data: bytes = b"") -> bytes:
    return b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data


def encode_export_option(option: int, export: str) -> bytes:
    return encode_option(option, encode_text(export) + bytes(2))


def encode_request(command: int, offset: int = 0, length: int = 0, data: bytes = b"",
                   flags: int = 0, cookie: int = 0) -> bytes:
    fields = (0x25609513, flags, command, cookie, offset, length or len(data))
    return struct.pack(">IHHQQI", *fields) + data


def receive_bytes(client: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (part := client.recv(size - len(data))):
            raise ConnectionError("the host has closed a connection")
        data += part
    return data


def receive_option_replies(client: socket.socket) -> None:
    while True:
        reply_type, length = struct.unpack(">12xII", receive_bytes(client, 20))
        data = receive_bytes(client, length)
        if reply_type >> 31:
            raise ConnectionError(f"an option has failed: {data!r}")
        if reply_type == REPLY_ACK:
            return


def check_first_reply(client: socket.socket) -> None:
    header = receive_bytes(client, 8)
    if any(header[4:]) if header.startswith(SIMPLE_REPLY_MAGIC) else header[6] & 0x80:
        raise ConnectionError(f"the first request has failed: {client.recv(256)!r}")


def list_options(flood: Flood, export: str) -> list[bytes]:
    options = []
    if flood.contexts or flood.has_applications:
        options.append(encode_option(OPTION_STRUCTURED_REPLY))
    if flood.contexts:
        queries = struct.pack(">I", len(flood.contexts))
        queries += b"".join(map(encode_text, flood.contexts))
        options.append(encode_option(OPTION_SET_CONTEXT, encode_text(export) + queries))
    if flood.has_applications:
        options.append(encode_option(OPTION_APPLICATIONS, struct.pack(">I", 1)))
    return [] if flood.is_handshake else [*options, encode_export_option(OPTION_GO, export)]


def open_connections(path: str, flood: Flood, count: int) -> list[socket.socket]:
    """Connects first, so that the host receives all opens at once."""
    clients = [socket.socket(socket.AF_UNIX) for _ in range(count)]
    for client in clients:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, TOTAL_SEND_BUFFER_SIZE // count // 2)
        client.connect(path)
        client.settimeout(SOCKET_TIMEOUT)
        client.sendall(struct.pack(">I", 3))
    for client in clients:
        receive_bytes(client, 18)
    options = [list_options(flood, export) for export in flood.exports]
    for index, client in enumerate(clients):
        client.sendall(b"".join(options[index % len(options)]))
    for client in clients:
        for _ in options[0]:
            receive_option_replies(client)
    return clients


def run_flood(path: str, flood: Flood, connection_count: int, pipe: Connection) -> None:
    """Reports the end of the opens and the first reply, and then floods until it is killed."""
    clients = open_connections(path, flood, connection_count)
    pipe.send(None)
    pipe.recv()
    clients[0].sendall(flood.data[:4096 + 28])
    if not flood.is_handshake:
        check_first_reply(clients[0])
    pipe.send(None)
    by_descriptor = {client.fileno(): client for client in clients}
    positions = dict.fromkeys(by_descriptor, 0)
    positions[clients[0].fileno()] = min(len(flood.data), 4096 + 28) % len(flood.data)
    data, buffer, poller = memoryview(flood.data), bytearray(1 << 20), select.epoll()
    for client in clients:
        client.setblocking(False)
        poller.register(client, select.EPOLLIN | select.EPOLLOUT)
    while True:
        for descriptor, events in poller.poll():
            with contextlib.suppress(BlockingIOError):
                if events & select.EPOLLIN and not by_descriptor[descriptor].recv_into(buffer):
                    raise ConnectionError("the host has closed a connection")
                if events & select.EPOLLOUT:
                    sent_size = by_descriptor[descriptor].send(data[positions[descriptor]:])
                    positions[descriptor] = (positions[descriptor] + sent_size) % len(data)
