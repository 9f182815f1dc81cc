"""Checks the record of a long run in several processes, and prints the result."""

import dataclasses
import functools
import gc
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checker import check_history
from history import History, Session
from load import read_client_files
from session_checker import check_fences, find_fences_without_fault
from session_facts import Violation

PRINTED_VIOLATION_COUNT = 10

SessionReader = Callable[[Sequence[Path]], list[Session]]


def group_files_by_disk(paths: Sequence[Path]) -> list[list[Path]]:
    """Returns the largest group first. A client that uses several disks is their only client."""
    groups: dict[str, list[Path]] = defaultdict(list)
    for path in sorted(paths):
        with path.open() as file:
            if (line := file.readline()).endswith("\n"):
                groups[json.loads(line)[-1]].append(path)
    return sorted(groups.values(), key=lambda group: -sum(path.stat().st_size for path in group))


def check_group(
    intervals: History, read_sessions: SessionReader, paths: list[Path]
) -> tuple[list[Violation], Counter[str]]:
    # The collector would traverse millions of live objects again and again.
    gc.disable()
    sessions = read_sessions(paths)
    counts = Counter(
        f"{request.kind}: {request.result}" for session in sessions for request in session.requests
    )
    return check_history(dataclasses.replace(intervals, sessions=sessions)), counts


def check_record(
    intervals: History,
    paths: Sequence[Path],
    job_count: int,
    read_sessions: SessionReader = read_client_files,
) -> list[Violation]:
    violations = list(check_fences(intervals))
    counts: Counter[str] = Counter()
    check = functools.partial(check_group, intervals, read_sessions)
    with ProcessPoolExecutor(job_count) as pool:
        for group_violations, group_counts in pool.map(check, group_files_by_disk(paths)):
            violations += group_violations
            counts += group_counts
    print(f"{counts.total():,} requests of {len(paths):,} client processes")
    print_counts(counts)
    print(
        f"{len(intervals.fences)} fences, {len(intervals.stops)} clean stops of hosts, "
        f"{len(intervals.isolations)} isolations of a host, "
        f"{len(intervals.single_copy_periods)} periods below min_copies"
    )
    if intervals.proxy_stalls:
        fence_count = len(list(find_fences_without_fault(intervals)))
        print(
            f"the machine was overloaded: {len(intervals.proxy_stalls)} stalls of a proxy, "
            f"and {fence_count} fences without an injected fault"
        )
    print_violations(violations)
    return violations


def print_counts(counts: Counter[str]) -> None:
    for name, count in sorted(counts.items()):
        print(f"{count:>12,}  {name}")


def print_violations(violations: list[Violation]) -> None:
    counts = Counter(violation.promise for violation in violations)
    for promise in counts:
        descriptions = [item.description for item in violations if item.promise == promise]
        for description in descriptions[:PRINTED_VIOLATION_COUNT]:
            print(f"{promise}: {description}")
    print(f"{len(violations)} violations")
    print_counts(counts)
