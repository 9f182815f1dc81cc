#!/usr/bin/python3
"""Measures the time from the kill of a target until each of many small hosts has saved a write.

Prints one JSON line for each failover. docs/benchmarks.md describes the method.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd

BLOCK_SIZE = 4096


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--program", default="build/bin/fencevol")
    parser.add_argument("--hosts", type=int, default=256)
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="as in `cluster up`")
    return parser.parse_args()


def run_program(*arguments: str | int | Path) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.DEVNULL)


def write_and_verify(client: nbd.NBD) -> float:
    """Returns the time at which the write was saved."""
    data = os.urandom(BLOCK_SIZE)
    client.pwrite(data, 0, nbd.CMD_FLAG_FUA)
    end_time = time.monotonic()
    if client.pread(BLOCK_SIZE, 0) != data:
        raise RuntimeError("a read returned other data than the last write")
    return end_time


def measure_failovers(options: argparse.Namespace) -> None:
    command = [options.program, "--config", options.directory / "cluster.toml"]
    names = [f"disk-{index}" for index in range(options.hosts)]
    run_program(*command, "disk", "create", *names, "--size", "1M")
    clients = [nbd.NBD() for _ in names]
    for index, client in enumerate(clients):
        client.set_export_name(names[index])
        client.connect_unix(f"{options.directory}/host-{index}/nbd.sock")
    with ThreadPoolExecutor(options.hosts) as pool:
        for index in range(options.failovers):
            list(pool.map(write_and_verify, clients))
            run_program(*command, "wait")
            time.sleep(5)  # The hosts open their standby connections.
            target = f"target-{index % 2}"
            start_time = time.monotonic()
            os.kill(int((options.directory / target / "pid").read_text()), signal.SIGKILL)
            delays = sorted(end - start_time for end in pool.map(write_and_verify, clients))
            result = {"median_s": delays[len(delays) // 2], "max_s": delays[-1]}
            print(json.dumps({key: round(value, 3) for key, value in result.items()}), flush=True)
            run_program(options.program, "cluster", "start", "--dir", options.directory, target)


def main() -> None:
    options = parse_arguments()
    options.directory.mkdir()
    settings = [f"--set={setting}" for setting in ["host.cache_size=4M", *options.set]]
    cluster = ["--dir", options.directory]
    try:
        sizes = ["--hosts", options.hosts, "--store-size", "1G"]
        run_program(options.program, "cluster", "up", *cluster, *sizes, *settings)
        measure_failovers(options)
    finally:
        run_program(options.program, "cluster", "destroy", *cluster)


if __name__ == "__main__":
    main()
