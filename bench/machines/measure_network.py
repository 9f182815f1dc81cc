#!/usr/bin/env python3
"""Runs one machine's part of the fleet's write traffic without fencevol, over plain TCP.

Start it on every machine, as run_machine.py. Its latencies and rates are the limits that the
machines and their network set for a run with the same options.
"""

import argparse
import json
import resource
import statistics
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import layout
import probes
from barrier import Barrier

WRITE_FRACTION = 0.7
# One for each data thread of a target.
PROCESSES_PER_TARGET = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    layout.add_common_options(parser)
    parser.add_argument("--writes-per-flush", type=int, default=5)
    return parser.parse_args()


def compute_percentiles(latencies: list[float]) -> dict[str, float]:
    values = sorted(latencies) or [0]
    return {f"p{percent}": values[int(len(values) * percent / 100)] for percent in (50, 99, 99.9)}


def report_step(options: argparse.Namespace, rate: int, machines: list[Any]) -> bool:
    """Returns whether the rate was sustained, by the latency limit of run_machine.py."""
    sources = {name: pairs for name, _, pairs in machines if pairs}
    hosts = {name: compute_percentiles(sum(pairs, [])) for name, pairs in sources.items()}
    pairs = [compute_percentiles(sum(latencies, [])) for latencies in zip(*sources.values())]
    medians = {key: statistics.median(host[key] for host in hosts.values()) for key in pairs[0]}
    is_sustained: bool = medians["p99"] <= options.max_p99
    print(f"load: {rate} ops/s{'' if is_sustained else ', BACKLOG'}")
    print("  median machine:", *(f"{key} {value:.3g}" for key, value in medians.items()))
    print("  p99 of each pair:", *(f"{pair['p99']:.0f}" for pair in pairs), flush=True)
    with open(options.output_directory / "network.jsonl", "a") as file:
        step = {"rate": rate, "is_sustained": is_sustained, "hosts": hosts, "pairs": pairs}
        print(json.dumps(step | {"usage": {name: usage for name, usage, _ in machines}}), file=file)
    return is_sustained


def list_addresses(options: argparse.Namespace, machine: str) -> list[str]:
    first_port = options.port + layout.NODE_PORT_OFFSET
    return [f"{machine}:{first_port + index}" for index in range(PROCESSES_PER_TARGET)]


def start_program(options: argparse.Namespace, stack: ExitStack, *arguments: Any) -> Any:
    command = [str(Path(options.bin, "fencevol-network-bench")), *map(str, arguments)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def start_source(options: argparse.Namespace, stack: ExitStack) -> Any:
    arguments = ["--hosts", options.hosts_per_machine]
    arguments += ["--writes-per-flush", options.writes_per_flush]
    for first, second in zip(options.target_machines[::2], options.target_machines[1::2]):
        arguments += ["--pair", *list_addresses(options, first), *list_addresses(options, second)]
    source = start_program(options, stack, "source", *arguments)
    if not source.stdout.readline():
        raise RuntimeError("the source has ended before it was connected")
    return source


def run_step(options: argparse.Namespace, source: Any, rate: int) -> tuple[str, Any, Any]:
    """Returns the machine's name, its use, and the latencies of its flushes for each pair."""
    start_time, initial = time.monotonic(), probes.read_machine_counters()
    if source:
        write_rate = rate * WRITE_FRACTION / len(options.host_machines)
        print(write_rate, options.duration, file=source.stdin, flush=True)
    time.sleep(options.duration)
    seconds, final = time.monotonic() - start_time, probes.read_machine_counters()
    usage = {key: (value - initial[key]) / seconds for key, value in final.items()}
    return options.machine, usage, json.loads(source.stdout.readline()) if source else []


def run_steps(options: argparse.Namespace, stack: ExitStack) -> None:
    targets = options.target_machines
    barrier = Barrier(
        (options.coordinator, options.port + layout.BARRIER_PORT_OFFSET),
        len({*targets, *options.host_machines, options.coordinator}),
        options.machine == options.coordinator,
    )
    if options.machine in targets:
        peer_addresses = list_addresses(options, targets[targets.index(options.machine) ^ 1])
        for addresses in zip(list_addresses(options, options.machine), peer_addresses):
            start_program(options, stack, "target", *addresses)
    source = start_source(options, stack) if options.machine in options.host_machines else None
    barrier.wait_for_machines()
    overloaded_count = 0
    for rate in options.rates:
        is_sustained = barrier.wait_for_machines(
            run_step(options, source, rate), lambda machines: report_step(options, rate, machines)
        )
        overloaded_count = 0 if is_sustained else overloaded_count + 1
        if overloaded_count == layout.MAX_OVERLOADED_STEP_COUNT:
            break


def main() -> None:
    options = parse_arguments()
    layout.exit_on_signals(options.timeout)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        run_steps(options, stack)


if __name__ == "__main__":
    main()
