"""K55: faults of the network fence a healthy host, or block the waiters for its locks."""

import contextlib
import itertools
import random
import subprocess
import time

import nbd
import pytest

from clients import connect_handle
from harness import KIB, MIB
from known_bug import expect_bug, report_bug_if, wait_for_reply
from network import Network
from packet_filter import SERVER_NAMES, create_packet_filter, make_link_settings
from proxy import Conditions

pytestmark = expect_bug("K55", is_deterministic=False)

HOST_NAMES = ["host-0", "host-1", "host-2"]
TARGET_NAMES = ["target-0", "target-1"]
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


def test_packet_loss_fences_nobody(unstarted_cluster):
    cluster = unstarted_cluster
    with create_packet_filter(mtu=1500) as packet_filter, contextlib.ExitStack() as stack:
        cluster.start_cluster(host_count=3, settings=make_link_settings(["host-0"], SERVER_NAMES))
        disk = cluster.create_disk(16 * MIB, is_shared=True)
        for host in cluster.hosts:
            stack.enter_context(write_random_blocks(host, disk))
        deadline = time.monotonic() + 25
        with packet_filter.drop_packets(lambda _: random.random() < 0.6):
            while time.monotonic() < deadline:
                time.sleep(0.5)
                check_no_fence(cluster)


@pytest.fixture
def networks(unstarted_cluster):
    """Starts the cluster. Returns the proxies between the targets and host-0, and the others'."""
    cluster = unstarted_cluster
    networks = [
        Network([(host, target) for host in hosts for target in TARGET_NAMES], cluster.config_path)
        for hosts in (HOST_NAMES[:1], HOST_NAMES[1:])
    ]
    try:
        settings = [setting for network in networks for setting in network.settings]
        settings += ["host.dirty_timeout=1h", f"idle_fence_timeout={IDLE_FENCE_TIMEOUT}s"]
        cluster.start_cluster(host_count=3, settings=settings)
        yield networks
    finally:
        for network in networks:
            network.stop_proxies()


def test_resets_of_all_hosts_do_not_block_a_waiter(unstarted_cluster, networks):
    """host-1 reads host-0's dirty blocks, whose upload takes longer than a connection lasts."""
    cluster = unstarted_cluster
    disk = cluster.create_disk(is_shared=True)
    holder, waiter = (connect_handle(host, disk) for host in cluster.hosts[:2])
    holder.pwrite(b"\x01" * 256 * KIB, 0, nbd.CMD_FLAG_FUA)
    waiter.pread(4 * KIB, MIB - 4 * KIB)
    holder.pwrite(b"\x02" * 256 * KIB, 0)
    networks[0].set_conditions(Conditions(bytes_per_second=64 * KIB))
    cookie = waiter.aio_pread(nbd.Buffer(256 * KIB), 0)
    deadline = time.monotonic() + 3 * IDLE_FENCE_TIMEOUT
    try:
        while not wait_for_reply(waiter, cookie, timeout=0.7):
            report_bug_if(time.monotonic() > deadline, "the read waits as long as the resets last")
            for network, name in itertools.product(networks, TARGET_NAMES):
                network.reset_connections(name)
    except nbd.Error:
        check_no_fence(cluster)
        raise
    check_no_fence(cluster)
