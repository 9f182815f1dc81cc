"""The record of a fault test. All times are seconds of the monotonic clock.

Each client process appends JSON lines to a file of its own: one before it sends a request, and one
after the reply. A request without a reply line therefore has an unknown outcome.
"""

import hashlib
import json
import math
from dataclasses import dataclass, field
from pathlib import Path

# The unit that the checker treats as a register. Two of them share a block.
CELL_SIZE = 2048
ZERO_VALUE = 0
CORRUPT_VALUE = -1

SUCCESS = "ok"
NO_REPLY = "no reply"
DISCONNECTED = "disconnected"
REFUSED = "refused"
NO_SPACE = "ENOSPC"


def encode_cell(disk: str, cell: int, value: int) -> bytes:
    """Returns content that is valid for this disk and cell only."""
    payload = hashlib.shake_128(f"{disk}/{cell}/{value}".encode()).digest(CELL_SIZE - 8)
    return value.to_bytes(8, "little") + payload


def decode_cell(disk: str, cell: int, content: bytes) -> int:
    if content == bytes(CELL_SIZE):
        return ZERO_VALUE
    value = int.from_bytes(content[:8], "little")
    return value if content == encode_cell(disk, cell, value) else CORRUPT_VALUE


@dataclass(slots=True)
class Request:
    kind: str  # open, read, write, trim or flush
    start: float
    end: float = math.inf
    result: str = NO_REPLY  # SUCCESS, DISCONNECTED, REFUSED or the name of an errno
    first_cell: int = 0
    values: list[int] = field(default_factory=list)  # One for each cell written or read.
    is_fua: bool = False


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
class EpochBump:
    """A host was fenced at some time between `earliest` and `latest`."""

    host: str
    earliest: float
    latest: float


@dataclass
class Isolation:
    """From `start` to `end`, the host had no lease and could not get one."""

    host: str
    start: float
    end: float


@dataclass
class History:
    sessions: list[Session] = field(default_factory=list)
    bumps: list[EpochBump] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)


def read_sessions(path: Path) -> list[Session]:
    """Parses one client's file, except for an incomplete last line."""
    sessions: list[Session] = []
    for line in path.read_text().split("\n")[:-1]:
        record_type, *fields = json.loads(line)
        if record_type == "session":
            sessions.append(Session(*fields))
        elif record_type == "request":
            kind, start, first_cell, values, is_fua = fields
            sessions[-1].requests.append(
                Request(kind, start, first_cell=first_cell, values=values, is_fua=is_fua)
            )
        else:
            request = sessions[-1].requests[-1]
            request.end, request.result, read_values = fields
            request.values = request.values or read_values
    return sessions
