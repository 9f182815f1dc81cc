"""Changes of the timeouts, made as docs/operations.md says."""

import time

import nbd

from clients import open_disk, run_qemu_io
from harness import MIB
from known_bug import expect_bug, report_bug_if

LONG_TIMEOUTS = 'heartbeat_interval = "3s"\nlease_timeout = "12s"\ntarget_timeout = "9s"\n'


@expect_bug("K115", is_deterministic=False)
def test_rolling_change_of_the_heartbeat_interval_fences_nobody(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk(is_shared=True)
    cluster.config_path.write_text(LONG_TIMEOUTS + cluster.config_path.read_text())
    cluster.run_cli("config", "check")
    cluster.hosts[0].restart_process()
    try:
        with open_disk(cluster.hosts[0], disk) as writer:
            for offset in range(0, 5 * MIB, MIB):
                writer.pwrite(b"data", offset)
                time.sleep(1.1)
                with open_disk(cluster.hosts[1], disk) as reader:
                    reader.pread(4, offset)
    except nbd.Error:
        assert cluster.list_events("fencing")
    fences = cluster.list_events("fencing")
    report_bug_if(fences, f"a healthy host was fenced: {fences}")


@expect_bug("K119", is_deterministic=True)
def test_former_lease_timeout_delays_no_fence(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    for lease_timeout in ("10min", "1s", "1s"):
        cluster.stop_cluster()
        cluster.reopen_cluster("--set", f"lease_timeout={lease_timeout}")
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
    cluster.hosts[0].kill_process()
    result = cluster.try_cli("host", "fence", "host-0", "--timeout", "10s")
    report_bug_if(result.returncode != 0, f"with lease_timeout=1s: {result.stderr}")
