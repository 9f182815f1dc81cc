"""Compares the reads of disks, clones and snapshots with a full-copy model of each.

A disk has one client at a time, which sends one request at a time and stops at its first error. A
command is a session of one request, whose `disk` holds the command's names, separated by spaces.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass

from history import EXTENT_CELL_COUNT, SUCCESS, WRITE_KINDS, ZERO_VALUE, Request, Session
from session_facts import Violation

# The modeled cells of each disk. They lie in two extents, and each read covers all of them.
MODELED_CELLS = range(EXTENT_CELL_COUNT - 48, EXTENT_CELL_COUNT + 48)
COMMAND_ARGUMENTS = {
    "create_disk": ["disk", "create", "--size", "2M"],
    "create_clone": ["disk", "clone"],
    "delete_disk": ["disk", "delete"],
    "create_snapshot": ["snapshot", "create"],
    "delete_snapshot": ["snapshot", "delete"],
    "roll_back_disk": ["snapshot", "rollback"],
}
NOT_FOUND = "not_found"
# After any other error code, a deletion or rollback has an unknown outcome.
NO_EFFECT_CODES = (NOT_FOUND, "busy", "outdated")

# The permitted values of each modeled cell.
FullCopy = tuple[frozenset[int], ...]
Interval = tuple[float, float]


@dataclass(frozen=True)
class Command:
    request: Request
    names: list[str]

    def list_created_names(self) -> list[str]:
        if self.request.kind == "create_clone":
            return self.names[1:]
        return self.names if self.request.kind.startswith("create") else []


def create_copy(values: Sequence[int]) -> FullCopy:
    return tuple(frozenset([value]) for value in values)


def list_wrong_cells(copy: FullCopy, values: Sequence[int]) -> list[tuple[int, int, set[int]]]:
    """Returns the index, the value and the permitted values of each cell that differs."""
    cells = zip(MODELED_CELLS, values, copy, strict=True)
    return [(cell, value, set(allowed)) for cell, value, allowed in cells if value not in allowed]


def describe_difference(copies: Sequence[FullCopy], values: Sequence[int]) -> str:
    """Returns an empty string if `values` match one of `copies`."""
    cells = min((list_wrong_cells(copy, values) for copy in copies), key=len)
    return f"{len(cells)} wrong cells; (cell, value, expected): {cells[:4]}" if cells else ""


def apply_write(copies: Sequence[FullCopy], write: Request, is_certain: bool) -> list[FullCopy]:
    """Unless `is_certain`, each written cell may also keep its values."""
    written = dict(enumerate(write.values, write.first_cell))

    def update_cell(cell: int, values: frozenset[int]) -> frozenset[int]:
        if cell not in written:
            return values
        return (frozenset() if is_certain else values) | {written[cell]}

    return [tuple(map(update_cell, MODELED_CELLS, copy)) for copy in copies]


class DiskModel:
    """The disk equals one of several copies, because a rollback can have an unknown outcome."""

    def __init__(self, values: Sequence[int]) -> None:
        # Each entry has a start time, and is valid until that of the next one.
        self._timeline: list[tuple[float, list[FullCopy]]] = [(-math.inf, [create_copy(values)])]

    def apply_rollback(self, request: Request, values: Sequence[int]) -> None:
        if request.result not in NO_EFFECT_CODES:
            self._timeline.append((request.start, [*self._timeline[-1][1], create_copy(values)]))
        if request.result == SUCCESS:
            self._timeline.append((request.end, [create_copy(values)]))

    def apply_session(self, session: Session) -> Iterator[Violation]:
        """A successful flush proves that no earlier write of `session` was lost at any time."""
        flushes = [r for r in session.requests if r.kind == "flush" and r.result == SUCCESS]
        last_flush_start = flushes[-1].start if flushes else -math.inf
        visible = saved = self._timeline[-1][1]
        for request in session.requests:
            is_successful = request.result == SUCCESS
            if request.kind == "read" and is_successful:
                if difference := describe_difference(visible, request.values):
                    description = f"{session.disk} at {request.end}: {difference}"
                    yield Violation("disk content", description)
                visible = [create_copy(request.values)]
            elif request.kind == "flush" and is_successful:
                saved = visible
                self._timeline.append((request.end, saved))
            elif request.kind in WRITE_KINDS:
                is_flushed = request.start < last_flush_start
                partial = apply_write(visible if is_flushed else saved, request, is_certain=False)
                self._timeline.append((request.start, partial))
                visible = apply_write(visible, request, is_successful)
                saved = apply_write(saved, request, is_successful and request.is_fua)
                if is_successful:
                    self._timeline.append((request.end, visible if is_flushed else saved))

    def list_states(self, start: float, end: float) -> list[tuple[Interval, list[FullCopy]]]:
        """Returns the part of the timeline between `start` and `end`."""
        ends = [time for time, _ in self._timeline[1:]] + [math.inf]
        return [
            ((max(start, state_start), min(end, state_end)), copies)
            for (state_start, copies), state_end in zip(self._timeline, ends)
            if state_start <= end and start <= state_end
        ]


class SnapshotChecker:
    def __init__(self, sessions: Sequence[Session]) -> None:
        self._commands: list[Command] = []
        self._sessions: dict[str, list[Session]] = defaultdict(list)
        self._reads: dict[str, list[Request]] = defaultdict(list)
        self._models: dict[str, DiskModel] = {}
        for session in sorted((s for s in sessions if s.requests), key=get_start_time):
            if session.requests[0].kind in COMMAND_ARGUMENTS:
                self._commands.append(Command(session.requests[0], session.disk.split()))
            else:
                self._sessions[session.disk].append(session)
                reads = [r for r in session.requests if r.kind == "read" and r.result == SUCCESS]
                self._reads[session.disk] += reads

    def check_contents(self) -> Iterator[Violation]:
        for command in self._commands:
            if command.request.kind == "create_disk":
                yield from self._check_disk(command.names[0], [ZERO_VALUE] * len(MODELED_CELLS))
            elif command.request.kind == "create_clone":
                yield from self._check_disk(command.names[1], self._get_content(command.names[0]))
            elif command.request.kind == "create_snapshot":
                yield from self._check_snapshots(command)

    def check_names(self, final_names: Collection[str]) -> Iterator[Violation]:
        created_names = {name for c in self._commands for name in c.list_created_names()}
        deleted_names = {
            command.names[0]
            for command in self._commands
            if command.request.kind.startswith("delete") and command.request.result == SUCCESS
        }
        for name in set(final_names) - (created_names - deleted_names):
            yield Violation("existence", f"{name} exists, but was deleted or never created")
        absences = [(name, math.inf) for name in created_names - set(final_names)]
        absences += [
            (command.names[0], command.request.start)
            for command in self._commands
            if command.request.result == NOT_FOUND and command.request.kind != "create_snapshot"
        ]
        for name, time in absences:
            if self._must_exist(name, time):
                yield Violation("existence", f"{name} is missing at {time}, but was not deleted")

    def _must_exist(self, name: str, time: float) -> bool:
        is_created = any(read.end < time for read in self._reads[name])
        for command in self._commands:
            request = command.request
            if name in command.list_created_names() and request.result == SUCCESS:
                is_created = True
            elif request.kind.startswith("delete") and command.names == [name]:
                if request.start < time and request.result not in NO_EFFECT_CODES:
                    return False
        return is_created

    def _get_content(self, snapshot: str) -> list[int]:
        """The load reads each snapshot before it clones it or rolls back to it."""
        return self._reads[snapshot][0].values

    def _check_disk(self, disk: str, initial_values: Sequence[int]) -> Iterator[Violation]:
        model = self._models[disk] = DiskModel(initial_values)
        rollbacks = [
            Session("", "", command.names[0], [command.request])
            for command in self._commands
            if command.request.kind == "roll_back_disk" and get_disk_name(command.names[0]) == disk
        ]
        for session in sorted(self._sessions[disk] + rollbacks, key=get_start_time):
            if session.disk == disk:
                yield from model.apply_session(session)
            else:
                model.apply_rollback(session.requests[0], self._get_content(session.disk))

    def _check_snapshots(self, command: Command) -> Iterator[Violation]:
        names = [name for name in command.names if self._reads[name]]
        start, end = command.request.start, command.request.end
        if command.request.result != SUCCESS:
            # The creation may have continued after the command's exit.
            end = min((self._reads[name][0].end for name in names), default=math.inf)
        common_intervals = [(start, end)]
        for name in names:
            values = self._get_content(name)
            for read in self._reads[name][1:]:
                if difference := describe_difference([create_copy(values)], read.values):
                    yield Violation("immutability", f"{name} at {read.end}: {difference}")
            states = self._models[get_disk_name(name)].list_states(start, end)
            all_copies = [copy for _, copies in states for copy in copies]
            if difference := describe_difference(all_copies, values):
                yield Violation("snapshot content", f"{name} of {start} to {end}: {difference}")
                return
            intervals = [span for span, copies in states if not describe_difference(copies, values)]
            common_intervals = intersect_intervals(common_intervals, intervals)
        if not common_intervals:
            yield Violation("snapshot instant", f"{names} match their disks at different times")


def get_start_time(session: Session) -> float:
    return session.requests[0].start


def get_disk_name(snapshot: str) -> str:
    return snapshot.partition("@")[0]


def intersect_intervals(first: Sequence[Interval], second: Sequence[Interval]) -> list[Interval]:
    overlaps = {(max(a[0], b[0]), min(a[1], b[1])) for a in first for b in second}
    return [(start, end) for start, end in overlaps if start <= end]


def check_snapshot_history(
    sessions: Sequence[Session], final_names: Collection[str]
) -> list[Violation]:
    """`final_names` are the disks and snapshots that exist after the last command."""
    checker = SnapshotChecker(sessions)
    return [*checker.check_contents(), *checker.check_names(final_names)]
