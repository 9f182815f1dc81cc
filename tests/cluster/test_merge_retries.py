"""K1760: a host that repeats a merge's optional requests is not fenced for its map pins."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients import open_disk, run_qemu_io
from harness import MIB, wait_until
from test_returned_space import BLOCK_SIZE, get_layer_count

HOLE_OFFSET = 7 * MIB
FENCE_TIMEOUT = 3  # The repetitions must outlast it.


def read_until_set(handle, stop_event):
    while not stop_event.wait(0.02):
        assert handle.pread(BLOCK_SIZE, HOLE_OFFSET) == b"\3" * BLOCK_SIZE


def test_merging_host_is_not_fenced_beside_a_paused_holder(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=[f"fence_timeout={FENCE_TIMEOUT}s"])
    merging_host, paused_host, reading_host = cluster.hosts
    cluster.run_cli("disk", "create", "template", "--size", "8M")
    run_qemu_io(merging_host, "template", f"write -P 1 0 {16 * BLOCK_SIZE}")
    cluster.run_cli("snapshot", "create", "template@base")
    cluster.run_cli("disk", "clone", "template@base", "clone")
    cluster.run_cli("disk", "set", "clone", "--shared")
    cluster.run_cli("snapshot", "delete", "template@base")
    stop_event = threading.Event()
    with (
        open_disk(merging_host, cluster.create_disk()) as unrelated,
        open_disk(paused_host, "clone") as writer,
        open_disk(reading_host, "clone") as reader,
        ThreadPoolExecutor(1) as executor,
    ):
        writer.pwrite(b"\2" * BLOCK_SIZE, 0)
        writer.flush()
        # The new extent takes the lock of the map block from the writer's host.
        reader.pwrite(b"\3" * BLOCK_SIZE, HOLE_OFFSET)
        reader.flush()
        unrelated.pwrite(b"\4" * BLOCK_SIZE, 0)
        time.sleep(FENCE_TIMEOUT + 1)  # No host is fenced for a lack of progress before that.
        reads = executor.submit(read_until_set, reader, stop_event)
        paused_host.pause_process()
        try:
            cluster.run_cli("disk", "delete", "template")
        finally:
            paused_host.resume_process()
            stop_event.set()
        reads.result()
        assert cluster.list_events("fencing") == []
        unrelated.flush()
        wait_until(lambda: get_layer_count(cluster, "clone") == 1, "the template is merged")
