#!/usr/bin/python3
"""Times the attachment commands, and the I/O pause of handovers, on a new local cluster.

A pause lasts from the reply to the source's last write, which is not flushed, until the reply to
the destination's first write, which follows `fencevol handover`.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import nbd

from time_operations import FENCEVOL, Cluster, run_command

BLOCK_SIZE = 4096


class Migration:
    """One token's disks, which move between two hosts."""

    def __init__(self, cluster: Cluster, disk_count: int) -> None:
        self.cluster = cluster
        self.disk_names = [f"disk-{disk_count}-{index}" for index in range(disk_count)]
        self.durations: dict[str, list[float]] = defaultdict(list)
        cluster.run_command("disk", "create", *self.disk_names, "--size", "1G")
        self.host_index = 0
        self.token = self.run_on_host(0, "attach", *self.disk_names)

    @contextlib.contextmanager
    def record_duration(self, label: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.durations[label].append(1000 * (time.monotonic() - start_time))

    def run_on_host(self, host_index: int, command: str, *arguments: str) -> str:
        socket_path = self.cluster.directory / f"host-{host_index}/nbd.sock"
        with self.record_duration(f"fencevol {command}"):
            return run_command(FENCEVOL, command, "--socket", socket_path, *arguments).strip()

    def open_disks(self, stack: contextlib.ExitStack) -> list[nbd.NBD]:
        return [
            stack.enter_context(self.cluster.open_disk(self.host_index, f"/{self.token}/{name}"))
            for name in self.disk_names
        ]

    def migrate_disks(self) -> None:
        source_index, source_token = self.host_index, self.token
        data = os.urandom(2 * BLOCK_SIZE)
        with contextlib.ExitStack() as stack:
            sources = self.open_disks(stack)
            self.host_index = 1 - source_index
            self.token = self.run_on_host(
                self.host_index, "attach", "--from", source_token, *self.disk_names
            )
            destinations = self.open_disks(stack)
            write_concurrently(sources, data[:BLOCK_SIZE], 0)
            with self.record_duration("pause"):
                self.run_on_host(self.host_index, "handover", self.token)
                write_concurrently(destinations, data[BLOCK_SIZE:], BLOCK_SIZE)
            if any(handle.pread(len(data), 0) != data for handle in destinations):
                raise RuntimeError("a destination has read wrong data")
        self.run_on_host(source_index, "detach", source_token)


def write_concurrently(handles: list[nbd.NBD], data: bytes, offset: int) -> None:
    cookies = [handle.aio_pwrite(data, offset) for handle in handles]
    for handle, cookie in zip(handles, cookies):
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--disk-counts", type=int, nargs="*", default=[1, 38])
    parser.add_argument("--repeat-count", type=int, default=100)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2,
                "--store-size", "512M", "--set=host.cache_size=256M")
    try:
        for disk_count in options.disk_counts:
            migration = Migration(cluster, disk_count)
            for _ in range(options.repeat_count):
                migration.migrate_disks()
            for label, values in migration.durations.items():
                print(f"{disk_count:4} disks, {label:<16}"
                      f" median {statistics.median(values):7.1f} ms,"
                      f" p90 {statistics.quantiles(values, n=10)[-1]:7.1f} ms,"
                      f" maximum {max(values):7.1f} ms", flush=True)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
