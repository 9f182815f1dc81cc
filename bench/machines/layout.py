"""The options of a run: which nodes run on which machine, and the configuration that says so."""

import argparse
import random
import signal
from dataclasses import dataclass
from pathlib import Path

# Offsets from --port. The nodes have the ports after these.
BARRIER_PORT_OFFSET, ECHO_PORT_OFFSET, RELAY_PORT_OFFSET, NODE_PORT_OFFSET = range(4)
# A series of rates ends after this many consecutive steps with a backlog.
MAX_OVERLOADED_STEP_COUNT = 2


@dataclass(frozen=True)
class Node:
    role: str
    name: str
    machine: str
    port: int


def add_common_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--machine", required=True, help="the name or address of this machine")
    add("--target-machines", nargs="+", required=True, help="two for each pair")
    add("--host-machines", nargs="+", required=True)
    add("--coordinator", required=True, help="prints the results, and loads the shared disk")
    add("--hosts-per-machine", type=int, default=8)
    add("--port", type=int, default=7400, help="the first port; each node has its own")
    add("--bin", type=Path, default=Path("build/bin"))
    add("--output-directory", type=Path, required=True, help="for the logs and the results")
    add("--rates", type=int, nargs="+", default=[150_000], help="ops/s of each step")
    add("--duration", type=float, default=60, help="seconds of each step")
    add("--max-p99", type=float, default=500, help="ms; a step with slower writes is overloaded")
    add("--timeout", type=int, default=600, help="seconds for the whole run")


def exit_on_signals(timeout_seconds: int) -> None:
    """Raises SystemExit at SIGTERM or at the timeout, so that the caller stops its processes."""

    def raise_exit(number: int, _: object) -> None:
        raise SystemExit("--timeout has expired" if number == signal.SIGALRM else "terminated")

    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_exit)
    signal.alarm(timeout_seconds)


def list_nodes(options: argparse.Namespace) -> list[Node]:
    machines_by_role = {
        "monitor": options.monitor_machines,
        "target": options.target_machines,
        "host": [name for name in options.host_machines for _ in range(options.hosts_per_machine)],
    }
    nodes: list[Node] = []
    for role, machines in machines_by_role.items():
        for index, machine in enumerate(machines):
            port = options.port + NODE_PORT_OFFSET + len(nodes)
            nodes.append(Node(role, f"{role}-{index}", machine, port))
    return nodes


def get_runtime_directory(options: argparse.Namespace) -> Path:
    return Path(f"/dev/shm/fencevol-machine-{options.machine}-{options.port}")


def format_config(options: argparse.Namespace, nodes: list[Node]) -> str:
    lines = [(options.key_directory / "cluster.toml").read_text()]
    for node in nodes:
        lines += [
            f"[[{node.role}s]]",
            f'name = "{node.name}"',
            f'address = "{node.machine}:{node.port}"',
            f'runtime_directory = "{get_runtime_directory(options) / node.name}"',
        ]
    return "\n".join(lines) + "\n"


def balance_disks(options: argparse.Namespace, machine_index: int) -> list[int]:
    """Returns the pair of each disk of one machine, so that all pairs have the same request rate.

    The shared disk is in pair 0. The fractions are those of the workload `fleet`.
    """
    machine_count = len(options.host_machines)
    disk_count = -(-options.disks // machine_count)
    busy_count = -(-disk_count // 100)
    share = (1 - options.shared_fraction) / machine_count
    loads = [0.0] * (len(options.target_machines) // 2)
    loads[0] = options.shared_fraction
    pairs = []
    for count, fraction in [(busy_count, 0.4), (disk_count - busy_count, 0.6)]:
        selected_pairs = []
        for _ in range(count * machine_count):
            selected_pairs.append(loads.index(min(loads)))
            loads[selected_pairs[-1]] += share * fraction / count
        # Disks go to the hosts in turn, so in this order each host would use few pairs.
        random.Random(0).shuffle(selected_pairs)
        pairs += selected_pairs[machine_index::machine_count]
    return pairs
