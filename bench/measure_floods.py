#!/usr/bin/python3
"""Floods one host with each kind of request and command, and prints the delay of a neighbor.

Each kind of request is pipelined on 40 connections, and on 8,160, which is the limit without those
of the neighbor. The exit status is 1 if a row has a fence, a delay of 100 ms, or too much memory.
"""

import argparse
import contextlib
import json
import multiprocessing
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import flood_client
import nbd
from flood_client import Flood, encode_request
from time_operations import FENCEVOL, GIBIBYTE, MEBIBYTE, Cluster, run_command

READ, WRITE, FLUSH, TRIM, ZERO, BLOCK_STATUS = 0, 1, 3, 4, 6, 7
LOCK, UNLOCK, SET_BIT = 0x4600, 0x4601, 0x4603
FLAG_FUA, FLAG_NO_HOLE = 1, 2
BLOCK = b"\1" * 4096
MAX_LENGTH = 4 * GIBIBYTE - len(BLOCK)
QUEUE_DEPTH = 512
SNAPSHOT_COUNT = 31
TARGETS = ["target-0", "target-1"]
PROCESS_COUNT = 2
CONNECTION_COUNTS = [40, 8160]
ATTACHMENT_COUNT = 16000
CACHE_MIB = 128
MAX_HOST_MIB = CACHE_MIB + 128 + 2.5
MAX_DELAY = 0.1
FLOOD_SECONDS = 1.0
# On a slow machine, no flood and no command starts after these times.
FLOOD_DEADLINE, COMMAND_DEADLINE = 150, 210
HEADER = """\
Longest times in ms. read: a cached read on the flooded host, which waits for one or two of its
turns. cpu: that host's processor time during one such read. write: a saved write there. shared: a
write on another host that needs a lock of the flooded one. turn: the targets' longest turn of the
last 15 to 30 s. host, target: peak resident MiB.
load                              seconds   read    cpu  write shared   turn   host target fences"""


def list_floods(disks: list[str]) -> list[Flood]:
    def repeat_request(command: int, length: int = 0, data: bytes = b"", flags: int = 0) -> bytes:
        return encode_request(command, 0, length, data, flags) * QUEUE_DEPTH

    def spread_request(command: int, length: int = 0, data: bytes = b"", flags: int = 0) -> bytes:
        return b"".join(encode_request(command, index % 64 * MEBIBYTE, length, data, flags)
                        for index in range(QUEUE_DEPTH))

    snapshot = f"layered@{SNAPSHOT_COUNT - 1}"
    bitmaps = tuple(f"qemu:dirty-bitmap:{index}" for index in range(SNAPSHOT_COUNT - 1))
    shared_locks = b"".join(
        encode_request(LOCK, index, data=(1).to_bytes(8, "big"), flags=1, cookie=index + 1)
        + encode_request(UNLOCK, index + 1) for index in range(QUEUE_DEPTH))
    return [
        Flood("read 4K, 32 layers", ["layered"], spread_request(READ, len(BLOCK))),
        Flood("read 32M, clones", disks, repeat_request(READ, 32 * MEBIBYTE)),
        Flood("write 4K", ["flat"], spread_request(WRITE, data=BLOCK)),
        Flood("saved write, 1 block", ["flat"], repeat_request(WRITE, data=BLOCK, flags=FLAG_FUA)),
        Flood("flush", ["flat"], repeat_request(FLUSH)),
        Flood("zero 1M, no hole", ["flat"], spread_request(ZERO, MEBIBYTE, flags=FLAG_NO_HOLE)),
        Flood("trim 4G", ["flat"], repeat_request(TRIM, MAX_LENGTH)),
        Flood("status 4G, 32 layers", ["layered"], repeat_request(BLOCK_STATUS, MAX_LENGTH),
              ("base:allocation",)),
        Flood("30 bitmaps", [snapshot], repeat_request(BLOCK_STATUS, MAX_LENGTH), bitmaps),
        Flood("trim 4G, 32 layers", ["layered"], repeat_request(TRIM, MAX_LENGTH)),
        Flood("atomic", ["shared"], repeat_request(SET_BIT, data=b"\0"), has_applications=True),
        Flood("lock, unlock", ["shared"], shared_locks, has_applications=True),
        Flood("export list", [""], flood_client.encode_option(flood_client.OPTION_LIST) * 64,
              is_handshake=True),
        Flood("export info", [""],
              flood_client.encode_export_option(flood_client.OPTION_INFO, "layered") * 64,
              is_handshake=True),
    ]


class Neighbor:
    """Measures while a load runs, and collects the rows of the table."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self.disk = stack.enter_context(cluster.open_disk(0, "neighbor"))
        self.shared = [stack.enter_context(cluster.open_disk(index, "both")) for index in (0, 1)]
        self.rows: list[str] = []
        self.fence_count = 0
        self.disk.pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)
        self.shared[0].pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)

    def get_process_path(self, node: str) -> Path:
        return Path("/proc", (self.cluster.directory / node / "pid").read_text().split()[0])

    def take_peak_mib(self, node: str) -> int:
        path = self.get_process_path(node)
        status = (path / "status").read_text()
        (path / "clear_refs").write_text("5")
        return int(status.split("VmHWM:")[1].split()[0]) // 1024

    def read_longest_turn(self, target: str) -> float:
        url = re.findall(r"metrics at (\S+)", (self.cluster.directory / target / "log").read_text())
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url[-1]) as response:
            text = response.read().decode()
        pattern = r"^fencevol_target_longest_turn_seconds\S* (\S+)$"
        return max(map(float, re.findall(pattern, text, re.M)))

    def take_fence_count(self) -> int:
        events = json.loads(self.cluster.run_command("events", "--json"))
        previous_count = self.fence_count
        self.fence_count = sum(event["kind"] == "fencing" for event in events)
        return self.fence_count - previous_count

    def measure_load(self, name: str, is_finished: Callable[[], bool]) -> None:
        statistics = self.get_process_path("host-0") / "schedstat"
        delays, start_time = [0.0] * 4, time.monotonic()
        while not is_finished():
            self.shared[0].pwrite(BLOCK, 0)
            self.disk.pread(len(BLOCK), 0)
            start_cpu_time = int(statistics.read_text().split()[0])
            read_delay = time_call(lambda: self.disk.pread(len(BLOCK), 0))
            samples = [read_delay, (int(statistics.read_text().split()[0]) - start_cpu_time) / 1e9,
                       time_call(lambda: self.disk.pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)),
                       time_call(lambda: self.shared[1].pwrite(BLOCK, 0))]
            delays = [max(delay, sample) for delay, sample in zip(delays, samples)]
        seconds, host_mib = time.monotonic() - start_time, self.take_peak_mib("host-0")
        target_mib = max(map(self.take_peak_mib, TARGETS))
        longest_turn = max(map(self.read_longest_turn, TARGETS))
        fence_count = self.take_fence_count()
        values = [*(1e3 * value for value in (*delays, longest_turn)), host_mib, target_mib,
                  fence_count]
        has_failed = max(delays) >= MAX_DELAY or host_mib > MAX_HOST_MIB or fence_count > 0
        self.rows.append(f"{name:<34}{seconds:7.1f}" + "".join(f"{value:7.0f}" for value in values)
                         + " FAIL" * has_failed)
        print(self.rows[-1], file=sys.stderr, flush=True)

    def measure_commands(self, name: str, commands: list[list[object]]) -> None:
        with ThreadPoolExecutor(len(commands)) as pool:
            futures = [pool.submit(self.cluster.run_command, *command) for command in commands]
            self.measure_load(name, lambda: all(future.done() for future in futures))
            for future in futures:
                future.result()


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def measure_flood(neighbor: Neighbor, flood: Flood, connection_count: int) -> None:
    """The row covers the opens, the requests and the closes."""
    path = str(neighbor.cluster.directory / "host-0/nbd.sock")
    pipes = [multiprocessing.Pipe() for _ in range(PROCESS_COUNT)]
    processes = [multiprocessing.Process(
        target=flood_client.run_flood, args=(path, flood, connection_count // PROCESS_COUNT, pipe),
        daemon=True) for _, pipe in pipes]

    def receive_reports() -> None:
        for pipe, _ in pipes:
            pipe.recv()

    def control_flood() -> None:
        try:
            receive_reports()
            for pipe, _ in pipes:
                pipe.send(None)
            receive_reports()
            time.sleep(FLOOD_SECONDS)
            if not all(process.is_alive() for process in processes):
                raise RuntimeError(f"a client of the flood '{flood.name}' has failed")
        finally:
            for process in processes:
                process.kill()
                process.join()
        # An open waits for the closed connections of its disk.
        for export in [] if flood.is_handshake else flood.exports[-1:]:
            run_command("nbdinfo", "--size", neighbor.cluster.get_uri(0, export))

    for process, (_, child_pipe) in zip(processes, pipes):
        process.start()
        child_pipe.close()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(control_flood)
        neighbor.measure_load(f"{flood.name} x{connection_count}", future.done)
        future.result()


def create_disks(cluster: Cluster, clones: list[str]) -> None:
    cluster.run_command("disk", "create", "neighbor", "--size", "4G")
    cluster.run_command("disk", "create", "both", "shared", "flat", "layered", "--size", "4G",
                        "--shared")
    with cluster.open_disk(0, "layered") as handle:
        for index in range(SNAPSHOT_COUNT):
            for offset in range(index * MEBIBYTE, 4 * GIBIBYTE, GIBIBYTE):
                handle.pwrite(BLOCK, offset, nbd.CMD_FLAG_FUA)
            cluster.run_command("snapshot", "create", f"layered@{index}")
    cluster.run_command("disk", "clone", "layered@0", *clones)


def list_commands() -> Iterator[tuple[str, list[list[object]]]]:
    thin_disks = [f"thin-{index}" for index in range(100)]
    disks = [f"disk-{index}" for index in range(ATTACHMENT_COUNT)]
    batches = [disks[first:first + 1000] for first in range(0, len(disks), 1000)]
    yield "create 100 disks of 1T", [["disk", "create", *thin_disks, "--size", "1T"]]
    yield "check them", [["check"]]
    yield "list their usage", [["disk", "list", "--usage"]]
    yield "delete them", [["disk", "delete", *thin_disks]]
    yield "create 16,000 disks", [["disk", "create", *batch, "--size", "1G"] for batch in batches]
    yield "attach them", [["attach", "--host", "host-0", *batch] for batch in batches]
    yield "list them x16", [["disk", "list"]] * 16
    yield "check them", [["check"]]


def run_loads(cluster: Cluster, pattern: str) -> list[str]:
    clones = [f"clone-{index}" for index in range(CONNECTION_COUNTS[-1] // PROCESS_COUNT)]
    start_time = time.monotonic()

    def is_selected(name: str, deadline: float) -> bool:
        if not re.search(pattern, name):
            return False
        if is_late := time.monotonic() - start_time > deadline:
            neighbor.rows.append(f"{name:<34}not started within {deadline} s FAIL")
        return not is_late

    create_disks(cluster, clones)
    with contextlib.ExitStack() as stack:
        neighbor = Neighbor(cluster, stack)
        try:
            for count in CONNECTION_COUNTS:
                for flood in list_floods(clones):
                    if is_selected(f"{flood.name} x{count}", FLOOD_DEADLINE):
                        measure_flood(neighbor, flood, count)
            for name, commands in list_commands():
                if is_selected(f"command: {name}", COMMAND_DEADLINE):
                    neighbor.measure_commands(name, commands)
        except (nbd.Error, EOFError, RuntimeError, subprocess.CalledProcessError) as error:
            neighbor.rows.append(f"the next load has ended with {error!r:.200} FAIL")
            stack.pop_all()
    return neighbor.rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parent-directory", default="/dev/shm", help="needs 5 GiB")
    parser.add_argument("--filter", default="", help="a regular expression for the loads")
    options = parser.parse_args()
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="floods-", dir=options.parent_directory)))
    try:
        run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2,
                    "--store-size=2G", "--size=1T", "--cpu-placement=off",
                    f"--set=host.cache_size={CACHE_MIB}M", "--set=target.cache_size=64M")
        rows = run_loads(cluster, options.filter)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(HEADER, *rows, sep="\n")
    sys.exit(any(row.endswith("FAIL") for row in rows))


if __name__ == "__main__":
    main()
