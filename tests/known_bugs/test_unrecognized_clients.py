"""K30: a client that has lost a write reconnects, and the host takes it for a new one."""

import contextlib

import nbd

from clients import connect_handle
from known_bug import expect_bug, report_bug_if


@expect_bug("K30")
def test_flush_on_another_host_fails_after_a_loss(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    disk = cluster.create_disk()
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(b"data", 0)
    cluster.hosts[0].kill_process()
    cluster.hosts[0].start_process()
    with contextlib.suppress(nbd.Error):
        handle = connect_handle(cluster.hosts[1], disk)
        handle.flush()
        report_bug_if(handle.pread(4, 0) != b"data", "a flush succeeded after a write was lost")
