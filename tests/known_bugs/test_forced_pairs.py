"""A forced pair depends on the other pairs."""

import subprocess

from harness import run_command
from known_bug import expect_bug, report_bug_if


@expect_bug("K1175")
def test_forced_pair_opens_its_disks_while_another_pair_is_in_its_cold_start(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    cluster.cut_power(cluster.nodes)
    for node in [*cluster.monitors, cluster.targets[0], *cluster.hosts]:
        node.start_process()
    cluster.run_cli("force", "target-0", "--accept-data-loss")
    try:
        run_command("nbdinfo", "--size", cluster.hosts[0].get_uri("vm"), timeout=5)
    except subprocess.TimeoutExpired:
        report_bug_if(True, "the open of a disk of pair 0 has waited 5 s for pair 1")
