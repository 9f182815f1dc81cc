"""A client of one disk that records each request and its reply."""

import contextlib
import errno
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd

from history import (
    CELL_SIZE,
    DISCONNECTED,
    REFUSED,
    SUCCESS,
    ZERO_VALUE,
    Recorder,
    Request,
    decode_cells,
    encode_cell,
    read_clock,
)

# Errors that libnbd reports for a connection that is missing or has ended.
CONNECTION_ERRORS = {
    0, errno.ENOENT, errno.ECONNREFUSED, errno.ECONNRESET, errno.ENOTCONN, errno.EPIPE
}


class RequestError(Exception):
    """Its text is the result that the history records."""


class RecordingClient:
    """Sends one request at a time, and reconnects like QEMU. Each method returns the result."""

    def __init__(self, directory: Path, name: str, disk: str, hosts: dict[str, str]) -> None:
        """`hosts` maps names to NBD sockets."""
        self.recorder = Recorder(directory, name)
        self.disk = disk
        # If not empty, it replaces `disk` in the content of the cells.
        self.encoding_name = ""
        self.hosts = hosts
        self.host = ""
        self.handle: Any = None
        self.last_values: list[int] = []

    def start_session(self, host: str) -> None:
        self.close_disk()
        self.host = host
        self.recorder.record_session(host, self.disk)

    def open_disk(self) -> str:
        return self._record_call(Request("open", 0), self._connect_to_host)

    def close_disk(self) -> None:
        raise NotImplementedError

    def _connect_to_host(self) -> None:
        raise NotImplementedError

    def _describe_error(self, error: Exception) -> str:
        """Returns the result for an error of the library, and drops a connection that has ended."""
        raise NotImplementedError

    def _encode_new_values(self, request: Request, count: int) -> bytes:
        request.values = self.recorder.allocate_values(count)
        cells = enumerate(request.values, request.first_cell)
        name = self.encoding_name or self.disk
        return b"".join(encode_cell(name, cell, value) for cell, value in cells)

    def _run_request(self, request: Request, send: Callable[[], Any]) -> str:
        if self.handle is None and (result := self.open_disk()) != SUCCESS:
            return result
        return self._record_call(request, send)

    def _record_call(self, request: Request, send: Callable[[], Any]) -> str:
        request.start = read_clock()
        self.recorder.record_request(request)
        try:
            data, request.result = send(), SUCCESS
        except RequestError as error:
            data, request.result = None, str(error)
        except Exception as error:
            data, request.result = None, self._describe_error(error)
        request.end = read_clock()
        if request.kind == "read":
            name = self.encoding_name or self.disk
            request.values = decode_cells(name, request.first_cell, bytes(data or b""))
        self.last_values = request.values
        self.recorder.record_reply(request)
        return request.result


class Client(RecordingClient):
    """Uses libnbd. A suffix from "#" on renames the disk in the history only."""

    def close_disk(self) -> None:
        if self.handle is not None:
            with contextlib.suppress(nbd.Error):
                self.handle.shutdown()
        self.handle = None

    def read_cells(self, first_cell: int, count: int) -> str:
        return self._run_request(
            Request("read", 0, first_cell=first_cell),
            lambda: self.handle.pread(count * CELL_SIZE, first_cell * CELL_SIZE),
        )

    def query_cells(self, first_cell: int, count: int) -> str:
        """Records a block status that reports zeros as a read of those zeros."""
        entries: list[int] = []

        def query_zeros() -> bytes:
            self.handle.block_status(
                count * CELL_SIZE,
                first_cell * CELL_SIZE,
                lambda _context, _offset, values, _error: entries.extend(values),
            )
            return bytes(min(entries[0], count * CELL_SIZE) if entries[1] & nbd.STATE_ZERO else 0)

        return self._run_request(Request("read", 0, first_cell=first_cell), query_zeros)

    def write_cells(self, first_cell: int, count: int, is_fua: bool = False) -> str:
        request = Request("write", 0, first_cell=first_cell, is_fua=is_fua)
        data = self._encode_new_values(request, count)
        flags = nbd.CMD_FLAG_FUA if is_fua else 0
        return self._run_request(
            request, lambda: self.handle.pwrite(data, first_cell * CELL_SIZE, flags)
        )

    def trim_cells(self, first_cell: int, count: int) -> str:
        return self._run_request(
            Request("trim", 0, first_cell=first_cell, values=[ZERO_VALUE] * count),
            lambda: self.handle.trim(count * CELL_SIZE, first_cell * CELL_SIZE),
        )

    def zero_cells(self, first_cell: int, count: int, flags: int) -> str:
        request = Request("zero", 0, first_cell=first_cell, values=[ZERO_VALUE] * count)
        request.is_fua = bool(flags & nbd.CMD_FLAG_FUA)
        return self._run_request(
            request, lambda: self.handle.zero(count * CELL_SIZE, first_cell * CELL_SIZE, flags)
        )

    def flush_disk(self) -> str:
        return self._run_request(Request("flush", 0), lambda: self.handle.flush())

    def _get_export_name(self) -> str:
        return self.disk.partition("#")[0]

    def _connect_to_host(self) -> None:
        handle = nbd.NBD()
        handle.set_export_name(self._get_export_name())
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.connect_unix(self.hosts[self.host])
        self.handle = handle

    def _describe_error(self, error: Any) -> str:
        if not isinstance(error, nbd.Error):
            raise error
        if self.handle is None and "policy" in error.string:
            return REFUSED
        # libnbd reports EINVAL for a hang-up in a state in which it expects no input.
        if self.handle is None and "external event 0 is invalid in state" in error.string:
            return DISCONNECTED
        if self.handle is not None and not self.handle.aio_is_ready():
            self.handle = None
            return DISCONNECTED
        return DISCONNECTED if (error.errnum or 0) in CONNECTION_ERRORS else str(error.errno)
