"""K55: packet loss fences a healthy host."""

import contextlib
import subprocess
import time

import nbd

from clients import connect_handle
from harness import MIB
from known_bug import expect_bug, report_bug_if
from packet_filter import create_packet_filter, make_link_settings
from test_packet_loss import make_burst_loss
from test_repeated_resets import TARGET_NAMES


def check_no_fence(cluster):
    fences = [f"{event['subject']}: {event['detail']}" for event in cluster.list_events("fencing")]
    report_bug_if(fences, f"fenced {fences}")


@contextlib.contextmanager
def write_random_blocks(host, disk):
    command = ["fio", "--name=load", "--ioengine=nbd", f"--uri={host.get_uri(disk)}", "--thread"]
    command += ["--rw=randwrite", "--iodepth=4", "--rate_iops=400", "--time_based", "--runtime=120"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@expect_bug("K55")
def test_bursts_of_packet_loss_fence_nobody(unstarted_cluster):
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
            # After a late heartbeat, the fence comes only after stall_timeout, or later.
            deadline = time.monotonic() + 100
            while time.monotonic() < deadline:
                time.sleep(0.5)
                check_no_fence(cluster)
