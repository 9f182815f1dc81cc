"""A slow link between the targets delays writes, or keeps a shard where it is."""

import itertools
import time

import nbd
import pytest

from clients import connect_handle, run_qemu_io
from harness import MIB, wait_until
from known_bug import expect_bug, report_bug_if, start_saved_write, wait_for_reply
from network import Network
from proxy import Conditions
from store_files import stop_second_target

SLOW_LINK = Conditions(bytes_per_second=MIB)


@pytest.fixture
def network(unstarted_cluster):
    """Proxies for the links between the targets."""
    links = list(itertools.permutations(["target-0", "target-1"]))
    network = Network(links, unstarted_cluster.config_path)
    yield network
    network.stop_proxies()


@expect_bug("K58", is_deterministic=False)
def test_drain_succeeds_on_an_overloaded_link(unstarted_cluster, network):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*network.settings, "data_shard_count=1"])
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    network.set_conditions(Conditions(bytes_per_second=MIB // 2))
    wait_for_reply(handle, start_saved_write(handle, 0, 16 * MIB), timeout=1)
    result = cluster.try_cli("target", "drain", "target-1", "--timeout", "5s")
    report_bug_if(result.returncode, result.stderr)


@expect_bug("K58", is_deterministic=False)
def test_resync_that_cannot_follow_slows_no_write(unstarted_cluster, network):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*network.settings, "data_shard_count=1"])
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    stop_second_target(cluster)
    handle.pwrite(b"\x01" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
    network.set_conditions(SLOW_LINK)
    cluster.targets[1].start_process()
    joiner = cluster.targets[1]
    wait_until(lambda: cluster.get_node_status(joiner)["resync_copied_bytes"] > MIB, "it copies")
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        is_answered = wait_for_reply(handle, start_saved_write(handle, 0, MIB), timeout=0.8)
        report_bug_if(not is_answered, "a saved write waits for a target that is not in sync")
        time.sleep(0.3)


@expect_bug("K170", is_deterministic=False)
def test_new_blocks_are_written_while_each_target_has_a_sole_copy(unstarted_cluster, network):
    """target-0 has caught up with every shard but that of the first disk when its peer dies."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*network.settings, "data_shard_count=2"])
    host, (joiner, source) = cluster.hosts[0], cluster.targets
    handles = [connect_handle(host, cluster.create_disk()) for _ in range(3)]
    for handle in handles:
        handle.zero(32 * MIB, 0, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FUA)
    disk = cluster.create_disk()
    joiner.stop_process()
    cluster.wait_for_exclusion(joiner)
    run_qemu_io(host, disk, "write -P 1 0 16M")
    network.set_conditions(SLOW_LINK)
    joiner.start_process()

    def count_in_sync_shards():
        return sum(joiner.name in shard["in_sync"] for shard in cluster.get_status()["shards"])

    wait_until(lambda: count_in_sync_shards() == 2, "target-0 lacks only one shard")
    time.sleep(2)
    source.kill_process()
    small_writes = [(handle, start_saved_write(handle)) for handle in handles]
    handle = next(handle for handle, cookie in small_writes if wait_for_reply(handle, cookie, 2))
    is_answered = wait_for_reply(handle, start_saved_write(handle, 0, 8 * MIB), timeout=3)
    report_bug_if(not is_answered, "a write to a shard that is served waits, in an empty store")


@expect_bug("K59", is_deterministic=False)
def test_slow_link_does_not_delay_saved_writes_for_good(unstarted_cluster, network):
    """A disk with this delay is excluded after 14 s."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=network.settings)
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    network.set_conditions(Conditions(delay=0.2))
    deadline = time.monotonic() + 18
    while time.monotonic() < deadline:
        handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    is_answered = wait_for_reply(handle, start_saved_write(handle), timeout=0.2)
    report_bug_if(not is_answered, "each saved write still waits for the link")
