"""Two random operators use two pairs, under faults, across a rollback, and while a spare joins.

A seed determines the choices, but not the timing. `make operator-test` runs more and longer seeds.
"""

import itertools
import json
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import create_cluster, wait_until
from network import Network
from operator_faults import CommandFaults
from random_operator import RandomOperator

HOST_COUNT = 3
PAIR_COUNT = 2


@pytest.fixture
def cluster_and_network(request, operator_seed):
    hosts = [f"host-{index}" for index in range(HOST_COUNT)]
    targets = [f"target-{index}" for index in range(2 * PAIR_COUNT)]
    with create_cluster() as cluster:
        network = Network(list(itertools.product(hosts, targets)), cluster.config_path)
        try:
            settings = ["target.poll_time=0s", "spare_delay=2s", *network.settings]
            cluster.start_cluster(HOST_COUNT, "8T", "128M", settings, PAIR_COUNT)
            yield cluster, network
        finally:
            network.stop_proxies()
            print(cluster.format_log_tails())
            if directory := request.config.getoption("save_failures"):
                ignore = shutil.ignore_patterns("data*", "*.sock", "*.key")
                shutil.copytree(cluster.directory, directory / request.node.name, ignore=ignore)


def run_operators(operators, duration):
    deadline = time.monotonic() + duration

    def run_actions(operator):
        while time.monotonic() < deadline:
            operator.run_action()
        operator.stop_vm()

    with ThreadPoolExecutor(len(operators)) as executor:
        list(executor.map(run_actions, operators))


def verify_cluster(cluster, operators):
    cluster.wait_for_health("redundant")
    for operator in operators:
        operator.verify_images()
    wait_until(lambda: cluster.try_cli("check").returncode == 0, "`check` has found no problem")


def list_names(cluster):
    disks = json.loads(cluster.run_cli("disk", "list", "--json"))
    snapshots = json.loads(cluster.run_cli("snapshot", "list", "--json"))
    return [disk["name"] for disk in disks] + [f"{s['disk']}@{s['name']}" for s in snapshots]


def roll_back_pair(cluster, operators, outdated, current, duration):
    for operator in operators:
        operator.start_outage()
    outdated.kill_process()
    run_operators(operators, duration)
    cluster.wait_for_exclusion(outdated)
    current.kill_process()
    outdated.start_process()
    wait_until(
        lambda: cluster.try_cli("force", outdated.name, "--accept-data-loss").returncode == 0,
        f"{outdated.name} has been forced",
    )
    current.start_process()
    for operator in operators:
        operator.apply_rollback()


def test_disks_match_a_full_copy_model(request, operator_seed, cluster_and_network):
    cluster, network = cluster_and_network
    duration = request.config.getoption("fault_duration")
    faults = CommandFaults(cluster, network, operator_seed)
    operators = [RandomOperator(cluster, faults, name, operator_seed) for name in ("a", "b")]
    faults.is_enabled = True
    try:
        run_operators(operators, 0.6 * duration)
    finally:
        faults.stop_faults()
    verify_cluster(cluster, operators)

    index = random.Random(operator_seed).randrange(2 * PAIR_COUNT)
    target, peer = cluster.targets[index], cluster.targets[index ^ 1]
    roll_back_pair(cluster, operators, target, peer, 0.1 * duration)
    verify_cluster(cluster, operators)
    for operator, prefix in zip(operators, ("a-", "b-")):
        operator.delete_unknown_names([name for name in list_names(cluster) if prefix in name])

    cluster.reopen_cluster("--spares", 1)
    peer.kill_process()
    run_operators(operators, 0.15 * duration)
    wait_until(lambda: cluster.list_events("replacement"), "the spare has replaced a target")
    verify_cluster(cluster, operators)
    counts = sum((operator.counts for operator in operators), Counter(faults.counts))
    print(f"counts: {dict(counts)}")
    assert counts["request"] > 0 and counts["comparison"] > 0
