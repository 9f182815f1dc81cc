"""A ctypes binding of libfencevol."""

import ctypes
import enum
import functools
import os
import select
from ctypes import POINTER, byref, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p

from harness import BIN_DIRECTORY, DEFAULT_TIMEOUT, Node

LIBRARY_PATH = BIN_DIRECTORY.parent / "lib/libfencevol.so.1"
WAIT_FOREVER = -1
NO_WAIT = 0

ARGUMENT_TYPES: dict[str, list[type]] = {
    "open": [c_char_p, c_char_p, c_int64, POINTER(c_void_p)],
    "close": [c_void_p],
    "read": [c_void_p, c_uint64, c_void_p, c_size_t],
    "write": [c_void_p, c_uint64, c_char_p, c_size_t],
    "flush": [c_void_p],
    "lock": [c_void_p, c_uint64, c_uint64, c_int, c_int64, POINTER(c_uint64)],
    "get_lock_token": [c_void_p, c_uint64, c_char_p],
    "unlock": [c_void_p, c_uint64],
    "check_locks": [c_void_p],
    "get_loss_descriptor": [c_void_p],
    "compare_and_write": [c_void_p, c_uint64, c_char_p, c_char_p, c_size_t, POINTER(c_bool)],
    "set_bit": [c_void_p, c_uint64, POINTER(c_bool)],
    "clear_bit": [c_void_p, c_uint64, POINTER(c_bool)],
}


class Status(enum.IntEnum):
    OK = 0
    INVALID_ARGUMENT = 1
    NOT_FOUND = 2
    BUSY = 3
    TIMEOUT = 4
    LOCK_LIMIT = 5
    NO_SPACE = 6
    IO = 7
    SYSTEM = 8
    CONNECTION = 9
    PROTOCOL = 10
    STALE = 11
    LOCK_LOST = 12


class LibraryError(Exception):
    """Its text is the name of the status, a colon, and the library's message."""


@functools.cache
def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(LIBRARY_PATH))
    for name, argument_types in ARGUMENT_TYPES.items():
        getattr(library, f"fencevol_{name}").argtypes = argument_types
    library.fencevol_get_error_message.restype = c_char_p
    return library


def call_library(name: str, *arguments: object) -> None:
    library = load_library()
    status = Status(getattr(library, f"fencevol_{name}")(*arguments))
    if status != Status.OK:
        raise LibraryError(f"{status.name}: {library.fencevol_get_error_message().decode()}")


class Disk:
    def __init__(self, host: Node, name: str, timeout_ms: int = WAIT_FOREVER) -> None:
        self.handle = c_void_p()
        path = os.fsencode(host.socket_path)
        call_library("open", path, name.encode(), timeout_ms, byref(self.handle))

    def __enter__(self) -> "Disk":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close_handle()

    def close_handle(self) -> None:
        load_library().fencevol_close(self.handle)
        self.handle = c_void_p()

    def read_bytes(self, offset: int, length: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        call_library("read", self.handle, offset, buffer, length)
        return buffer.raw

    def write_bytes(self, offset: int, data: bytes) -> None:
        call_library("write", self.handle, offset, data, len(data))

    def flush_writes(self) -> None:
        call_library("flush", self.handle)

    def acquire_lock(
        self, offset: int, length: int, is_shared: bool = False, timeout_ms: int = WAIT_FOREVER
    ) -> int:
        lock = c_uint64()
        call_library("lock", self.handle, offset, length, not is_shared, timeout_ms, byref(lock))
        return lock.value

    def get_lock_token(self, lock: int) -> str:
        token = ctypes.create_string_buffer(17)
        call_library("get_lock_token", self.handle, lock, token)
        return token.value.decode()

    def release_lock(self, lock: int) -> None:
        call_library("unlock", self.handle, lock)

    def check_locks(self) -> None:
        call_library("check_locks", self.handle)

    def wait_for_loss(self, timeout: float = DEFAULT_TIMEOUT) -> bool:
        descriptor = load_library().fencevol_get_loss_descriptor(self.handle)
        return bool(select.select([descriptor], [], [], timeout)[0])

    def compare_and_write(self, offset: int, expected: bytes, replacement: bytes) -> bool:
        result = c_bool()
        arguments = (offset, expected, replacement, len(expected), byref(result))
        call_library("compare_and_write", self.handle, *arguments)
        return result.value

    def assign_bit(self, bit_index: int, value: bool) -> bool:
        result = c_bool()
        call_library("set_bit" if value else "clear_bit", self.handle, bit_index, byref(result))
        return result.value
