#!/usr/bin/python3
"""Saturates the links or processors of a cluster, and counts exclusions, fences and elections.

Each machine is a network namespace on one bridge, whose link has a rate and a drop-tail queue in
both directions. It needs root, `ip` and `tc`, and leaves no namespace behind.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BRIDGE_ADDRESS = "10.201.0.1"
FIRST_PORT = 7400
NAMESPACE_VARIABLE = "FENCEVOL_SATURATION_NAMESPACE"
COUNTED_EVENT_KINDS = ("slow", "exclusion", "fencing", "leader")
ACTIONS = ("load", "resync", "balance", "restart-hosts", "lose-hosts", "create-disks")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("directory", type=Path, help="for the cluster; must not exist")
    add("--action", choices=ACTIONS, default="load", help="what happens under the limits")
    add("--bin", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin")
    add("--pairs", type=int, default=1)
    add("--host-machines", type=int, default=4)
    add("--hosts-per-machine", type=int, default=4)
    add("--limit", nargs="+", default=[], metavar="MACHINE", help="such as target-0 or hosts-1")
    add("--link-rate", type=float, default=10, help="MB/s of a limited machine, each way")
    add("--queue-time", type=int, default=100, help="ms of data in the queue of a limited link")
    add("--starve", nargs="+", default=[], metavar="MACHINE", help="confine these to one CPU")
    add("--busy-loops", type=int, default=32, help="on that CPU")
    add("--congestion-control", default="cubic", help="of TCP")
    add("--rate", type=int, default=10_000, help="ops/s")
    add("--disks", type=int, default=160)
    add("--working-set", default="64M")
    add("--duration", type=float, default=20, help="seconds of load under the limits")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a line of cluster.toml")
    add("--log-directory", type=Path, help="receives the nodes' logs")
    arguments = parser.parse_args()
    if arguments.directory.exists():
        parser.error(f"{arguments.directory} exists")
    return arguments


def run_batch(program: str, commands: list[str], *options: str) -> None:
    script = "".join(f"{command}\n" for command in commands)
    subprocess.run([program, *options, "-batch", "-"], input=script, text=True, check=True)


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory.resolve()
        self.config_path = self.directory / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[str]] = {}
        servers = [f"monitor-{index}" for index in range(3)]
        servers += [f"target-{index}" for index in range(2 * arguments.pairs)]
        host_count = arguments.host_machines * arguments.hosts_per_machine
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.node_machines = {name: name for name in servers} | {
            name: f"hosts-{index // arguments.hosts_per_machine}"
            for index, name in enumerate(self.hosts)
        }
        self.addresses = {
            machine: f"10.201.{1 + index // 250}.{1 + index % 250}"
            for index, machine in enumerate(dict.fromkeys(self.node_machines.values()))
        }
        if unknown := set(arguments.limit + arguments.starve) - set(self.addresses):
            sys.exit(f"{', '.join(sorted(unknown))}: expected one of {', '.join(self.addresses)}")

    def create_machines(self) -> None:
        commands = ["link set lo up", "link add bridge0 type bridge", "link set bridge0 up"]
        commands += [f"address add {BRIDGE_ADDRESS}/16 dev bridge0"]
        for machine in self.addresses:
            commands += [f"netns add {machine}"]
            commands += [f"link add {machine} type veth peer name eth0 netns {machine}"]
            commands += [f"link set {machine} master bridge0 up"]
        run_batch("ip", commands)
        for machine, address in self.addresses.items():
            commands = [f"address add {address}/16 dev eth0", "link set eth0 up", "link set lo up"]
            control = self.arguments.congestion_control
            commands += [f"route replace 10.201.0.0/16 dev eth0 congctl {control}"]
            run_batch("ip", commands, "-n", machine)

    def format_nodes(self) -> None:
        self.directory.mkdir(parents=True)
        command = [self.arguments.bin / "fencevol", "key", "generate", "cluster.key"]
        lines = [subprocess.check_output(command, cwd=self.directory, text=True)]
        settings = {"target.store_size": '"1G"', "target.cache_size": '"64M"'}
        settings |= {"host.cache_size": '"8M"', "host.dirty_limit": '"4M"'}
        settings |= dict(setting.split("=", 1) for setting in self.arguments.set)
        lines += [f"{key} = {value}" for key, value in settings.items()]
        for index, (name, machine) in enumerate(self.node_machines.items()):
            lines += [f"[[{name.partition('-')[0]}s]]", f'name = "{name}"']
            lines += [f'address = "{self.addresses[machine]}:{FIRST_PORT + index}"']
            lines += [f'runtime_directory = "{self.directory / "run" / name}"']
        self.config_path.write_text("\n".join(lines) + "\n")
        self.run_command("format", *(name for name in self.node_machines if name not in self.hosts))

    def make_command(self, *arguments: str) -> list[Any]:
        return [self.arguments.bin / "fencevol", "--config", self.config_path, *arguments]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.make_command(*arguments), text=True)

    def start_process(self, name: str, command: list[Any], is_piped: bool = False) -> None:
        with open(self.directory / f"{name}.log", "a") as log:
            pipe = subprocess.PIPE if is_piped else subprocess.DEVNULL
            words = [str(word) for word in command]
            process = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=log, text=True)
            self.processes[name] = process

    def start_stopped_nodes(self) -> None:
        for name, machine in self.node_machines.items():
            if name not in self.processes:
                command = self.make_command(name.partition("-")[0], name)
                self.start_process(name, ["nsenter", f"--net=/run/netns/{machine}", *command])

    def stop_processes(self, names: list[str], is_killed: bool = True) -> None:
        stopped = [self.processes.pop(name) for name in names]
        for process in stopped:
            (process.kill if is_killed else process.terminate)()
        for process in stopped:
            process.wait()

    def wait_until_healthy(self) -> None:
        self.run_command("wait", "--timeout", "180s")

    def start_generator(self) -> None:
        arguments = self.arguments
        command = [arguments.bin / "fencevol-bench", "run", "fleet", "--steps", "--threads", 1]
        command += ["--config", self.config_path, "--state", self.directory / "generator.state"]
        command += ["--rate", arguments.rate, "--first-write-rate", arguments.rate / 150]
        command += ["--disks", arguments.disks, "--working-set", arguments.working_set]
        command += ["--max-queued", 20_000, "--stall-timeout", 120, "--migration-rate", 0]
        command += ["--socket", *(self.directory / host / "nbd.sock" for host in self.hosts)]
        if arguments.action == "balance":
            command += ["--pairs", 0]
        if arguments.action == "lose-hosts":
            command += ["--lost-hosts", *range(arguments.hosts_per_machine)]
        self.start_process("generator", command, is_piped=True)
        self.run_step(None)

    def run_step(self, line: str | None) -> Any:
        generator = self.processes["generator"]
        assert generator.stdout is not None
        if line is not None:
            print(line, file=generator.stdin, flush=True)
        answer = generator.stdout.readline()
        if not answer.startswith("{"):
            raise ChildProcessError("the generator has failed")
        return json.loads(answer)

    def limit_links(self) -> None:
        arguments = self.arguments
        queue = f"tbf rate {arguments.link_rate}mbps burst 16kb latency {arguments.queue_time}ms"
        for machine in arguments.limit:
            run_batch("tc", [f"qdisc add dev {machine} root {queue}"])
            run_batch("tc", [f"qdisc add dev eth0 root {queue}"], "-n", machine)

    def starve_machines(self) -> None:
        arguments = self.arguments
        cpu = max(os.sched_getaffinity(0))
        for name, machine in self.node_machines.items():
            if machine in arguments.starve and name in self.processes:
                for thread in Path(f"/proc/{self.processes[name].pid}/task").iterdir():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread.name), [cpu])
        for index in range(arguments.busy_loops if arguments.starve else 0):
            command = ["taskset", "-c", cpu, "sh", "-c", "while :; do :; done"]
            self.start_process(f"busy-{index}", command)

    def list_decisions(self, start_time_ns: int) -> list[Any]:
        events = json.loads(self.run_command("events", "--json"))
        return [
            event
            for event in events
            if event["wall_time_ns"] >= start_time_ns and event["node"].startswith("monitor-")
        ]


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)


def run_load(cluster: Cluster, seconds: float) -> None:
    phase = cluster.run_step(f"load 1 {seconds}")
    print(f"ops/s={phase['achieved_rate']:.0f} longest_stall_ms={phase['longest_stall_ms']:.0f}")


def create_disks(cluster: Cluster, command_index: int) -> None:
    names = [f"disk-{command_index}-{index}" for index in range(20)]
    cluster.run_command("disk", "create", "--size", "3G", "--pair", "0", *names)


def run_action(cluster: Cluster) -> None:
    arguments = cluster.arguments
    if arguments.action == "resync":
        cluster.start_process("undrain", cluster.make_command("target", "undrain", "target-1"))
    elif arguments.action == "balance":
        command = cluster.make_command("pair", "balance", "--jobs", "32", "--interval", "2s")
        cluster.start_process("balance", command)
    elif arguments.action == "restart-hosts":
        cluster.stop_processes(cluster.hosts, is_killed=False)
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        return
    elif arguments.action == "lose-hosts":
        run_load(cluster, 2)
        cluster.run_step("expect-loss")
        run_batch("ip", ["link set hosts-0 down"])
        cluster.stop_processes(cluster.hosts[: arguments.hosts_per_machine])
        with print_duration("restart of their clients"):
            cluster.run_step("restart-clients")
    elif arguments.action == "create-disks":
        with ThreadPoolExecutor(64) as executor:
            list(executor.map(lambda index: create_disks(cluster, index), range(64)))
        return
    run_load(cluster, arguments.duration)


def measure_cluster(cluster: Cluster) -> None:
    arguments = cluster.arguments
    cluster.create_machines()
    cluster.limit_links()
    cluster.format_nodes()
    with print_duration("start"):
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
    if arguments.action == "resync":
        cluster.run_command("target", "drain", "target-1")
    start_time_ns = time.time_ns()
    try:
        if arguments.action not in ("restart-hosts", "create-disks"):
            with print_duration("prefill"):
                cluster.start_generator()
        cluster.starve_machines()
        with print_duration(arguments.action):
            run_action(cluster)
    finally:
        counts = Counter(event["kind"] for event in cluster.list_decisions(start_time_ns))
        print(*(f"{kind}={counts[kind]}" for kind in COUNTED_EVENT_KINDS), flush=True)


def main() -> int:
    arguments = parse_arguments()
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "netns", "/run/netns"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster = Cluster(arguments)
    try:
        measure_cluster(cluster)
    except (subprocess.CalledProcessError, OSError) as error:
        print(error, file=sys.stderr)
        return 1
    finally:
        cluster.stop_processes(list(cluster.processes))
        if arguments.log_directory:
            arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for path in cluster.directory.glob("*.log"):
                shutil.copy(path, arguments.log_directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
