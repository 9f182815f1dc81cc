"""Expected failures for the bugs of docs/known-issues.md, and requests with a timeout."""

import time
from typing import Any

import nbd
import pytest

BLOCK_SIZE = 4096


class KnownBugError(Exception):
    """The only failure that a test of this directory may have."""


def expect_bug(bug_id: str, is_deterministic: bool) -> Any:
    """Returns the mark of a test, which fails once the bug is fixed.

    Unless `is_deterministic`, conftest.py repeats the test until the bug occurs.
    """
    options: dict[str, Any] = {"strict": True, "is_repeated": not is_deterministic}
    return pytest.mark.xfail(reason=bug_id, raises=KnownBugError, **options)


def report_bug_if(has_occurred: object, description: str) -> None:
    if has_occurred:
        raise KnownBugError(description)


def start_saved_write(handle: Any, offset: int = 0, length: int = BLOCK_SIZE) -> int:
    """Returns the cookie of the request."""
    data = nbd.Buffer.from_bytearray(bytearray(b"\x01" * length))
    return int(handle.aio_pwrite(data, offset, flags=nbd.CMD_FLAG_FUA))


def wait_for_reply(handle: Any, cookie: int, timeout: float) -> bool:
    """Returns False if the request is pending after `timeout`. Raises nbd.Error if it failed."""
    deadline = time.monotonic() + timeout
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(10)
    return True
