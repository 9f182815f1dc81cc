"""Clients become stale, or lose their disk, although they have lost no write."""

import shutil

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


@expect_bug("K1236")
def test_idle_attachment_resumes_after_a_crash_with_a_suspended_log(unstarted_cluster):
    """A directory takes the name of the log's first chunk, so the other disk's write has no log."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*LONG_TIMEOUTS, "host.dirty_timeout=1h"])
    host = cluster.hosts[0]
    chunk_path = cluster.get_runtime_directory(host) / "crash-log.0"
    host.stop_process()
    chunk_path.unlink(missing_ok=True)
    (chunk_path / "entry").mkdir(parents=True)
    host.start_process()
    exports = [attach_export(host, cluster.create_disk()) for _ in range(2)]
    idle_handle, writer = (connect_handle(host, export) for export in exports)
    idle_handle.pwrite(bytes(BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    writer.pwrite(b"\1" * BLOCK_SIZE, 0)
    host.kill_process()
    shutil.rmtree(chunk_path)
    host.start_process()
    try:
        connect_handle(host, exports[0]).shutdown()
    except nbd.Error:
        states = get_states(host, get_token(exports[0]))
        report_bug_if("stale" in states.values(), "the attachment with only saved writes is stale")
        raise
