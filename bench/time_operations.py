#!/usr/bin/python3
"""Times sequential transfers, range operations and management commands on a new local cluster.

Usage: bench/time_operations.py DIRECTORY [--size-mib N] [--disk-counts N...]
"""

import argparse
import contextlib
import ctypes
import filecmp
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import nbd

FENCEVOL = Path(__file__).resolve().parent.parent / "build/bin/fencevol"
MEBIBYTE = 1 << 20
GIBIBYTE = 1 << 30
HOST_COUNT = 16
PARALLEL_DISK_COUNT = HOST_COUNT // 2
OPEN_COUNT = 200


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def print_duration(label: str, byte_count: int = 0) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    rate = f"{byte_count / seconds / 1e6:7.0f} MB/s" if byte_count else ""
    print(f"{label:<36}{seconds:8.3f} s{rate}", flush=True)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # Under another program name, the writes through open_disk() would be write-through.
        argument_zero = ctypes.c_void_p.in_dll(ctypes.CDLL(None), "program_invocation_name")
        ctypes.memmove(argument_zero, b"fencevol-bench\0", 15)

    def run_command(self, *arguments: object) -> str:
        return run_command(FENCEVOL, "--config", self.directory / "cluster.toml", *arguments)

    def get_uri(self, host_index: int, disk_name: str) -> str:
        return f"nbd+unix:///{disk_name}?socket={self.directory}/host-{host_index}/nbd.sock"

    @contextlib.contextmanager
    def open_disk(self, host_index: int, disk_name: str) -> Iterator[nbd.NBD]:
        handle = nbd.NBD()
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.connect_uri(self.get_uri(host_index, disk_name))
        yield handle
        handle.shutdown()


def time_fio(label: str, uris: list[str], size: int, mode: str, block_size: str,
             depth: int) -> None:
    """Transfers `size` bytes in order, divided over `uris`. A write ends with a flush."""
    jobs = [argument for uri in uris for argument in ("--name=job", f"--uri={uri}")]
    output = run_command(
        "fio", "--ioengine=nbd", f"--rw={mode}", f"--bs={block_size}", f"--iodepth={depth}",
        f"--size={size // len(uris)}", "--end_fsync=1", "--group_reporting",
        "--output-format=json", *jobs)
    result = json.loads(output[output.index("{"):])["jobs"][0][mode]
    label = f"fio {label} {block_size} x{depth}"
    print(f"{label:<36}{result['runtime'] / 1e3:8.3f} s{result['bw_bytes'] / 1e6:7.0f} MB/s",
          flush=True)


def time_fio_transfers(cluster: Cluster, size: int) -> None:
    """Every read runs on a host that has not yet accessed its disk."""
    cluster.run_command("disk", "create", "single", "--size", size)
    time_fio("first write", [cluster.get_uri(0, "single")], size, "write", "1M", 8)
    time_fio("overwrite", [cluster.get_uri(0, "single")], size, "write", "1M", 8)
    patterns = [("1M", 8, size), ("1M", 1, size), ("128K", 1, size), ("4K", 1, size // 16)]
    for host_index, (block_size, depth, read_size) in enumerate(patterns, 1):
        time_fio("read", [cluster.get_uri(host_index, "single")], read_size, "read", block_size,
                 depth)
    cluster.run_command("disk", "delete", "single")

    names = [f"parallel-{index}" for index in range(PARALLEL_DISK_COUNT)]
    cluster.run_command("disk", "create", *names, "--size", size)
    for mode, first_host in (("write", 0), ("read", PARALLEL_DISK_COUNT)):
        uris = [cluster.get_uri(first_host + index, name) for index, name in enumerate(names)]
        time_fio(f"{mode}, {len(names)} disks", uris, size, mode, "1M", 8)
    cluster.run_command("disk", "delete", *names)


def time_image_copies(cluster: Cluster, size: int) -> None:
    """Copies a random image from and to memory, and compares the result."""
    convert = ["qemu-img", "convert", "-n", "-t", "writeback", "-f", "raw", "-O", "raw"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as image_directory:
        source, copy = Path(image_directory, "source"), Path(image_directory, "copy")
        with source.open("wb") as image:
            for _ in range(size // MEBIBYTE):
                image.write(os.urandom(MEBIBYTE))
        for command in (["nbdcopy", "--flush"], convert):
            cluster.run_command("disk", "create", "image", "--size", size)
            with copy.open("wb") as image:
                os.posix_fallocate(image.fileno(), 0, size)
            with print_duration(f"{command[0]} to a disk", size):
                run_command(*command, source, cluster.get_uri(0, "image"))
            with print_duration(f"{command[0]} from a disk", size):
                run_command(*command, cluster.get_uri(1, "image"), copy)
            filecmp.clear_cache()
            if not filecmp.cmp(source, copy, shallow=False):
                raise SystemExit(f"the image that {command[0]} read differs from its source")
            cluster.run_command("disk", "delete", "image")


def time_range_operations(cluster: Cluster) -> None:
    """The disk has 1 TiB. Each extent of its first 32 GiB holds one block."""
    mapped_size = 32 * GIBIBYTE
    cluster.run_command("disk", "create", "thin", "--size", "1T")
    with cluster.open_disk(0, "thin") as handle:
        def write_extents() -> None:
            for offset in range(0, mapped_size, MEBIBYTE):
                handle.pwrite(b"x" * 4096, offset)
            handle.flush()

        with print_duration("32,768 first writes x1"):
            write_extents()
        with print_duration("block status 1T, other host"):
            run_command("nbdinfo", "--map", "--totals", cluster.get_uri(1, "thin"))
        with print_duration("write-zeroes 1G, NO_HOLE"):
            handle.zero(GIBIBYTE, 0, nbd.CMD_FLAG_NO_HOLE)
            handle.flush()
        write_extents()
        for label, begin, end in (("32G, mapped", 0, mapped_size),
                                  ("992G, holes", mapped_size, handle.get_size())):
            with print_duration(f"trim {label}"):
                for offset in range(begin, end, GIBIBYTE):
                    handle.trim(GIBIBYTE, offset)
                handle.flush()
        write_extents()
    with print_duration("delete 1T, 32G mapped"):
        cluster.run_command("disk", "delete", "thin")


def time_management(cluster: Cluster, disk_count: int) -> None:
    names = [f"disk-{index}" for index in range(disk_count)]
    with print_duration(f"create {disk_count} disks"):
        cluster.run_command("disk", "create", *names, "--size", "3G")
    with print_duration("  create one more"):
        cluster.run_command("disk", "create", "extra", "--size", "3G")
    with print_duration(f"  open and close {OPEN_COUNT}"):
        for index, name in enumerate(names[:OPEN_COUNT]):
            with cluster.open_disk(index % HOST_COUNT, name):
                pass
    for command in ("disk list", "status", "check"):
        with print_duration(f"  {command}"):
            cluster.run_command(*command.split())
    with print_duration("  delete all"):
        cluster.run_command("disk", "delete", "extra", *names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--size-mib", type=int, default=4096, help="bytes of each transfer")
    parser.add_argument("--disk-counts", type=int, nargs="*", default=[2400, 24000])
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for the cluster")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    size = options.size_mib * MEBIBYTE
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", HOST_COUNT,
                "--store-size", max(4 * size, 2 * GIBIBYTE),
                *(f"--set={setting}" for setting in ["host.cache_size=256M", *options.set]))
    try:
        time_range_operations(cluster)
        for disk_count in options.disk_counts:
            time_management(cluster, disk_count)
        time_fio_transfers(cluster, size)
        time_image_copies(cluster, size)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
