"""K55: packet loss fences a healthy host."""

import collections
import contextlib
import itertools
import subprocess
import time

import nbd

from clients import connect_handle
from harness import MIB
from known_bug import expect_bug, report_bug_if
from packet_filter import create_packet_filter, make_link_settings
from test_repeated_resets import TARGET_NAMES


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


@expect_bug("K55")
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
