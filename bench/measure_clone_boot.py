#!/usr/bin/python3
"""Starts all clones of one template at the same time, on a new local cluster.

Each clone is opened, reads and verifies the same ranges of the template, and saves one block. Each
has its own thread, and each host has one client process.
"""

import argparse
import os
import random
import shutil
import statistics
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from time_operations import FENCEVOL, MEBIBYTE, Cluster, run_command

TEMPLATE_SIZE = 256 * MEBIBYTE
READ_SIZE = 64 << 10
READ_COUNT = 64
START_DELAY = 3.0  # For the creation of the processes and threads.


def boot_clone(cluster: Cluster, host_index: int, blocks: dict[int, bytes], start_time: float,
               name: str) -> float:
    """Returns the seconds from `start_time` until its write is saved."""
    time.sleep(max(0.0, start_time - time.monotonic()))
    with cluster.open_disk(host_index, name) as handle:
        for offset, expected in blocks.items():
            if handle.pread(READ_SIZE, offset) != expected:
                raise RuntimeError(f"{name} has wrong data at offset {offset}")
        handle.pwrite(os.urandom(4096), 0)
        handle.flush()
        return time.monotonic() - start_time


def boot_host(cluster: Cluster, blocks: dict[int, bytes], start_time: float, host_index: int,
              names: list[str]) -> list[float]:
    with ThreadPoolExecutor(len(names)) as pool:
        return list(pool.map(partial(boot_clone, cluster, host_index, blocks, start_time), names))


def measure_boot(cluster: Cluster, host_count: int, clone_count: int) -> None:
    cluster.run_command("disk", "create", "template", "--size", TEMPLATE_SIZE)
    content = os.urandom(TEMPLATE_SIZE)
    with cluster.open_disk(0, "template") as handle:
        for offset in range(0, TEMPLATE_SIZE, MEBIBYTE):
            handle.pwrite(content[offset:offset + MEBIBYTE], offset)
    offsets = random.sample(range(0, TEMPLATE_SIZE, READ_SIZE), READ_COUNT)
    blocks = {offset: content[offset:offset + READ_SIZE] for offset in offsets}
    names = [f"clone-{index}" for index in range(clone_count)]
    cluster.run_command("snapshot", "create", "template@base")
    cluster.run_command("disk", "clone", "template@base", *names)
    groups = [names[index::host_count] for index in range(min(host_count, clone_count))]
    boot = partial(boot_host, cluster, blocks, time.monotonic() + START_DELAY)
    with ProcessPoolExecutor(len(groups)) as pool:
        times = [seconds for part in pool.map(boot, range(len(groups)), groups) for seconds in part]
    print(f"{clone_count} clones on {len(groups)} hosts: median {statistics.median(times):.2f} s,"
          f" last {max(times):.2f} s")
    cluster.run_command("check")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--clone-count", type=int, default=2400)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", options.hosts,
                "--store-size", "1G", "--set=host.cache_size=64M")
    try:
        measure_boot(cluster, options.hosts, options.clone_count)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
