"""Commands of the operator that lack a guard, or do harm."""

import subprocess
import time

from clients import connect_handle
from harness import FENCEVOL
from known_bug import expect_bug, report_bug_if


@expect_bug("K56", is_deterministic=False)
def test_disk_info_does_not_get_a_paused_host_fenced(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    host, disk = cluster.hosts[1], cluster.create_disk()
    handle = connect_handle(host, disk)
    handle.pwrite(b"data", 0)
    handle.flush()
    host.pause_process()
    command = [FENCEVOL, "--config", cluster.config_path, "disk", "info", disk]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        time.sleep(5)
        host.resume_process()
        process.kill()
    fences = cluster.list_events("fencing")
    report_bug_if(fences, f"a pause below idle_fence_timeout ended in a fence: {fences}")
