"""Checks which requests succeeded and which failed, regardless of their data."""

import bisect
from collections.abc import Iterable, Iterator

from history import (
    NOT_APPLIED,
    ORDINARY_FAILURES,
    SUCCESS,
    WRITE_KINDS,
    History,
    HostInterval,
    Request,
)
from session_facts import Access, SessionFacts, Violation

FENCE_TIMEOUT = 1.5
WRITER_TIMEOUT = 30.0
# A pause of this length fences nobody, so the proxies must have stalled for longer in total.
TOLERATED_STALL = 0.5
# From the end of a silence until `status` shows the fence that it has caused, with slow monitors.
MAX_FENCE_DELAY = 5.0


def check_session(history: History, facts: SessionFacts) -> Iterator[Violation]:
    yield from check_results(facts)
    for isolation in history.isolations:
        if isolation.host == facts.session.host:
            for request in list_successes(facts, isolation):
                if request.kind != "open":
                    yield Violation("P4", f"{Access(facts, request)} succeeded during {isolation}")
    for period in history.single_copy_periods:
        for request in list_successes(facts, period):
            if request.kind == "compare" or (request.kind == "write" and request.is_fua):
                yield Violation("min_copies", f"{Access(facts, request)} succeeded during {period}")
        yield from check_flushes(facts, period)


def get_start(request: Request) -> float:
    return request.start


def list_successes(facts: SessionFacts, interval: HostInterval) -> list[Request]:
    """Returns the successful requests that were sent and answered within `interval`."""
    requests = facts.session.requests
    first, last = (
        bisect.bisect(requests, time, key=get_start) for time in (interval.start, interval.end)
    )
    return [r for r in requests[first:last] if r.result == SUCCESS and r.end < interval.end]


def check_flushes(facts: SessionFacts, period: HostInterval) -> Iterator[Violation]:
    has_written = False
    for request in list_successes(facts, period):
        has_written = has_written or request.kind == "write"
        if has_written and request.kind in ("flush", "unlock"):
            yield Violation("min_copies", f"{Access(facts, request)} saved a write during {period}")
            return


def is_writer_timeout(facts: SessionFacts, request: Request) -> bool:
    """A plain first write that has waited for an idle writer fails, but can be repeated."""
    deadline = request.start + WRITER_TIMEOUT
    return (
        request.kind in WRITE_KINDS
        and deadline <= request.end < facts.write_end
        and any(start < request.end and deadline <= end for start, end in facts.rival_periods)
    )


def check_results(facts: SessionFacts) -> Iterator[Violation]:
    """Only a stale client gets errors, and it gets nothing else from then on."""
    has_failed = False
    for request in facts.session.requests:
        if request.result == SUCCESS or (request.kind, request.result) == ("compare", NOT_APPLIED):
            if has_failed or request.start > min(facts.fence_time, facts.foreign_open_time):
                yield Violation("P7", f"{Access(facts, request)} succeeded for a stale client")
                return
            is_writer = facts.write_end < facts.takeover_time or request.kind in WRITE_KINDS
            if request.start > facts.takeover_time and (is_writer or facts.is_attached()):
                description = f"succeeded after the takeover at {facts.takeover_time:.6f}"
                yield Violation("single-writer", f"{Access(facts, request)} {description}")
                return
        elif request.result not in ORDINARY_FAILURES and not has_failed:
            if is_writer_timeout(facts, request):
                continue
            has_failed = True
            if request.end < facts.earliest_stale_time:
                yield Violation("availability", f"{Access(facts, request)} failed without a cause")
                return


def check_outdated_reads(all_facts: list[SessionFacts]) -> Iterator[Violation]:
    """A plain client's first write fails if a saved write has replaced what it has read."""
    for facts in (facts for facts in all_facts if not facts.is_attached()):
        index = bisect.bisect_left(facts.session.requests, facts.write_start, key=get_start)
        first_write = facts.session.requests[index:index + 1]
        if not first_write or first_write[0].result != SUCCESS:
            continue
        # Zeros can return, so only other values prove a change.
        for read in (request for request in facts.session.requests[:index] if any(request.values)):
            cells = {cell for cell, value in enumerate(read.values, read.first_cell) if value}
            interval = HostInterval(facts.session.host, read.end, facts.write_start)
            others = (other for other in all_facts if other is not facts)
            for write in find_saved_writes(others, interval):
                first_cell = write.request.first_cell
                if not cells.isdisjoint(range(first_cell, first_cell + len(write.request.values))):
                    takeover = Access(facts, first_write[0])
                    yield Violation("single-writer", f"{takeover} followed the unseen {write}")
                    break


def find_saved_writes(
    all_facts: Iterable[SessionFacts], interval: HostInterval
) -> Iterator[Access]:
    for facts in all_facts:
        if facts.open_start < interval.end:
            for request in list_successes(facts, interval):
                if request.kind in WRITE_KINDS and request.end <= facts.save_time:
                    yield Access(facts, request)


def list_recent_silences(history: History, fence: HostInterval) -> list[HostInterval]:
    silences = (silence for silence in history.silences if silence.host == fence.host)
    recovery_times = (recovery.end for recovery in history.recoveries if recovery.end < fence.start)
    start = max([fence.start - MAX_FENCE_DELAY, *recovery_times])
    return [silence for silence in silences if silence.overlaps_interval(start, fence.end)]


def find_fences_without_fault(history: History) -> Iterator[HostInterval]:
    for fence in history.fences:
        causes = [cause for cause in history.fence_causes if cause.host == fence.host]
        has_cause = any(cause.overlaps_interval(fence.start, fence.end) for cause in causes)
        if not has_cause and measure_union(list_recent_silences(history, fence)) <= TOLERATED_STALL:
            yield fence


def measure_union(intervals: Iterable[HostInterval]) -> float:
    """Counts a time only once, although a stall of the machine stalls every proxy."""
    total, end = 0.0, float("-inf")
    for interval in sorted(intervals, key=lambda interval: interval.start):
        total += max(0.0, interval.end - max(end, interval.start))
        end = max(end, interval.end)
    return total


def check_fences(history: History) -> Iterator[Violation]:
    for fence in find_fences_without_fault(history):
        start = fence.start - FENCE_TIMEOUT
        stalls = (s for s in history.proxy_stalls if s.overlaps_interval(start, fence.end))
        if measure_union([*stalls, *list_recent_silences(history, fence)]) <= TOLERATED_STALL:
            yield Violation("false-fence", f"no fault of the host explains the fence {fence}")
