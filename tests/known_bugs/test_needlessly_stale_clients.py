"""Clients become stale, or lose their disk, although they have lost no write."""

import signal
import time

import nbd

from attachments import attach_disks, attach_export, get_states, get_token
from clients import connect_handle
from harness import FENCEVOL, run_command, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS, repeat_on_new_clusters, start_command


@expect_bug("K949")
def test_reader_of_a_crashed_host_resumes_after_a_move(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, settings=["target_timeout=60s"])
    host = cluster.hosts[1]
    cluster.run_cli("disk", "create", "base", "--size", "1M", "--pair", 0)
    token = attach_disks(host, "--read-only", "base")
    host.kill_process()
    cluster.run_cli("disk", "move", "base", "--pair", 1)
    host.start_process()
    try:
        connect_handle(host, f"/{token}/base").shutdown()
    except nbd.Error:
        report_bug_if(get_states(host, token) == {"base": "stale"}, "the attachment is stale")
        raise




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
