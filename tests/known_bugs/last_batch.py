"""Writes a batch that stays the last one of its log, whatever the timing."""

import os
from collections.abc import Sequence
from typing import Any

import nbd

from harness import MIB, Node, wait_until
from known_bug import BLOCK_SIZE
from scenario import Scenario
from store_files import SEGMENT_SIZE, get_store_path


def advance_into_segments(handle: Any, targets: Sequence[Node]) -> None:
    """Writes until the next batches of the disk's log fit in the current segment of each target."""

    def write_probe_block() -> bool:
        block = os.urandom(BLOCK_SIZE)
        handle.pwrite(block, MIB // 2, nbd.CMD_FLAG_FUA)
        offsets = [get_store_path(target).read_bytes().index(block) for target in targets]
        return all(offset % SEGMENT_SIZE < SEGMENT_SIZE * 5 // 8 for offset in offsets)

    wait_until(write_probe_block, "each log is in the first part of a segment")


def write_last_batch(scenario: Scenario, handle: Any, data: bytes) -> None:
    """Saves `data` at offset 0. The batch with its commit marks is never written."""
    for target in scenario.targets:
        scenario.shim.set_faults(target.name, last_batch_tag=data[:8])
    handle.pwrite(data, 0, nbd.CMD_FLAG_FUA)
