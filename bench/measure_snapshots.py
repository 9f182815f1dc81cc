#!/usr/bin/python3
"""Times the commands for snapshots and clones on a new local cluster, and checks their results.

During a command on a running disk, a client writes 4 KiB blocks at depth 1. Its slowest write is
printed beside that of an equally long period without a command.
"""

import argparse
import functools
import multiprocessing
import os
import random
import shutil
import time
from multiprocessing.connection import Connection
from pathlib import Path

from time_operations import FENCEVOL, Cluster, print_duration, run_command

BLOCK_SIZE = 4096
MIB = 1 << 20
VM_HOST = 1
CLIENT_RANGE = 16 * MIB
BOOT_READ_SIZE = 64 << 10


def run_client(cluster: Cluster, disk_name: str, pipe: Connection) -> None:
    """Answers each True with the longest write since the previous one, and ends at False."""
    data = os.urandom(BLOCK_SIZE)
    with cluster.open_disk(VM_HOST, disk_name) as handle:
        while pipe.recv():
            pipe.send(0.0)
            max_latency = 0.0
            while not pipe.poll():
                start_time = time.monotonic()
                handle.pwrite(data, random.randrange(0, CLIENT_RANGE, BLOCK_SIZE))
                max_latency = max(max_latency, time.monotonic() - start_time)
            pipe.recv()
            pipe.send(max_latency)


def time_command(cluster: Cluster, label: str, *arguments: object,
                 client: Connection | None = None) -> None:
    def run_beside_client(idle_seconds: float = 0) -> tuple[float, float]:
        if client:
            client.send(True)
            client.recv()
        start_time = time.monotonic()
        if idle_seconds:
            time.sleep(idle_seconds)
        else:
            cluster.run_command(*arguments)
        duration = time.monotonic() - start_time
        if not client:
            return duration, 0
        client.send(True)
        return duration, client.recv()

    duration, max_latency = run_beside_client()
    line = f"{label:<52} {duration:8.3f} s"
    if client:
        idle_latency = run_beside_client(duration)[1]
        line += f", slowest write {1000 * max_latency:.1f} ms (idle {1000 * idle_latency:.1f} ms)"
    print(line, flush=True)


def check_content(cluster: Cluster, name: str, size: int, data: bytes) -> None:
    with cluster.open_disk(0, name) as handle:
        for offset in range(CLIENT_RANGE, size, MIB):
            if handle.pread(MIB, offset) != data:
                raise RuntimeError(f"{name} has wrong data at offset {offset}")


def measure_streams(cluster: Cluster, name: str, size: int, data: bytes) -> None:
    def time_stream(label: str, *export_arguments: str) -> None:
        script = '"$0" --config "$1" snapshot export --quiet "${@:2}" | "$0" --config "$1" '
        # As at a second site, another host imports.
        import_words = "snapshot import --quiet --host host-1 copy"
        start_time = time.monotonic()
        run_command("bash", "-o", "pipefail", "-c", script + import_words,
                    FENCEVOL, cluster.directory / "cluster.toml", *export_arguments)
        print(f"{name + ': ' + label:<52} {time.monotonic() - start_time:8.3f} s", flush=True)

    time_stream("full stream", f"{name}@1")
    block_count = size // BLOCK_SIZE // 100
    with cluster.open_disk(VM_HOST, name) as handle:
        for offset in random.sample(range(0, size, BLOCK_SIZE), block_count):
            handle.pwrite(data[offset % MIB:offset % MIB + BLOCK_SIZE], offset)
    cluster.run_command("snapshot", "create", f"{name}@changed")
    time_stream(f"difference of {block_count} blocks", f"{name}@changed", "--since", "1")
    check_content(cluster, "copy", size, data)
    cluster.run_command("snapshot", "delete", f"{name}@changed", "copy@1", "copy@changed")
    cluster.run_command("disk", "delete", "copy")


def fill_disk(cluster: Cluster, name: str, size: int, data: bytes) -> None:
    with cluster.open_disk(VM_HOST, name) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(data, offset)


def measure_overwritten_disk(cluster: Cluster, name: str, size: int, data: bytes) -> None:
    """Each command frees `size` bytes. The disk has `data` and the snapshot 1, also afterwards."""
    fill_disk(cluster, name, size, os.urandom(MIB))
    time_command(cluster, f"{name}: rollback, all overwritten", "snapshot", "rollback", f"{name}@1")
    check_content(cluster, name, size, data)
    fill_disk(cluster, name, size, os.urandom(MIB))
    cluster.run_command("snapshot", "create", f"{name}@hidden")
    fill_disk(cluster, name, size, data)
    time_command(cluster, f"{name}: delete, all overwritten", "snapshot", "delete",
                 f"{name}@hidden")
    check_content(cluster, name, size, data)
    cluster.run_command("snapshot", "rollback", f"{name}@1")


def boot_clone(cluster: Cluster, size: int, data: bytes, index: int, name: str) -> None:
    """Reads the same 64 ranges of 64 KiB as every other clone, and saves one block."""
    with cluster.open_disk(index % 2, name) as handle:
        for offset in random.Random(0).sample(range(CLIENT_RANGE, size, BOOT_READ_SIZE), 64):
            if handle.pread(BOOT_READ_SIZE, offset) != data[offset % MIB:][:BOOT_READ_SIZE]:
                raise RuntimeError(f"{name} has wrong data at offset {offset}")
        handle.pwrite(data[:BLOCK_SIZE], 0)
        handle.flush()


def measure_boots(cluster: Cluster, clones: list[str], size: int, data: bytes) -> None:
    with multiprocessing.Pool(4) as pool, print_duration(f"boot of {len(clones)} clones"):
        pool.starmap(functools.partial(boot_clone, cluster, size, data), enumerate(clones))


def measure_disk(cluster: Cluster, size: int, clone_count: int) -> None:
    name, data = f"disk-{size // MIB}M", os.urandom(MIB)
    cluster.run_command("disk", "create", name, "--size", size)
    fill_disk(cluster, name, size, data)
    pipe, client_pipe = multiprocessing.Pipe()
    process = multiprocessing.Process(target=run_client, args=(cluster, name, client_pipe))
    process.start()
    try:
        for index in range(3):
            time_command(cluster, f"{name}: create, running", "snapshot", "create",
                         f"{name}@{index}", client=pipe)
        time_command(cluster, f"{name}: list", "snapshot", "list", name, client=pipe)
        for index, age in ((0, "oldest"), (2, "newest")):
            time_command(cluster, f"{name}: delete the {age}, running", "snapshot", "delete",
                         f"{name}@{index}", client=pipe)
    finally:
        pipe.send(False)
        process.join()
    snapshot, image_path = f"{name}@1", cluster.directory / "image"
    time_command(cluster, f"{name}: rollback", "snapshot", "rollback", snapshot)
    measure_overwritten_disk(cluster, name, size, data)
    time_command(cluster, f"{name}: export", "disk", "export", snapshot, image_path, "--quiet")
    image_path.unlink()
    time_command(cluster, f"{name}: full copy", "disk", "clone", snapshot, "copy", "--full")
    check_content(cluster, "copy", size, data)
    cluster.run_command("disk", "delete", "copy")
    measure_streams(cluster, name, size, data)
    clones = [f"clone-{index}" for index in range(clone_count)]
    time_command(cluster, f"{name}: {clone_count} clones", "disk", "clone", snapshot, *clones)
    check_content(cluster, clones[-1], size, data)
    measure_boots(cluster, clones, size, data)
    snapshots = [f"{clone}@0" for clone in clones]
    time_command(cluster, f"{name}: a snapshot of each", "snapshot", "create", *snapshots)
    time_command(cluster, f"{name}: list all", "snapshot", "list")
    time_command(cluster, f"{name}: delete those snapshots", "snapshot", "delete", *snapshots)
    time_command(cluster, f"{name}: delete the clones", "disk", "delete", *clones)
    time_command(cluster, f"{name}: delete their template", "snapshot", "delete", snapshot)
    check_content(cluster, name, size, data)
    cluster.run_command("disk", "delete", name)
    cluster.run_command("check")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--large-size-mib", type=int, default=2048)
    parser.add_argument("--clone-count", type=int, default=2400)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 2, "--store-size",
                (4 * options.large_size_mib + 512) * MIB, "--set=host.cache_size=256M")
    try:
        measure_disk(cluster, 32 * MIB, 1)
        measure_disk(cluster, options.large_size_mib * MIB, options.clone_count)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
