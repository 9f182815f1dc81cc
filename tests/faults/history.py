"""The record of a fault test. All times are seconds of the monotonic clock.

Each client process appends JSON lines to a file of its own: one before it sends a request, and one
after the reply. A request without a reply line therefore has an unknown outcome.
"""

import ctypes
import dataclasses
import hashlib
import json
import math
import os
import time
from dataclasses import dataclass, field
from pathlib import Path

# The unit that the checker treats as a register. Two of them share a block.
CELL_SIZE = 2048
EXTENT_CELL_COUNT = (1 << 20) // CELL_SIZE
ZERO_VALUE = 0
CORRUPT_VALUE = -1

SUCCESS = "ok"
NO_REPLY = "no reply"
DISCONNECTED = "disconnected"
REFUSED = "refused"
NO_SPACE = "ENOSPC"
# A lock that timed out, a compare-and-write that found other bytes, or a refused `attach --from`.
NOT_APPLIED = "not applied"
ORDINARY_FAILURES = (NO_REPLY, DISCONNECTED, NO_SPACE, NOT_APPLIED)

SINGLE_WRITER_PREFIX = "single-writer"
WRITE_KINDS = ("write", "trim", "zero", "compare")
ATTACH_KINDS = ("force_attach", "attach_from")
# The first success of one of these makes a client the writer of a single-writer disk.
TAKEOVER_KINDS = (*WRITE_KINDS, "force_attach", "handover")

ISAL = ctypes.CDLL("libisal.so.2")


def compute_crc32c(data: bytes) -> int:
    return ~int(ISAL.crc32_iscsi(data, len(data), -1)) & 0xFFFFFFFF


def encode_cell(disk: str, cell: int, value: int) -> bytes:
    """Returns content that is valid for this disk and cell only.

    It ends with its own CRC32C, as ext4's metadata does. All blocks of two such cells have one
    CRC32C, so a node that takes that checksum for a block's identity returns wrong data.
    """
    if value == ZERO_VALUE:
        return bytes(CELL_SIZE)
    payload = hashlib.shake_128(f"{disk}/{cell}/{value}".encode()).digest(CELL_SIZE - 12)
    content = value.to_bytes(8, "little") + payload
    return content + compute_crc32c(content).to_bytes(4, "little")


def decode_cell(disk: str, cell: int, content: bytes) -> int:
    value = int.from_bytes(content[:8], "little")
    return value if content == encode_cell(disk, cell, value) else CORRUPT_VALUE


def decode_cells(disk: str, first_cell: int, data: bytes) -> list[int]:
    return [
        decode_cell(disk, cell, data[offset:offset + CELL_SIZE])
        for cell, offset in enumerate(range(0, len(data), CELL_SIZE), first_cell)
    ]


@dataclass(slots=True)
class Request:
    """`kind` is in a list above, or is open, read, flush, set_bit, lock, check_lock or unlock."""

    kind: str
    start: float
    end: float = math.inf
    result: str = NO_REPLY  # One of the constants above, or the name of an errno.
    first_cell: int = 0
    values: list[int] = field(default_factory=list)  # One for each cell written or read.
    is_fua: bool = False
    # compare: the expected value. set_bit: the index of the bit. lock: 1 if it is exclusive.
    operand: int = 0
    old_bit: int = 0


@dataclass(eq=False)
class Session:
    """One process's use of one disk through one host, including its reconnects."""

    name: str
    host: str
    disk: str
    requests: list[Request] = field(default_factory=list)
    # When the process was known to have exited.
    exit_time: float = math.inf


@dataclass
class HostInterval:
    host: str
    start: float
    end: float

    def overlaps_interval(self, start: float, end: float) -> bool:
        return self.start < end and start < self.end


@dataclass
class History:
    sessions: list[Session] = field(default_factory=list)
    # The host was fenced at some time in the interval.
    fences: list[HostInterval] = field(default_factory=list)
    # `host fence` ran during the interval.
    revocations: list[HostInterval] = field(default_factory=list)
    # The fences after a crash whose log the next process had to commit, or had a cause not to.
    drained_fences: list[HostInterval] = field(default_factory=list)
    undrained_fences: list[HostInterval] = field(default_factory=list)
    # `force` changed the volume epoch at some time in the interval.
    rollbacks: list[HostInterval] = field(default_factory=list)
    # The host left cleanly at some time in the interval.
    stops: list[HostInterval] = field(default_factory=list)
    # From the signal to stop until the process's exit. It closes its disks before it leaves.
    shutdowns: list[HostInterval] = field(default_factory=list)
    # Throughout the interval, the host had left cleanly and was not running.
    stopped_periods: list[HostInterval] = field(default_factory=list)
    # Throughout the interval, the host had no lease and could not get one.
    isolations: list[HostInterval] = field(default_factory=list)
    # Throughout the interval, min_copies was 2 and the target named by `host` was not running.
    single_copy_periods: list[HostInterval] = field(default_factory=list)
    # The host crashed and lost its client registry in the interval, but its clients continued.
    registry_losses: list[HostInterval] = field(default_factory=list)
    # A fault that can justify a fence of the host.
    fence_causes: list[HostInterval] = field(default_factory=list)
    # The host was paused or cut off from some node. That justifies a fence only if it lasts.
    silences: list[HostInterval] = field(default_factory=list)
    # The cluster had recovered at this instant, so no earlier silence justifies a later fence.
    recoveries: list[HostInterval] = field(default_factory=list)
    # A proxy of the test got no CPU time. That can justify a fence of any host.
    proxy_stalls: list[HostInterval] = field(default_factory=list)

    def save_intervals(self, path: Path) -> None:
        path.write_text(json.dumps(dataclasses.asdict(dataclasses.replace(self, sessions=[]))))


def load_intervals(path: Path) -> History:
    history = History()
    for name, entries in json.loads(path.read_text()).items():
        setattr(history, name, [HostInterval(**entry) for entry in entries])
    return history


class Recorder:
    """Writes the file of one client process. Every line reaches the kernel before the next step."""

    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        self._descriptor = os.open(directory / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT, 0o644)
        self._progress_path = get_progress_path(directory, name.partition(".")[0])
        self._next_value = (int.from_bytes(os.urandom(4), "little") << 24) + 1

    def allocate_values(self, count: int) -> list[int]:
        """Returns consecutive values that no other write of any process has."""
        self._next_value += count
        return list(range(self._next_value - count, self._next_value))

    def record_session(self, host: str, disk: str) -> None:
        self._append_line("session", self.name, host, disk)

    def record_request(self, request: Request) -> None:
        fields = (request.first_cell, request.values, int(request.is_fua), request.operand)
        self._append_line("request", request.kind, request.start, *fields)

    def record_reply(self, request: Request) -> None:
        read_values = request.values if request.kind == "read" else []
        self._append_line("reply", request.end, request.result, read_values, request.old_bit)
        if request.result == SUCCESS and request.kind in ("flush", "unlock"):
            descriptor = os.open(self._progress_path, os.O_WRONLY | os.O_CREAT, 0o644)
            os.write(descriptor, f"{request.start:20.6f}".encode())
            os.close(descriptor)

    def _append_line(self, *fields: object) -> None:
        os.write(self._descriptor, json.dumps(fields, separators=(",", ":")).encode() + b"\n")


def read_clock() -> float:
    """Microseconds keep the files small, and no request takes less."""
    return round(time.monotonic(), 6)


def get_progress_path(directory: Path, client_name: str) -> Path:
    """The file holds the start of the last successful commit of the client or its successors."""
    return directory / f"{client_name}.progress"


def read_sessions(path: Path) -> list[Session]:
    """Parses one client's file, except for an incomplete last line."""
    sessions: list[Session] = []
    lines = path.read_text().split("\n")[:-1]
    for record_type, *fields in json.loads(f"[{','.join(lines)}]"):
        if record_type == "session":
            sessions.append(Session(*fields))
        elif record_type == "request":
            kind, start, *arguments = fields
            sessions[-1].requests.append(Request(kind, start, math.inf, NO_REPLY, *arguments))
        else:
            request = sessions[-1].requests[-1]
            request.end, request.result, read_values, request.old_bit = fields
            request.values = request.values or read_values
    return sessions
