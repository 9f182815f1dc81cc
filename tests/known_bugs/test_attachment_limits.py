"""K670 and K672: a client with a token succeeds although the disk does not match its state."""

import pytest

from attachments import attach_disks
from clients import connect_handle, open_disk
from known_bug import expect_bug, report_bug_if


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


@expect_bug("K670", is_deterministic=True)
def test_handover_fails_after_a_shared_disks_plain_source_has_lost_a_write(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    source = connect_handle(host, disk)
    source.pwrite(b"old1", 0)
    new = attach_disks(other_host, "--from", "plain", disk)
    source.pwrite(b"old2", 0)
    host.kill_process()
    if cluster.try_cli("handover", "--host", other_host.name, new).returncode == 0:
        with open_disk(other_host, f"/{new}/{disk}") as destination:
            report_bug_if(destination.pread(4, 0) != b"old2", "the successor lacks a write")
