"""The outage of one pair reaches the others, or no report shows it."""

import subprocess
import time

import nbd
import pytest

from attachments import attach_disks
from clients import connect_handle
from harness import run_command, wait_until
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if, start_saved_write
from network import Network
from slow_clusters import (
    COMMIT_DELAY_MS,
    LONG_TIMEOUTS,
    MAX_ATTEMPT_COUNT,
    is_timed_out,
    repeat_on_new_clusters,
    set_pair_faults,
    start_with_shim,
)
from test_pairs import get_targets
from test_move_waits import start_move


def kill_second_pair(cluster):
    for target in get_targets(cluster, 1):
        target.kill_process()


@expect_bug("K969")
def test_moved_disk_opens_while_its_former_pair_is_down(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=["target_timeout=60s"])
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    cluster.run_cli("disk", "move", "vm", "--pair", 0)
    host.stop_process()
    kill_second_pair(cluster)
    host.start_process()
    handle = nbd.NBD()  # This process is older than the host's.
    handle.aio_connect_uri(host.get_uri("vm"))
    is_open = is_true_within(lambda: handle.poll(10) and handle.aio_is_ready(), timeout=4)
    report_bug_if(not is_open, "the open waits for pair 1")


@expect_bug("K969")
def test_export_list_is_answered_while_a_pair_is_down(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    kill_second_pair(cluster)
    try:
        run_command("nbdinfo", "--list", cluster.hosts[0].get_uri(""), check=False, timeout=4)
    except subprocess.TimeoutExpired:
        report_bug_if(True, "the list has neither a reply nor an error")


@expect_bug("K969")
def test_disk_is_created_while_a_new_pair_has_not_started(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    tables = "".join(
        f'[[targets]]\nname = "target-{2 + index}"\n'
        f'address = "{cluster.make_unused_address(target)}"\n'
        for index, target in enumerate(cluster.targets)
    )
    cluster.config_path.write_text(cluster.config_path.read_text() + tables)
    cluster.run_cli("format", "target-2", "target-3")
    cluster.run_cli("config", "apply")
    options = ["--size", "1M", "--pair", 0]
    for index in range(MAX_ATTEMPT_COUNT):
        time.sleep(1)  # The host learns of the new pair by a heartbeat.
        is_blocked = is_timed_out(cluster, "disk", "create", f"vm-{index}", *options)
        report_bug_if(is_blocked, "the creation waits for pair 1")


@expect_bug("K969")
def test_outage_during_the_commit_of_a_move_does_not_block_the_token():
    def run_attempt(cluster):
        shim = start_with_shim(cluster, host_count=1, pair_count=2)
        host = cluster.hosts[0]
        cluster.run_cli("disk", "create", "moving", "other", "--size", "1M", "--pair", 0)
        token = attach_disks(host, "moving", "other")
        set_pair_faults(shim, 0, disk_delay_ms=COMMIT_DELAY_MS)
        with start_move(cluster, host, "moving", "move.commit_started"):
            kill_second_pair(cluster)
            set_pair_faults(shim, 0)
            is_blocked = is_timed_out(cluster, "detach", "--host", host.name, token, "other")
        report_bug_if(is_blocked, "the detach of a disk in pair 0 waits for pair 1")

    repeat_on_new_clusters(run_attempt)


@pytest.fixture
def second_pair_links(unstarted_cluster):
    """Proxies for the links from host-0, whose home is pair 0, to the targets of pair 1."""
    links = [("host-0", "target-2"), ("host-0", "target-3")]
    network = Network(links, unstarted_cluster.config_path)
    yield network
    network.stop_proxies()


@expect_bug("K1011")
def test_wait_fails_while_a_host_cannot_reach_a_pair(unstarted_cluster, second_pair_links):
    cluster = unstarted_cluster
    settings = [*LONG_TIMEOUTS, "host-0:target_timeout=700ms", *second_pair_links.settings]
    cluster.start_cluster(host_count=1, pair_count=2, settings=settings)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    handle = connect_handle(cluster.hosts[0], "vm")
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    second_pair_links.cut_links(["host-0"], ["target-2", "target-3"])
    second_pair_links.reset_connections("host-0")
    start_saved_write(handle)
    wait_until(
        lambda: "cannot reach" in str(cluster.get_status()["health_details"]),
        "status reports the cut",
    )
    result = cluster.try_cli("wait", "--timeout", "30s")
    report_bug_if(result.returncode == 0, "`wait` succeeds while the write hangs")
