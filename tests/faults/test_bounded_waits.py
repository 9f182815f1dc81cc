"""A request is passed only a bounded number of times, and a wait for a dead host fences it."""

import itertools
import time

import nbd

from clients import connect_handle
from harness import MIB, wait_until
from known_bug import BLOCK_SIZE, start_saved_write
from slow_clusters import is_timed_out, set_pair_faults, start_with_shim

# Only a wait for a host can get it fenced. A refused hand-over is not repeated before that.
NO_IDLE_FENCE_SETTINGS = ["target_timeout=60s", "idle_fence_timeout=1h"]
MAX_PASS_COUNT = 2000


def test_first_write_after_a_refused_trim_is_not_passed_without_a_bound(unstarted_cluster):
    cluster = unstarted_cluster
    shim = start_with_shim(cluster, host_count=2, pair_count=1)
    (host, reader_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    client, stream = connect_handle(host, disk), connect_handle(host, disk)
    client.pwrite(b"\1" * 2 * MIB, 0, nbd.CMD_FLAG_FUA)
    reader = connect_handle(reader_host, disk)
    reader.pread(BLOCK_SIZE, MIB)
    offsets = itertools.cycle(range(0, MIB, BLOCK_SIZE))

    def continue_stream():
        """These direct operations overlap, so the host always has a pin of the map block."""
        stream.aio_zero(BLOCK_SIZE, next(offsets), lambda _: 1, nbd.CMD_FLAG_NO_HOLE)
        while stream.poll(0):
            pass
        client.poll(30)

    def run_stream(duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            continue_stream()

    set_pair_faults(shim, 0, disk_delay_ms=300)
    run_stream(0.5)
    reader_host.pause_process()  # The trim's request for the map block is refused after 1 s.
    client.aio_trim(MIB, MIB, lambda _: 1)
    run_stream(0.3)
    cookie = start_saved_write(client, 8 * MIB)
    run_stream(2)
    reader_host.resume_process()
    pass_counts = itertools.count()
    while not client.aio_command_completed(cookie):
        assert next(pass_counts) < MAX_PASS_COUNT
        continue_stream()


def test_crash_of_an_idle_host_does_not_delay_a_drain(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=NO_IDLE_FENCE_SETTINGS)
    host = cluster.hosts[1]
    host.kill_process()
    wait_until(lambda: not cluster.get_node_status(host)["has_lease"], "its lease has expired")
    assert not is_timed_out(cluster, "target", "drain", "target-0", timeout="50s")


def test_disk_info_does_not_wait_for_a_crashed_writer(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*NO_IDLE_FENCE_SETTINGS, "stall_timeout=5s"])
    host, disk = cluster.hosts[1], cluster.create_disk()
    handle = connect_handle(host, disk)
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    host.kill_process()
    assert not is_timed_out(cluster, "disk", "info", disk, timeout="50s")
