"""Checks the application locks and the atomic operations of one disk."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from history import NOT_APPLIED, SUCCESS
from session_facts import Access, SessionFacts, Violation


@dataclass
class Tenure:
    """A client certainly held the lock on one cell from the end of `lock` until `end`."""

    lock: Access
    end: float = -math.inf
    # What the holder last read or wrote.
    value: int | None = None


def check_applications(all_facts: list[SessionFacts]) -> Iterator[Violation]:
    tenures: dict[int, list[Tenure]] = defaultdict(list)
    bit_operations: dict[int, list[Access]] = defaultdict(list)
    for facts in all_facts:
        yield from collect_tenures(facts, tenures)
        for request in facts.session.requests:
            if request.kind == "set_bit":
                bit_operations[request.operand].append(Access(facts, request))
    for cell_tenures in tenures.values():
        yield from check_exclusion(cell_tenures)
    for operations in bit_operations.values():
        yield from check_bit(operations)
    yield from check_comparisons(all_facts)


def collect_tenures(facts: SessionFacts, tenures: dict[int, list[Tenure]]) -> Iterator[Violation]:
    """Also checks that no write of another client lands while a client holds the lock."""
    tenure, last_read = None, None
    for request in facts.session.requests:
        if request.result != SUCCESS or request.kind == "unlock":
            tenure = None
        elif request.kind == "lock":
            tenure, last_read = Tenure(Access(facts, request)), None
            tenures[request.first_cell].append(tenure)
        elif tenure and request.kind == "check_lock":
            tenure.end = request.start
            if last_read:
                yield Violation("locks", f"{last_read} found a change under the {tenure.lock}")
                tenure = None
        elif tenure and request.kind in ("read", "write"):
            if request.kind == "read" and tenure.value not in (None, request.values[0]):
                last_read = Access(facts, request)
            tenure.value = request.values[0]


def check_exclusion(tenures: list[Tenure]) -> Iterator[Violation]:
    held: list[Tenure] = []
    for tenure in sorted(tenures, key=lambda tenure: tenure.lock.request.end):
        if tenure.end < tenure.lock.request.end:
            continue
        held = [other for other in held if other.end > tenure.lock.request.end]
        for other in held:
            if tenure.lock.request.operand or other.lock.request.operand:
                yield Violation("locks", f"{tenure.lock} was granted during the {other.lock}")
        held.append(tenure)


def check_bit(operations: list[Access]) -> Iterator[Violation]:
    """The bit starts as 0 and is never cleared, so exactly the first operation finds 0."""
    successes = [access for access in operations if access.request.result == SUCCESS]
    winners = [access for access in successes if access.request.old_bit == 0]
    candidates = winners or [access for access in operations if access.request.result != SUCCESS]
    start = min((access.request.start for access in candidates), default=math.inf)
    if len(winners) > 1:
        yield Violation("atomics", f"both {winners[0]} and {winners[1]} found the bit clear")
    elif early := [access for access in successes if access.request.end < start]:
        yield Violation("atomics", f"{early[0]} found a bit that no earlier operation had set")


def check_comparisons(all_facts: list[SessionFacts]) -> Iterator[Violation]:
    """A value is unique, so it is replaced once, and it is current until then."""
    accesses = [
        Access(facts, request)
        for facts in all_facts
        for request in facts.session.requests
        if request.kind == "compare"
    ]
    cells = {access.request.first_cell for access in accesses}
    read_times: dict[tuple[int, int], list[float]] = defaultdict(list)
    for facts in all_facts if accesses else []:
        for request in facts.session.requests:
            if request.kind == "read" and request.first_cell in cells and request.values:
                bisect.insort(read_times[request.first_cell, request.values[0]], request.start)
    replacements: dict[tuple[int, int], Access] = {}
    for access in accesses:
        request = access.request
        expected = (request.first_cell, request.operand)
        is_read = (request.first_cell, request.values[0]) in read_times
        if request.result == NOT_APPLIED:
            if is_read:
                yield Violation("atomics", f"{access} reported a difference, but took effect")
            elif read_times.get(expected, [-math.inf])[-1] > request.end:
                yield Violation("atomics", f"{access} reported a difference from the current value")
        elif request.result == SUCCESS or is_read:
            if (other := replacements.setdefault(expected, access)) is not access:
                yield Violation("atomics", f"both {other} and {access} replaced one value")
