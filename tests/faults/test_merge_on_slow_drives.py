"""K1720: an optional merge ends although the clone's host needs over 1 s to release a lock."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from clients import open_disk, read_range, run_qemu_io
from harness import wait_until
from shim import FaultShim
from test_returned_space import BLOCK_SIZE, LONG_TIMEOUTS, get_layer_count

DATA_SIZE = 16 * BLOCK_SIZE
NODE_NAMES = ["target-0", "target-1", "host-0", "host-1", "monitor-0", "monitor-1", "monitor-2"]


def write_until_set(handle, stop_event):
    while not stop_event.wait(0.005):
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)


def test_merge_ends_beside_a_writer_on_slow_drives(unstarted_cluster):
    cluster = unstarted_cluster
    shim = FaultShim(cluster.scratch_directory / "faults", NODE_NAMES)
    with mock.patch.dict(os.environ, shim.environment):
        cluster.start_cluster(settings=LONG_TIMEOUTS)
    cluster.run_cli("disk", "create", "template", "--size", "8M")
    run_qemu_io(cluster.hosts[0], "template", f"write -P 1 0 {DATA_SIZE}")
    cluster.run_cli("snapshot", "create", "template@base")
    cluster.run_cli("disk", "clone", "template@base", "clone")
    cluster.run_cli("snapshot", "delete", "template@base")
    stop_event = threading.Event()
    with open_disk(cluster.hosts[1], "clone") as handle, ThreadPoolExecutor(1) as executor:
        handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        handle.flush()
        for target in cluster.targets:
            shim.set_faults(target.name, disk_delay_ms=1100)
        writer = executor.submit(write_until_set, handle, stop_event)
        try:
            cluster.run_cli("disk", "delete", "template")
            wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
        finally:
            stop_event.set()
            for target in cluster.targets:
                shim.set_faults(target.name)
        writer.result()
        assert read_range(handle, 0, DATA_SIZE) == (b"\2" * BLOCK_SIZE).ljust(DATA_SIZE, b"\1")
