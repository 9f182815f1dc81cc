"""Data threads get the CPUs that a target is given, and no other thread runs on them."""

import contextlib
import os
from pathlib import Path

import pytest

from harness import Cluster, Node, wait_until

CPUS = sorted(os.sched_getaffinity(0))


def get_affinities(node: Node) -> dict[str, set[int]]:
    """Returns the union of the affinities of the threads with each name."""
    affinities: dict[str, set[int]] = {}
    for thread in Path(f"/proc/{node.get_pid()}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (thread / "comm").read_text().strip()
            cpus = os.sched_getaffinity(int(thread.name))
            affinities.setdefault(name, set()).update(cpus)
    return affinities


def is_placed(cluster: Cluster) -> bool:
    data_cpus = dict(zip((target.name for target in cluster.targets), CPUS))
    return all(
        cpus == ({data_cpus[node.name]} if name == "shard-group-0" else set(CPUS[2:]))
        for node in cluster.nodes
        for name, cpus in get_affinities(node).items()
    ) and all("shard-group-0" in get_affinities(target) for target in cluster.targets)


@pytest.mark.skipif(len(CPUS) < 4, reason="the placement of two data threads needs 4 CPUs")
def test_placement_survives_a_restart_until_it_is_turned_off(unstarted_cluster, monkeypatch):
    cluster = unstarted_cluster
    monkeypatch.setenv("FENCEVOL_CPU_PLACEMENT", "on")
    cluster.start_cluster(host_count=1, settings=["shard_group_count=1"])
    wait_until(lambda: is_placed(cluster), "the placement")

    monkeypatch.delenv("FENCEVOL_CPU_PLACEMENT")
    for command in ("stop", "start"):
        cluster.run_cli("cluster", command, "--dir", cluster.directory, "target-1")
    wait_until(lambda: is_placed(cluster), "the placement after the restart")

    cluster.stop_cluster()
    cluster.reopen_cluster("--cpu-placement", "off")
    for node in cluster.nodes:
        assert all(cpus == set(CPUS) for cpus in get_affinities(node).values())


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--cpus", "3-1"], "--cpus: '3-1' is not a list of CPUs"),
        (["--data-cpus", "1023"], "--data-cpus: one of the CPUs 1023 is offline"),
        (["--cpus", CPUS[0], "--data-cpus", CPUS[0]], "leave no CPU for the other threads"),
    ],
)
def test_unusable_cpus_are_refused(shared_cluster, options, message):
    assert message in shared_cluster.run_failing_cli("target", "target-0", *options)
