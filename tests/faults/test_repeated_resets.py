"""All hosts' connections to the targets are reset again and again, and host-0 has a slow link."""

import itertools
import time

import nbd
import pytest

from clients import connect_handle
from harness import DEFAULT_TIMEOUT, KIB, MIB
from network import Network
from proxy import Conditions

HOST_NAMES = ["host-0", "host-1", "host-2"]
TARGET_NAMES = ["target-0", "target-1"]
RESET_INTERVAL = 0.7
SLOW_LINK = Conditions(bytes_per_second=64 * KIB, max_chunk_size=4 * KIB)


def create_networks(cluster, timeout_settings):
    """Starts the cluster. Yields the proxies between the targets and host-0, and the others'."""
    networks = [
        Network([(host, target) for host in hosts for target in TARGET_NAMES], cluster.config_path)
        for hosts in (HOST_NAMES[:1], HOST_NAMES[1:])
    ]
    try:
        settings = [setting for network in networks for setting in network.settings]
        settings += ["host.dirty_timeout=1h", *timeout_settings]
        cluster.start_cluster(host_count=3, settings=settings)
        yield networks
    finally:
        for network in networks:
            network.stop_proxies()


@pytest.fixture
def networks(unstarted_cluster):
    # On a busy machine a handshake can outlast several sessions, which counts as a cut.
    yield from create_networks(unstarted_cluster, ["fence_timeout=60s", "idle_fence_timeout=120s"])


def reset_until_answered(networks, handle, cookie, timeout):
    """Returns False if the request is pending after `timeout`. Raises nbd.Error if it failed."""
    deadline = time.monotonic() + timeout
    reset_time = time.monotonic()
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        if time.monotonic() > reset_time + RESET_INTERVAL:
            for network, name in itertools.product(networks, TARGET_NAMES):
                network.reset_connections(name)
            reset_time = time.monotonic()
        handle.poll(10)
    return True


def test_resets_do_not_block_a_write_back(unstarted_cluster, networks):
    """host-1 reads host-0's dirty blocks, whose upload takes longer than a connection lasts."""
    cluster = unstarted_cluster
    disk = cluster.create_disk(is_shared=True)
    holder, waiter = (connect_handle(host, disk) for host in cluster.hosts[:2])
    holder.pwrite(b"\x01" * 256 * KIB, 0, nbd.CMD_FLAG_FUA)
    waiter.pread(4 * KIB, MIB - 4 * KIB)
    holder.pwrite(b"\x02" * 256 * KIB, 0)
    networks[0].set_conditions(SLOW_LINK)
    output = nbd.Buffer(256 * KIB)
    assert reset_until_answered(networks, waiter, waiter.aio_pread(output, 0), DEFAULT_TIMEOUT)
    assert output.to_bytearray() == b"\x02" * 256 * KIB
    assert not cluster.list_events("fencing")


def test_resets_of_all_hosts_do_not_block_a_waiter(unstarted_cluster, networks):
    """host-1 writes a block of host-0's read, whose reply takes longer than a connection lasts."""
    cluster = unstarted_cluster
    disk = cluster.create_disk(is_shared=True)
    holder, waiter = (connect_handle(host, disk) for host in cluster.hosts[:2])
    waiter.pwrite(b"\x01" * 512 * KIB, 0, nbd.CMD_FLAG_FUA)
    holder.pread(4 * KIB, 0)
    networks[0].set_conditions(SLOW_LINK)
    output = nbd.Buffer(512 * KIB)
    read_cookie = holder.aio_pread(output, 0)
    holder.poll(1000)
    data = nbd.Buffer.from_bytearray(bytearray(b"\x01" * 4 * KIB))
    write_cookie = waiter.aio_pwrite(data, 4 * KIB, flags=nbd.CMD_FLAG_FUA)
    assert reset_until_answered(networks, waiter, write_cookie, DEFAULT_TIMEOUT)
    assert reset_until_answered(networks, holder, read_cookie, DEFAULT_TIMEOUT)
    assert output.to_bytearray() == b"\x01" * 512 * KIB
    assert not cluster.list_events("fencing")
