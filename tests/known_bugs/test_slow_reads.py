"""Reads that are slow because of a block or a client that they have nothing to do with."""

import json
import time

import nbd

from clients import connect_handle, run_qemu_io
from harness import MIB, run_command
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_damage import corrupt_blocks
from store_files import stop_second_target


@expect_bug("K73", is_deterministic=False)
def test_corrupt_block_does_not_delay_the_reads_of_its_extent(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["target.cache_size=0"])
    disk, corrupt_index = cluster.create_disk(), 200
    corrupt_range = f"{corrupt_index * BLOCK_SIZE} {BLOCK_SIZE}"
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M", f"write -P 2 {corrupt_range}")
    cluster.hosts[0].stop_process()
    stop_second_target(cluster)
    corrupt_blocks(cluster.targets[:1], lambda block: block == b"\x02" * BLOCK_SIZE)
    handle = connect_handle(cluster.hosts[1], disk)
    deadline = time.monotonic() + 5
    for index in range(corrupt_index):
        assert handle.pread(BLOCK_SIZE, index * BLOCK_SIZE) == b"\x01" * BLOCK_SIZE
        report_bug_if(time.monotonic() > deadline, f"{index + 1} reads of 4 KiB took 5 s")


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
