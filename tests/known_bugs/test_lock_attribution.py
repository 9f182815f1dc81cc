"""A host cannot tell which requests of other connections a lock protects."""

from concurrent.futures import ThreadPoolExecutor, wait

from harness import wait_until
from known_bug import expect_bug, report_bug_if
from library import Disk
from test_locks_over_disks import start_writer
from test_lost_locks import run_orphan_across_restart


@expect_bug("K287")
def test_unlock_does_not_wait_for_an_unrelated_atomic_operation(unstarted_cluster):
    """The unrelated client's atomic operation waits for a paused host that has read its block."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, other_host = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with Disk(host, lock_disk) as holder, Disk(other_host, data_disk) as reader:
        lock = holder.acquire_lock(0, 1)
        with start_writer(cluster, data_disk, "atomic") as writer, ThreadPoolExecutor() as executor:
            reader.read_bytes(0, 1)
            other_host.pause_process()
            try:
                writer.stdin.write(b"\n")
                wait_until(lambda: cluster.get_locks()["waiters"], "the operation waits")
                writer.kill()
                writer.wait()
                release = executor.submit(holder.release_lock, lock)
                is_blocked = bool(wait([release], timeout=3).not_done)
            finally:
                other_host.resume_process()
    report_bug_if(is_blocked, "the unlock waited for the atomic operation on another disk")


@expect_bug("K1121")
def test_orphan_does_not_write_after_the_former_holder_has_closed(unstarted_cluster):
    unstarted_cluster.start_cluster()
    is_replaced = run_orphan_across_restart(
        unstarted_cluster, is_orphan_at_open=True, is_same_disk=False, is_closed=True
    )
    report_bug_if(is_replaced, "the orphan's write has landed")
