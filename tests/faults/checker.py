"""Checks a history against the promises of docs/guarantees.md. It knows nothing of the design.

Each cell is a register, and each write has a unique value, so a read names its write. A write and
its reads form a *version*. The history is linearizable unless two versions must each precede the
other (Gibbons and Korach, "Testing shared memories").

The promises allow one exception: a write is *volatile* if its host was fenced before the write was
saved, read through another host, or read after the fence. Such a write binds only the reads that
came before the fence.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from history import (
    DISCONNECTED,
    NO_REPLY,
    NO_SPACE,
    SUCCESS,
    ZERO_VALUE,
    History,
    Request,
    Session,
)


@dataclass
class Violation:
    promise: str
    description: str


@dataclass(eq=False)
class SessionFacts:
    session: Session
    # The latest time of each fence of the host that may have ended this session.
    possible_fence_times: list[float]
    # By this time the epoch in which the session opened the disk had certainly ended.
    fence_time: float
    # The epoch had not ended when the last successful request started.
    last_success_time: float
    last_flush_time: float
    # When the first open after the exit of the process returned.
    reopen_time: float


@dataclass(slots=True)
class Access:
    facts: SessionFacts
    request: Request

    def __str__(self) -> str:
        request, session = self.request, self.facts.session
        return (
            f"{request.kind} by {session.name} on {session.host} "
            f"[{request.start:.6f}, {request.end:.6f}] ({request.result})"
        )


@dataclass(slots=True, eq=False)
class Version:
    write: Access
    reads: list[Access] = field(default_factory=list)
    # The write had taken effect by `first_end`, and was still current at `last_start`.
    first_end: float = math.inf
    last_start: float = -math.inf
    is_volatile: bool = False

    def is_saved(self) -> bool:
        request = self.write.request
        is_flushed = request.is_fua or request.end <= self.write.facts.last_flush_time
        return request.result == SUCCESS and is_flushed

    def is_released(self) -> bool:
        host = self.write.facts.session.host
        return any(read.facts.session.host != host for read in self.reads)

    def must_be_visible_to(self, access: Access) -> bool:
        if self.first_end >= access.request.start:
            return False
        return (
            not self.is_volatile
            or access.request.kind != "read"
            or access.facts is self.write.facts
            or access.request.end < self.write.facts.last_success_time
        )

    def must_precede(self, other: "Version") -> bool:
        return any(self.must_be_visible_to(access) for access in [other.write, *other.reads])


def check_history(history: History) -> list[Violation]:
    all_facts = [collect_facts(history, session) for session in history.sessions]
    violations = list(check_isolations(history))
    for facts in all_facts:
        violations += check_results(facts)
    writes: dict[tuple[str, int], list[tuple[int, Access]]] = defaultdict(list)
    reads: dict[tuple[str, int], list[tuple[int, Access]]] = defaultdict(list)
    for facts in all_facts:
        for request in facts.session.requests:
            access = Access(facts, request)
            table = reads if request.kind == "read" else writes
            for cell, value in enumerate(request.values, request.first_cell):
                table[facts.session.disk, cell].append((value, access))
    for (disk, cell), cell_reads in reads.items():
        for violation in check_cell(writes[disk, cell], cell_reads):
            violation.description = f"cell {cell} of {disk}: {violation.description}"
            violations.append(violation)
    return violations


def collect_facts(history: History, session: Session) -> SessionFacts:
    successes = [request for request in session.requests if request.result == SUCCESS]
    first_success_end = successes[0].end if successes else math.inf
    bumps = [bump for bump in history.bumps if bump.host == session.host]
    start = session.requests[0].start if session.requests else math.inf
    reopen_times = (
        request.end
        for other in history.sessions
        if session.exit_time < math.inf and other.disk == session.disk
        for request in other.requests
        if request.kind == "open" and request.result == SUCCESS
        if request.start > session.exit_time
    )
    return SessionFacts(
        session,
        possible_fence_times=sorted(bump.latest for bump in bumps if bump.latest > start),
        fence_time=min(
            (bump.latest for bump in bumps if bump.earliest > first_success_end), default=math.inf
        ),
        last_success_time=successes[-1].start if successes else -math.inf,
        last_flush_time=max(
            (request.start for request in successes if request.kind == "flush"), default=-math.inf
        ),
        reopen_time=min(reopen_times, default=math.inf),
    )


def check_isolations(history: History) -> Iterator[Violation]:
    for isolation, session in itertools.product(history.isolations, history.sessions):
        for request in session.requests if session.host == isolation.host else []:
            is_inside = isolation.start < request.start and request.end < isolation.end
            if is_inside and request.result == SUCCESS and request.kind != "open":
                yield Violation("P4", f"{session.name}: {request} succeeded during {isolation}")


def check_results(facts: SessionFacts) -> Iterator[Violation]:
    """Only the clients of a fenced host get errors, and they get nothing else from then on."""
    has_failed = False
    for request in facts.session.requests:
        access = Access(facts, request)
        if request.result == SUCCESS:
            if has_failed or request.start > facts.fence_time:
                yield Violation("P7", f"{access} succeeded after an error or a fence")
                return
        elif request.result not in (NO_REPLY, DISCONNECTED, NO_SPACE):
            has_failed = True
            if not facts.possible_fence_times:
                yield Violation("availability", f"{access} failed, but its host was not fenced")
                return


def get_deadline(write: Access) -> float:
    """Returns the time after which `write` cannot take effect."""
    if write.request.result in (SUCCESS, NO_SPACE):
        return write.request.end
    return min(write.facts.fence_time, write.facts.reopen_time)


def complete_version(version: Version) -> Version:
    write, reads = version.write, version.reads
    version.first_end = min([get_deadline(write), *(read.request.end for read in reads)])
    version.last_start = max([write.request.start, *(read.request.start for read in reads)])
    fence_times = write.facts.possible_fence_times
    if fence_times and not version.is_saved() and not version.is_released():
        is_read_after_fence = bool(reads) and version.last_start > write.facts.fence_time
        version.is_volatile = fence_times[-1] > write.request.start and not is_read_after_fence
    return version


def check_cell(
    writes: list[tuple[int, Access]], reads: list[tuple[int, Access]]
) -> Iterator[Violation]:
    by_value = {value: Version(write) for value, write in writes if value != ZERO_VALUE}
    for value, read in reads:
        if value == ZERO_VALUE:
            continue
        version = by_value.get(value)
        if version is None or read.request.end < version.write.request.start:
            yield Violation("P8", f"{read} returned value {value}, which nobody had written there")
        elif version.write.request.start > version.write.facts.fence_time:
            yield Violation("P3", f"{read} returned the {version.write}, sent after the fence")
        else:
            version.reads.append(read)
    # A write without a successful reply has taken effect only if somebody read it.
    versions = [
        complete_version(version)
        for version in by_value.values()
        if version.reads or version.write.request.result == SUCCESS
    ]
    trims = [complete_version(Version(write)) for value, write in writes if value == ZERO_VALUE]
    versions += [trim for trim in trims if trim.write.request.result == SUCCESS]
    versions.sort(key=lambda version: version.first_end)
    for first, second in itertools.islice(find_cycles(versions), 1):
        yield describe_cycle(first, second)
    zero_reads = [read for value, read in reads if value == ZERO_VALUE]
    yield from itertools.islice(check_zero_reads(versions, trims, zero_reads), 1)


def list_running_maxima(versions: list[Version], key: Callable[[Version], float]) -> list[Version]:
    return list(itertools.accumulate(versions, lambda first, second: max(first, second, key=key)))


def find_cycles(versions: list[Version]) -> Iterator[tuple[Version, Version]]:
    """Yields versions that must each precede the other. `versions` is sorted by first_end."""
    stable = [version for version in versions if not version.is_volatile]
    first_ends = [version.first_end for version in stable]
    longest_lived = list_running_maxima(stable, lambda version: version.last_start)
    for index, version in enumerate(stable):
        count = min(index, bisect.bisect_left(first_ends, version.last_start))
        if count != 0 and longest_lived[count - 1].last_start > version.first_end:
            yield longest_lived[count - 1], version
    for version in (version for version in versions if version.is_volatile):
        for other in versions:
            if other.first_end >= version.last_start:
                break
            if other.last_start > version.first_end and other is not version:
                if version.must_precede(other) and other.must_precede(version):
                    yield other, version


def describe_cycle(first: Version, second: Version) -> Violation:
    old, new = sorted(
        (first, second), key=lambda version: (not version.reads, version.write.request.start)
    )
    read = max(old.reads, key=lambda read: read.request.start, default=old.write)
    promise = name_broken_promise(new)
    if old.write.request.result != SUCCESS and old.first_end == old.write.facts.reopen_time:
        promise = "I7"
    elif old.write.facts.fence_time < read.request.start and not old.is_saved():
        promise = "P5"
    return Violation(promise, f"{read} returned the {old.write}, which the {new.write} replaced")


def name_broken_promise(missed: Version) -> str:
    return "P1" if missed.is_saved() else "P2" if missed.is_released() else "P6"


def check_zero_reads(
    versions: list[Version], trims: list[Version], reads: list[Access]
) -> Iterator[Violation]:
    """Zeros are not unique: a read needs some trim that no write has certainly replaced."""
    written = [version for version in versions if version.write.request.kind == "write"]
    stable = [version for version in written if not version.is_volatile]
    volatile = [version for version in written if version.is_volatile]
    first_ends = [version.first_end for version in stable]

    def get_start(version: Version) -> float:
        return version.write.request.start

    newest = list_running_maxima(stable, get_start)
    trims = sorted(trims, key=get_start)
    trim_starts = [get_start(trim) for trim in trims]
    trim_deadlines = [-math.inf]
    for trim in trims:
        trim_deadlines.append(max(trim_deadlines[-1], trim.first_end))
    for read in reads:
        count = bisect.bisect_left(first_ends, read.request.start)
        visible = [version for version in volatile if version.must_be_visible_to(read)]
        visible += [newest[count - 1]] if count != 0 else []
        deadline = trim_deadlines[bisect.bisect_left(trim_starts, read.request.end)]
        for version in visible:
            if get_start(version) > deadline:
                description = f"{read} returned zeros after the {version.write}"
                yield Violation(name_broken_promise(version), description)
