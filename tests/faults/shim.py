"""Controls fault_shim.cpp, which injects disk and wall-clock faults into the nodes."""

import os
import random
import struct
from collections.abc import Iterable
from pathlib import Path

from harness import BIN_DIRECTORY

STALL_DELAY_MS = 1 << 32
# The layout of UndoFile.
BLOCK_SIZE = 4096
UNDO_BLOCK_COUNT = 1 << 20


class FaultShim:
    def __init__(self, directory: Path, node_names: Iterable[str]) -> None:
        library = BIN_DIRECTORY.parent / "tests/libfault_shim.so"
        assert library.exists(), f"{library} is missing; build the target fault_shim"
        self.environment = {"LD_PRELOAD": str(library), "FENCEVOL_FAULT_DIRECTORY": str(directory)}
        # Both apply to every node, from its next set_faults.
        self.drops_syncs = False
        self.uses_page_cache = False
        self._directory = directory
        directory.mkdir(parents=True, exist_ok=True)
        for name in node_names:
            (directory / name).touch()
            self.set_faults(name)

    def set_faults(
        self,
        node_name: str,
        disk_delay_ms: int = 0,
        fails_writes: bool = False,
        fails_reads: bool = False,
        wall_clock_offset_seconds: int = 0,
        unreadable_offset: int = -1,
        disk_bytes_per_second: int = 0,
        last_batch_tag: bytes = b"",
        stopped_boot_time_ns: int = 0,
    ) -> None:
        """Replaces the node's faults. `fails_writes` also fails syncs."""
        values = (disk_delay_ms, fails_writes, fails_reads, wall_clock_offset_seconds)
        modes = (self.drops_syncs, self.uses_page_cache)
        limits = (unreadable_offset, disk_bytes_per_second)
        with (self._directory / node_name).open("r+b") as file:
            file.write(struct.pack("=8q8s", *values, *modes, *limits, last_batch_tag))
            file.write(struct.pack("=q", stopped_boot_time_ns))

    def reset_undo_file(self, node_name: str) -> None:
        """Treats the whole disk of a node that is not running as durable."""
        with (self._directory / f"{node_name}.undo").open("wb") as file:
            file.truncate(UNDO_BLOCK_COUNT * (1 + BLOCK_SIZE))

    def drop_unsynced_writes(self, node_name: str, path: Path) -> None:
        """Restores all blocks of `path` that have an unsynced write, or a random half of them."""
        drop_probability = 1 if self.drops_syncs else random.choice([0.5, 1])
        with (self._directory / f"{node_name}.undo").open("rb") as undo_file:
            flags = undo_file.read(UNDO_BLOCK_COUNT)
            blocks = [block for block, flag in enumerate(flags) if flag] if 1 in flags else []
            if blocks and path.exists():
                with path.open("r+b") as file:
                    for block in blocks:
                        offset = block * BLOCK_SIZE
                        if random.random() < drop_probability:
                            content = os.pread(undo_file.fileno(), BLOCK_SIZE, len(flags) + offset)
                            os.pwrite(file.fileno(), content, offset)
        self.reset_undo_file(node_name)
