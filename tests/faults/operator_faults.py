"""Faults that start during the random operator's commands, one at a time."""

import random
import signal
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from threading import Lock

from harness import Cluster, Node
from network import Network

# The last one exceeds the default fence_timeout and target_timeout.
FAULT_DURATIONS = (0.05, 0.3, 0.3, 2.5)
FAULT_KINDS = ("pause_host", "stall_links", "kill_host", "stop_host", "kill_target")


class CommandFaults:
    def __init__(self, cluster: Cluster, network: Network, seed: int) -> None:
        self.is_enabled = False
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._network = network
        self._random = random.Random(seed)
        self._restart_counts: Counter[str] = Counter()
        self._lock = Lock()
        self._executor = ThreadPoolExecutor(1)
        self._fault: Future[None] = self._executor.submit(lambda: None)

    def start_fault(self, host: Node, delay: float) -> None:
        """Does nothing while another fault is active. The fault mostly concerns `host`."""
        with self._lock:
            if self.is_enabled and self._fault.done():
                self._fault.result()
                self._fault = self._executor.submit(self._run_fault, host, delay)

    def stop_faults(self) -> None:
        """Returns when the last fault has been undone."""
        with self._lock:
            self.is_enabled = False
        self._fault.result()

    def count_disturbances(self, host: Node) -> int:
        """Counts the events that can end a connection to `host`, or fail its requests."""
        fence_count: int = host.read_log().count(" is being fenced ")
        return self._restart_counts[host.name] + fence_count

    def _run_fault(self, host: Node, delay: float) -> None:
        kind, duration = self._random.choice(FAULT_KINDS), self._random.choice(FAULT_DURATIONS)
        host = self._random.choice([host, self._random.choice(self._cluster.hosts)])
        target = self._random.choice(self._cluster.targets)
        time.sleep(delay)
        print(f"{time.strftime('%T')} fault {kind}: {host.name} {target.name} {duration=}")
        if kind == "pause_host":
            host.pause_process()
            time.sleep(duration)
            host.resume_process()
        elif kind == "stall_links":
            targets = self._random.choice([[target], self._cluster.targets])
            ends = [[host.name], [node.name for node in targets]]
            self._network.cut_links(*self._random.sample(ends, 2))
            time.sleep(duration)
            self._network.heal_links()
        else:
            node = target if kind == "kill_target" else host
            node.stop_process(signal.SIGTERM if kind == "stop_host" else signal.SIGKILL)
            self._restart_counts[node.name] += 1
            time.sleep(duration)
            node.start_process()
        self.counts[kind] += 1
