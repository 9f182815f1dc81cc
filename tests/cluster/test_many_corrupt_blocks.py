"""`scrub` and `check` with many extents whose repair fails, which takes four attempts for each."""

import contextlib
import json
import os
import socket
import time

from clients import open_disk
from harness import MIB
from store_damage import BLOCK_SIZE, corrupt_blocks
from test_spares import wait_for_targets

SETTINGS = ["data_shard_count=1", "target.cache_size=0"]
EXTENT_COUNT = 100


def write_block_to_each_extent(cluster):
    """Returns the block."""
    block = os.urandom(BLOCK_SIZE)
    with open_disk(cluster.hosts[0], cluster.create_disk(EXTENT_COUNT * MIB)) as handle:
        for extent in range(EXTENT_COUNT):
            handle.pwrite(block, extent * MIB)
        handle.flush()
    return block


def count_queued_connections(listener):
    listener.setblocking(False)
    connection_count = 0
    with contextlib.suppress(BlockingIOError):
        while True:
            listener.accept()[0].close()
            connection_count += 1
    return connection_count


def test_check_fails_if_the_list_of_unreadable_blocks_times_out(unstarted_cluster):
    """K1441. The pauses between the attempts alone make that list take 30 s."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=SETTINGS)
    corrupt_blocks(cluster.targets, write_block_to_each_extent(cluster).__eq__)
    cluster.run_failing_cli("scrub")
    result = cluster.try_cli("check", "--timeout", "10s", "--json")
    assert result.returncode == 1
    assert "the unreadable data blocks were not located" in str(json.loads(result.stdout))


def test_repairs_do_not_each_wait_for_a_silent_replaced_target(unstarted_cluster):
    """K1440. The spare is down, so the repairs ask its predecessor."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*SETTINGS, "spare_delay=2s"])
    cluster.reopen_cluster("--spares", 1)
    (peer, replaced), (spare,) = cluster.targets, cluster.spares
    block = write_block_to_each_extent(cluster)
    replaced.kill_process()
    wait_for_targets(cluster, [peer.name, spare.name])
    cluster.cut_power([spare])
    cluster.wait_for_exclusion(spare)
    corrupt_blocks([peer], block.__eq__)

    address, port = cluster.read_node_config(replaced)["address"].split(":")
    with socket.create_server((address, int(port)), backlog=1024) as listener:
        start_time = time.monotonic()
        cluster.run_failing_cli("scrub")
        connection_count = count_queued_connections(listener)
        duration = time.monotonic() - start_time
    # Each timeout, of 0.7 s, stops the fetches for five times as long. Eight can be concurrent.
    assert 1 <= connection_count <= 8 * (1 + duration / 3.5)
