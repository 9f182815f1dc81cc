"""K55: faults of the network fence a healthy host, or block the waiters for its locks."""

import collections
import contextlib
import itertools
import subprocess
import time

import nbd
import pytest

from clients import connect_handle
from harness import KIB, MIB
from known_bug import expect_bug, report_bug_if, start_saved_write, wait_for_reply
from packet_filter import create_packet_filter, make_link_settings
from test_repeated_resets import SLOW_LINK, TARGET_NAMES, create_networks, reset_until_answered

IDLE_FENCE_TIMEOUT = 4


def check_no_fence(cluster):
    fences = [f"{event['subject']}: {event['detail']}" for event in cluster.list_events("fencing")]
    report_bug_if(fences, f"fenced {fences}")


@contextlib.contextmanager
def write_random_blocks(host, disk):
    command = ["fio", "--name=load", "--ioengine=nbd", f"--uri={host.get_uri(disk)}", "--thread"]
    command += ["--rw=randwrite", "--iodepth=4", "--rate_iops=400", "--time_based", "--runtime=60"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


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


@expect_bug("K55", is_deterministic=True)
def test_packet_loss_fences_nobody(unstarted_cluster):
    """host-0 keeps its lease, and loses 60% of the data segments that it sends to the targets."""
    cluster = unstarted_cluster
    with create_packet_filter(mtu=1500) as packet_filter, contextlib.ExitStack() as stack:
        cluster.start_cluster(host_count=3, settings=make_link_settings(["host-0"], TARGET_NAMES))
        disk = cluster.create_disk(16 * MIB, is_shared=True)
        holder = connect_handle(cluster.hosts[0], disk)
        holder.pwrite(b"\x01" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        with packet_filter.drop_packets(make_burst_loss(lost_count=12, period=20)):
            for host in cluster.hosts:
                stack.enter_context(write_random_blocks(host, disk))
            deadline = time.monotonic() + 25
            while time.monotonic() < deadline:
                time.sleep(0.5)
                check_no_fence(cluster)


@pytest.fixture
def networks(unstarted_cluster):
    yield from create_networks(unstarted_cluster, [f"idle_fence_timeout={IDLE_FENCE_TIMEOUT}s"])


@expect_bug("K55", is_deterministic=False)
def test_resets_of_all_hosts_do_not_block_a_waiter(unstarted_cluster, networks):
    """host-1 writes a block of host-0's read, whose reply takes longer than a connection lasts."""
    cluster = unstarted_cluster
    disk = cluster.create_disk(is_shared=True)
    holder, waiter = (connect_handle(host, disk) for host in cluster.hosts[:2])
    waiter.pwrite(b"\x01" * 512 * KIB, 0, nbd.CMD_FLAG_FUA)
    holder.pread(4 * KIB, 0)
    networks[0].set_conditions(SLOW_LINK)
    wait_for_reply(holder, holder.aio_pread(nbd.Buffer(512 * KIB), 0), timeout=1)
    cookie = start_saved_write(waiter, 4 * KIB)
    try:
        is_answered = reset_until_answered(networks, waiter, cookie, 3 * IDLE_FENCE_TIMEOUT)
    except nbd.Error:
        check_no_fence(cluster)
        raise
    report_bug_if(not is_answered, "the write waits as long as the resets last")
    check_no_fence(cluster)
