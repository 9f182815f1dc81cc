#!/usr/bin/python3
"""Measures a local cluster of many small hosts: its start, each role's idle cost, and failovers.

Each host has one disk open. Prints one line for each step. See journal/rules/generator.md.
"""

import argparse
import collections
import json
import os
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
from probes import count_sockets, read_cpu_seconds, read_private_mib

BLOCK_SIZE = 4096
IDLE_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--program", default="build/bin/fencevol")
    parser.add_argument("--hosts", type=int, default=256)
    parser.add_argument("--pairs", type=int, default=1)
    parser.add_argument("--store-size", default="1G")
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=300, help="seconds for the whole run")
    parser.add_argument("--set", action="append", default=[], help="as in `cluster up`")
    return parser.parse_args()


def run_program(*arguments: str | int | Path) -> bytes:
    return subprocess.check_output([str(argument) for argument in arguments])


def time_program(*arguments: str | int | Path) -> str:
    start_time = time.monotonic()
    run_program(*arguments)
    return f"{time.monotonic() - start_time:.2f} s"


def read_pids(directory: Path) -> dict[str, int]:
    return {path.parent.name: int(path.read_text()) for path in directory.glob("*/pid")}


def print_idle_costs(directory: Path) -> None:
    pids = read_pids(directory)
    initial = {name: (read_cpu_seconds(pid), time.monotonic()) for name, pid in pids.items()}
    time.sleep(IDLE_SECONDS)
    costs = collections.defaultdict(list)
    for name, pid in pids.items():
        cores = (read_cpu_seconds(pid) - initial[name][0]) / (time.monotonic() - initial[name][1])
        costs[name.partition("-")[0]].append((cores, read_private_mib(pid), count_sockets(pid)))
    for role, rows in sorted(costs.items()):
        cores, mib, sockets = (sum(column) / len(rows) for column in zip(*rows))
        print(f"idle {role}: {cores:.4f} cores, {mib:.1f} MiB, {sockets:.0f} sockets")


def write_and_verify(client: nbd.NBD) -> float:
    """Returns the time at which the write was saved."""
    data = os.urandom(BLOCK_SIZE)
    client.pwrite(data, 0, nbd.CMD_FLAG_FUA)
    end_time = time.monotonic()
    if client.pread(BLOCK_SIZE, 0) != data:
        raise RuntimeError("a read returned other data than the last write")
    return end_time


def measure_cluster(options: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    directory = options.directory
    command = [options.program, "--config", directory / "cluster.toml"]
    names = [f"disk-{index}" for index in range(options.hosts)]
    print("create:", time_program(*command, "disk", "create", *names, "--size", "1M"))

    def open_disk(index: int) -> nbd.NBD:
        client = nbd.NBD()
        client.set_export_name(names[index])
        client.connect_unix(f"{directory}/host-{index}/nbd.sock")
        write_and_verify(client)
        return client

    start_time = time.monotonic()
    clients = list(pool.map(open_disk, range(options.hosts)))
    print(f"open and write everywhere: {time.monotonic() - start_time:.2f} s")
    print_idle_costs(directory)
    print("status:", time_program(*command, "status"))
    print("create one:", time_program(*command, "disk", "create", "last", "--size", "1M"))
    for index in range(options.failovers):
        run_program(*command, "wait")
        time.sleep(4)  # The hosts open their standby connections.
        target = f"target-{index % 2}"
        start_time = time.monotonic()
        os.kill(read_pids(directory)[target], signal.SIGKILL)
        delays = sorted(end - start_time for end in pool.map(write_and_verify, clients))
        print(f"failover: median {delays[len(delays) // 2]:.2f} s, last {delays[-1]:.2f} s")
        run_program(options.program, "cluster", "start", "--dir", directory, target)
    run_program(*command, "wait")
    events = json.loads(run_program(*command, "events", "--json"))
    kinds = collections.Counter(event["kind"] for event in events)
    print("events:", *(f"{kinds[kind]} {kind}" for kind in ["fencing", "exclusion", "leader"]))
    print("fence:", time_program(*command, "host", "fence", "host-0"))


def raise_timeout(*_: object) -> None:
    raise SystemExit("--timeout has expired")


def main() -> None:
    options = parse_arguments()
    options.directory.mkdir()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(options.timeout)
    settings = [f"--set={setting}" for setting in ["host.cache_size=4M", *options.set]]
    settings += [f"--hosts={options.hosts}", f"--store-size={options.store_size}"]
    settings += [f"--pairs={options.pairs}"] if options.pairs > 1 else []
    cluster = ["--dir", options.directory]
    try:
        print("start:", time_program(options.program, "cluster", "up", *cluster, *settings))
        measure_cluster(options, ThreadPoolExecutor(options.hosts))
    finally:
        signal.alarm(0)
        run_program(options.program, "cluster", "destroy", *cluster)


if __name__ == "__main__":
    main()
