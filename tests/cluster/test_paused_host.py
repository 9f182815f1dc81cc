"""Commands and requests that need none of its data do not get a paused host fenced."""

import contextlib
import subprocess
import time

from clients import open_disk
from harness import FENCEVOL, MIB

PAUSE_DURATION = 4  # Well above fence_timeout.


def test_commands_do_not_get_a_paused_host_fenced(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=10min"])
    host, disk = cluster.hosts[1], cluster.create_disk()
    commands = [["disk", "info", disk], ["disk", "list"], ["check"]]
    with open_disk(host, disk) as handle, contextlib.ExitStack() as stack:
        handle.pwrite(b"data", 0)
        handle.flush()
        host.pause_process()
        processes = [
            stack.enter_context(
                subprocess.Popen(
                    [FENCEVOL, "--config", cluster.config_path, *command], stdout=subprocess.DEVNULL
                )
            )
            for command in commands
        ]
        time.sleep(PAUSE_DURATION)
        host.resume_process()
        assert [process.wait() for process in processes] == [0] * len(commands)
        assert cluster.list_events("fencing") == []
        handle.pwrite(b"more", MIB)
        handle.flush()


def test_write_after_an_export_does_not_wait_for_a_paused_host(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=10min"])
    host, idle_host = cluster.hosts
    disk = cluster.create_disk(is_shared=True)
    with open_disk(host, disk) as handle, open_disk(idle_host, disk):
        handle.pwrite(b"data", 0)
        cluster.run_cli("disk", "export", disk, cluster.scratch_directory / "image")
        time.sleep(2)  # A host releases idle metadata locks after 20 ms.
        idle_host.pause_process()
        handle.pwrite(b"more", 0)
        idle_host.resume_process()
        assert cluster.list_events("fencing") == []
