"""A request for an application lock ends in time, whatever the state of the cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import FENCEVOL, MIB, run_command
from library import Disk, LibraryError


def try_lock(host, disk):
    command = [FENCEVOL, "lock", "--try", "--socket", host.socket_path, disk, "--", "true"]
    return run_command(*command, check=False, timeout=60).returncode


def test_try_lock_gives_up_without_an_answer(cluster):
    disk = cluster.create_disk(is_shared=True)
    cluster.hosts[0].pause_process()
    assert try_lock(cluster.hosts[0], disk) == 75


def test_lock_works_while_the_monitors_grant_a_shorter_lease(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=4s", "fence_timeout=5s"])
    disk = cluster.create_disk(is_shared=True)
    cluster.replace_config_text('"4s"', '"50s"')
    cluster.replace_config_text('"5s"', '"55s"\nidle_fence_timeout = "60s"')
    cluster.hosts[0].restart_process()
    assert try_lock(cluster.hosts[0], disk) == 0


def test_timeout_applies_while_a_write_cannot_be_sent(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["fence_timeout=100s", "idle_fence_timeout=100s"])
    host = cluster.hosts[0]
    with Disk(host, cluster.create_disk(is_shared=True)) as disk, ThreadPoolExecutor() as executor:
        host.pause_process()
        try:
            # The write fills the socket after the first request, whose withdrawal is then queued.
            first_request = executor.submit(disk.acquire_lock, 0, 1, timeout_ms=1000)
            write = executor.submit(disk.write_bytes, 0, bytes(8 * MIB))
            with pytest.raises(LibraryError, match="TIMEOUT"):
                first_request.result(30)
            with pytest.raises(LibraryError, match="TIMEOUT"):
                executor.submit(disk.acquire_lock, 0, 1, timeout_ms=100).result(30)
        finally:
            host.resume_process()
        write.result()
        disk.acquire_lock(0, 1, timeout_ms=60000)
