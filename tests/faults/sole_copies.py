"""Makes each target the only copy of a different shard."""

import time
from typing import Any

import nbd

from clients import connect_handle, map_extents, run_qemu_io
from harness import MIB, Cluster, wait_until
from network import Network
from proxy import Conditions

SLOW_LINK = Conditions(bytes_per_second=MIB)


def create_sole_copies(cluster: Cluster, network: Network, store_size: str) -> Any:
    """Kills target-1 when target-0 lacks one shard. Returns a handle of a disk on another one."""
    settings = [*network.settings, "data_shard_count=2"]
    cluster.start_cluster(host_count=1, store_size=store_size, settings=settings)
    host, (joiner, source) = cluster.hosts[0], cluster.targets
    handles = [connect_handle(host, cluster.create_disk(128 * MIB)) for _ in range(3)]
    for handle in handles:
        map_extents(handle, 128 * MIB)
    disk = cluster.create_disk()
    joiner.stop_process()
    cluster.wait_for_exclusion(joiner)
    run_qemu_io(host, disk, "write -P 1 0 16M")
    network.set_conditions(SLOW_LINK)
    joiner.start_process()

    def count_in_sync_shards() -> int:
        return sum(joiner.name in shard["in_sync"] for shard in cluster.get_status()["shards"])

    wait_until(lambda: count_in_sync_shards() == 2, "target-0 lacks only one shard")
    time.sleep(2)  # The monitors promote it only once it has held its lease for lease_timeout.
    source.kill_process()
    data = nbd.Buffer.from_bytearray(bytearray(b"\x01" * 4096))
    cookies = [handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA) for handle in handles]

    def find_served_handle() -> Any:
        for handle, cookie in zip(handles, cookies):
            handle.poll(10)
            if handle.aio_command_completed(cookie):
                return handle
        return None

    return wait_until(find_served_handle, "target-0 serves one of the disks")
