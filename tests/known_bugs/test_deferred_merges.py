"""K1270: merges wait for a resync, so deleted snapshots keep their layers."""

from clients import open_disk
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if


@expect_bug("K1270")
def test_degraded_pair_rotates_snapshots(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    disk = cluster.create_disk()
    cluster.targets[1].kill_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    with open_disk(cluster.hosts[0], disk) as handle:
        for index in range(40):
            handle.pwrite(b"data", index * BLOCK_SIZE)
            result = cluster.try_cli("snapshot", "create", f"{disk}@backup")
            report_bug_if("maximum of 32 layers" in result.stderr, result.stderr)
            assert result.returncode == 0, result.stderr
            handle.pwrite(b"next", index * BLOCK_SIZE)
            cluster.run_cli("snapshot", "delete", f"{disk}@backup")
