"""A recording client for the range locks and atomic operations of libfencevol."""

from pathlib import Path

from client import RecordingClient, RequestError
from harness import Node
from history import CELL_SIZE, DISCONNECTED, NO_SPACE, NOT_APPLIED, REFUSED, Request, encode_cell
from library import Disk, LibraryError

LOCK_TIMEOUT_MS = 3000
RESULTS = {
    "CONNECTION": DISCONNECTED,
    "LOCK_LOST": DISCONNECTED,
    "STALE": REFUSED,
    "TIMEOUT": NOT_APPLIED,
    "NO_SPACE": NO_SPACE,
}


class ApplicationClient(RecordingClient):
    _lock_id = 0
    _has_lost_lock = False

    def open_disk(self) -> str:
        if self._has_lost_lock:
            # The client itself has closed the disk, so the host may have forgotten it.
            self._has_lost_lock = False
            self.start_session(self.host)
        return super().open_disk()

    def close_disk(self) -> None:
        if self.handle is not None:
            self.handle.close_handle()
        self.handle = None

    def read_cell(self, cell: int) -> str:
        request = Request("read", 0, first_cell=cell)
        return self._run_request(
            request, lambda: self.handle.read_bytes(cell * CELL_SIZE, CELL_SIZE)
        )

    def write_cell(self, cell: int) -> str:
        request = Request("write", 0, first_cell=cell)
        data = self._encode_new_values(request, 1)
        return self._run_request(request, lambda: self.handle.write_bytes(cell * CELL_SIZE, data))

    def compare_cell(self, cell: int, expected_value: int) -> str:
        request = Request("compare", 0, first_cell=cell, operand=expected_value)
        data = self._encode_new_values(request, 1)
        expected = encode_cell(self.disk, cell, max(expected_value, 0))

        def send_request() -> None:
            if not self.handle.compare_and_write(cell * CELL_SIZE, expected, data):
                raise RequestError(NOT_APPLIED)

        return self._run_request(request, send_request)

    def set_bit(self, bit_index: int) -> str:
        request = Request("set_bit", 0, operand=bit_index)

        def send_request() -> None:
            request.old_bit = int(self.handle.assign_bit(bit_index, True))

        return self._run_request(request, send_request)

    def lock_cell(self, cell: int, is_exclusive: bool) -> str:
        def send_request() -> None:
            self._lock_id = self.handle.acquire_lock(
                cell * CELL_SIZE, CELL_SIZE, not is_exclusive, LOCK_TIMEOUT_MS
            )

        request = Request("lock", 0, first_cell=cell, operand=int(is_exclusive))
        return self._run_request(request, send_request)

    def check_lock(self) -> str:
        return self._run_request(Request("check_lock", 0), lambda: self.handle.check_locks())

    def release_lock(self) -> str:
        request = Request("unlock", 0)
        return self._run_request(request, lambda: self.handle.release_lock(self._lock_id))

    def _connect_to_host(self) -> None:
        self.handle = Disk(Node(Path(self.hosts[self.host]).parents[1], self.host), self.disk)

    def _describe_error(self, error: Exception) -> str:
        if not isinstance(error, LibraryError):
            raise error
        status = str(error).partition(":")[0]
        self._has_lost_lock = status == "LOCK_LOST"
        result = RESULTS.get(status, status)
        if result not in (NOT_APPLIED, NO_SPACE):
            self.close_disk()
        return result
