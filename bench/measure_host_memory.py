#!/usr/bin/python3
"""Prints a host's resident size beyond its cache under the loads that need the most memory.

Usage: bench/measure_host_memory.py DIRECTORY [--cache-mib N] [--lock-count N]

Each load adds to the state that the previous ones left. The exit status is 1 if the peak exceeds
the cache by more than 128 MiB.
"""

import argparse
import contextlib
import resource
import shutil
import sys
from pathlib import Path

import nbd
from time_operations import FENCEVOL, MEBIBYTE, Cluster, run_command

BLOCK_SIZE = 4096
BUSY_DISK_COUNT = 40
QUEUE_DEPTH = 8
OVERHEAD_LIMIT_MIB = 128


def wait_for_requests(requests: list[tuple[nbd.NBD, int]]) -> None:
    """Takes handles and cookies. Raises nbd.Error if a request has failed."""
    for handle, cookie in requests:
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)


def write_extents(handles: list[nbd.NBD], extents: range, data: bytes) -> None:
    """Writes `data` at the start of each of the extents of each disk, without a flush."""
    for first in range(0, len(extents), QUEUE_DEPTH):
        wait_for_requests([(handle, handle.aio_pwrite(data, extent * MEBIBYTE))
                           for handle in handles for extent in extents[first:first + QUEUE_DEPTH]])


def flush_disks(handles: list[nbd.NBD]) -> None:
    wait_for_requests([(handle, handle.aio_flush()) for handle in handles])


def verify_extents(handles: list[nbd.NBD], extents: range, expected: bytes) -> None:
    for first in range(0, len(extents), QUEUE_DEPTH):
        reads = [(handle, extent, bytearray(len(expected)))
                 for handle in handles for extent in extents[first:first + QUEUE_DEPTH]]
        wait_for_requests([(handle, handle.aio_pread(data, extent * MEBIBYTE))
                           for handle, extent, data in reads])
        for handle, extent, data in reads:
            if data != expected:
                raise SystemExit(f"extent {extent} of {handle.get_export_name()} has wrong data")


class MemoryReport:
    def __init__(self, cluster: Cluster, cache_mib: int) -> None:
        pid = (cluster.directory / "host-0/pid").read_text().strip()
        self.status_path = Path("/proc", pid, "status")
        self.cache_mib = cache_mib

    def get_overhead_mib(self, field: str) -> int:
        kibibytes = self.status_path.read_text().split(f"{field}:")[1].split()[0]
        return int(kibibytes) // 1024 - self.cache_mib

    def print_row(self, label: str) -> None:
        print(f"{label:<52}cache {self.get_overhead_mib('VmRSS'):+5} MiB, "
              f"peak {self.get_overhead_mib('VmHWM'):+5} MiB", flush=True)


def run_loads(cluster: Cluster, options: argparse.Namespace, report: MemoryReport,
              stack: contextlib.ExitStack) -> None:
    names = [f"disk-{index}" for index in range(options.disk_count)]
    cluster.run_command("disk", "create", *names, "--size", "64G", "--shared")

    def open_disks(host_index: int, disk_names: list[str]) -> list[nbd.NBD]:
        return [stack.enter_context(cluster.open_disk(host_index, name)) for name in disk_names]

    handles = open_disks(0, names[:BUSY_DISK_COUNT])
    sparse = range(options.lock_count // BUSY_DISK_COUNT)
    write_extents(handles, sparse, b"a" * BLOCK_SIZE)
    flush_disks(handles)
    report.print_row(f"{BUSY_DISK_COUNT} disks write to {options.lock_count} extents")

    dense = range(options.cache_mib // BUSY_DISK_COUNT + 1)
    for data in (b"b" * MEBIBYTE, b"c" * MEBIBYTE):
        write_extents(handles, dense, data)
        flush_disks(handles)
    report.print_row("they overwrite the cache's size, and flush at once")

    readers = open_disks(1, names[:BUSY_DISK_COUNT])
    write_extents(handles, dense, b"e" * MEBIBYTE)
    verify_extents(readers, dense[::-1], b"e" * MEBIBYTE)
    report.print_row("another host reads their dirty blocks")

    verify_extents(handles, dense, b"e" * MEBIBYTE)
    report.print_row("they read the cache's size")

    with cluster.open_disk(0, names[-1]) as handle:
        write_extents([handle], range(options.cache_mib // 3), b"g" * MEBIBYTE)
    with cluster.open_disk(1, names[-1]) as handle:
        verify_extents([handle], range(options.cache_mib // 3), b"g" * MEBIBYTE)
    report.print_row("a disk is closed with dirty blocks")

    handles += open_disks(0, names[BUSY_DISK_COUNT:])
    write_extents(handles, range(8), b"f" * 4 * BLOCK_SIZE)
    flush_disks(handles)
    report.print_row(f"{options.disk_count} disks write and flush")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--cache-mib", type=int, default=256)
    parser.add_argument("--lock-count", type=int, default=280000)
    parser.add_argument("--disk-count", type=int, default=2400)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    cluster = Cluster(options.directory.resolve())
    data_mib = options.cache_mib * 4 // 3 + options.lock_count * BLOCK_SIZE // MEBIBYTE
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2,
                "--store-size", f"{data_mib * 5 // 4 + 1024}M", "--set=target.cache_size=64M",
                f"--set=host.cache_size={options.cache_mib}M")
    try:
        report = MemoryReport(cluster, options.cache_mib)
        with contextlib.ExitStack() as stack:
            run_loads(cluster, options, report, stack)
        return int(report.get_overhead_mib("VmHWM") > OVERHEAD_LIMIT_MIB)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
