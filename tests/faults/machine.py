"""The part of a long run on separate machines that one machine executes.

Start it on every machine at each boot, before the machine's nodes. It injects no fault. On SIGTERM
it verifies that the service has recovered, and exits. merged_record.py checks the directories.
"""

import argparse
import json
import signal
import threading
import time
import tomllib
from pathlib import Path

import fleet
from harness import FENCEVOL, Node, run_command, wait_until
from history import History
from load import Load
from observer import Observer
from prober import run_prober
from scenario import is_healthy


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._config_path: Path = options.config
        config = tomllib.loads(self._config_path.read_text())
        # The machine of each node, for each role.
        self._machines = {
            role: {node["name"]: node["address"].rpartition(":")[0] for node in config[role]}
            for role in ("monitors", "targets", "hosts")
        }
        self._hosts = [
            Node(self._config_path.parent, name)
            for name, machine in self._machines["hosts"].items()
            if machine == options.name
        ]
        self._boot_name = f"{options.name.replace('.', '_')}-{time.time_ns() // 1_000_000}"
        self._directory: Path = options.output_directory / self._boot_name

    def run_until_signal(self) -> None:
        options = self._options
        self._directory.mkdir(parents=True)
        description = self._machines | {"name": options.name, "observer": options.observer}
        (self._directory / "machine.json").write_text(json.dumps(description))
        servers = [*self._machines["monitors"].values(), *self._machines["targets"].values()]
        peers = [options.observer, *servers] if self._hosts else []
        arguments = (self._directory / "probes", options.port, peers)
        threading.Thread(target=run_prober, args=arguments, daemon=True).start()
        is_signalled = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: is_signalled.set())
        if options.name == options.observer:
            self._observe_cluster(is_signalled)
        elif self._hosts:
            self._run_load(is_signalled)
        else:
            is_signalled.wait()
        (self._directory / "finished").touch()

    def _run_cli(self, *arguments: str | int) -> str:
        return run_command(FENCEVOL, "--config", self._config_path, *arguments).stdout

    def _run_load(self, is_signalled: threading.Event) -> None:
        command = ["--config", str(self._config_path), "disk", "info", fleet.APPLICATION_DISK.name]
        while run_command(FENCEVOL, *command, check=False).returncode != 0:
            time.sleep(0.2)
        load = Load(self._directory, self._boot_name)
        machine_count = len(set(self._machines["hosts"].values()) - {self._options.observer})
        try:
            for plan in fleet.plan_clients(self._hosts, self._config_path, machine_count):
                plan.start_client(load)
            is_signalled.wait()
            load.wait_for_progress()
        finally:
            load.kill_clients()

    def _observe_cluster(self, is_signalled: threading.Event) -> None:
        """The observer's own host starts only after the load, and reads everything back."""
        history = History()
        observer = Observer(self._config_path, history)
        observer.start_polling()
        own_names = {host.name for host in self._hosts}
        host_names = [name for name in self._machines["hosts"] if name not in own_names]

        def are_hosts_serving(count: int) -> bool:
            status = observer.poll_status()
            return bool(status and is_healthy(status) and len(status["hosts"]) >= count)

        try:
            wait_until(lambda: are_hosts_serving(len(host_names)), "the cluster has started")
            disks = fleet.create_disks(self._run_cli, host_names)
            is_signalled.wait()
            wait_until(lambda: are_hosts_serving(len(host_names) + 1), "every node is healthy")
            Load(self._directory, self._boot_name).read_disks(disks, self._hosts[0])
            print(self._run_cli("check"), self._run_cli("scrub"))
        finally:
            observer.stop_polling()
            history.save_intervals(self._directory / "intervals.json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must survive a power loss")
    parser.add_argument("--config", type=Path, required=True, help="with the default nbd_socket")
    parser.add_argument("--name", required=True, help="this machine, as in its nodes' addresses")
    parser.add_argument("--observer", required=True, help="a machine with one host and no faults")
    parser.add_argument("--port", type=int, default=7399, help="of the UDP probes")
    Machine(parser.parse_args()).run_until_signal()


if __name__ == "__main__":
    main()
