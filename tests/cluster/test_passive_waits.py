"""A command that waits passively for a silent host delays no other command."""

import time
from concurrent.futures import ThreadPoolExecutor

from clients import connect_handle, open_disk, run_qemu_io


def test_check_that_waits_for_a_header_blocks_no_rename(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, disk, other_disk = cluster.hosts[2], cluster.create_disk(), cluster.create_disk()
    run_qemu_io(host, disk, "write -f 0 4k")
    cluster.run_cli("check")  # Afterwards the host keeps no other lock that a check waits for.
    with open_disk(host, disk) as handle, ThreadPoolExecutor() as executor:
        handle.pwrite(b"data", 0)  # Only a writer keeps the header.
        time.sleep(0.5)  # The host releases its transient locks.
        host.pause_process()
        try:
            check = executor.submit(cluster.run_cli, "check")
            time.sleep(1)  # The check reaches the disk's header.
            rename = executor.submit(cluster.run_cli, "disk", "rename", other_disk, "renamed")
            rename.result(timeout=20)
            assert not check.done()
        finally:
            host.resume_process()
        check.result()


def test_host_that_falls_silent_during_a_check_blocks_no_rename(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=4, settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    hosts, disks = cluster.hosts[2:], [cluster.create_disk() for _ in range(3)]
    for host, disk in zip(hosts, disks):
        run_qemu_io(host, disk, "write -f 0 4k")
    cluster.run_cli("check")
    with open_disk(hosts[0], disks[0]), ThreadPoolExecutor() as executor:
        time.sleep(0.5)  # The host releases its transient locks.
        hosts[0].pause_process()
        try:
            check = executor.submit(cluster.run_cli, "check")
            time.sleep(1)  # The check has read the second header, and waits for the first.
            handle = connect_handle(hosts[1], disks[1])
            time.sleep(0.5)
            hosts[1].pause_process()
            hosts[0].resume_process()
            time.sleep(1)  # The check scans the catalog again.
            rename = executor.submit(cluster.run_cli, "disk", "rename", disks[2], "renamed")
            rename.result(timeout=20)
        finally:
            for host in hosts:
                host.resume_process()
        check.result()
        handle.shutdown()
