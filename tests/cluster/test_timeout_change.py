"""A rolling restart with other timeouts, as docs/guide/maintenance.md describes it."""

import time

from clients import open_disk, run_qemu_io
from harness import MIB

LONG_TIMEOUTS = 'heartbeat_interval = "3s"\nlease_timeout = "12s"\ntarget_timeout = "9s"\n'


def test_host_with_a_longer_heartbeat_interval_is_not_fenced(cluster):
    disk = cluster.create_disk(is_shared=True)
    cluster.config_path.write_text(LONG_TIMEOUTS + cluster.config_path.read_text())
    cluster.run_cli("config", "check")
    cluster.hosts[0].restart_process()
    with open_disk(cluster.hosts[0], disk) as writer:
        for offset in range(0, 5 * MIB, MIB):
            writer.pwrite(b"data", offset)
            # The reads meet each phase of the host's own interval.
            time.sleep(1.1)
            with open_disk(cluster.hosts[1], disk) as reader:
                assert reader.pread(4, offset) == b"data"
    assert cluster.list_events("fencing") == []


def test_former_lease_timeout_delays_no_fence(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk = cluster.create_disk()
    for lease_timeout in ("10min", "1s"):
        cluster.stop_cluster()
        cluster.reopen_cluster("--set", f"lease_timeout={lease_timeout}")
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
    cluster.hosts[0].kill_process()
    cluster.run_cli("host", "fence", "host-0", "--timeout", "30s")
