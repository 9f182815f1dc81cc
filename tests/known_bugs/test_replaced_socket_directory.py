"""The markers of lock holders are on the inode of the socket's directory."""

from known_bug import expect_bug, report_bug_if
from library import Disk
from test_lost_locks import try_child_write


@expect_bug("K1647")
def test_child_does_not_write_after_a_restart_in_a_new_directory(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=3s", "fence_timeout=60s"])
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder, Disk(other_host, disk) as next_holder:
        holder.acquire_lock(0, 512)
        directory = host.socket_path.resolve().parent
        host.stop_process()
        old_directory = directory.rename(cluster.scratch_directory / "old")
        directory.mkdir(mode=old_directory.stat().st_mode & 0o777)
        for path in old_directory.iterdir():
            path.rename(directory / path.name)
        host.start_process()
        next_holder.acquire_lock(0, 512, timeout_ms=60000)
        report_bug_if(try_child_write(host, disk), "the former holder's child has written")
