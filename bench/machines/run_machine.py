#!/usr/bin/env python3
"""Runs one machine's part of the workload `fleet` on a temporary cluster of several machines.

Start it on every machine, with the same options except for --machine. The coordinator prints the
results. docs/reference/benchmarks.md describes the method.
"""

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import layout
import probes
from barrier import Barrier
from machine_processes import Load, Machine

FAULT_DELAY_SECONDS = 1
COMMAND_STEP_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    layout.add_common_options(parser)
    add = parser.add_argument
    add("--monitor-machines", nargs="+", required=True)
    add("--key-directory", type=Path, required=True, help="cluster.key and the top of cluster.toml")
    add("--directory", type=Path, required=True, help="a new directory for the stores")
    add("--disks", type=int, default=2400)
    add("--working-set", default="8G")
    add("--shared-fraction", type=float, default=0.03)
    add("--balance", action="store_true", help="place the disks by their known request rates")
    add("--rebalance", action="store_true", help="repeat the steps after `pair balance`")
    add("--shared-rates", type=int, nargs="+", help="ops/s of the shared disk in each step")
    add("--warmup", type=float, default=10, help="seconds at the first rate")
    add("--faults", action="store_true", help="kill nodes at the last rate without an overload")
    add("--verify", action="store_true", help="restart the hosts and read everything back")
    options = parser.parse_args()
    default_rates = [rate * options.shared_fraction for rate in options.rates]
    shared_rates = options.shared_rates or default_rates
    if len(shared_rates) != len(options.rates):
        parser.error("--shared-rates needs one value for each of --rates")
    options.steps = [Load(*rates) for rates in zip(options.rates, shared_rates)]
    return options


def summarize_phase(phase: dict[str, Any]) -> dict[str, float]:
    latencies = phase["latency_ms"]
    summary = {"ops/s": phase["achieved_rate"], "dropped": phase["dropped_count"]}
    percentiles = ("p50", "p90", "p99", "p99.9")
    summary |= {key: latencies.get("saved_write", {}).get(key) for key in percentiles}
    summary["stall"] = phase["longest_stall_ms"]
    summary["lag_p99"] = latencies.get("scheduling_lag", {}).get("p99")
    summary["migration"] = latencies.get("migration_pause", {}).get("max")
    return {key: value for key, value in summary.items() if value is not None}


class Run:
    def __init__(self, options: argparse.Namespace, machine: Machine) -> None:
        self.options = options
        self.machine = machine
        self.is_coordinator = options.machine == options.coordinator
        machine_count = len({node.machine for node in machine.nodes} | {options.coordinator})
        self.barrier = Barrier(
            (options.coordinator, options.port + layout.BARRIER_PORT_OFFSET),
            machine_count,
            self.is_coordinator,
        )
        self.phase_start_time = time.monotonic()
        # A target measures the path to its peer, and a machine of hosts that to one target.
        targets, echo_port = options.target_machines, options.port + layout.ECHO_PORT_OFFSET
        self.echo_clients = {}
        if options.machine in targets:
            probes.start_echo_server((options.machine, echo_port))
            peer = targets[targets.index(options.machine) ^ 1]
            self.echo_clients["target"] = probes.EchoClient((peer, echo_port))
        if options.machine in options.host_machines:
            peer = targets[options.host_machines.index(options.machine) % len(targets)]
            self.echo_clients["host"] = probes.EchoClient((peer, echo_port))

    def finish_phase(self, name: str) -> None:
        self.barrier.wait_for_machines()
        if self.is_coordinator:
            print(f"{name}: {time.monotonic() - self.phase_start_time:.1f} s", flush=True)
        self.phase_start_time = time.monotonic()

    def start_nodes(self, name: str) -> None:
        self.machine.start_stopped_nodes("monitor", "target", "host")
        if self.is_coordinator:
            self.machine.run_command("wait", "--timeout", f"{self.options.timeout}s")
        self.finish_phase(name)

    def report_step(self, name: str, rate: int, machines: list[Any]) -> bool:
        """Prints the median and the maximum over the machines. Returns whether it was sustained."""
        roles: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        machine_names = defaultdict(list)
        for machine_name, usage in machines:
            for role, values in usage.items():
                machine_names[role].append(machine_name)
                for key, value in values.items():
                    roles[role][key].append(value)
        achieved_rate = sum(roles["private"]["ops/s"] + roles["shared"]["ops/s"])
        p99 = max(statistics.median(roles[role]["p99"] or [0]) for role in ("private", "shared"))
        is_sustained = achieved_rate >= 0.99 * rate and p99 <= self.options.max_p99
        print(f"{name}: {achieved_rate:.0f} of {rate} ops/s{'' if is_sustained else ', BACKLOG'}")
        for role, columns in sorted(roles.items()):
            cells = [
                f"{key} {statistics.median(values):.3g};{max(values):.3g}"
                for key, values in columns.items()
                if any(values)
            ]
            print(f"  {role}:", *cells, flush=True)
        with open(self.options.output_directory / "steps.jsonl", "a") as file:
            step = {"name": name, "rate": rate, "is_sustained": is_sustained}
            print(json.dumps(step | {"machines": machine_names, "roles": roles}), file=file)
        return is_sustained

    def run_step(
        self, name: str, load: Load, seconds: float, killed_names: Sequence[str] = ()
    ) -> bool:
        for client in self.echo_clients.values():
            client.take_percentiles()
        counters = self.machine.read_counters()
        self.machine.send_load(load, seconds)
        time.sleep(FAULT_DELAY_SECONDS)
        self.machine.stop_processes(list(killed_names))
        time.sleep(max(seconds - FAULT_DELAY_SECONDS, 0))
        answers = self.machine.receive_answers()
        usage = self.machine.measure_usage(counters)
        for role, phase in answers.items():
            usage[role] = summarize_phase(phase) | usage[role]
        for role, client in self.echo_clients.items():
            usage.setdefault(role, {}).update(client.take_percentiles())
        is_sustained: bool = self.barrier.wait_for_machines(
            (self.options.machine, usage),
            lambda machines: self.report_step(name, load.rate, machines),
        )
        return is_sustained

    def run_action(self, line: str) -> None:
        self.phase_start_time = time.monotonic()
        self.machine.send_step(line)
        self.machine.receive_answers()
        self.finish_phase(line)

    def run_steps_during_command(self, name: str, load: Load, *arguments: Any) -> None:
        """The coordinator runs the command, and the load continues until it has succeeded."""
        command = self.machine.make_command(*arguments)
        process = subprocess.Popen(command) if self.is_coordinator else None
        has_ended = False
        while not has_ended:
            self.run_step(name, load, COMMAND_STEP_SECONDS)
            exit_status = process.poll() if process else None
            if exit_status:
                raise subprocess.CalledProcessError(exit_status, command)
            has_ended = self.barrier.wait_for_machines(exit_status == 0, any)

    def run_rates(self, name: str) -> Load:
        """Returns the last load that was sustained, or else the first."""
        sustained_load: Load = self.options.steps[0]
        overloaded_count = 0
        for load in self.options.steps:
            if self.run_step(name, load, self.options.duration):
                sustained_load, overloaded_count = load, 0
                continue
            self.run_action("drain")
            overloaded_count += 1
            if overloaded_count == layout.MAX_OVERLOADED_STEP_COUNT:
                break
        return sustained_load

    def recover_nodes(self, load: Load) -> None:
        """Restarts the killed nodes, and continues the load until the cluster is healthy."""
        self.machine.start_stopped_nodes("monitor", "target", "host")
        timeout = f"{self.options.timeout}s"
        self.run_steps_during_command("recovery", load, "wait", "--timeout", timeout)

    def run_faults(self, load: Load) -> None:
        seconds = min(self.options.duration, 8)
        targets = [node.name for node in self.machine.nodes if node.role == "target"]
        for name, killed_names in [("a target", targets[-1:]), ("a pair", targets[-2:])]:
            self.run_step(f"loss of {name}", load, seconds, killed_names)
            self.recover_nodes(load)
        self.run_action("expect-loss")
        hosts = self.machine.list_hosts(self.machine.lost_machine)
        self.machine.stop_processes([host.name for host in hosts])
        self.run_action("restart-clients")
        self.run_step("after the loss of hosts", load, seconds)
        self.recover_nodes(load)
        leader = self.barrier.wait_for_machines(None, lambda _: self.machine.find_leader())
        self.run_step("loss of the leader", load, seconds, [leader])
        self.recover_nodes(load)

    def report_events(self) -> None:
        output = self.machine.run_command("events", "--json")
        (self.options.output_directory / "events.json").write_bytes(output)
        print("events:", dict(Counter(event["kind"] for event in json.loads(output))), flush=True)

    def run_phases(self) -> None:
        machine = self.machine
        machine.format_nodes()
        self.finish_phase("format")
        self.start_nodes("start")
        machine.export_sockets()
        self.barrier.wait_for_machines()
        if self.is_coordinator:
            machine.start_shared_generator()
        machine.receive_answers()
        self.finish_phase("open the shared disk on every host")
        if self.options.machine in self.options.host_machines:
            machine.start_private_generator()
            machine.receive_answers(["private"])
        self.finish_phase("create, open and prefill")
        self.run_step("warm-up", self.options.steps[0], self.options.warmup)
        sustained_load = self.run_rates("load")
        if self.options.rebalance:
            self.recover_nodes(self.options.steps[0])
            self.run_steps_during_command("pair balance", self.options.steps[0], "pair", "balance")
            sustained_load = self.run_rates("balanced load")
        if self.options.faults:
            self.run_faults(sustained_load)
        self.run_action("drain")
        machine.stop_generators()
        self.finish_phase("flush and detach")
        if self.is_coordinator:
            self.report_events()
        if self.options.verify:
            self.barrier.wait_for_machines()
            # The relay is a client of the shared disk, so a host's loss has made it stale.
            names = [host.name for host in machine.list_hosts(self.options.machine)]
            machine.stop_processes(["relay-server", *names], is_killed=False)
            machine.export_sockets()
            self.barrier.wait_for_machines()
            self.start_nodes("restart of the hosts")
            machine.verify_disks()
            self.finish_phase("read back")
            if self.is_coordinator:
                machine.run_command("check")
        self.finish_phase("PASSED")


def main() -> None:
    options = parse_arguments()
    layout.exit_on_signals(options.timeout)
    machine = Machine(options)
    try:
        Run(options, machine).run_phases()
    finally:
        machine.remove_files()


if __name__ == "__main__":
    main()
