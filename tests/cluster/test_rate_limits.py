"""`disk set --iops-limit` and `--bandwidth-limit`. A slow machine only lengthens the waits."""

import time

import nbd
import pytest

from clients import open_disk, read_range
from harness import KIB, MIB, wait_until
from library import Disk
from test_returned_space import LONG_TIMEOUTS
from test_single_writer import get_disk_info


def get_limits(cluster, disk):
    info = get_disk_info(cluster, disk)
    return info["iops_limit"], info["bandwidth_limit"]


def measure_requests(handle, request_count, size):
    """Returns the seconds for alternating writes and cached reads."""
    start_time = time.monotonic()
    for index in range(request_count // 2):
        data = bytes([index + 1]) * size
        handle.pwrite(data, 0)
        assert read_range(handle, 0, size) == data
    return time.monotonic() - start_time


def start_blocked_write(handle):
    """Under a limit of 64K, the first write leaves a debt of two minutes."""
    handle.pwrite(b"\x01" * 8 * MIB, 0)
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\x02" * 4 * KIB)), 0)


def is_answered(handle, cookie):
    handle.poll(100)
    return handle.aio_command_completed(cookie)


def test_each_limit_is_set_and_removed_by_itself(shared_cluster, disk):
    assert get_limits(shared_cluster, disk) == (None, None)
    shared_cluster.run_cli("disk", "set", disk, "--iops-limit", 500)
    shared_cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "1.5M", "--shared")
    assert get_limits(shared_cluster, disk) == (500, 1536 * KIB)
    assert "1.5 MiB/s" in shared_cluster.run_cli("disk", "info", disk)
    shared_cluster.run_cli("disk", "set", disk, "--iops-limit", 0)
    assert get_limits(shared_cluster, disk) == (None, 1536 * KIB)
    assert get_disk_info(shared_cluster, disk)["policy"] == "shared"
    shared_cluster.run_cli("disk", "delete", disk)
    shared_cluster.run_cli("disk", "create", disk, "--size", "1M")
    assert get_limits(shared_cluster, disk) == (None, None)


def test_invalid_limits_are_refused(shared_cluster, disk):
    for option, message in [
        ("--iops-limit=-1", "--iops-limit"),
        ("--iops-limit=many", "--iops-limit"),
        ("--bandwidth-limit=100", "below the minimum of 64K"),
        ("--bandwidth-limit=-1M", "--bandwidth-limit"),
    ]:
        assert message in shared_cluster.run_failing_cli("disk", "set", disk, option)
    assert get_limits(shared_cluster, disk) == (None, None)
    error = shared_cluster.run_failing_cli("disk", "set", "absent", "--iops-limit", 1)
    assert "does not exist" in error


@pytest.mark.parametrize("option", ["--iops-limit=40", "--bandwidth-limit=2560K"])
def test_limit_applies_to_an_open_disk_and_on_its_next_host(shared_cluster, disk, option):
    """42 requests of 64 KiB take a second, less the burst."""
    with open_disk(shared_cluster.hosts[1], disk) as handle:
        handle.pwrite(b"data", 0)
        shared_cluster.run_cli("disk", "set", disk, option)
        assert measure_requests(handle, 42, 64 * KIB) > 0.9
    with open_disk(shared_cluster.hosts[2], disk) as handle:
        assert measure_requests(handle, 42, 64 * KIB) > 0.9


def test_throttled_disk_delays_no_recall_and_no_other_disk(shared_cluster, shared_disk, disk):
    cluster, (writer_host, reader_host) = shared_cluster, shared_cluster.hosts[1:]
    fence_count = len(cluster.list_events("fencing"))
    cluster.run_cli("disk", "set", shared_disk, "--bandwidth-limit", "64K")
    with open_disk(writer_host, shared_disk) as writer, open_disk(writer_host, disk) as neighbour:
        cookie = start_blocked_write(writer)
        with open_disk(reader_host, shared_disk) as reader:
            assert read_range(reader, 0, 8 * MIB) == b"\x01" * 8 * MIB
        neighbour.pwrite(b"\x03" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        assert not is_answered(writer, cookie)
        cluster.run_cli("disk", "set", shared_disk, "--bandwidth-limit", 0)
        wait_until(lambda: is_answered(writer, cookie), "the write is admitted")
        assert read_range(writer, 0, 4 * KIB) == b"\x02" * 4 * KIB
    assert len(cluster.list_events("fencing")) == fence_count


def test_host_stops_beside_a_throttled_request_and_keeps_the_limit(cluster):
    host, disk = cluster.hosts[1], cluster.create_disk()
    cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "64K")
    writer = nbd.NBD()
    writer.connect_uri(host.get_uri(disk))
    assert not is_answered(writer, start_blocked_write(writer))
    cluster.stop_cluster()
    cluster.reopen_cluster()
    assert get_limits(cluster, disk) == (None, 64 * KIB)
    assert cluster.list_events("fencing") == []
    with open_disk(cluster.hosts[0], disk) as reader:
        assert read_range(reader, 0, 8 * MIB) == b"\x01" * 8 * MIB


# K1014.
def test_debt_outlasts_the_last_connection(shared_cluster, disk):
    host = shared_cluster.hosts[1]
    shared_cluster.run_cli("disk", "set", disk, "--bandwidth-limit", "64K")
    with open_disk(host, disk) as handle:
        handle.pwrite(b"\x01" * 32 * MIB, 0)  # It leaves a debt of eight minutes.
    with open_disk(host, disk) as handle:
        cookie = handle.aio_pread(nbd.Buffer(4 * KIB), 0)
        assert not any(is_answered(handle, cookie) for _ in range(10))
        shared_cluster.run_cli("disk", "set", disk, "--bandwidth-limit", 0)
        wait_until(lambda: is_answered(handle, cookie), "the read is admitted")


# K1014. A host leaves a pair that has been idle for 60 s.
def test_debt_outlasts_the_idle_timeout_of_a_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=3, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]  # Its home is pair 1.
    cluster.run_cli("disk", "create", "vm", "--size", "32M", "--pair", 0)
    cluster.run_cli("disk", "create", "unlimited", "--size", "1M", "--pair", 2)
    cluster.run_cli("disk", "set", "vm", "--bandwidth-limit", "64K")
    with open_disk(host, "unlimited"):
        with open_disk(host, "vm") as handle:
            handle.pwrite(b"\x01" * 32 * MIB, 0)  # It leaves a debt of eight minutes.
        time.sleep(3)  # Pair 0 is idle for longer than pair 2.

    def has_left_pair():
        time.sleep(1)
        return cluster.get_status()["pairs"][2]["hosts"][0]["state"] == "stopped"

    wait_until(has_left_pair, f"{host.name} has left pair 2", timeout=300)
    assert cluster.get_status()["pairs"][0]["hosts"][0]["state"] != "stopped"
    with open_disk(host, "vm") as handle:
        cookie = handle.aio_pread(nbd.Buffer(4 * KIB), 0)
        assert not any(is_answered(handle, cookie) for _ in range(10))
        cluster.run_cli("disk", "set", "vm", "--bandwidth-limit", 0)
        wait_until(lambda: is_answered(handle, cookie), "the read is admitted")


def test_atomic_operations_count_as_writes(shared_cluster):
    """K1645."""
    disk = shared_cluster.create_disk(is_shared=True)
    shared_cluster.run_cli("disk", "set", disk, "--iops-limit", 10)
    with Disk(shared_cluster.hosts[0], disk) as handle:
        start_time = time.monotonic()
        for index in range(6):
            assert handle.compare_and_write(index, b"\0", b"\1")
            assert not handle.assign_bit(64 + index, True)
        assert time.monotonic() - start_time > 0.9
