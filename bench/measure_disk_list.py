#!/usr/bin/python3
"""Times `disk list --usage` on a new local cluster, and checks the stored bytes of every disk.

Each disk has one block in each of its mapped extents, because the cost depends only on the extents.
"""

import argparse
import json
import multiprocessing
import shutil
from pathlib import Path

import nbd

from time_operations import FENCEVOL, MEBIBYTE, Cluster, print_duration, run_command

BLOCK_SIZE = 4096
WRITER_COUNT = 8
QUEUE_DEPTH = 64
CREATION_BATCH_SIZE = 5000


def fill_disk(cluster: Cluster, host_index: int, name: str, extent_count: int) -> None:
    data = nbd.Buffer.from_bytearray(bytearray(b"\1" * BLOCK_SIZE))
    with cluster.open_disk(host_index, name) as handle:
        for start in range(0, extent_count, QUEUE_DEPTH):
            indexes = range(start, min(start + QUEUE_DEPTH, extent_count))
            for cookie in [handle.aio_pwrite(data, index * MEBIBYTE) for index in indexes]:
                while not handle.aio_command_completed(cookie):
                    handle.poll(-1)
        handle.flush()


def time_listing(cluster: Cluster, disk_count: int, extent_count: int) -> None:
    for _ in range(3):
        with print_duration(f"{disk_count} disks of {extent_count} extents"):
            text = cluster.run_command("disk", "list", "--usage", "--json")
        sizes = [disk["stored_bytes"] for disk in json.loads(text)]
        if sizes != [extent_count * BLOCK_SIZE] * disk_count:
            raise RuntimeError(f"stored_bytes has the values {set(sizes)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--disk-count", type=int, default=40000)
    parser.add_argument("--extent-count", type=int, default=16, help="of each disk")
    parser.add_argument("--disk-size", default="3G")
    parser.add_argument("--pairs", type=int, default=4, help="and hosts")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    block_count = options.disk_count * (options.extent_count * 17 // 16 + 8) // options.pairs
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", options.pairs,
                "--pairs", options.pairs, "--set=host.cache_size=256M", "--size=64T",
                "--store-size", (block_count * BLOCK_SIZE * 3 // 2 // MEBIBYTE + 256) * MEBIBYTE)
    try:
        names = [f"vm-{index}" for index in range(options.disk_count)]
        for start in range(0, len(names), CREATION_BATCH_SIZE):
            batch = names[start:start + CREATION_BATCH_SIZE]
            cluster.run_command("disk", "create", *batch, "--size", options.disk_size)
        time_listing(cluster, len(names), 0)
        with multiprocessing.Pool(WRITER_COUNT) as pool:
            pool.starmap(fill_disk, [(cluster, index % options.pairs, name, options.extent_count)
                                     for index, name in enumerate(names)])
        time_listing(cluster, len(names), options.extent_count)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
