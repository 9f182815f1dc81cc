"""Reads that are slow because of a client that they have nothing to do with."""

import json
import time

import nbd

from clients import connect_handle, run_qemu_io
from harness import MIB, run_command
from known_bug import expect_bug, report_bug_if


def measure_read_rate(host, disk):
    job = ["--name=read", "--ioengine=nbd", f"--uri={host.get_uri(disk)}", "--rw=randread"]
    job += ["--bs=64k", "--iodepth=16", "--time_based", "--runtime=2", "--output-format=json"]
    output = run_command("fio", *job).stdout
    return json.loads(output[output.index("{"):])["jobs"][0]["read"]["bw_bytes"] // MIB


@expect_bug("K51", is_deterministic=False)
def test_unread_replies_do_not_slow_another_client(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="256M")
    host, disks = cluster.hosts[0], [cluster.create_disk(64 * MIB) for _ in range(2)]
    for disk in disks:
        run_qemu_io(cluster.hosts[1], disk, "write -P 1 0 64M")
    initial_rate = measure_read_rate(host, disks[0])
    idle_handles = [connect_handle(host, disks[1]) for _ in range(8)]
    for index, handle in enumerate(idle_handles):
        handle.aio_pread(nbd.Buffer(16 * MIB), index % 4 * 16 * MIB)
    time.sleep(1)
    rate = measure_read_rate(host, disks[0])
    report_bug_if(2 * rate < initial_rate, f"{rate} MiB/s instead of {initial_rate} MiB/s")
