"""The scripts of bench/machines, with loopback addresses as their machines."""

import concurrent.futures
import ipaddress
import json
import random
import sys

from harness import BIN_DIRECTORY, FENCEVOL, REPOSITORY, run_command

SETTINGS = """
metrics = false
target.store_size = "256M"
target.poll_time = "0s"
host.cache_size = "16M"
"""


def draw_addresses():
    first_address = ipaddress.ip_address("127.1.0.1") + 256 * random.randrange(60_000)
    return [first_address, first_address + 1]


def test_two_machines_run_and_verify_the_load(unstarted_cluster):
    directory = unstarted_cluster.scratch_directory
    cluster_id = run_command(FENCEVOL, "key", "generate", directory / "cluster.key").stdout
    (directory / "cluster.toml").write_text(cluster_id + SETTINGS)
    machines = draw_addresses()
    command = [sys.executable, "-B", REPOSITORY / "bench/machines/run_machine.py", "--verify"]
    command += ["--coordinator", machines[0], "--monitor-machines", machines[0]]
    command += ["--target-machines", *machines, *machines, "--host-machines", *machines]
    command += ["--hosts-per-machine", 1, "--bin", BIN_DIRECTORY, "--key-directory", directory]
    command += ["--port", 11400, "--disks", 8, "--working-set", "4M", "--balance"]
    command += ["--rates", 600, "--warmup", 1, "--duration", 2, "--rebalance"]

    def run_machine(machine):
        paths = ["--directory", directory / f"data-{machine}"]
        paths += ["--output-directory", directory / str(machine)]
        return run_command(*command, *paths, "--machine", machine).stdout

    with concurrent.futures.ThreadPoolExecutor() as executor:
        outputs = list(executor.map(run_machine, machines))
    assert "PASSED" in outputs[0]
    lines = (directory / str(machines[0]) / "steps.jsonl").read_text().splitlines()
    step = json.loads(lines[-1])
    assert step["name"] == "balanced load"
    assert [len(step["roles"][role]["ops/s"]) for role in ("private", "shared")] == [2, 1]


def test_two_machines_measure_their_network(tmp_path):
    machines = draw_addresses()
    command = [sys.executable, "-B", REPOSITORY / "bench/machines/measure_network.py"]
    command += ["--coordinator", machines[0], "--target-machines", *machines]
    command += ["--host-machines", *machines, "--hosts-per-machine", 2, "--bin", BIN_DIRECTORY]
    command += ["--port", 11500, "--output-directory", tmp_path, "--rates", 2000, "--duration", 0.5]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda machine: run_command(*command, "--machine", machine), machines))
    step = json.loads((tmp_path / "network.jsonl").read_text())
    assert step["hosts"].keys() == {str(machine) for machine in machines}
    (pair,) = step["pairs"]
    assert 0 < pair["p50"] <= pair["p99"]
