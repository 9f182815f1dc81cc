"""K119: a change of the timeouts, made as docs/operations.md says, has a lasting effect."""

from clients import run_qemu_io
from known_bug import expect_bug, report_bug_if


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
