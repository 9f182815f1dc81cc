"""host-0 keeps its lease, and loses real packets on its way to the targets."""

import collections
import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from clients import connect_handle
from harness import DEFAULT_TIMEOUT, KIB, MIB
from packet_filter import create_packet_filter, make_link_settings
from test_repeated_resets import TARGET_NAMES

DATA = b"\x01" * 4 * KIB


def make_burst_loss(lost_count, period):
    """Drops the first `lost_count` of every `period` data segments of each TCP connection.

    Handshakes and acknowledgments pass, so the link differs from a cut one.
    """
    segment_counts = collections.defaultdict(itertools.count)

    def is_dropped(packet):
        segment = packet[4 * (packet[0] & 0xF):]
        ports, header_size = segment[:4], 4 * (segment[12] >> 4)
        return len(segment) > header_size and next(segment_counts[ports]) % period < lost_count

    return is_dropped


@contextlib.contextmanager
def start_filtered_cluster(cluster, settings):
    """Yields the filter, and handles of host-0 and host-1. host-0 has saved DATA."""
    with create_packet_filter(mtu=1500) as packet_filter:
        cluster.start_cluster(settings=[*make_link_settings(["host-0"], TARGET_NAMES), *settings])
        disk = cluster.create_disk(16 * MIB, is_shared=True)
        holder, waiter = (connect_handle(host, disk) for host in cluster.hosts)
        holder.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
        yield packet_filter, holder, waiter


def test_packet_loss_fences_nobody(unstarted_cluster):
    """The link has recovered from one burst, so a longer one is no cut."""
    cluster = unstarted_cluster
    with (
        start_filtered_cluster(cluster, ["stall_timeout=80s"]) as (packet_filter, holder, waiter),
        ThreadPoolExecutor() as executor,
    ):
        with packet_filter.drop_packets(lambda _: True):
            time.sleep(2)
        holder.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
        with packet_filter.drop_packets(make_burst_loss(lost_count=12, period=20)):
            read = executor.submit(waiter.pread, len(DATA), 0)
            time.sleep(5)
        assert read.result(DEFAULT_TIMEOUT) == DATA
        assert cluster.list_events("fencing") == []


@pytest.mark.parametrize("has_recovered", [False, True])
def test_loss_that_lets_no_message_through_does_not_block_a_waiter(
    unstarted_cluster, has_recovered
):
    cluster = unstarted_cluster
    with start_filtered_cluster(cluster, ["stall_timeout=4s"]) as (packet_filter, holder, waiter):
        if has_recovered:
            with packet_filter.drop_packets(lambda _: True):
                time.sleep(2)
            holder.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
        with packet_filter.drop_packets(make_burst_loss(lost_count=1000, period=1000)):
            assert waiter.pread(len(DATA), 0) == DATA
        assert [event["subject"] for event in cluster.list_events("fencing")] == ["host-0"]
