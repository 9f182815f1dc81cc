#!/usr/bin/python3
"""Times I/O through chains of 1, 2 and 32 layers on a new local cluster, and checks the content.

Every layer has blocks in every extent, which is the worst case for a lookup. Each cold pass runs on
a host that has not read the disk. The CPU time is that of the host process.
"""

import argparse
import json
import os
import random
import shutil
from pathlib import Path

from time_operations import FENCEVOL, Cluster, print_duration, run_command

BLOCK_SIZE = 4096
MIB = 1 << 20
BLOCKS_PER_LAYER_AND_EXTENT = 2
WRITER_HOST, SEQUENTIAL_HOST, RANDOM_HOST, BACKUP_HOST = range(4)


def get_cpu_seconds(cluster: Cluster, host_index: int) -> float:
    pid = int((cluster.directory / f"host-{host_index}/pid").read_text())
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def time_fio(cluster: Cluster, label: str, host_index: int, name: str, *options: str) -> None:
    cpu_seconds = get_cpu_seconds(cluster, host_index)
    output = run_command("fio", "--name=job", "--ioengine=nbd", "--output-format=json",
                         f"--uri={cluster.get_uri(host_index, name)}", *options)
    cpu_seconds = get_cpu_seconds(cluster, host_index) - cpu_seconds
    job = json.loads(output[output.index("{"):])["jobs"][0]
    result = job["read"] if job["read"]["total_ios"] else job["write"]
    print(f"{label:<36}{result['iops']:8.0f} /s, median "
          f"{result['clat_ns']['percentile']['50.000000'] / 1e3:6.0f} us, CPU "
          f"{1e6 * cpu_seconds / result['total_ios']:6.1f} us", flush=True)


def create_chain(cluster: Cluster, name: str, size: int, layer_count: int) -> bytearray:
    content = bytearray(os.urandom(size))
    cluster.run_command("disk", "create", name, "--size", size, "--shared")
    with cluster.open_disk(WRITER_HOST, name) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(bytes(content[offset:offset + MIB]), offset)
        for index in range(1, layer_count):
            cluster.run_command("snapshot", "create", f"{name}@{index}")
            for extent_offset in list(range(0, size, MIB)) * BLOCKS_PER_LAYER_AND_EXTENT:
                offset = extent_offset + random.randrange(0, MIB, BLOCK_SIZE)
                content[offset:offset + BLOCK_SIZE] = data = os.urandom(BLOCK_SIZE)
                handle.pwrite(data, offset)
    return content


def measure_chain(cluster: Cluster, size: int, layer_count: int) -> None:
    name = f"layers-{layer_count}"
    print(f"--- {name}", flush=True)
    content = create_chain(cluster, name, size, layer_count)
    time_fio(cluster, "cold sequential 1M read x8", SEQUENTIAL_HOST, name,
             "--rw=read", "--bs=1M", "--iodepth=8")
    random_read = ["--rw=randread", "--bs=4k"]
    time_fio(cluster, "first 4K read of an extent x1", RANDOM_HOST, name,
             "--rw=read:1020k", "--bs=4k", f"--number_ios={size // MIB}")
    time_fio(cluster, "uncached 4K read x1", RANDOM_HOST, name, *random_read, "--number_ios=10000")
    time_fio(cluster, "cached 4K read x16", SEQUENTIAL_HOST, name, *random_read, "--iodepth=16")
    with cluster.open_disk(RANDOM_HOST, name) as handle:
        for offset in range(0, size, MIB):
            if handle.pread(MIB, offset) != content[offset:offset + MIB]:
                raise RuntimeError(f"{name} has wrong data at offset {offset}")
    snapshots = [f"{name}@{index}" for index in range(1, layer_count)]
    if len(snapshots) > 1:
        with print_duration(f"dirty bitmap of {len(snapshots) - 1} layers"):
            run_command("nbdinfo", "--map=qemu:dirty-bitmap:1",
                        cluster.get_uri(BACKUP_HOST, snapshots[-1]))
    time_fio(cluster, "512-byte write x1", RANDOM_HOST, name,
             "--rw=randwrite", "--bs=512", "--number_ios=5000")
    time_fio(cluster, "4K write x16", RANDOM_HOST, name,
             "--rw=randwrite", "--bs=4k", "--iodepth=16", "--number_ios=50000")
    with cluster.open_disk(RANDOM_HOST, name) as handle, print_duration("trim of the disk"):
        handle.trim(size, 0)
    if snapshots:
        cluster.run_command("snapshot", "delete", *snapshots)
    cluster.run_command("disk", "delete", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--size-mib", type=int, default=256)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    size = options.size_mib * MIB
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 4,
                "--store-size", 4 * size + 512 * MIB, f"--set=host.cache_size={2 * size}")
    try:
        for layer_count in (1, 2, 32):
            measure_chain(cluster, size, layer_count)
        cluster.run_command("check")
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
