#!/usr/bin/python3
"""Times `disk move` of full disks on a new local cluster: closed, and under a verifying fio.

fio writes random 4 KiB blocks through an attachment, and reads each back 1,024 writes later.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from time_operations import FENCEVOL, Cluster, run_command

LOADS: dict[str, list[str] | None] = {
    "closed": None,
    "2,000 writes/s": ["--rate_iops=2000"],
    "unlimited": [],
}


def make_fio_command(uri: str, *options: str) -> list[str]:
    return ["fio", "--name=move", "--ioengine=nbd", f"--uri={uri}", "--verify=crc32c",
            "--verify_fatal=1", "--verify_state_save=0", "--output-format=json", *options]


def time_move(cluster: Cluster, disk: str, pair: int) -> str:
    command = [str(FENCEVOL), "--config", str(cluster.directory / "cluster.toml"), "disk", "move",
               disk, "--pair", str(pair)]
    start_time = time.monotonic()
    output = subprocess.run(command, check=True, capture_output=True, text=True).stderr
    summary = re.findall(r"has moved.*: (.*)", output)[0]
    return f"{time.monotonic() - start_time:6.2f} s, {summary}"


def time_loaded_move(cluster: Cluster, disk: str, pair: int, options: list[str]) -> str:
    socket_path = cluster.directory / "host-0/nbd.sock"
    token = run_command(FENCEVOL, "attach", "--socket", socket_path, disk).strip()
    command = make_fio_command(
        f"nbd+unix:////{token}/{disk}?socket={socket_path}", "--rw=randwrite", "--bs=4k",
        "--iodepth=16", "--verify_backlog=1024", "--time_based", "--runtime=1h", *options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as fio:
        try:
            time.sleep(1)
            result = time_move(cluster, disk, pair)
            time.sleep(0.5)
        finally:
            fio.send_signal(signal.SIGINT)
        output = fio.communicate()[0]
    job = json.loads(output[output.index("{"):])["jobs"][0]
    if job["error"] != 0 or job["read"]["total_ios"] == 0:
        raise RuntimeError(f"fio has failed, or has verified nothing: {output}")
    run_command(FENCEVOL, "detach", "--socket", socket_path, token)
    latency = max(job[kind]["clat_ns"]["max"] for kind in ("read", "write")) / 1e6
    return f"{result}; {job['write']['iops']:.0f} writes/s, slowest request {latency:.0f} ms"


def measure_disk(cluster: Cluster, size: str, repeat_count: int) -> None:
    disk = f"disk-{size}"
    cluster.run_command("disk", "create", disk, "--size", size, "--pair", "0")
    uri = f"nbd+unix:///{disk}?socket={cluster.directory}/host-0/nbd.sock"
    fill_command = make_fio_command(uri, "--rw=write", "--bs=1M", "--iodepth=8")
    run_command(*fill_command, "--do_verify=0")
    pair = 0
    for label, options in LOADS.items():
        for _ in range(repeat_count):
            pair = 1 - pair
            result = (time_move(cluster, disk, pair) if options is None
                      else time_loaded_move(cluster, disk, pair, options))
            print(f"{size:>5} {label:<15} {result}", flush=True)
        if options is None:
            run_command(*fill_command, "--verify_only")
    cluster.run_command("disk", "delete", disk)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--sizes", nargs="*", default=["64M", "4G"])
    parser.add_argument("--store-size", default="8G")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} exists")
    cluster = Cluster(options.directory.resolve())
    run_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--hosts", 1, "--pairs", 2,
                "--store-size", options.store_size)
    try:
        for size in options.sizes:
            measure_disk(cluster, size, options.repeat_count)
    finally:
        run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
        shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
