"""Snapshots, clones and rollbacks under load and faults, compared with a full-copy model."""

import itertools
import json
import random
import time
from collections import Counter

from attached_client import AttachedClient
from client import Client
from harness import wait_until
from history import NO_REPLY, SUCCESS, read_sessions
from load import DiskLayout
from snapshot_checker import COMMAND_ARGUMENTS, check_snapshot_history
from snapshot_load import attach_and_read_disk, read_snapshot

CLIENT_COUNT = 4
# Exceeds the default fence_timeout and the first of COMMAND_TIMEOUTS.
PAUSE_DURATION = 2.5


def count_commands(sessions):
    requests = [request for session in sessions for request in session.requests[:1]]
    return Counter((r.kind, r.result) for r in requests if r.kind in COMMAND_ARGUMENTS)


def has_each_command_succeeded(load):
    load.check_errors()
    counts = count_commands(load.read_sessions())
    return all(counts[kind, SUCCESS] for kind in COMMAND_ARGUMENTS)


def cut_all_power(scenario):
    """The clients survive, but each has to attach its disks again."""
    servers = scenario.monitors + scenario.targets
    scenario.stall_disks(*servers)
    scenario.kill_nodes(*scenario.hosts)
    scenario.cut_power(*servers)
    for host in scenario.hosts:
        scenario.lose_volatile_state(host)


def is_command_running(load, kind):
    paths = load.directory.glob("*.commands.jsonl")
    requests = [r for path in paths for s in read_sessions(path)[-1:] for r in s.requests]
    load.check_errors()
    return any(request.kind == kind and request.result == NO_REPLY for request in requests)


def inject_faults(scenario):
    """Each fault starts during a command. Their combination differs in each run."""
    hosts, targets = scenario.hosts, scenario.targets
    faults = [
        (lambda: scenario.kill_nodes(hosts[0]), 0.5),
        (lambda: scenario.kill_nodes(targets[0], leader), 1),
        (lambda: scenario.pause_nodes(hosts[0]), PAUSE_DURATION),
        (lambda: scenario.cut_power(*targets), 0),
        (lambda: scenario.kill_nodes(*hosts), 0),
        (lambda: scenario.pause_nodes(targets[1]), PAUSE_DURATION),
        (lambda: cut_all_power(scenario), 0),
    ]
    kinds = ["create_snapshot", "roll_back_disk", "create_clone", "delete_snapshot"]
    random.shuffle(kinds)
    for (inject_fault, duration), kind in zip(faults, itertools.cycle(kinds)):
        leader = scenario.find_leader()
        wait_until(lambda: is_command_running(scenario.load, kind), f"{kind} is running")
        inject_fault()
        time.sleep(duration)
        scenario.check_no_node_exited()
        scenario.heal_faults()
        scenario.wait_for_recovery()


def read_all_names(scenario):
    """Reads each disk and snapshot through hosts[0], and returns their names."""
    cluster, host = scenario.cluster, scenario.hosts[0]
    disks = [entry["name"] for entry in json.loads(cluster.run_cli("disk", "list", "--json"))]
    entries = json.loads(cluster.run_cli("snapshot", "list", "--json"))
    snapshots = [f"{entry['disk']}@{entry['name']}" for entry in entries]
    sockets = {host.name: str(host.socket_path)}
    snapshot_client = Client(scenario.load.directory, "final-snapshots", "", sockets)
    for snapshot in snapshots:
        assert read_snapshot(snapshot_client, snapshot, host.name), f"cannot read {snapshot}"
    disk_client = AttachedClient(scenario.load.directory, "final-disks", "", sockets)
    for disk in disks:
        assert attach_and_read_disk(disk_client, disk, host.name), f"cannot read {disk}"
    disk_client.close_disk()
    return disks + snapshots


def test_snapshots_and_clones_match_a_full_copy_model(unstarted_scenario):
    scenario, load = unstarted_scenario, unstarted_scenario.load
    scenario.disks = []
    scenario.start_cluster(store_size="128M", settings=["target.poll_time=0s"])
    options = ["--mode", "snapshots", "--config", str(scenario.cluster.config_path)]
    for _ in range(CLIENT_COUNT):
        load.start_client(DiskLayout("unused", 0, 0), scenario.hosts, *options)
    inject_faults(scenario)
    wait_until(lambda: has_each_command_succeeded(load), "each kind of command has succeeded")
    load.kill_clients()
    # No change of a killed command may be in progress during the final reads.
    scenario.stop_hosts(*scenario.hosts[1:])
    scenario.start_nodes(*scenario.hosts[1:])
    scenario.read_everything_back()
    final_names = read_all_names(scenario)
    sessions = load.read_sessions()
    print(f"{sum(len(s.requests) for s in sessions)} requests; {count_commands(sessions)}")
    assert check_snapshot_history(sessions, final_names) == []
