"""The processes of one machine: its nodes, its relays and its generators."""

import argparse
import json
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import layout
import probes
from layout import Node

# A relay has one thread.
MAX_FORWARDS_PER_RELAY = 256


class Load(NamedTuple):
    """In operations per second. `rate` includes `shared_rate`."""

    rate: int
    shared_rate: float


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.nodes = layout.list_nodes(options)
        self.own_nodes = [node for node in self.nodes if node.machine == options.machine]
        self.config_path = options.directory / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.generator_sockets: dict[str, list[Path]] = {}
        # The hosts of the last machine are those that --faults kills.
        self.lost_machine = options.host_machines[-1] if options.faults else None
        options.directory.mkdir(parents=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        shutil.copy(options.key_directory / "cluster.key", options.directory)
        (options.directory / "cluster.key").chmod(0o600)
        self.config_path.write_text(layout.format_config(options, self.nodes))

    def make_command(self, *arguments: Any) -> list[Any]:
        return [self.options.bin / "fencevol", "--config", self.config_path, *arguments]

    def run_command(self, *arguments: Any) -> bytes:
        return subprocess.check_output(self.make_command(*arguments))

    def start_process(self, name: str, command: list[Any], is_piped: bool = False) -> None:
        with open(self.options.output_directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [str(argument) for argument in command],
                stdin=subprocess.PIPE if is_piped else subprocess.DEVNULL,
                stdout=subprocess.PIPE if is_piped else log,
                stderr=log,
                text=True,
            )

    def read_line(self, name: str) -> str:
        output = self.processes[name].stdout
        assert output is not None, f"{name} was started without is_piped"
        return output.readline()

    def format_nodes(self) -> None:
        if names := [node.name for node in self.own_nodes if node.role != "host"]:
            self.run_command("format", *names)

    def start_stopped_nodes(self, *roles: str) -> None:
        for node in self.own_nodes:
            if node.role in roles and node.name not in self.processes:
                self.start_process(node.name, self.make_command(node.role, node.name))

    def stop_processes(self, names: list[str], is_killed: bool = True) -> None:
        stopped = [self.processes.pop(name) for name in names if name in self.processes]
        for process in stopped:
            (process.kill if is_killed else process.terminate)()
        for process in stopped:
            process.wait()

    def list_hosts(self, machine: str) -> list[Node]:
        return [node for node in self.nodes if node.role == "host" and node.machine == machine]

    def start_relay(self, name: str, arguments: list[Any]) -> None:
        key = ["--key-file", self.options.directory / "cluster.key"]
        self.start_process(name, [self.get_generator(), "relay", *key, *arguments], is_piped=True)
        if not self.read_line(name):
            raise RuntimeError(f"{name} has ended; see its log")

    def get_generator(self) -> Path:
        return Path(self.options.bin, "fencevol-bench")

    def list_own_sockets(self) -> list[Path]:
        hosts = self.list_hosts(self.options.machine)
        return [self.options.directory / host.name / "nbd.sock" for host in hosts]

    def export_sockets(self) -> None:
        if sockets := self.list_own_sockets():
            port = self.options.port + layout.RELAY_PORT_OFFSET
            address = f"{self.options.machine}:{port}"
            self.start_relay("relay-server", ["--address", address, "--socket", *sockets])

    def import_sockets(self, name: str, machines: list[str]) -> list[Path]:
        port = self.options.port + layout.RELAY_PORT_OFFSET
        forwards = [
            ["--forward", self.options.directory / f"{name}-{host.name}.sock"]
            + [f"{machine}:{port}", index]
            for machine in machines
            for index, host in enumerate(self.list_hosts(machine))
        ]
        for start in range(0, len(forwards), MAX_FORWARDS_PER_RELAY):
            arguments: list[Any] = sum(forwards[start:][:MAX_FORWARDS_PER_RELAY], [])
            self.start_relay(f"relay-{name}-{start}", arguments)
        return [forward[1] for forward in forwards]

    def start_generator(self, name: str, sockets: list[Path], arguments: list[Any]) -> None:
        command = [self.get_generator(), "run", "fleet", "--steps", "--config", self.config_path]
        command += ["--state", self.options.directory / f"{name}.state", "--socket", *sockets]
        command += ["--max-queued", 50_000, "--stall-timeout", 120, *arguments]
        self.generator_sockets[name] = sockets
        self.start_process(name, command, is_piped=True)

    def start_private_generator(self) -> None:
        """The disks migrate to the hosts of the next machine, and back."""
        options = self.options
        index = options.host_machines.index(options.machine)
        others = options.host_machines[index:][1:] + options.host_machines[:index]
        destinations = [machine for machine in others if machine != self.lost_machine][:1]
        arguments = ["--shares", len(options.host_machines), "--share-index", index]
        arguments += ["--disks", options.disks, "--working-set", options.working_set]
        arguments += ["--rate", options.rates[0] * (1 - options.shared_fraction)]
        arguments += ["--first-write-rate", options.rates[0] / 150, "--shared-fraction", 0]
        arguments += ["--migration-rate", max(2, options.rates[0] / 75_000), "--threads", 2]
        if destinations:
            arguments += ["--remote-socket", *self.import_sockets("private", destinations)]
        if options.balance:
            arguments += ["--pairs", *layout.balance_disks(options, index)]
        if options.machine == self.lost_machine:
            arguments += ["--lost-hosts", *range(options.hosts_per_machine)]
        self.start_generator("private", self.list_own_sockets(), arguments)

    def start_shared_generator(self) -> None:
        """One process has every client of the shared disk, so that they have one clock."""
        options = self.options
        sockets = self.import_sockets("shared", options.host_machines)
        arguments = ["--disk-prefix", "shared", "--disks", 0, "--shared-fraction", 1, "--pairs", 0]
        arguments += ["--rate", options.rates[0] * options.shared_fraction]
        arguments += ["--first-write-rate", 0, "--migration-rate", 0, "--threads", 2]
        if options.faults:
            arguments += ["--lost-hosts", *range(len(sockets))[-options.hosts_per_machine:]]
        self.start_generator("shared", sockets, arguments)

    def send_load(self, load: Load, seconds: float) -> None:
        first_rate, fraction = self.options.rates[0], self.options.shared_fraction
        for name in self.generator_sockets:
            if name == "shared":
                factor = load.shared_rate / (first_rate * fraction)
            else:
                factor = (load.rate - load.shared_rate) / (first_rate * (1 - fraction))
            print("load", factor, seconds, file=self.processes[name].stdin, flush=True)

    def send_step(self, line: str) -> None:
        for name in self.generator_sockets:
            print(line, file=self.processes[name].stdin, flush=True)

    def receive_answers(self, names: Sequence[str] = ()) -> dict[str, Any]:
        return {name: self.receive_answer(name) for name in names or self.generator_sockets}

    def receive_answer(self, name: str) -> Any:
        line = self.read_line(name)
        if line.startswith("{"):
            return json.loads(line)
        self.processes[name].communicate()  # It logs its error after its report.
        raise RuntimeError(f"the {name} generator has failed; see its log")

    def stop_generators(self) -> None:
        for name in self.generator_sockets:
            self.processes[name].communicate()
            if self.processes.pop(name).returncode != 0:
                raise RuntimeError(f"the {name} generator has failed; see its log")

    def verify_disks(self) -> None:
        for name, sockets in self.generator_sockets.items():
            state = ["--state", self.options.directory / f"{name}.state"]
            self.start_process(name, [self.get_generator(), "verify", *state, "--socket", *sockets])
        self.stop_generators()

    def read_counters(self) -> dict[str, Any]:
        cpu_seconds = {item.pid: probes.read_cpu_seconds(item.pid) for item in self.list_running()}
        return {"time": time.monotonic(), "cpu": cpu_seconds, **probes.read_machine_counters()}

    def list_running(self) -> list[subprocess.Popen[str]]:
        if names := [name for name, item in self.processes.items() if item.poll() is not None]:
            raise RuntimeError(f"{', '.join(names)} ended; see the logs")
        return list(self.processes.values())

    def measure_usage(self, initial: dict[str, Any]) -> dict[str, dict[str, float]]:
        """Returns, by role, the mean use of a process and that of the machine since `initial`."""
        final = self.read_counters()
        seconds = final.pop("time") - initial["time"]
        cpu_seconds = final.pop("cpu")
        machine = {key: (value - initial[key]) / seconds for key, value in final.items()}
        pids_by_role = defaultdict(list)
        for name, process in self.processes.items():
            pids_by_role[name.partition("-")[0]].append(process.pid)
        usage = {}
        for role, pids in pids_by_role.items():
            used_seconds = sum(cpu_seconds[pid] - initial["cpu"].get(pid, 0) for pid in pids)
            usage[role] = {"cores": used_seconds / seconds / len(pids)}
            if role in ("monitor", "target", "host", "shared"):
                usage[role] |= {"MiB": probes.read_private_mib(pids[0]), **machine}
                usage[role]["sockets"] = probes.count_sockets(pids[0])
        return usage

    def find_leader(self) -> str:
        monitors = json.loads(self.run_command("status", "--json"))["monitors"]
        return next(str(monitor["name"]) for monitor in monitors if monitor["state"] == "leader")

    def remove_files(self) -> None:
        self.stop_processes(list(self.processes))
        shutil.rmtree(self.options.directory)
        shutil.rmtree(layout.get_runtime_directory(self.options), ignore_errors=True)
