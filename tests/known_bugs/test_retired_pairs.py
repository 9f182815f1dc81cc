"""K820: monitor disks with a retired view hide the disks of a pair that `force` has reopened."""

from harness import MIB, wait_until
from known_bug import expect_bug, report_bug_if
from test_old_disks import copy_disks, exchange_disks, start_nodes


def restart_with_other_monitor_disks(cluster):
    cluster.cut_power(cluster.nodes)
    exchange_disks(cluster, cluster.monitors)
    start_nodes(cluster.monitors + cluster.targets)


def wait_for_second_pair(cluster):
    """Returns True if its view is confirmed as retired, and False if the logs expose it."""

    def poll_outcome():
        lines = cluster.try_cli("status").stdout.splitlines()
        if any("pair 1:" in line and "the monitors' state is old" in line for line in lines):
            return "exposed"
        is_retired = cluster.try_cli("pair", "retire", 1, "--timeout", "1s").returncode == 0
        return "retired" if is_retired else None

    return wait_until(poll_outcome, "the view of pair 1 is exposed or confirmed") == "retired"


@expect_bug("K820")
def test_retired_view_hides_no_disk_of_a_forced_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    cluster.run_cli("pair", "remove", 1)
    copy_disks(cluster.monitors)
    cluster.run_cli("pair", "retire", 1)

    restart_with_other_monitor_disks(cluster)
    assert not wait_for_second_pair(cluster)
    cluster.run_cli("force", "target-2", "--accept-data-loss")
    start_nodes(cluster.hosts)
    cluster.run_cli("pair", "reopen", 1)
    cluster.run_cli("disk", "create", "new", "--size", MIB, "--pair", 1)

    restart_with_other_monitor_disks(cluster)
    report_bug_if(wait_for_second_pair(cluster), "pair 1 is retired, although it has a disk")
