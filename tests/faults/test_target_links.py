"""A drain and a resync over a slow link between the targets."""

import time

import nbd

from clients import connect_handle
from harness import MIB, wait_until
from proxy import Conditions
from store_files import stop_second_target


def write_asynchronously(handle, data, offset):
    """Starts a saved write, and returns a predicate for its completion."""
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    cookie = handle.aio_pwrite(buffer, offset, flags=nbd.CMD_FLAG_FUA)

    def is_completed():
        while handle.aio_in_flight() and handle.poll(100):
            pass
        return handle.aio_command_completed(cookie)

    return is_completed


def test_drain_succeeds_on_an_overloaded_link(unstarted_cluster, target_links):
    cluster = unstarted_cluster
    settings = [*target_links.settings, "data_shard_count=1", "host.writeback_window=8M"]
    cluster.start_cluster(host_count=1, store_size="1G", settings=settings)
    disk = cluster.create_disk()
    handle = connect_handle(cluster.hosts[0], disk)
    # At a lower rate, the gaps between the proxy's bursts can reach target_timeout.
    target_links.set_conditions(Conditions(bytes_per_second=MIB * 3 // 2))
    data = b"\x01" * 32 * MIB
    is_completed = write_asynchronously(handle, data, 0)
    assert not is_completed()
    cluster.run_cli("target", "drain", "target-1", "--timeout", "12s")
    wait_until(is_completed, "the write is saved")
    handle.shutdown()
    target_links.set_conditions(Conditions())
    cluster.run_cli("target", "undrain", "target-1")
    cluster.wait_for_health("redundant")
    cluster.hosts[0].restart_process()
    cluster.wait_for_state(cluster.hosts[0], "active")
    assert connect_handle(cluster.hosts[0], disk).pread(len(data), 0) == data
    cluster.run_cli("check")


def test_fail_back_succeeds_on_an_overloaded_link(unstarted_cluster, target_links):
    """K58. The link needs 21 s for the write, and 5 s for the host's window of it."""
    cluster = unstarted_cluster
    settings = ["data_shard_count=1", "host.writeback_window=8M", "idle_fence_timeout=10min"]
    cluster.start_cluster(store_size="1G", settings=[*target_links.settings, *settings])
    host, idle_host = cluster.hosts
    handle = connect_handle(host, cluster.create_disk())

    def get_data_shard():
        return cluster.get_status()["shards"][1]

    stop_second_target(cluster)
    handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    idle_host.pause_process()  # No shard moves while a host has no lease.
    time.sleep(1.5)
    cluster.targets[1].start_process()
    wait_until(lambda: len(get_data_shard()["in_sync"]) == 2, "target-1 is in sync")
    target_links.set_conditions(Conditions(bytes_per_second=MIB * 3 // 2))
    data = b"\x01" * 32 * MIB
    is_completed = write_asynchronously(handle, data, 0)
    assert not is_completed()
    idle_host.resume_process()
    wait_until(lambda: get_data_shard()["primary"] == "target-1", "the shard has moved back")
    assert not is_completed()
    target_links.set_conditions(Conditions())
    wait_until(is_completed, "the write is saved")
    assert handle.pread(len(data), 0) == data
    cluster.run_cli("check")
