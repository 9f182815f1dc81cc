"""A runtime directory whose files are overwritten in place with their own older content."""

import nbd

from attachments import attach_export
from clients import connect_handle, open_disk
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if


@expect_bug("K680")
def test_attachment_is_stale_after_an_older_crash_log_is_restored(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    handle = connect_handle(host, export)
    handle.pwrite(b"\1" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    directory = cluster.get_runtime_directory(host)
    old_files = {path: path.read_bytes() for path in directory.glob("crash-log.*")}
    handle.pwrite(b"\2" * BLOCK_SIZE, 0)
    host.kill_process()
    for path, content in old_files.items():
        path.write_bytes(content)
    host.start_process()
    try:
        with open_disk(host, export) as resumed_handle:
            data = resumed_handle.pread(BLOCK_SIZE, 0)
    except nbd.Error:
        return
    report_bug_if(data != b"\2" * BLOCK_SIZE, "the attachment has resumed without its write")
