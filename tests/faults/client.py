"""An NBD client process that keeps a load on one disk and records its history.

Like QEMU, it reconnects by itself. After its first error it forks a successor, which stands for the
restarted VM, and itself keeps sending requests and reconnecting, all of which must fail.
"""

import argparse
import contextlib
import errno
import itertools
import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd

from history import (
    CELL_SIZE,
    DISCONNECTED,
    NO_SPACE,
    REFUSED,
    SUCCESS,
    ZERO_VALUE,
    decode_cell,
    encode_cell,
)

EXTENT_CELL_COUNT = (1 << 20) // CELL_SIZE
HOT_CELL_COUNT = 8
MIGRATION_REQUEST_COUNT = 60
RETRY_INTERVAL = 0.05
STALE_PROBE_DURATION = 10.0
# Errors that libnbd reports for a connection that is missing or has ended.
CONNECTION_ERRORS = {
    0, errno.ENOENT, errno.ECONNREFUSED, errno.ECONNRESET, errno.ENOTCONN, errno.EPIPE
}


class Client:
    """Sends one request at a time. `hosts` maps names to NBD sockets."""

    def __init__(self, directory: Path, name: str, disk: str, hosts: dict[str, str]) -> None:
        self.name = name
        self.disk = disk
        self.hosts = hosts
        self.host = ""
        self.handle: Any = None
        self._descriptor = os.open(directory / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT, 0o644)
        first_value = int.from_bytes(os.urandom(4), "little") << 28
        self._values = itertools.count(first_value + 1)

    def start_session(self, host: str) -> None:
        self.close_disk()
        self.host = host
        self._append_record("session", self.name, host, self.disk)

    def open_disk(self) -> str:
        handle = nbd.NBD()
        handle.set_export_name(self.disk)
        self._append_record("request", "open", time.monotonic(), 0, [], False)
        try:
            handle.connect_unix(self.hosts[self.host])
            self.handle, result = handle, SUCCESS
        except nbd.Error as error:
            result = REFUSED if "policy" in error.string else describe_error(error)
        self._append_record("reply", time.monotonic(), result, [])
        return result

    def close_disk(self) -> None:
        if self.handle is not None:
            with contextlib.suppress(nbd.Error):
                self.handle.shutdown()
        self.handle = None

    def read_cells(self, first_cell: int, count: int) -> str:
        return self._run_request(
            "read", lambda: self.handle.pread(count * CELL_SIZE, first_cell * CELL_SIZE), first_cell
        )

    def write_cells(self, first_cell: int, count: int, is_fua: bool = False) -> str:
        values = list(itertools.islice(self._values, count))
        data = b"".join(
            encode_cell(self.disk, cell, value) for cell, value in enumerate(values, first_cell)
        )
        flags = nbd.CMD_FLAG_FUA if is_fua else 0
        return self._run_request(
            "write",
            lambda: self.handle.pwrite(data, first_cell * CELL_SIZE, flags),
            first_cell,
            values,
            is_fua,
        )

    def trim_cells(self, first_cell: int, count: int) -> str:
        return self._run_request(
            "trim",
            lambda: self.handle.trim(count * CELL_SIZE, first_cell * CELL_SIZE),
            first_cell,
            [ZERO_VALUE] * count,
        )

    def flush_disk(self) -> str:
        return self._run_request("flush", lambda: self.handle.flush())

    def _run_request(
        self,
        kind: str,
        send: Callable[[], Any],
        first_cell: int = 0,
        values: list[int] | None = None,
        is_fua: bool = False,
    ) -> str:
        if self.handle is None and (result := self.open_disk()) != SUCCESS:
            return result
        self._append_record("request", kind, time.monotonic(), first_cell, values or [], is_fua)
        try:
            data, result = bytes(send() or b""), SUCCESS
        except nbd.Error as error:
            data, result = b"", describe_error(error)
            if not self.handle.aio_is_ready():
                self.handle, result = None, DISCONNECTED
        end = time.monotonic()
        read_values = [
            decode_cell(self.disk, cell, data[offset:offset + CELL_SIZE])
            for cell, offset in enumerate(range(0, len(data), CELL_SIZE), first_cell)
        ]
        self._append_record("reply", end, result, read_values)
        return result

    def _append_record(self, *fields: object) -> None:
        os.write(self._descriptor, json.dumps(fields, separators=(",", ":")).encode() + b"\n")


def describe_error(error: Any) -> str:
    return DISCONNECTED if (error.errnum or 0) in CONNECTION_ERRORS else str(error.errno)


def send_random_request(client: Client, options: argparse.Namespace) -> str:
    """The load uses the first `options.cells` cells of each of `options.extents` extents."""
    extent_start = int(options.extents * random.random() ** 2) * EXTENT_CELL_COUNT
    if random.random() < options.hot_fraction:
        first_cell, count = random.randrange(HOT_CELL_COUNT), 1
    else:
        count = random.choice([1, 2, 2, 2, 5, 16])
        first_cell = extent_start + random.randrange(options.cells - count + 1)
    draw = random.random()
    if draw < 0.42:
        return client.read_cells(first_cell, count)
    if draw < 0.87:
        return client.write_cells(first_cell, count, is_fua=draw < 0.44)
    if draw < 0.875:
        return client.trim_cells(first_cell, count)
    if draw < 0.88 and extent_start != 0:
        # Frees the extent, so that another disk gets it.
        return client.trim_cells(extent_start, EXTENT_CELL_COUNT)
    return client.flush_disk()


def run_until_stale(client: Client, options: argparse.Namespace, hosts: list[str]) -> None:
    """Runs on hosts[0]. A migration rotates `hosts`."""
    client.start_session(hosts[0])
    for request_count in itertools.count(1):
        if options.migrates and request_count % MIGRATION_REQUEST_COUNT == 0:
            if (result := client.flush_disk()) == SUCCESS:
                hosts.append(hosts.pop(0))
                client.start_session(hosts[0])
        else:
            result = send_random_request(client, options)
        if result not in (SUCCESS, DISCONNECTED, NO_SPACE):
            return
        time.sleep(RETRY_INTERVAL if result == DISCONNECTED else options.interval)


def probe_as_stale_client(client: Client, options: argparse.Namespace) -> None:
    deadline = time.monotonic() + STALE_PROBE_DURATION
    for probe_count in itertools.count(1):
        send_random_request(client, options)
        if probe_count % 10 == 0:
            client.close_disk()
        if time.monotonic() > deadline:
            return
        time.sleep(RETRY_INTERVAL)


def read_all_cells(client: Client, options: argparse.Namespace, host: str) -> None:
    client.start_session(host)
    for extent in range(options.extents):
        result = client.read_cells(extent * EXTENT_CELL_COUNT, options.cells)
        assert result == SUCCESS, f"the read of extent {extent} of {client.disk} returned {result}"
    client.close_disk()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the history files")
    parser.add_argument("--name", required=True, help="unique among the clients; also the seed")
    parser.add_argument("--disk", required=True)
    parser.add_argument(
        "--hosts", nargs="+", required=True, metavar="NAME=SOCKET",
        help="a successor or a migration moves to the next one",
    )
    parser.add_argument("--extents", type=int, required=True)
    parser.add_argument("--cells", type=int, required=True, help="used in each extent")
    parser.add_argument("--hot-fraction", type=float, default=0.0)
    parser.add_argument("--interval", type=float, default=0.002, help="seconds between requests")
    parser.add_argument("--migrates", action="store_true")
    parser.add_argument("--read-all", action="store_true", help="read each cell once, and exit")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    sockets = dict(entry.split("=", 1) for entry in options.hosts)
    hosts = list(sockets)
    for generation in itertools.count():
        client = Client(options.directory, f"{options.name}.{generation}", options.disk, sockets)
        if options.read_all:
            return read_all_cells(client, options, hosts[0])
        random.seed(client.name)
        run_until_stale(client, options, hosts)
        if os.fork() != 0:
            return probe_as_stale_client(client, options)
        # Closes this process's copy of the socket, without a disconnect request.
        client.handle = None
        hosts.append(hosts.pop(0))
        time.sleep(RETRY_INTERVAL)


if __name__ == "__main__":
    main()
