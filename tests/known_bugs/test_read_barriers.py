"""A read barrier needs a commit, which waits below min_copies."""

import nbd

from clients import connect_handle, run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if, wait_for_reply
from store_files import stop_second_target

TRACKED_READ_COUNT = 16


@expect_bug("K602")
def test_client_that_has_not_written_reads_below_min_copies(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["min_copies=2"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 1M")
    handle = connect_handle(host, disk)
    for index in range(TRACKED_READ_COUNT):
        handle.pread(BLOCK_SIZE, 2 * index * BLOCK_SIZE)
    stop_second_target(cluster)
    cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 2 * TRACKED_READ_COUNT * BLOCK_SIZE)
    is_answered = wait_for_reply(handle, cookie, timeout=2)
    cluster.targets[1].start_process()
    assert is_answered or wait_for_reply(handle, cookie, timeout=100)
    report_bug_if(not is_answered, "the read waited for the second target")
