"""Clients become stale, or lose their disk, although they have lost no write."""

import nbd

from attachments import attach_export, get_states, get_token
from clients import connect_handle
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS


@expect_bug("K1242")
def test_writer_of_a_shared_disk_reconnects_after_a_broken_connection(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    handle = connect_handle(host, export)
    handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    del handle  # Closes the socket without NBD_CMD_DISC.
    try:
        connect_handle(host, export).shutdown()
    except nbd.Error:
        report_bug_if(get_states(host, get_token(export)) == {disk: "stale"}, "it is stale")
        raise
