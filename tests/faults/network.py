"""Controls the processes of proxy.py, which carry every link between two nodes."""

import dataclasses
import json
import subprocess
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

from proxy import Conditions, Link

PROXY_PROGRAM = Path(__file__).with_name("proxy.py")
LINKS_PER_PROCESS = 60


class Network:
    """Each method returns when every proxy has applied the change."""

    def __init__(self, links: Sequence[Link], config_path: Path) -> None:
        # Values of --set that route the links through the proxies.
        self.settings: list[str] = []
        # The intervals in which a proxy did not run, as of the last change.
        self.stalls: list[tuple[float, float]] = []
        self._conditions = Conditions()
        self._cut_links: set[Link] = set()
        process_count = 1 + len(links) // LINKS_PER_PROCESS
        shares = [links[index::process_count] for index in range(process_count)]
        self._processes = [
            subprocess.Popen(
                [sys.executable, PROXY_PROGRAM, config_path, json.dumps(share)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
            )
            for share in shares
        ]
        for share, process in zip(shares, self._processes):
            assert process.stdout is not None
            for (source, peer), port in zip(share, json.loads(process.stdout.readline())):
                self.settings.append(f"{source}:peer_address.{peer}=127.0.0.1:{port}")

    def cut_links(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Stops the traffic in one direction."""
        receivers = list(receivers)
        self._cut_links |= {(sender, receiver) for sender in senders for receiver in receivers}
        self._send_state()

    def set_conditions(self, conditions: Conditions) -> None:
        self._conditions = conditions
        self._send_state()

    def heal_links(self) -> None:
        self._cut_links = set()
        self.set_conditions(Conditions())

    def reset_connections(self, node_name: str) -> None:
        self._send_state(node_name)

    def stop_proxies(self) -> None:
        for process in self._processes:
            process.communicate()

    def _send_state(self, reset_node_name: str = "") -> None:
        state = [list(self._cut_links), dataclasses.asdict(self._conditions), reset_node_name]
        for process in self._processes:
            print(json.dumps(state), file=process.stdin, flush=True)
        for process in self._processes:
            assert process.stdout is not None
            self.stalls += [(start, end) for start, end in json.loads(process.stdout.readline())]
