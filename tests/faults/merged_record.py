"""Checks the directories that machine.py wrote. It infers the faults from the probes."""

import argparse
import functools
import itertools
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from history import History, HostInterval, Session, load_intervals
from load import read_client_files
from prober import ProbeLog
from record_checker import check_record
from scenario import LEASE_TIMEOUT

# A node's connection can work this much longer, or sooner, than the probes of its machine.
PROBE_MARGIN = 0.3
# How long after the end of a silence, or after a boot, the resulting fence can begin.
SILENCE_GRACE = 3.0
BOOT_GRACE = 30.0


@functools.cache
def read_probe_log(boot_directory: Path) -> ProbeLog:
    return ProbeLog(boot_directory / "probes")


def read_sessions(paths: Sequence[Path]) -> list[Session]:
    """Widens each request to the interval of the reference clock that certainly contains it."""
    sessions = []
    for directory, group in itertools.groupby(paths, lambda path: path.parent):
        log = read_probe_log(directory)
        for session in read_client_files(list(group)):
            session.exit_time = log.bound_time(session.exit_time)[1]
            for request in session.requests:
                request.start = log.bound_time(request.start)[0]
                request.end = log.bound_time(request.end)[1]
            sessions.append(session)
    return sessions


def find_isolations(log: ProbeLog, monitors: list[str]) -> Iterator[tuple[float, float]]:
    silences = [silence for silence in log.silences if silence.host in monitors]
    changes = sorted([(s.start, 1) for s in silences] + [(s.end, -1) for s in silences])
    majority, silent_count, start = len(monitors) // 2 + 1, 0, 0.0
    for change_time, change in changes:
        silent_count += change
        if (silent_count, change) == (majority, 1):
            start = change_time + LEASE_TIMEOUT + PROBE_MARGIN
        elif (silent_count, change) == (majority - 1, -1) and start < change_time - PROBE_MARGIN:
            yield start, change_time - PROBE_MARGIN


def find_fence_causes(
    boots: list[ProbeLog], other_logs: list[ProbeLog]
) -> Iterator[tuple[float, float]]:
    """A cause is a reboot, or the silence of a peer that another machine with hosts still hears."""
    for earlier, later in itertools.pairwise(boots):
        yield earlier.end, later.start + BOOT_GRACE
    for silence in (silence for log in boots for silence in log.silences):
        middle = (silence.start + silence.end) / 2
        if any(log.hears_peer(silence.host, middle) for log in other_logs):
            yield silence.start, silence.end + SILENCE_GRACE


def add_inferred_faults(history: History, layout: Any, logs: dict[str, list[ProbeLog]]) -> None:
    monitors = list(layout["monitors"].values())
    for machine, boots in logs.items():
        other_logs = [log for name in logs if name != machine for log in logs[name]]
        isolations = [interval for log in boots for interval in find_isolations(log, monitors)]
        causes = list(find_fence_causes(boots, other_logs))
        for host in (name for name, location in layout["hosts"].items() if location == machine):
            history.isolations += [HostInterval(host, *interval) for interval in isolations]
            history.fence_causes += [HostInterval(host, *interval) for interval in causes]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has all output directories, at any depth")
    parser.add_argument("--jobs", type=int, default=8, help="processes of the checker")
    options = parser.parse_args()
    [intervals_path] = options.directory.rglob("intervals.json")
    layout = json.loads(intervals_path.with_name("machine.json").read_text())
    boots: dict[str, list[Path]] = defaultdict(list)
    descriptions: list[Path] = list(options.directory.rglob("machine.json"))
    for path in sorted(descriptions, key=lambda path: path.parent.name):
        boots[json.loads(path.read_text())["name"]].append(path.parent)
    machines = set(layout["hosts"].values())
    unfinished = [m for m in machines if not boots[m] or not (boots[m][-1] / "finished").exists()]
    # A boot that never reached the observer has no times that the others can be compared with.
    logs = {
        machine: [log for log in map(read_probe_log, boots[machine]) if log.has_clock]
        for machine in machines - {layout["observer"]}
    }
    history = load_intervals(intervals_path)
    add_inferred_faults(history, layout, logs)
    errors = [log.median_error for machine_logs in logs.values() for log in machine_logs]
    print(f"{len(errors)} boots with hosts; clock error {statistics.median(errors) * 1e3:.2f} ms")
    paths = list(options.directory.rglob("*.jsonl"))
    violations = check_record(history, paths, options.jobs, read_sessions)
    crashes = [path for path in options.directory.rglob("errors") if path.read_text()]
    if unfinished or crashes:
        print(f"machines that did not recover: {unfinished}; clients that crashed: {crashes}")
    has_passed = not (violations or unfinished or crashes)
    print("passed" if has_passed else "FAILED")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
