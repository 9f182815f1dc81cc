"""What a history proves about each session: when it had ended, and which writes it had saved."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from history import (
    ATTACH_KINDS,
    NOT_APPLIED,
    ORDINARY_FAILURES,
    REFUSED,
    SINGLE_WRITER_PREFIX,
    SUCCESS,
    TAKEOVER_KINDS,
    WRITE_KINDS,
    History,
    HostInterval,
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
    # The fences and clean stops of the host since the process first used it.
    fences: list[HostInterval]
    stops: list[HostInterval]
    # The first open or attach command took effect between these times.
    open_start: float
    open_end: float
    # The start of the first request of TAKEOVER_KINDS, and the end of the first successful one.
    write_start: float
    write_end: float
    # By this time the session had certainly been fenced, and did not resume afterwards.
    fence_time: float
    # The epoch had not been fenced when the last successful request started.
    last_success_time: float
    # Writes that had completed by this time are saved.
    save_time: float
    # When the first open after the exit of the process returned.
    reopen_time: float = math.inf
    # When a newer client of a single-writer disk had completed its takeover.
    takeover_time: float = math.inf
    # From this time on the session may be stale.
    earliest_stale_time: float = math.inf
    # Another host opened the disk while this session's host was stopped.
    foreign_open_time: float = math.inf
    # The successful opens of an attachment.
    reconnects: list[Request] = field(default_factory=list)
    # For a plain client of a single-writer disk: when each other one may be a connected writer.
    rival_periods: list[tuple[float, float]] = field(default_factory=list)

    def is_attached(self) -> bool:
        return self.session.requests[0].kind in ATTACH_KINDS

    def find_reconnect_time(self, time: float) -> float:
        """Returns the end of the first successful open that started after `time`."""
        index = bisect.bisect(self.reconnects, time, key=lambda request: request.start)
        return self.reconnects[index].end if index < len(self.reconnects) else math.inf

    def add_stale_times(self, times: Iterable[float]) -> None:
        self.earliest_stale_time = min([self.earliest_stale_time, *times])

    def add_commit(self, save_time: float, completion_time: float) -> None:
        """The host committed the earlier writes by `completion_time`, unless it was fenced."""
        is_fenced = any(fence.start < completion_time for fence in self.fences)
        if completion_time < math.inf and not is_fenced:
            self.save_time = max(self.save_time, save_time)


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


def collect_facts(history: History) -> dict[str, list[SessionFacts]]:
    """Returns the facts of the sessions of each disk."""
    sessions = [session for session in history.sessions if session.requests]
    sessions_by_client: dict[tuple[str, str, str], list[SessionFacts]] = defaultdict(list)
    facts_by_disk: dict[str, list[SessionFacts]] = defaultdict(list)
    host_use_times: dict[tuple[str, str], float] = {}
    for session in sessions:
        disk_name = session.disk.partition("#")[0]
        earlier = sessions_by_client[session.name, session.host, disk_name]
        first_use_time = earlier[0].open_start if earlier else session.requests[0].start
        facts = collect_own_facts(history, session, first_use_time)
        if facts.is_attached():
            add_resumptions(facts, history)
            add_resumption_obstacles(facts, history)
        else:
            facts.add_stale_times(fence.start for fence in facts.fences)
        host_use_time = host_use_times.setdefault((session.name, session.host), first_use_time)
        add_registry_losses(facts, host_use_time, history)
        for earlier_facts in earlier if facts.open_end < math.inf else []:
            # P7: the host serves this process again, so it has lost none of its writes.
            earlier_facts.save_time = math.inf
        earlier.append(facts)
        add_lost_locks(facts, [request for used in earlier for request in used.session.requests])
        facts_by_disk[session.disk].append(facts)
    for disk, all_facts in facts_by_disk.items():
        opens = [
            request
            for facts in all_facts
            for request in facts.session.requests
            if request.kind == "open" and request.result == SUCCESS
        ]
        for facts in all_facts:
            add_reopen(facts, opens)
            for stop in facts.stops:
                facts.add_commit(stop.start, stop.end)
            if not facts.is_attached():
                foreign = [other for other in all_facts if other.session.host != facts.session.host]
                add_clean_stops(facts, foreign, history)
                add_foreign_opens(facts, foreign, history)
        if disk.startswith(SINGLE_WRITER_PREFIX):
            add_single_writer_facts(all_facts)
    return facts_by_disk


def add_single_writer_facts(all_facts: list[SessionFacts]) -> None:
    for facts in all_facts:
        add_takeovers(facts, [other for other in all_facts if other is not facts])
    for facts in all_facts:
        others = [other for other in all_facts if other is not facts]
        if facts.is_attached():
            add_lost_predecessors(facts, others)
        else:
            add_conflicting_writes(facts, others)
            facts.rival_periods = [get_writer_period(o) for o in others if not o.is_attached()]


def collect_own_facts(history: History, session: Session, first_use_time: float) -> SessionFacts:
    def select_intervals(intervals: list[HostInterval]) -> list[HostInterval]:
        own_intervals = (interval for interval in intervals if interval.host == session.host)
        return [interval for interval in own_intervals if interval.end > first_use_time]

    successes = [request for request in session.requests if request.result == SUCCESS]
    writes = [request for request in session.requests if request.kind in TAKEOVER_KINDS]
    # FUA flushes the whole disk. An atomic operation commits only its own block.
    commits = (r for r in reversed(successes) if r.is_fua or r.kind in ("flush", "unlock"))
    fences, stops = select_intervals(history.fences), select_intervals(history.stops)
    open_end = successes[0].end if successes else math.inf
    return SessionFacts(
        session,
        fences,
        stops,
        open_start=session.requests[0].start,
        open_end=open_end,
        write_start=writes[0].start if writes else math.inf,
        write_end=next((write.end for write in writes if write.result == SUCCESS), math.inf),
        fence_time=find_fence_time(successes, fences, stops),
        last_success_time=successes[-1].start if successes else -math.inf,
        save_time=next((commit.start for commit in commits), -math.inf),
    )


def find_fence_time(
    successes: list[Request], fences: list[HostInterval], stops: list[HostInterval]
) -> float:
    """Ignores a fence between a clean stop and the client's reconnect, which takes nothing."""
    for fence in fences:
        count = bisect.bisect_left(successes, fence.start, key=lambda request: request.end)
        if count != 0:
            connected_time = successes[count - 1].start
            if not any(connected_time < stop.end <= fence.end for stop in stops):
                return fence.end
    return math.inf


def add_resumptions(facts: SessionFacts, history: History) -> None:
    """An attachment can resume through a new connection, unless `host fence` has revoked it."""
    successes = [request for request in facts.session.requests if request.result == SUCCESS]
    facts.reconnects = [request for request in successes if request.kind == "open"]

    def is_resumed(fence: HostInterval) -> bool:
        first_start = next((r.start for r in successes if r.start > fence.end), math.inf)
        return any(fence.start < r.end and r.start <= first_start for r in facts.reconnects)

    final_fences = [fence for fence in facts.fences if not is_resumed(fence)]
    revocation_times = (
        revocation.end
        for revocation in history.revocations
        if revocation.host == facts.session.host and facts.open_end < revocation.start
    )
    fence_time = find_fence_time(successes, final_fences, facts.stops)
    facts.fence_time = min([fence_time, *revocation_times])
    if facts.reconnects:
        # P7: a successful open promises that no earlier acknowledged write is lost.
        facts.save_time = max(facts.save_time, facts.reconnects[-1].start)


def add_resumption_obstacles(facts: SessionFacts, history: History) -> None:
    """An attachment must resume after a drained crash, and after a fence without unsaved writes."""
    revocations = [entry for entry in history.revocations if entry.host == facts.session.host]
    causes = revocations + history.rollbacks
    facts.add_stale_times(cause.start for cause in causes if cause.end > facts.open_start)
    for fence in facts.fences:
        if fence.end < facts.last_success_time or fence in history.drained_fences:
            continue
        if (
            fence in history.undrained_fences
            or has_unsaved_write(facts, fence)
            or may_be_connecting(facts, fence)
        ):
            facts.add_stale_times([fence.start])


def has_unsaved_write(facts: SessionFacts, fence: HostInterval) -> bool:
    """The host may have acknowledged a write whose reply the client has not received."""
    return any(
        request.kind in WRITE_KINDS
        and facts.save_time <= request.start < fence.end
        and request.result in (SUCCESS, *ORDINARY_FAILURES)
        and not (request.result == SUCCESS and request.is_fua)
        for request in facts.session.requests
    )


def may_be_connecting(facts: SessionFacts, fence: HostInterval) -> bool:
    """A connection breaks only at an epoch's end, so `fence` must not be the first of those."""
    requests = facts.session.requests
    last_kind = next((r.kind for r in reversed(requests) if r.result == SUCCESS), "force_attach")
    may_be_disconnected = last_kind in (*ATTACH_KINDS, "handover") or any(
        end is not fence and end.overlaps_interval(facts.last_success_time, fence.end)
        for end in facts.fences + facts.stops
    )
    return may_be_disconnected and any(
        r.kind == "open" and r.result != SUCCESS and fence.overlaps_interval(r.start, r.end)
        for r in requests
    )


def add_registry_losses(facts: SessionFacts, host_use_time: float, history: History) -> None:
    """A process that had used the host by then may be stale for every disk."""
    for loss in history.registry_losses:
        if loss.host == facts.session.host and host_use_time < loss.end:
            facts.earliest_stale_time = min(facts.earliest_stale_time, loss.start)


def add_lost_locks(facts: SessionFacts, requests: list[Request]) -> None:
    """A clean stop makes a lock's holder stale. `requests` include its earlier sessions."""
    for stop in facts.stops:
        may_hold_lock = False
        for request in (request for request in requests if request.start < stop.end):
            is_before_stop = request.end < stop.start
            if request.kind == "lock":
                may_hold_lock |= request.result != NOT_APPLIED or not is_before_stop
            elif request.kind in ("unlock", "open") and request.result == SUCCESS:
                may_hold_lock &= not is_before_stop
        if may_hold_lock:
            facts.earliest_stale_time = min(facts.earliest_stale_time, stop.start)


def add_reopen(facts: SessionFacts, opens: list[Request]) -> None:
    exit_time = facts.session.exit_time
    if exit_time < math.inf:
        reopen_times = (request.end for request in opens if request.start > exit_time)
        facts.reopen_time = min(reopen_times, default=math.inf)
        facts.add_commit(exit_time, facts.reopen_time)


def add_clean_stops(facts: SessionFacts, foreign: list[SessionFacts], history: History) -> None:
    """A foreign open can make a client stale from when its stopping host has closed its disk."""
    shutdowns = [
        shutdown
        for shutdown in history.shutdowns
        if shutdown.host == facts.session.host and shutdown.end > facts.open_start
    ]
    for stop in facts.stops + shutdowns:
        successes = (request for request in facts.session.requests if request.result == SUCCESS)
        reconnect_time = next((r.end for r in successes if r.start > stop.end), math.inf)
        for other in foreign:
            if stop.start < other.open_end and other.open_start < reconnect_time:
                stale_time = max(stop.start, other.open_start)
                facts.earliest_stale_time = min(facts.earliest_stale_time, stale_time)


def add_foreign_opens(facts: SessionFacts, foreign: list[SessionFacts], history: History) -> None:
    for period in history.stopped_periods:
        if period.host == facts.session.host and facts.open_end < period.start:
            for other in foreign:
                if period.start < other.open_start and other.open_end < period.end:
                    facts.foreign_open_time = min(facts.foreign_open_time, other.open_end)


def get_open_deadline(facts: SessionFacts) -> float:
    """Returns when the first open or attach command had ended, also without a success."""
    if facts.open_end < math.inf:
        return facts.open_end
    refusals = (request for request in facts.session.requests if request.result == REFUSED)
    return next((refusal.end for refusal in refusals), facts.reopen_time)


def add_takeovers(facts: SessionFacts, others: list[SessionFacts]) -> None:
    """Nobody may displace a plain client that has written, because it stays connected."""
    may_be_displaced = facts.is_attached() or facts.write_end == math.inf
    for other in others:
        if may_be_displaced and get_open_deadline(other) > facts.open_start:
            facts.earliest_stale_time = min(facts.earliest_stale_time, other.write_start)
        if other.open_start > facts.open_end:
            facts.takeover_time = min(facts.takeover_time, other.write_end)
    facts.add_commit(facts.takeover_time, facts.takeover_time)


def add_lost_predecessors(facts: SessionFacts, others: list[SessionFacts]) -> None:
    """A successor becomes stale instead of the owner if its predecessor's host is fenced."""
    results = ((request.kind, request.result) for request in facts.session.requests)
    if facts.write_end < math.inf or ("attach_from", SUCCESS) not in results:
        return
    for other in others:
        end_time = min(other.takeover_time, other.fence_time)
        if other.write_start < facts.open_end and end_time > facts.open_start:
            facts.add_stale_times(f.start for f in other.fences if f.end > facts.open_start)


def get_writer_period(facts: SessionFacts) -> tuple[float, float]:
    """A client is no writer if the host has refused all of its writes."""
    writes = (request for request in facts.session.requests if request.kind in WRITE_KINDS)
    results = (SUCCESS, *ORDINARY_FAILURES)
    start = next((write.start for write in writes if write.result in results), math.inf)
    return start, min(facts.session.exit_time, facts.fence_time, facts.takeover_time)


def add_conflicting_writes(facts: SessionFacts, others: list[SessionFacts]) -> None:
    """The first write may be refused if another client writes after it, or after the first read."""
    if facts.write_end < math.inf:
        return
    read_start = next((r.start for r in facts.session.requests if r.kind == "read"), math.inf)
    access_start = min(read_start, facts.write_start)
    for other in others:
        writes = (r for r in other.session.requests if r.kind in WRITE_KINDS)
        start = next((write.start for write in writes if write.end > access_start), math.inf)
        if other.reopen_time > access_start:
            stale_time = max(start, facts.write_start)
            facts.earliest_stale_time = min(facts.earliest_stale_time, stale_time)
