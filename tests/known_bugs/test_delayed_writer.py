"""A single writer whose permission is revoked by the barrier of each new reader."""

import time
from concurrent.futures import ThreadPoolExecutor

from clients import open_disk
from harness import run_command
from known_bug import expect_bug, report_bug_if
from scenario import create_scenario

READER_COUNT = 6


@expect_bug("K247", is_deterministic=False)
def test_short_lived_readers_do_not_starve_a_writer(unstarted_cluster):
    cluster = unstarted_cluster
    with create_scenario(cluster, 2) as scenario:
        scenario.start_cluster()
        disk = cluster.create_disk()
        for target in cluster.targets:
            scenario.shim.set_faults(target.name, disk_delay_ms=10)
        deadline, max_latency = time.monotonic() + 8, 0.0

        def run_readers():
            while time.monotonic() < deadline:
                run_command("nbdinfo", "--map", cluster.hosts[1].get_uri(disk), check=False)

        with open_disk(cluster.hosts[0], disk) as writer, ThreadPoolExecutor() as executor:
            writer.pwrite(b"A", 0)
            readers = [executor.submit(run_readers) for _ in range(READER_COUNT)]
            while (start_time := time.monotonic()) < deadline:
                writer.pwrite(b"B", 0)
                max_latency = max(max_latency, time.monotonic() - start_time)
            for reader in readers:
                reader.result()
    report_bug_if(max_latency > 0.5, f"a write took {max_latency:.1f} s")
