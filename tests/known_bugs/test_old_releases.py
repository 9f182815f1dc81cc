"""Data of release 0.1.0 lacks what later guards rely on."""

import contextlib

import nbd
import pytest

from clients import open_disk
from harness import MIB
from known_bug import expect_bug, report_bug_if
from packet_filter import create_packet_filter
from store_damage import corrupt_blocks
from test_upgrade import install_fixture

SECOND_PATTERN = 9


@expect_bug("K34", is_deterministic=True)
@pytest.mark.usefixtures("fixed_addresses")
def test_lost_journal_of_release_0_1_0_shows_no_other_disk(unstarted_cluster):
    cluster = unstarted_cluster
    install_fixture(cluster, "0.1.0-trimmed")
    corrupt_blocks(cluster.targets, lambda block: block.startswith(b"FVOLJRNL", 4))
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check", "--repair")
    with open_disk(cluster.hosts[0], "first") as handle:
        for offset in range(0, 8 * MIB, MIB):
            with contextlib.suppress(nbd.Error):
                value = handle.pread(1, offset)[0]
                report_bug_if(value == SECOND_PATTERN, f"offset={offset} shows the second disk")


@expect_bug("K225", is_deterministic=True)
def test_host_that_stays_stopped_after_the_upgrade_blocks_no_import(unstarted_cluster):
    cluster = unstarted_cluster
    path = cluster.scratch_directory / "image"
    path.write_bytes(b"\1" * MIB)
    with create_packet_filter(mtu=65535):
        install_fixture(cluster, "0.1.0-stopped")
        for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
            node.start_process()
        result = cluster.try_cli("disk", "import", "--raw", "new", path)
    report_bug_if("host-1 has stopped" in result.stderr, result.stderr)
