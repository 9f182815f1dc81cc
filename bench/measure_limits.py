#!/usr/bin/python3
"""Compares the rates that fio reaches with a disk's limits, on a new local cluster."""

import argparse
import json
import shutil
from pathlib import Path

from time_operations import FENCEVOL, MEBIBYTE, Cluster, print_duration, run_command

DISK_SIZE = 64 * MEBIBYTE
# The option of `disk set`, its value, and fio's request size.
CASES = [
    ("--iops-limit", 20, 4096),
    ("--iops-limit", 2_000, 4096),
    ("--iops-limit", 50_000, 4096),
    ("--bandwidth-limit", 64 << 10, 4096),
    ("--bandwidth-limit", 10 * MEBIBYTE, 64 << 10),
    ("--bandwidth-limit", 200 * MEBIBYTE, 256 << 10),
]


def measure_bandwidth(cluster: Cluster, request_size: int, seconds: int) -> float:
    """Half of the requests are writes. The first second, with the burst, is not counted."""
    output = run_command(
        "fio", "--name=job", "--ioengine=nbd", f"--uri={cluster.get_uri(0, 'vm')}", "--rw=randrw",
        f"--bs={request_size}", "--iodepth=16", "--time_based", "--ramp_time=1",
        f"--runtime={seconds}", "--output-format=json")
    job = json.loads(output[output.index("{"):])["jobs"][0]
    return float(job["read"]["bw_bytes"] + job["write"]["bw_bytes"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--seconds", type=int, default=10, help="of each limit")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 1,
                "--store-size=1G", "--set=host.cache_size=256M")
    try:
        cluster.run_command("disk", "create", "vm", "--size", DISK_SIZE)
        for option, limit, request_size in CASES:
            with print_duration(f"{option} {limit}"):
                cluster.run_command("disk", "set", "vm", option, limit)
            rate = measure_bandwidth(cluster, request_size, options.seconds)
            # fio's own count omits the requests that were in flight after the first second.
            rate /= request_size if option == "--iops-limit" else 1
            print(f"  reached {rate:.0f}, {100 * rate / limit:.1f}% of the limit", flush=True)
            cluster.run_command("disk", "set", "vm", option, 0)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
