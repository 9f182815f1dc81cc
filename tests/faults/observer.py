"""Polls `fencevol status`, and records between which times each host's epoch was bumped."""

import contextlib
import json
import math
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import FENCEVOL, Node
from history import History, HostInterval

MIN_EPOCH_FLOOR_STEP = 1_000_000
POLL_INTERVAL = 0.15
# A leader that has lost its majority still answers for up to 400 ms.
STATUS_AGE_LIMIT = 0.5
EPOCH_START_PATTERN = re.compile(r" is active under epoch (\d+)")
# The other reasons, such as a damaged log, need a fault that no load with attachments injects.
DRAIN_FAILURE_PATTERN = re.compile(
    r"event crash_drain_failed .*(is fenced in epoch|no commit for|sessions without a commit)"
)


class Observer:
    def __init__(self, config_path: Path, history: History) -> None:
        self._history = history
        self._config_path = config_path
        self._view_version = 0
        self._earliest_poll_start = -math.inf
        # For each host: its epoch, and when it was last seen active in it, if it was.
        self._epochs: dict[str, tuple[int, float]] = {}
        self._started_hosts: set[str] = set()  # Those that were last seen within their epoch.
        self._fences: dict[tuple[str, int], HostInterval] = {}  # By host and epoch.
        # The volume epoch, and when it was last seen.
        self._volume_epoch: tuple[int, float] | None = None
        self._lock = threading.Lock()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._poll_until_stopped, daemon=True)

    def start_polling(self) -> None:
        self._thread.start()

    def stop_polling(self) -> None:
        self._is_stopped.set()
        if self._thread.is_alive():
            self._thread.join()

    @contextlib.contextmanager
    def ignore_views(self) -> Iterator[None]:
        """For monitors that run on old disks, whose views are outside the cluster's history."""
        self._earliest_poll_start = math.inf
        yield
        self._earliest_poll_start = time.monotonic()

    def poll_status(self) -> Any:
        """Returns the status, or None if no monitor answers."""
        start = time.monotonic()
        command = [str(FENCEVOL), "--config", str(self._config_path), "status", "--json"]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            return None
        status = json.loads(result.stdout)
        with self._lock:
            is_trusted = status["quorum"] and start > self._earliest_poll_start
            if is_trusted and status["view_version"] >= self._view_version:
                self._view_version = status["view_version"]
                self._record_volume_epoch(status["volume_epoch"], start)
                for host in status["hosts"]:
                    self._record_host(host, status["epoch_floor"], start)
        return status

    def record_crash_drains(self, hosts: list[Node]) -> None:
        """A host logs the result of a drain before it starts its next epoch."""
        history = self._history
        history.drained_fences, history.undrained_fences = [], []
        for host in hosts:
            parts = EPOCH_START_PATTERN.split(host.read_log())
            for epoch, log in zip(parts[1::2], parts[2::2]):
                fence = self._fences.get((host.name, int(epoch)))
                if fence and DRAIN_FAILURE_PATTERN.search(log):
                    history.undrained_fences.append(fence)
                elif fence and re.search(f"event crash_drain(_failed|ed .* epoch {epoch}:)", log):
                    history.drained_fences.append(fence)

    def _record_volume_epoch(self, epoch: int, poll_start: float) -> None:
        known_epoch, seen_time = self._volume_epoch or (epoch, -math.inf)
        if epoch != known_epoch:
            self._history.rollbacks.append(HostInterval("cluster", seen_time, time.monotonic()))
        self._volume_epoch = (epoch, max(seen_time, poll_start - STATUS_AGE_LIMIT))

    def _record_host(self, host: Any, epoch_floor: int, poll_start: float) -> None:
        name, state, epoch = host["name"], host["state"], host["epoch"]
        known_epoch, active_time = self._epochs.get(name, (epoch, -math.inf))
        first_epoch = max(known_epoch, epoch_floor) if epoch >= epoch_floor else known_epoch
        if epoch - first_epoch >= MIN_EPOCH_FLOOR_STEP // 2:
            first_epoch = epoch  # It is at the floor of an earlier cold start, which no poll saw.
        # The epochs that a cold start has skipped never ran.
        ended_epochs = list(range(first_epoch, epoch))
        if known_epoch < first_epoch and name in self._started_hosts:
            ended_epochs.insert(0, known_epoch)
        for ended_epoch in ended_epochs:
            is_clean = state == "stopped" and ended_epoch == epoch - 1
            intervals = self._history.stops if is_clean else self._history.fences
            intervals.append(HostInterval(name, active_time, time.monotonic()))
            if not is_clean:
                self._fences[name, ended_epoch] = intervals[-1]
        if state == "active":
            active_time = max(active_time, poll_start - STATUS_AGE_LIMIT)
        self._epochs[name] = (epoch, active_time)
        if state in ("active", "fencing"):
            self._started_hosts.add(name)
        else:
            self._started_hosts.discard(name)

    def _poll_until_stopped(self) -> None:
        while not self._is_stopped.wait(POLL_INTERVAL):
            self.poll_status()
