"""K225: a host that release 0.1.0 stopped reserves a disk that it has never opened."""

import json

import pytest

from known_bug import expect_bug, report_bug_if
from store_damage import corrupt_blocks, match_header
from test_upgrade import install_fixture


@expect_bug("K225")
@pytest.mark.usefixtures("fixed_addresses")
def test_host_that_stays_stopped_after_the_upgrade_reserves_no_rebuilt_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-stopped")
    for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
        node.start_process()
    cluster.run_cli("disk", "create", "new", "--size", "2M")
    disk_id = json.loads(cluster.run_cli("disk", "info", "new", "--json"))["id"]
    cluster.hosts[0].stop_process()
    corrupt_blocks(cluster.targets, match_header(disk_id))
    for node in cluster.targets:
        node.restart_process()
    cluster.hosts[0].start_process()
    cluster.run_cli("check", "--repair")
    result = cluster.try_cli("disk", "delete", "new")
    report_bug_if("host-1 has stopped" in result.stderr, "the stopped host reserves the disk")
    assert result.returncode == 0, result.stderr
