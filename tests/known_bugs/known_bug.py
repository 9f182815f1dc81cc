"""Expected failures for the bugs of docs/known-issues.md, and requests with a timeout."""

import time
from collections.abc import Callable
from typing import Any

import nbd
import pytest

from harness import Cluster, wait_until

BLOCK_SIZE = 4096


class KnownBugError(Exception):
    """The only failure that a test of this directory may have."""


def expect_bug(bug_id: str) -> Any:
    """Returns the mark of a test that shows its bug in every run, and fails once it is fixed."""
    return pytest.mark.xfail(reason=bug_id, raises=KnownBugError, strict=True)


def report_bug_if(has_occurred: object, description: str) -> None:
    if has_occurred:
        raise KnownBugError(description)


def is_true_within(predicate: Callable[[], object], timeout: float) -> bool:
    try:
        return bool(wait_until(predicate, "the predicate is true", timeout))
    except TimeoutError:
        return False


def is_start_blocked(cluster: Cluster, reason: str, timeout: str) -> bool:
    """Repeats `wait` until it succeeds or fails with `reason`, so a slow start decides nothing."""

    def poll_outcome() -> str | None:
        result = cluster.try_cli("wait", "--timeout", timeout)
        if result.returncode == 0:
            return "healthy"
        return "blocked" if reason in result.stderr else None

    return wait_until(poll_outcome, f"`wait` succeeds or says '{reason}'") == "blocked"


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
