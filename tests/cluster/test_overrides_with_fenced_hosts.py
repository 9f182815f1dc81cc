"""The outcome of `force` while a host is `fenced` that was not active when it was fenced."""

import time

import nbd
import pytest

from clients import connect_handle
from test_old_disks import NEW_PATTERN, OLD_PATTERN, copy_disks, exchange_disks, save_pattern
from test_old_monitors import wait_for_detail

# The primaries append the fence records at their next tick, and no command shows that.
FENCE_RECORD_DELAY = 1


def start_and_force_first_target(cluster, waiting_reason):
    cluster.targets[0].start_process()
    wait_for_detail(cluster, waiting_reason)
    return cluster.run_cli("force", "target-0", "--accept-data-loss")


def assert_override_is_lossless(cluster, disk):
    handle = connect_handle(cluster.hosts[0], disk)
    time.sleep(FENCE_RECORD_DELAY)
    handle.pwrite(bytes([NEW_PATTERN]) * 4096, 0, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.targets)
    assert "the clients continue" in start_and_force_first_target(cluster, "to compare logs")
    assert handle.pread(1, 0) == bytes([NEW_PATTERN])


@pytest.mark.parametrize("options", [[], ["--hold"]], ids=["fence", "hold"])
def test_host_that_was_fenced_after_its_stop_causes_no_rollback(cluster, options):
    stopped_host, disk = cluster.hosts[1], cluster.create_disk()
    save_pattern(stopped_host, disk, OLD_PATTERN)
    stopped_host.stop_process()
    cluster.run_cli("host", "fence", stopped_host.name, *options)
    assert_override_is_lossless(cluster, disk)


def test_held_host_that_has_never_joined_causes_no_rollback(cluster):
    address = cluster.make_unused_address(cluster.hosts[1])
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[hosts]]\nname = "host-2"\naddress = "{address}"\n')
    cluster.run_cli("host", "fence", "host-2", "--hold")
    assert_override_is_lossless(cluster, cluster.create_disk())


def test_log_without_the_writes_of_a_fenced_host_causes_a_rollback(cluster):
    stopped_host, disk = cluster.hosts[1], cluster.create_disk()
    save_pattern(stopped_host, disk, OLD_PATTERN)
    copy_disks(cluster.targets[:1])
    save_pattern(stopped_host, disk, NEW_PATTERN)
    stopped_host.stop_process()
    cluster.run_cli("host", "fence", stopped_host.name)
    time.sleep(FENCE_RECORD_DELAY)
    cluster.cut_power(cluster.targets[1:])
    exchange_disks(cluster, cluster.targets[:1])
    assert "saved writes may be lost" in start_and_force_first_target(cluster, "disk is stale")
