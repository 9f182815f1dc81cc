"""Clusters whose timeouts outlast an overloaded machine, and the means to order their events."""

import contextlib
import json
import os
import subprocess
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from unittest import mock

from harness import FENCEVOL, Argument, Cluster, create_cluster
from shim import FaultShim

LONG_TIMEOUTS = ["lease_timeout=10s", "fence_timeout=60s", "target_timeout=60s"]
MAX_ATTEMPT_COUNT = 10
COMMIT_DELAY_MS = 250


def repeat_on_new_clusters(run_attempt: Callable[[Cluster], None]) -> None:
    """Repeats an attempt that can miss its race, until it raises KnownBugError."""
    for _ in range(MAX_ATTEMPT_COUNT):
        with create_cluster() as cluster:
            run_attempt(cluster)


def start_with_shim(
    cluster: Cluster, host_count: int, pair_count: int, settings: Sequence[str] = LONG_TIMEOUTS
) -> FaultShim:
    counts = {"monitor": 3, "target": 2 * pair_count, "host": host_count}
    names = [f"{role}-{index}" for role, count in counts.items() for index in range(count)]
    shim = FaultShim(cluster.scratch_directory / "faults", names)
    with mock.patch.dict(os.environ, shim.environment):
        cluster.start_cluster(host_count, settings=settings, pair_count=pair_count)
    return shim


def set_pair_faults(shim: FaultShim, pair: int, **faults: Any) -> None:
    for index in (2 * pair, 2 * pair + 1):
        shim.set_faults(f"target-{index}", **faults)


@contextlib.contextmanager
def start_command(*arguments: Argument) -> Iterator[subprocess.Popen[str]]:
    """Runs `fencevol` in the background, and kills it on exit."""
    command = [str(argument) for argument in (FENCEVOL, *arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def is_timed_out(cluster: Cluster, *arguments: Argument, timeout: str = "3s") -> bool:
    """Runs a command that may fail only after it has waited for `timeout`."""
    result = cluster.try_cli(*arguments, "--timeout", timeout, "--json")
    if result.returncode != 0:
        assert json.loads(result.stdout)["error"]["code"] in ("timeout", "unavailable"), result
    return result.returncode != 0
