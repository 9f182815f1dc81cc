"""The random operator's full-copy model, and its NBD client, whose requests have a deadline."""

import copy
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import nbd

from harness import DEFAULT_TIMEOUT, Node

BLOCK_SIZE = 4096

# The values that each block may have. The value 0 is zeros.
Content = list[frozenset[int]]


def make_zeros(size: int) -> Content:
    return [frozenset({0})] * (size // BLOCK_SIZE)


def encode_block(block: int, value: int) -> bytes:
    return struct.pack("<II", block if value else 0, value) * (BLOCK_SIZE // 8)


@dataclass(eq=False)
class Image:
    name: str
    current: Content  # As the writing client must see it.
    saved: Content = field(init=False)  # As any later client must see it.
    # The snapshots of its own disk from which it descends.
    ancestors: list["Image"] = field(default_factory=list)
    has_had_layers: bool = False
    is_write_through: bool = False
    # Each is the content at some instant, and every write that has started since.
    watches: dict[str, Content] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.set_content(self.current)

    def set_content(self, content: Content) -> None:
        self.current, self.saved = copy.copy(content), copy.copy(content)

    def get_size(self) -> int:
        return len(self.current) * BLOCK_SIZE

    def start_write(self, blocks: range, value: int) -> None:
        for content in [self.current, self.saved, *self.watches.values()]:
            for block in blocks:
                content[block] |= {value}

    def finish_write(self, blocks: range, value: int, is_fua: bool) -> None:
        is_saved = is_fua or self.is_write_through
        for content in [self.current, self.saved] if is_saved else [self.current]:
            content[blocks.start:blocks.stop] = [frozenset({value})] * len(blocks)


class Connection:
    """Each method raises nbd.Error if the request fails, and TimeoutError at its deadline."""

    def __init__(self, host: Node, export: str) -> None:
        self._description = f"{export} on {host.name}"
        self._handle = nbd.NBD()
        self._handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        self._handle.aio_connect_uri(host.get_uri(export))
        self._poll_until(lambda: not self._handle.aio_is_connecting(), "the open")
        self._size = self._handle.get_size()

    def close_connection(self) -> None:
        if self._handle.aio_is_ready():
            self._handle.aio_disconnect()
            self._poll_until(self._handle.aio_is_closed, "the close")

    def modify_blocks(self, kind: str, blocks: range, value: int, is_fua: bool) -> None:
        offset, length = blocks.start * BLOCK_SIZE, len(blocks) * BLOCK_SIZE
        flags = nbd.CMD_FLAG_FUA if is_fua else 0
        if kind == "write":
            data = bytearray().join(encode_block(block, value) for block in blocks)
            cookie = self._handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset, flags=flags)
        elif kind == "trim":
            cookie = self._handle.aio_trim(length, offset, flags=flags)
        else:
            cookie = self._handle.aio_zero(length, offset, flags=flags | nbd.CMD_FLAG_NO_HOLE)
        self._wait_for_reply(cookie, kind)

    def flush_disk(self) -> None:
        self._wait_for_reply(self._handle.aio_flush(), "a flush")

    def verify_content(self, expected: Content) -> Content:
        """Compares the data and the block status with `expected`, and returns what it has read."""
        assert self._size == len(expected) * BLOCK_SIZE, f"{self._description}: {self._size=}"
        buffer = nbd.Buffer(self._size)
        self._wait_for_reply(self._handle.aio_pread(buffer, 0), "a read")
        data = buffer.to_bytearray()
        values = [value for (value,) in struct.iter_unpack(f"<4xI{BLOCK_SIZE - 8}x", data)]
        for block, value in enumerate(values):
            is_intact = data.startswith(encode_block(block, value), block * BLOCK_SIZE)
            assert is_intact and value in expected[block], (
                f"{self._description}: {block=} has {value=} and {is_intact=}; "
                f"expected one of {set(expected[block])}"
            )
        self._verify_allocation(expected)
        return [frozenset({value}) for value in values]

    def _verify_allocation(self, expected: Content) -> None:
        descriptors: list[int] = []

        def add_descriptors(_context: str, _offset: int, entries: list[int], _error: Any) -> None:
            descriptors.extend(entries)

        cookie = self._handle.aio_block_status(self._size, 0, add_descriptors)
        self._wait_for_reply(cookie, "a block status")
        offset = 0
        for length, flags in zip(descriptors[::2], descriptors[1::2]):
            blocks = expected[offset // BLOCK_SIZE:(offset + length) // BLOCK_SIZE]
            assert not flags & nbd.STATE_ZERO or all(0 in values for values in blocks), (
                f"{self._description}: block status reports zeros at {offset=}, {length=}"
            )
            offset += length

    def _wait_for_reply(self, cookie: int, description: str) -> None:
        self._poll_until(lambda: self._handle.aio_command_completed(cookie), description)

    def _poll_until(self, predicate: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + DEFAULT_TIMEOUT
        while not predicate():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{description} of {self._description} has no answer")
            self._handle.poll(100)
