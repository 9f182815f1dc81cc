#!/usr/bin/python3
"""Times the return of attachments after `kill -9`, and the crash log's cost, on a new cluster.

An outage lasts from the kill until every disk has returned the start of its unflushed data, all of
which is then compared. The cost compares the CPU time of host-0, which has attachments, with that
of host-1, which has none, and so keeps no data in its crash log.
"""

import argparse
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd

from time_operations import FENCEVOL, MEBIBYTE, Cluster, run_command

BLOCK_SIZE = 4096
RETRY_INTERVAL = 0.01
RESTART_DELAY = 0.2  # That of the systemd unit.
FIO_WORKLOADS = {
    "4 KiB, flush per 5": ["--rw=randwrite", "--bs=4k", "--fsync=5", "--io_size=64M"],
    "4 KiB, depth 32": ["--rw=randwrite", "--bs=4k", "--iodepth=32", "--io_size=512M"],
    "1 MiB, sequential": ["--rw=write", "--bs=1M", "--iodepth=8", "--io_size=1G"],
}


def get_pid(cluster: Cluster, host_index: int) -> int:
    return int((cluster.directory / f"host-{host_index}/pid").read_text())


def get_cpu_time(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def attach_disks(cluster: Cluster, names: list[str]) -> list[str]:
    socket_path = cluster.directory / "host-0/nbd.sock"
    token = run_command(FENCEVOL, "attach", "--socket", socket_path, *names).strip()
    return [f"/{token}/{name}" for name in names]


def measure_cost(cluster: Cluster, repeat_count: int) -> None:
    cluster.run_command("disk", "create", "attached", "plain", "--size", "128M")
    exports = [*attach_disks(cluster, ["attached"]), "plain"]
    for label, options in FIO_WORKLOADS.items():
        for run_index in range(repeat_count + 1):
            costs = []
            for host_index, export in enumerate(exports):
                start_time = get_cpu_time(get_pid(cluster, host_index))
                output = run_command(
                    "fio", "--name=job", "--ioengine=nbd", "--size=128M", "--end_fsync=1",
                    f"--uri={cluster.get_uri(host_index, export)}", "--output-format=json",
                    *options)
                byte_count = json.loads(output[output.index("{"):])["jobs"][0]["write"]["io_bytes"]
                cpu_time = get_cpu_time(get_pid(cluster, host_index)) - start_time
                costs.append(1e6 * cpu_time * BLOCK_SIZE / byte_count)
            if run_index > 0:  # The first run maps the extents.
                print(f"{label:<20} host CPU per block: {costs[0]:6.2f} us with the log, "
                      f"{costs[1]:6.2f} us without", flush=True)


def measure_outage(cluster: Cluster, exports: list[str], dirty_size: int) -> float:
    contents = {export: os.urandom(dirty_size) for export in exports}
    handles = [nbd.NBD() for _ in exports]
    for handle, export in zip(handles, exports):
        handle.connect_uri(cluster.get_uri(0, export))
        handle.pwrite(contents[export], 0)

    def reconnect_and_verify(export: str) -> float:
        while True:
            handle = nbd.NBD()
            try:
                handle.connect_uri(cluster.get_uri(0, export))
                break
            except nbd.Error as error:
                if error.errno not in ("ECONNREFUSED", "ECONNRESET", "ENOENT"):
                    raise
                time.sleep(RETRY_INTERVAL)
        first_block = handle.pread(BLOCK_SIZE, 0)
        end_time = time.monotonic()
        if first_block + handle.pread(dirty_size, 0)[BLOCK_SIZE:] != contents[export]:
            raise RuntimeError(f"{export} has lost an acknowledged write")
        handle.shutdown()
        return end_time

    start_time = time.monotonic()
    os.kill(get_pid(cluster, 0), signal.SIGKILL)
    time.sleep(RESTART_DELAY)
    with ThreadPoolExecutor(len(exports)) as pool:
        end_times = pool.map(reconnect_and_verify, exports)
        run_command(FENCEVOL, "cluster", "start", "--dir", cluster.directory, "host-0")
        return max(end_times) - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--disk-count", type=int, default=38)
    parser.add_argument("--dirty-mib", type=float, nargs="*", default=[0.0625, 4], help="per disk")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    # The long dirty_timeout keeps the data dirty until the kill.
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2,
                "--store-size", "2G", "--set=host.cache_size=1G", "--set=host.dirty_timeout=1h")
    try:
        measure_cost(cluster, options.repeat_count)
        names = [f"disk-{index}" for index in range(options.disk_count)]
        cluster.run_command("disk", "create", *names, "--size", "1G")
        exports = attach_disks(cluster, names)
        for dirty_mib in options.dirty_mib * options.repeat_count:
            outage = measure_outage(cluster, exports, int(dirty_mib * MEBIBYTE))
            events = cluster.run_command("events").splitlines()
            drain = next(line for line in reversed(events) if "crash_drained" in line)
            print(f"outage {outage:.2f} s;", drain.partition("committed")[2].strip(), flush=True)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
