"""An nbdkit plugin with in-memory exports of any name, and one selectable fault.

The parameter fault_file=PATH names a file whose content selects the fault of each new connection.
"""

import errno
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import nbdkit

API_VERSION = 2
SECTOR_SIZE = 512
EXPORT_SIZE = 3 << 30
ZERO_SECTOR = bytes(SECTOR_SIZE)

Sectors = dict[int, bytes]

exports: dict[str, Sectors] = defaultdict(dict)
parameters: dict[str, str] = {}


@dataclass
class Connection:
    export_name: str
    fault: str
    # What this connection has written, for the fault "incoherent_cache".
    cached_sectors: Sectors = field(default_factory=dict)


def config(key: str, value: str) -> None:
    parameters[key] = value


def thread_model() -> int:
    return int(nbdkit.THREAD_MODEL_SERIALIZE_ALL_REQUESTS)


def open(readonly: bool) -> Connection:
    fault_file = Path(parameters["fault_file"])
    return Connection(nbdkit.export_name(), fault_file.read_text() if fault_file.exists() else "")


def get_size(connection: Connection) -> int:
    return EXPORT_SIZE


def pread(connection: Connection, buffer: memoryview, offset: int, flags: int) -> None:
    sectors = exports[connection.export_name]
    first_sector = offset // SECTOR_SIZE
    if connection.fault == "other_disk":
        sectors = exports[min(name for name in exports if name != connection.export_name)]
    elif connection.fault == "other_offset":
        first_sector += 1
    for index in range(len(buffer) // SECTOR_SIZE):
        data = sectors.get(first_sector + index, ZERO_SECTOR)
        if connection.fault == "incoherent_cache":
            data = connection.cached_sectors.get(first_sector + index, data)
        buffer[index * SECTOR_SIZE:(index + 1) * SECTOR_SIZE] = data
    if connection.fault == "flipped_bit":
        buffer[-1] ^= 0x80


def pwrite(connection: Connection, buffer: memoryview, offset: int, flags: int) -> None:
    sector_count = len(buffer) // SECTOR_SIZE
    if connection.fault == "lost_write":
        sector_count = 0
    elif connection.fault == "short_write":
        sector_count -= 1
    for index in range(sector_count):
        data = bytes(buffer[index * SECTOR_SIZE:(index + 1) * SECTOR_SIZE])
        exports[connection.export_name][offset // SECTOR_SIZE + index] = data
        connection.cached_sectors[offset // SECTOR_SIZE + index] = data


def flush(connection: Connection, flags: int) -> None:
    if connection.fault == "flush_error":
        nbdkit.set_error(errno.EIO)
        raise OSError("injected flush error")
    while connection.fault == "stall" and Path(parameters["fault_file"]).exists():
        time.sleep(0.01)
