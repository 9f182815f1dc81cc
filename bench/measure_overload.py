#!/usr/bin/python3
"""Runs bench/run-fleet with a bandwidth limit on each target's disk.

The limit starts --lead-time seconds before the measurement, so the prefill and the rest of the
warm-up run at full speed. Unknown options go to run-fleet. It needs the build target fault_shim.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent
sys.path += [str(BENCH_DIRECTORY.parent / "tests" / name) for name in ["cluster", "faults"]]

from shim import FaultShim  # noqa: E402

NODE_COUNTS = {"monitor": 3, "target": 2, "host": 64}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--disk-rate", type=int, required=True, help="MB/s of each target")
    parser.add_argument("--warmup", type=int, default=45, help="seconds")
    parser.add_argument("--lead-time", type=int, default=5, help="seconds")
    arguments, options = parser.parse_known_args()
    if arguments.disk_rate < 1 or not 0 < arguments.lead_time < arguments.warmup:
        parser.error("--disk-rate must be positive, and --lead-time between 0 and --warmup")
    command = [str(BENCH_DIRECTORY / "run-fleet"), f"--warmup={arguments.warmup}", *options]
    with tempfile.TemporaryDirectory() as directory:
        names = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
        shim = FaultShim(Path(directory), names)

        def set_disk_rate(megabytes_per_second: int) -> None:
            for name in ["target-0", "target-1"]:
                shim.set_faults(name, disk_bytes_per_second=megabytes_per_second * 10**6)

        environment = os.environ | shim.environment
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=environment) as run:
            warmup_seconds = 0
            for line in run.stderr or []:
                sys.stderr.write(line)
                if line.split()[1:3] == ["s", "warm-up"]:
                    warmup_seconds += 1
                    if warmup_seconds == arguments.warmup - arguments.lead_time:
                        set_disk_rate(arguments.disk_rate)
                elif line.startswith("measure:"):
                    warmup_seconds = 0
                    set_disk_rate(0)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
