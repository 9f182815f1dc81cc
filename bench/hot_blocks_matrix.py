#!/usr/bin/python3
"""Measures `fencevol-bench run hot-blocks` for each remedy, access pattern and number of hosts.

Creates a local cluster in DIRECTORY for each remedy, and removes it. Each cell of the table is:
thousand operations per second, p99 in ms, the slowest host's operations as a fraction of the mean,
and callbacks per operation.
"""

import argparse
import json
import shutil
import subprocess
import time
from pathlib import Path

BIN_DIRECTORY = Path(__file__).resolve().parent.parent / "build" / "bin"

REMEDIES: dict[str, list[str]] = {
    "callbacks": ["target.direct_mode=false", "host.max_hold_time=0s"],
    "hold": ["target.direct_mode=false", "host.max_hold_time=1ms"],
    "direct": ["target.direct_mode=true", "host.max_hold_time=0s"],
    "both": ["target.direct_mode=true", "host.max_hold_time=1ms"],
}
UNFLUSHED = "--writes-per-flush 0 --depth 8"
PATTERNS = {
    "saved-16": "",
    "saved-16-per-host": "--shared-clients 0",
    "saved-1": "--shared-blocks 1",
    "unflushed-16": UNFLUSHED,
    "unflushed-16-per-host": f"{UNFLUSHED} --shared-clients 0",
    "unflushed-1": f"{UNFLUSHED} --shared-blocks 1",
    "reads-16": "--write-fraction 0.05",
    "reads-1": "--write-fraction 0.05 --shared-blocks 1",
    "sectors": "--shared-clients 8 --shared-blocks 8 --shared-block-size 512 --partitioned",
    "blocks": "--shared-blocks 64 --partitioned",
    "moving": "--hot-spot-period 0.25",
    "quiet": f"{UNFLUSHED} --quiet-after 0.1",
}
# The pattern has this many clients, so further hosts would be idle.
MAX_HOST_COUNTS = {"sectors": 8}
OPERATION_CLASSES = ["shared_read", "shared_write", "shared_saved_write"]


def run_fencevol(*arguments: object) -> str:
    command = [str(BIN_DIRECTORY / "fencevol"), *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def count_recalls(directory: Path) -> int:
    targets = json.loads(run_fencevol("--config", directory / "cluster.toml", "statistics"))
    return sum(target["counters"]["lock.recall"] for target in targets)


def measure_cell(options: argparse.Namespace, pattern: str, host_count: int) -> str:
    """Runs one workload. The callbacks are those from the end of the warm-up to the exit."""
    directory = options.directory
    report_path = directory / "report.json"
    command: list[object] = [BIN_DIRECTORY / "fencevol-bench", "run", "hot-blocks"]
    command += PATTERNS[pattern].split()
    command += ["--config", directory / "cluster.toml", "--json", report_path, "--read-back"]
    command += ["--warmup", options.warmup, "--duration", options.duration, "--interval", 0.1]
    command += ["--socket", *[directory / f"host-{index}/nbd.sock" for index in range(host_count)]]
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as process:
        assert process.stderr is not None
        has_started = any(" measure " in line or " warm-up " in line for line in process.stderr)
        time.sleep(max(options.warmup - 0.1, 0) if has_started else 0)
        initial_recall_count = count_recalls(directory)
        error_output = process.stderr.read()
    if process.returncode != 0:
        raise SystemExit(f"pattern {pattern} on {host_count} hosts failed:\n{error_output}")
    (phase,) = json.loads(report_path.read_text())["phases"]
    latencies = phase["latency_ms"]
    p99 = max(latencies[name]["p99"] for name in OPERATION_CLASSES if name in latencies)
    recall_count = count_recalls(directory) - initial_recall_count
    return (
        f"{phase['achieved_rate'] / 1000:.1f} {p99:.1f} {phase['host_fairness']:.2f} "
        f"{recall_count / phase['completed_count']:.3f}"
    )


def measure_remedy(options: argparse.Namespace, remedy: str) -> None:
    settings = ["host.cache_size=256M", *REMEDIES[remedy], *options.settings]
    arguments = ["--dir", options.directory, "--hosts", max(options.hosts), "--store-size", "4G"]
    run_fencevol("cluster", "up", *arguments, *[f"--set={setting}" for setting in settings])
    try:
        time.sleep(options.settle_time)
        print(f"| {remedy} | {' | '.join(f'{count} hosts' for count in options.hosts)} |")
        for pattern in options.patterns:
            cells = [
                measure_cell(options, pattern, host_count)
                if host_count <= MAX_HOST_COUNTS.get(pattern, host_count)
                else ""
                for host_count in options.hosts
            ]
            print(f"| {pattern} | {' | '.join(cells)} |", flush=True)
        run_fencevol("--config", options.directory / "cluster.toml", "check")
    finally:
        run_fencevol("cluster", "destroy", "--dir", options.directory)
        shutil.rmtree(options.directory, ignore_errors=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY", help="must not exist")
    parser.add_argument("--remedies", nargs="+", choices=REMEDIES, default=list(REMEDIES))
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS))
    parser.add_argument("--hosts", nargs="+", type=int, default=[1, 2, 8, 64])
    parser.add_argument("--warmup", type=float, default=0.7, metavar="SECONDS")
    parser.add_argument("--duration", type=float, default=2, metavar="SECONDS")
    parser.add_argument(
        "--settle-time",
        type=float,
        default=5,
        metavar="SECONDS",
        help="idle time in which a new cluster prewrites its stores",
    )
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"DIRECTORY {options.directory} exists")
    for remedy in options.remedies:
        measure_remedy(options, remedy)


if __name__ == "__main__":
    main()
