"""Runs a local cluster under a recorded load and random faults, and checks every promise."""

import argparse
import re
import sys
import time
import traceback
from pathlib import Path

import fleet
from harness import create_cluster
from history import load_intervals
from long_run_faults import FaultInjector
from record_checker import check_record, print_counts
from scenario import Scenario, create_scenario

REPAIR_PATTERN = re.compile(r"^.* event (?:repair|corruption) .*$", re.MULTILINE)


def list_repairs(scenario: Scenario) -> list[str]:
    """Returns the log lines of repairs and of failed ones, from every process of each node.

    No fault of a long run damages a synced block, so each line is a bug that the peer has hidden.
    """
    return [line for node in scenario.nodes for line in REPAIR_PATTERN.findall(node.read_log())]


def create_injector(scenario: Scenario, seed: int) -> FaultInjector:
    """Starts the cluster and its clients."""
    store_size = fleet.get_store_size(len(scenario.hosts))
    scenario.start_nodes_of_new_cluster(True, "8T", store_size, fleet.SETTINGS)
    scenario.disks = fleet.create_disks(scenario.cluster.run_cli, [h.name for h in scenario.hosts])
    plans = fleet.plan_clients(scenario.hosts, scenario.cluster.config_path, machine_count=1)
    return FaultInjector(scenario, plans, seed)


def run_faults(scenario: Scenario, duration: float, seed: int) -> None:
    """Raises if a node crashes or repairs a block, or if the cluster does not recover."""
    injector = create_injector(scenario, seed)
    try:
        injector.wait_for_recovery()
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            injector.run_episode()
        injector.wait_for_recovery()
        scenario.read_everything_back()
        scenario.cluster.run_cli("scrub")
        scenario.cluster.check_logs()
        repairs = list_repairs(scenario)
        assert not repairs, f"no fault explains {len(repairs)} repairs: {repairs[:10]}"
    finally:
        print(f"{injector.compaction_pass_count:,} compaction passes; faults and operator actions:")
        print_counts(injector.fault_counts)


def record_run(options: argparse.Namespace) -> bool:
    """Returns whether the cluster served to the end. The record is saved in either case."""
    with create_cluster() as cluster:
        with create_scenario(cluster, options.hosts, options.output_directory) as scenario:
            try:
                run_faults(scenario, options.duration, options.seed)
                return True
            except Exception:
                traceback.print_exc()
                return False
            finally:
                scenario.save_evidence(options.output_directory)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run-long", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the record and the nodes' logs")
    parser.add_argument("--hosts", type=int, default=64, help="at least 4")
    parser.add_argument("--duration", type=float, default=1800, help="seconds of faults")
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults, but not the load")
    parser.add_argument("--jobs", type=int, default=8, help="processes of the checker")
    parser.add_argument("--check-only", action="store_true", help="check an existing record")
    options = parser.parse_args()
    if options.hosts < 4:
        parser.error(f"--hosts {options.hosts} is less than 4")
    if options.output_directory.exists() != options.check_only:
        parser.error(f"{options.output_directory} must exist if and only if --check-only is given")
    options.output_directory = options.output_directory.resolve()
    return options


def main() -> None:
    options = parse_options()
    has_served = options.check_only or record_run(options)
    start = time.monotonic()
    intervals = load_intervals(options.output_directory / "intervals.json")
    paths = list(options.output_directory.glob("history/*.jsonl"))
    violations = check_record(intervals, paths, options.jobs)
    has_passed = has_served and not violations
    print(f"checked in {time.monotonic() - start:.0f} s: {'passed' if has_passed else 'FAILED'}")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
