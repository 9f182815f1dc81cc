"""QEMU clients that save and verify blocks in the background, and tolerate no I/O error."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
import time
from collections.abc import Iterator

from attachments import attach_export, get_token, run_on_host
from clients import QemuClient, run_qemu_io
from harness import DEFAULT_TIMEOUT, MIB, Cluster, Node, wait_until

EXTENT_COUNT = 16


class Writer:
    """Overwrites one block in each extent of its own disk."""

    def __init__(self, host: Node, disk: str, uses_attachment: bool = False) -> None:
        self.disk = disk
        self.export = attach_export(host, disk) if uses_attachment else disk
        self.saved_patterns: dict[int, int] = {}
        self.write_count = 0
        self.longest_write_time = 0.0
        self.client = QemuClient(host, self.export, reconnect_delay=DEFAULT_TIMEOUT)

    def write_until_stopped(self, stop_event: threading.Event) -> None:
        generator = random.Random(self.disk)
        with self.client as client:
            for pattern in itertools.cycle(range(1, 256)):
                if stop_event.is_set():
                    return
                offset = generator.randrange(EXTENT_COUNT) * MIB
                expected = self.saved_patterns.get(offset, 0)
                start = time.monotonic()
                assert client.run_request(f"read -P {expected} {offset} 4k")
                assert client.run_request(f"write -f -P {pattern} {offset} 4k")
                self.longest_write_time = max(self.longest_write_time, time.monotonic() - start)
                self.saved_patterns[offset] = pattern
                self.write_count += 1
                stop_event.wait(0.002)

    def verify_disk(self, host: Node) -> None:
        commands = [f"read -P {value} {offset} 4k" for offset, value in self.saved_patterns.items()]
        run_qemu_io(host, self.disk, *commands)


class VerifyingLoad:
    def __init__(self, writers: dict[Writer, concurrent.futures.Future[None]]) -> None:
        self.writers = writers

    def count_writes(self) -> list[int]:
        for future in self.writers.values():
            if future.done():
                future.result()
        return [writer.write_count for writer in self.writers]

    def wait_for_writes(self, write_count: int = 20) -> None:
        """Waits until every writer has saved `write_count` more blocks."""
        goals = [count + write_count for count in self.count_writes()]
        wait_until(
            lambda: all(count >= goal for count, goal in zip(self.count_writes(), goals)),
            f"every client has saved {write_count} blocks",
        )

    def take_longest_write_time(self) -> float:
        """Returns the longest time, in seconds, of a read and its write since the last call."""
        longest = max(writer.longest_write_time for writer in self.writers)
        for writer in self.writers:
            writer.longest_write_time = 0.0
        return longest


@contextlib.contextmanager
def run_load(
    cluster: Cluster, removed_hosts: tuple[str, ...] = (), uses_attachments: bool = False
) -> Iterator[VerifyingLoad]:
    """Runs a writer on each host. On exit, verifies the data and that no host was fenced.

    With `uses_attachments`, the writers survive a crash of their host, whose restart fences it.
    """
    hosts = cluster.hosts
    writers = [
        Writer(host, cluster.create_disk(EXTENT_COUNT * MIB), uses_attachments) for host in hosts
    ]
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as executor:
        load = VerifyingLoad(
            {writer: executor.submit(writer.write_until_stopped, stop_event) for writer in writers}
        )
        try:
            load.wait_for_writes()
            yield load
            load.wait_for_writes()
        except BaseException:
            for writer in writers:
                writer.client.process.kill()
            raise
        finally:
            stop_event.set()
    load.count_writes()
    for writer, host in zip(writers, hosts) if uses_attachments else ():
        run_on_host(host, "detach", get_token(writer.export))
    for writer, other_host in zip(writers, hosts[1:] + hosts[:1]):
        writer.verify_disk(other_host)
    cluster.run_cli("wait")
    cluster.run_cli("check")
    fenced_names = tuple(event["subject"] for event in cluster.list_events("fencing"))
    assert uses_attachments or fenced_names == removed_hosts
