"""The exit status of `force` tells whether its override is ever committed (I23)."""

import contextlib
import signal
import time

import pytest

from harness import DEFAULT_TIMEOUT, wait_until
from test_disk_commands import start_cli
from test_force import exclude_target
from test_old_disks import NEW_PATTERN, OLD_PATTERN, save_pattern, verify_pattern
from test_unproven_views import wait_for_reports

DISK_NAME = "disk"


def start_with_outdated_target(cluster):
    """Leaves only target-1 running, which is not in sync. Returns the followers."""
    cluster.start_cluster(host_count=1)
    current_target, old_target = cluster.targets
    cluster.run_cli("disk", "create", DISK_NAME, "--size", "1M")
    save_pattern(cluster.hosts[0], DISK_NAME, OLD_PATTERN)
    exclude_target(cluster, old_target)
    save_pattern(cluster.hosts[0], DISK_NAME, NEW_PATTERN)
    current_target.kill_process()
    old_target.start_process()
    cluster.wait_for_state(current_target, "down")

    def find_followers():
        status = cluster.get_status()
        report = cluster.get_node_status(old_target)
        has_reports = report["state"] != "down" and len(report["shards"]) == len(status["shards"])
        names = [entry["name"] for entry in status["monitors"] if entry["state"] == "follower"]
        return has_reports and len(names) == 2 and names

    names = wait_until(find_followers, "target-1 reports its logs")
    return [monitor for monitor in cluster.monitors if monitor.name in names]


@contextlib.contextmanager
def start_pending_force(cluster):
    """Yields a `force` of target-1, and the followers that were paused after its election."""
    start_with_outdated_target(cluster)
    first_term = max(entry["term"] for entry in cluster.get_status()["monitors"])

    def has_started_election():
        # The command's next request follows 100 ms after the one that starts the election.
        process.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        process.send_signal(signal.SIGSTOP)
        return any(entry["term"] > first_term for entry in cluster.get_status()["monitors"])

    def find_paused_monitors():
        status = cluster.get_status()
        names = [entry["name"] for entry in status["monitors"] if entry["state"] != "leader"]
        nodes = [monitor for monitor in cluster.monitors if monitor.name in names]
        return status["quorum"] and len(nodes) == 2 and nodes

    with start_cli(cluster, "force", "target-1", "--accept-data-loss") as process:
        try:
            wait_until(has_started_election, "the command has started an election")
            paused_monitors = wait_until(find_paused_monitors, "the election has ended")
            for monitor in paused_monitors:
                monitor.pause_process()
            process.send_signal(signal.SIGCONT)
            wait_until(lambda: not cluster.get_status()["quorum"], "the leader has resigned")
            yield process, paused_monitors
        finally:
            process.kill()


def recover_current_target(cluster, paused_monitors):
    for monitor in paused_monitors:
        monitor.resume_process()
    cluster.targets[0].start_process()
    cluster.wait_for_health("redundant")


def test_interrupted_force_reports_the_outcome_of_its_proposal(unstarted_cluster):
    with start_pending_force(unstarted_cluster) as (process, paused_monitors):
        process.send_signal(signal.SIGINT)
        recover_current_target(unstarted_cluster, paused_monitors)
        exit_status = process.wait(DEFAULT_TIMEOUT)
    assert exit_status >= 0
    assert (exit_status == 0) == bool(unstarted_cluster.list_events("override"))


@pytest.mark.parametrize("target_index, pattern", [(0, NEW_PATTERN), (1, OLD_PATTERN)])
def test_override_of_a_killed_force_discards_nothing(unstarted_cluster, target_index, pattern):
    """K456."""
    cluster = unstarted_cluster
    with start_pending_force(cluster) as (process, paused_monitors):
        # The command prints this once its request has reached the leader.
        assert "waiting until the monitors commit" in process.stderr.readline()
        process.kill()
    # Every majority now includes the former leader, which has the proposal.
    paused_monitors[0].resume_process()
    wait_until(lambda: cluster.list_events("override"), "the override is committed")
    paused_monitors[1].resume_process()
    cluster.targets[0].start_process()
    wait_for_reports(cluster, cluster.targets)
    assert "has not confirmed its override" in cluster.run_failing_cli("wait", "--timeout", "3s")

    cluster.run_cli("force", cluster.targets[target_index].name, "--accept-data-loss")
    cluster.wait_for_health("redundant")
    verify_pattern(cluster, DISK_NAME, pattern)


def test_failed_force_has_no_later_effect(unstarted_cluster):
    cluster = unstarted_cluster
    followers = start_with_outdated_target(cluster)
    for monitor in followers:
        monitor.pause_process()
    # The leader keeps its quorum for 400 ms.
    result = cluster.try_cli("force", "target-1", "--accept-data-loss")
    assert result.returncode != 0
    recover_current_target(cluster, followers)
    assert not cluster.list_events("override")
