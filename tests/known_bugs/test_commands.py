"""Commands of the operator that lack a guard, or do harm."""

import mmap
import re
import shutil
import subprocess
import time

from clients import connect_handle, open_disk
from harness import FENCEVOL, MIB
from known_bug import expect_bug, report_bug_if
from test_transfer_faults import make_traced_command


@expect_bug("K29", is_deterministic=True)
def test_format_refuses_a_node_of_a_cluster_that_is_switched_off(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    cluster.create_disk()
    cluster.cut_power(cluster.nodes)
    shutil.rmtree(cluster.monitors[0].directory / "data")
    result = cluster.try_cli("format", "monitor-0")
    report_bug_if(result.returncode == 0, "it formatted a monitor of a cluster that has served")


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


@expect_bug("K15", is_deterministic=False)
def test_import_notices_a_change_that_is_undone_between_its_reads(unstarted_cluster):
    """The source's first byte is never older than its last one."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    path, log_path = cluster.scratch_directory / "image", cluster.scratch_directory / "strace.log"
    path.write_bytes(b"\1" * 2 * MIB)
    log_path.touch()
    options = ["-P", path, "--trace=pread64", "--inject=pread64:delay_enter=0.3s", "-o", log_path]
    command = [*make_traced_command(cluster, *options), "disk", "import", "--raw", "vm", path]
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Only the first store to each page changes the modification time.
        mapping[0] = mapping[-1] = 1
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None:
                reads = re.findall(r"(\d+), (\d+)\) += ", log_path.read_text())
                if reads[-1:] == [(str(MIB), "0")]:
                    mapping[0] = mapping[-1] = 2
                else:
                    mapping[-1] = mapping[0] = 1
                time.sleep(0.01)
    if process.returncode == 0:
        with open_disk(cluster.hosts[0], "vm") as handle:
            is_torn = handle.pread(1, 0) < handle.pread(1, 2 * MIB - 1)
        report_bug_if(is_torn, "the import succeeded with an image of no instant")
