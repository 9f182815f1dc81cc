"""A path that delivers only small packets, as after a wrong MTU."""

import nbd

from clients import connect_handle
from harness import wait_until
from packet_filter import create_packet_filter, make_link_settings


def start_write_to_each_shard(handles):
    data = nbd.Buffer.from_bytearray(bytearray(b"\x01" * 4096))
    return {handle: handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA) for handle in handles}


def poll_writes(cookies):
    """Returns whether all have succeeded."""
    for handle, cookie in list(cookies.items()):
        handle.poll(10)
        if handle.aio_command_completed(cookie):
            del cookies[handle]
    return not cookies


def test_target_that_large_packets_do_not_reach_is_replaced(unstarted_cluster):
    """Only one of the two hosts writes."""
    cluster = unstarted_cluster
    with create_packet_filter(mtu=9000) as packet_filter:
        cluster.start_cluster(settings=make_link_settings(["host-0", "host-1"], ["target-1"]))
        handles = [connect_handle(cluster.hosts[0], cluster.create_disk()) for _ in range(6)]
        for handle in handles:
            handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
        with packet_filter.drop_packets(lambda packet: len(packet) > 1500):
            cookies = start_write_to_each_shard(handles)
            wait_until(lambda: poll_writes(cookies), "every write is saved")
        assert "is unreachable for most hosts" in str(cluster.list_events("exclusion"))
        cluster.wait_for_health("redundant")
