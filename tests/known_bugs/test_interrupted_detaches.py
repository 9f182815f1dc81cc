"""K1451: an interrupted detach of a shared disk cannot be repeated with its effect."""

import nbd

from attachments import attach_disks, get_states, run_on_host, run_refused
from clients import connect_handle
from harness import FENCEVOL, run_command, wait_until
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS


@expect_bug("K1451")
def test_detach_of_a_shared_disk_can_be_repeated_after_a_crash(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*LONG_TIMEOUTS, "host.dirty_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    token = attach_disks(host, disk)
    handle = connect_handle(host, f"/{token}/{disk}")
    handle.pwrite(b"\1" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(b"\2" * BLOCK_SIZE, 0)  # The detach waits for its commit, before the header's.
    for target in cluster.targets:
        target.pause_process()
    try:
        run_refused(host, "detach", "--saved", "--timeout", "1s", token, disk)
        wait_until(lambda: get_states(host, token) == {disk: "stale"}, "the detach has begun")
        host.kill_process()
    finally:
        for target in cluster.targets:
            target.resume_process()
    host.start_process()
    run_on_host(host, "detach", "--saved", token, disk)
    command = [FENCEVOL, "attach", "--socket", host.socket_path, "--after", token, disk]
    report_bug_if(run_command(*command, check=False).returncode, "the restore is refused")
