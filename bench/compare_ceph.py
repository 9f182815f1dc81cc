#!/usr/bin/python3
"""Runs the same workloads on fencevol and on Ceph RBD, alternately, and prints the ratios.

Usage: bench/compare_ceph.py DIRECTORY [--rounds N] [--duration SECONDS] [--small]

Installs Debian's Ceph packages if they are missing. Needs 64 GiB of disk space and 64 GiB of
memory, or 6 GiB of each with --small, which only tests the procedure.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
PROGRAMS = REPOSITORY / "build/bin"
DISK_SIZE_MIB = 128
WARMUP_SECONDS = 2


@dataclass(frozen=True)
class ClusterSize:
    client_count: int
    store_size: str
    osd_count: int
    osd_total_size_mib: int


@dataclass(frozen=True)
class Workload:
    name: str
    disk_prefix: str  # Workloads with one prefix share their prefilled disks.
    # That of 256M holds a host's whole disk, and Ceph runs without a client cache.
    cache_size: str = "256M"


FULL_SIZE = ClusterSize(64, "16G", 8, 31744)
SMALL_SIZE = ClusterSize(2, "1G", 2, 4096)
WORKLOADS = [
    Workload("saved-write", "single"),
    Workload("hot-blocks", "hot"),
    Workload("mixed", "private"),
    Workload("flushed-writes", "private"),
    Workload("read-mostly", "private", cache_size="4M"),
]


def run_command(*arguments: object, environment: dict[str, str] | None = None) -> None:
    result = subprocess.run([str(argument) for argument in arguments], text=True,
                            env={**os.environ, **(environment or {})},
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if result.returncode != 0:
        sys.exit(f"{arguments[0]} exited with status {result.returncode}:\n{result.stdout[-1500:]}")


class Comparison:
    def __init__(self, directory: Path, size: ClusterSize, duration: float) -> None:
        self.directory = directory
        self.fencevol_directory = directory / "fencevol"
        self.ceph_directory = directory / "ceph"
        self.ceph_config = self.ceph_directory / "ceph.conf"
        self.size = size
        self.duration = duration
        # The report of every run, by (workload, system).
        self.reports: dict[tuple[str, str], list[Any]] = defaultdict(list)

    def start_fencevol(self, cache_size: str) -> None:
        run_command(PROGRAMS / "fencevol", "cluster", "up", "--dir", self.fencevol_directory,
                    "--hosts", self.size.client_count, "--store-size", self.size.store_size,
                    "--set", f"host.cache_size={cache_size}")

    def stop_fencevol(self) -> None:
        run_command(PROGRAMS / "fencevol", "cluster", "down", "--dir", self.fencevol_directory)

    def start_ceph(self) -> None:
        run_command(REPOSITORY / "bench/ceph-cluster", "up", self.ceph_directory,
                    environment={"OSD_COUNT": str(self.size.osd_count),
                                 "TOTAL_SIZE_MIB": str(self.size.osd_total_size_mib)})

    def stop_ceph(self) -> None:
        run_command(REPOSITORY / "bench/ceph-cluster", "down", self.ceph_directory)

    def create_ceph_images(self) -> None:
        """Without the exclusive lock, which would limit a shared image to a few writes a second."""
        names = ["single.0", "hot.shared",
                 *(f"private.{index}" for index in range(self.size.client_count))]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(
                lambda name: run_command("rbd", "--conf", self.ceph_config, "create",
                                         f"bench-{name}", "--size", DISK_SIZE_MIB,
                                         "--image-feature", "layering"), names))

    def run_workload(self, workload: Workload, system: str) -> None:
        report_path = self.directory / "report.json"
        client_count = self.size.client_count
        options: list[object] = ["--disk-prefix", workload.disk_prefix, "--json", report_path,
                                 "--warmup", WARMUP_SECONDS, "--duration", self.duration]
        if workload.disk_prefix == "private":
            options += ["--disks", client_count,
                        "--working-set", f"{client_count * DISK_SIZE_MIB}M"]
        elif workload.disk_prefix == "hot":
            options += ["--shared-clients", client_count]
        if system == "ceph":
            program = "fencevol-bench-rbd"
            options += ["--socket", self.ceph_config, "--probe-dir", self.directory,
                        "--state", self.directory / f"ceph-{workload.disk_prefix}.state"]
        else:
            program = "fencevol-bench"
            options += ["--dir", self.fencevol_directory]
        run_command(PROGRAMS / program, "run", workload.name, *options)
        report = json.loads(report_path.read_text())
        self.reports[workload.name, system].append(report)
        print(f"{workload.name} on {system}: {get_result(report):.6g}", file=sys.stderr)

    def print_results(self) -> None:
        print("saved-write: median latency in ms; otherwise ops/s. Ratios compare medians.")
        for workload in WORKLOADS:
            print(workload.name)
            ceph_median = statistics.median(map(get_result, self.reports[workload.name, "ceph"]))
            for (name, system), reports in self.reports.items():
                if name == workload.name:
                    ratio = statistics.median(map(get_result, reports)) / ceph_median
                    print_row(system, reports, 1 / ratio if name == "saved-write" else ratio)
        disks = [report["disk"] for reports in self.reports.values() for report in reports]
        sync_latency = statistics.median(disk["sync_latency_ms"]["p50"] for disk in disks)
        bandwidth = statistics.median(disk["bytes_per_second"] for disk in disks)
        print(f"disk: synced 4 KiB write {sync_latency:.3f} ms; {bandwidth / 1e6:.0f} MB/s")


def get_result(report: Any) -> float:
    phase = report["phases"][0]
    if report["name"] == "saved-write":
        return float(phase["latency_ms"]["saved_write"]["p50"])
    return round(float(phase["achieved_rate"]))


def print_row(system: str, reports: list[Any], ratio: float) -> None:
    results = " ".join(f"{get_result(report):7.{3 if get_result(report) < 100 else 0}f}"
                       for report in reports)
    p99 = statistics.median(report["phases"][0]["latency_ms"]["saved_write"]["p99"]
                            for report in reports)
    print(f"  {system:<9}{results} {ratio:5.1f}x  saved write p99 {p99:.1f} ms")


def run_rounds(comparison: Comparison, round_count: int) -> None:
    for cache_size, group in itertools.groupby(WORKLOADS, lambda workload: workload.cache_size):
        comparison.start_fencevol(cache_size)
        for workload in list(group) * round_count:
            comparison.run_workload(workload, "fencevol")
            comparison.run_workload(workload, "ceph")
        comparison.stop_fencevol()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist; removed at the end")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", type=float, default=15, help="seconds of each measurement")
    parser.add_argument("--small", action="store_true", help="2 clients and 2 OSDs")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    run_command(REPOSITORY / "scripts/install-packages", "ceph")
    run_command("ninja", "-C", REPOSITORY / "build", "fencevol", "fencevol-bench",
                "fencevol-bench-rbd")
    comparison = Comparison(options.directory.resolve(),
                            SMALL_SIZE if options.small else FULL_SIZE, options.duration)
    with contextlib.ExitStack() as cleanup:
        comparison.directory.mkdir(parents=True)
        cleanup.callback(shutil.rmtree, comparison.directory)
        comparison.start_fencevol(WORKLOADS[0].cache_size)
        cleanup.callback(run_command, PROGRAMS / "fencevol", "cluster", "destroy", "--dir",
                         comparison.fencevol_directory)
        comparison.start_ceph()
        cleanup.callback(comparison.stop_ceph)
        comparison.create_ceph_images()
        run_rounds(comparison, options.rounds)
    comparison.print_results()


if __name__ == "__main__":
    main()
