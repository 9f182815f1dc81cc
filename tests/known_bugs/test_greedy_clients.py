"""One client takes a node's processor or memory, escapes its limit, or starves another."""

import itertools
import time

import nbd

from clients import connect_handle
from harness import MIB
from known_bug import (
    BLOCK_SIZE,
    expect_bug,
    report_bug_if,
    start_saved_write,
)
from slow_clusters import repeat_on_new_clusters, set_pair_faults, start_with_shim


@expect_bug("K985")
def test_first_write_after_a_refused_trim_is_not_passed_without_a_bound():
    def run_attempt(cluster):
        shim = start_with_shim(cluster, host_count=2, pair_count=1)
        (host, reader_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
        client, stream = connect_handle(host, disk), connect_handle(host, disk)
        client.pwrite(b"\1" * 2 * MIB, 0, nbd.CMD_FLAG_FUA)
        reader = connect_handle(reader_host, disk)
        reader.pread(BLOCK_SIZE, MIB)
        offsets = itertools.cycle(range(0, MIB, BLOCK_SIZE))

        def run_stream(duration):
            """These direct operations overlap, so the host always has a pin of the map block."""
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                stream.aio_zero(BLOCK_SIZE, next(offsets), lambda _: 1, nbd.CMD_FLAG_NO_HOLE)
                while stream.poll(0):
                    pass
                client.poll(30)

        set_pair_faults(shim, 0, disk_delay_ms=300)
        run_stream(0.5)
        reader_host.pause_process()  # The trim's request for the map block is refused after 1 s.
        client.aio_trim(MIB, MIB, lambda _: 1)
        run_stream(0.3)
        cookie = start_saved_write(client, 8 * MIB)
        run_stream(2)
        reader_host.resume_process()
        run_stream(6)
        report_bug_if(not client.aio_command_completed(cookie), "later requests pass the write")

    repeat_on_new_clusters(run_attempt)
