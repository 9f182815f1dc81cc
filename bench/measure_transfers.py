#!/usr/bin/python3
"""Times `disk import` and `disk export` of random data on a new local cluster.

The host's cache is smaller than the image, and each exported image is compared with the original.
"""

import argparse
import filecmp
import os
import shutil
import time
from pathlib import Path

from time_operations import FENCEVOL, Cluster, run_command

MEBIBYTE = 1 << 20


def time_command(cluster: Cluster, *words: str | Path) -> float:
    start_time = time.monotonic()
    cluster.run_command(*words, "--quiet")
    return time.monotonic() - start_time


def measure_transfers(cluster: Cluster, size_mib: int, repeat_count: int) -> None:
    source, copy = cluster.directory / "source.img", cluster.directory / "copy.img"
    for _ in range(repeat_count):
        with source.open("wb") as image:
            for _ in range(size_mib):
                image.write(os.urandom(MEBIBYTE))
        import_seconds = time_command(cluster, "disk", "import", "image", source)
        export_seconds = time_command(cluster, "disk", "export", "image", copy)
        if not filecmp.cmp(source, copy, shallow=False):
            raise RuntimeError(f"{copy} differs from {source}")
        megabytes = size_mib * MEBIBYTE / 1e6
        print(f"import {megabytes / import_seconds:.0f} MB/s,"
              f" export {megabytes / export_seconds:.0f} MB/s", flush=True)
        copy.unlink()
        cluster.run_command("disk", "delete", "image")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 1,
                "--store-size", f"{2 * options.size_mib + 1024}M", "--set", "host.cache_size=256M")
    try:
        measure_transfers(cluster, options.size_mib, options.repeat_count)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
