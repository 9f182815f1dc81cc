"""Checks the data that the reads of one disk returned.

Each cell is a register, and each write has a unique value, so a read names its write. A write and
its reads form a *version*. The history is linearizable unless two versions must each precede the
other (Gibbons and Korach, "Testing shared memories").

The promises allow one exception: a write is *volatile* if its host was fenced before the write was
saved, read through another host, or read after the fence. Such a write binds only the reads that
came before the fence.
"""

import bisect
import dataclasses
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from history import NO_SPACE, NOT_APPLIED, SUCCESS, WRITE_KINDS, ZERO_VALUE
from session_facts import Access, SessionFacts, Violation

CellAccesses = list[tuple[int, Access]]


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
        is_committed = request.is_fua or request.kind == "compare"
        is_flushed = request.end <= self.write.facts.save_time
        return request.result == SUCCESS and (is_committed or is_flushed)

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


def check_registers(all_facts: list[SessionFacts]) -> Iterator[Violation]:
    writes: dict[int, CellAccesses] = defaultdict(list)
    reads: dict[int, CellAccesses] = defaultdict(list)
    accesses = [Access(facts, request) for facts in all_facts for request in facts.session.requests]
    for access in accesses:
        request = access.request
        if request.kind == "compare" and request.result == SUCCESS:
            read = dataclasses.replace(request, kind="read", values=[request.operand])
            reads[request.first_cell].append((request.operand, Access(access.facts, read)))
        elif request.kind == "read":
            for cell, value in enumerate(request.values, request.first_cell):
                reads[cell].append((value, access))
    for access in accesses:
        if access.request.kind in WRITE_KINDS:
            for cell, value in enumerate(access.request.values, access.request.first_cell):
                if cell in reads:
                    writes[cell].append((value, access))
    for cell, cell_reads in reads.items():
        violations = itertools.chain(
            check_cell(writes[cell], cell_reads), check_block(cell, writes[cell], cell_reads)
        )
        for violation in violations:
            violation.description = f"cell {cell}: {violation.description}"
            yield violation


def check_block(cell: int, writes: CellAccesses, reads: CellAccesses) -> Iterator[Violation]:
    """No read mixes two writes that each covered both cells of a block."""
    if cell % 2 != 0:
        return

    def list_pairs(accesses: CellAccesses) -> Iterator[tuple[int, int, Access]]:
        for value, access in accesses:
            index = cell + 1 - access.request.first_cell
            if value != ZERO_VALUE and index < len(access.request.values):
                yield value, access.request.values[index], access

    second_values = {first: second for first, second, _ in list_pairs(writes)}
    whole_block_values = set(second_values.values())
    for first, second, read in list_pairs(reads):
        if second in whole_block_values and second_values.get(first, second) != second:
            yield Violation("P6", f"{read} returned halves of two writes of the block")


def get_deadline(write: Access) -> float:
    """Returns the time after which `write` cannot take effect."""
    request, facts = write.request, write.facts
    if request.result in (SUCCESS, NO_SPACE, NOT_APPLIED):
        return request.end
    error_time = request.end if request.result == "EIO" else math.inf
    reconnect_time = facts.find_reconnect_time(request.start)
    return min(error_time, reconnect_time, facts.fence_time, facts.reopen_time, facts.takeover_time)


def complete_version(version: Version) -> Version:
    write, reads = version.write, version.reads
    version.first_end = min([get_deadline(write), *(read.request.end for read in reads)])
    version.last_start = max([write.request.start, *(read.request.start for read in reads)])
    fences = write.facts.fences
    if fences and not version.is_saved() and not version.is_released():
        is_read_after_fence = bool(reads) and version.last_start > write.facts.fence_time
        version.is_volatile = fences[-1].end > write.request.start and not is_read_after_fence
    return version


def check_cell(writes: CellAccesses, reads: CellAccesses) -> Iterator[Violation]:
    by_value = {value: Version(write) for value, write in writes if value != ZERO_VALUE}
    for value, read in reads:
        if value == ZERO_VALUE:
            continue
        version = by_value.get(value)
        if version is None or read.request.end < version.write.request.start:
            yield Violation("P8", f"{read} returned value {value}, which nobody had written there")
        elif version.write.request.start > version.write.facts.fence_time:
            yield Violation("P3", f"{read} returned the {version.write}, sent after the fence")
        elif version.write.request.start > version.write.facts.takeover_time:
            yield Violation("single-writer", f"{read} returned the superseded {version.write}")
        else:
            version.reads.append(read)
    # A write without a successful reply has taken effect only if a client read it.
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
    written = [version for version in versions if version.write.request.values[0] != ZERO_VALUE]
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
