"""Controls fault_shim.cpp, which injects disk and wall-clock faults into the nodes."""

import struct
from collections.abc import Iterable
from pathlib import Path

from harness import BIN_DIRECTORY

STALL_DELAY_MS = 1 << 32


class FaultShim:
    def __init__(self, directory: Path, node_names: Iterable[str]) -> None:
        library = BIN_DIRECTORY.parent / "tests/libfault_shim.so"
        assert library.exists(), f"{library} is missing; build the target fault_shim"
        self.environment = {"LD_PRELOAD": str(library), "FENCEVOL_FAULT_DIRECTORY": str(directory)}
        self._directory = directory
        directory.mkdir()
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
    ) -> None:
        """Replaces the node's faults. `fails_writes` also fails syncs."""
        values = (disk_delay_ms, fails_writes, fails_reads, wall_clock_offset_seconds)
        with (self._directory / node_name).open("r+b") as file:
            file.write(struct.pack("=4q", *values))
