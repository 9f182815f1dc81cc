"""K219: after a power cut, a damaged record that the peer lacks may have been acknowledged."""

import os

import nbd

from clients import connect_handle, run_qemu_io
from harness import wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path
from test_damaged_log_end import flip_bit
from test_old_disks import start_nodes


def start_stored_write(handle, store_path):
    """Returns the offset of the new block in the store, once its batch is being written."""
    block = os.urandom(BLOCK_SIZE)
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0, flags=nbd.CMD_FLAG_FUA)
    wait_until(lambda: block in store_path.read_bytes(), "the block is stored")
    return store_path.read_bytes().index(block)


@expect_bug("K219")
def test_damaged_unacknowledged_record_needs_no_override(unstarted_cluster):
    cluster = unstarted_cluster
    # The paused backup must not be excluded before the power cut.
    cluster.start_cluster(host_count=3, settings=["data_shard_count=1", "target_timeout=1h"])
    disks = [cluster.create_disk(is_shared=True) for _ in cluster.hosts]
    handles = [connect_handle(host, disk) for host, disk in zip(cluster.hosts, disks)]
    for handle in handles:
        handle.pwrite(b"\x02" * BLOCK_SIZE, 0)
        handle.flush()
    name = cluster.get_status()["shards"][1]["primary"]
    primary, backup = sorted(cluster.targets, key=lambda target: target.name != name)
    path = get_store_path(primary)
    backup.pause_process()
    # The parity restores a block of the last batch. The third proves that the second is complete.
    offsets = [start_stored_write(handle, path) for handle in handles]
    cluster.cut_power(cluster.nodes)
    flip_bit(path, offsets[0] + BLOCK_SIZE // 2)
    start_nodes(cluster.monitors + cluster.targets)

    def is_serving():
        return cluster.get_status()["shards"][1]["is_serving"]

    def is_recovery_decided():
        output = cluster.try_cli("status").stdout
        return f"force {backup.name} unless" in output or ("redundant" in output and is_serving())

    wait_until(is_recovery_decided, "the shard is served, or `status` asks for an override")
    needs_override = not is_serving()
    if needs_override:
        cluster.run_cli("force", backup.name, "--accept-data-loss")
    start_nodes(cluster.hosts)
    cluster.run_cli("wait", "--timeout", "60s")
    run_qemu_io(cluster.hosts[1], disks[0], "read -P 2 0 4k")
    report_bug_if(needs_override, "one bad block stops the shard until `force`")
