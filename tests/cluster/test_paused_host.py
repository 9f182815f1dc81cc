"""Commands and requests that need none of its data do not get a paused host fenced."""

import contextlib
import subprocess
import time

import pytest

from clients import QemuClient, open_disk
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


@pytest.mark.parametrize("is_write", [False, True])
def test_requests_after_an_export_do_not_wait_for_a_paused_host(unstarted_cluster, is_write):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=10min"])
    host, idle_host = cluster.hosts
    disk = cluster.create_disk(is_shared=True)
    with open_disk(host, disk) as handle, contextlib.ExitStack() as stack:
        handle.pwrite(b"data", 0)
        reader = stack.enter_context(QemuClient(host, disk, reconnect_delay=0))
        if is_write:
            stack.enter_context(open_disk(idle_host, disk))
        cluster.run_cli("disk", "export", disk, cluster.scratch_directory / "image")
        if not is_write:
            handle.pwrite(b"more", 0)
            stack.enter_context(open_disk(idle_host, disk))
        time.sleep(2)  # A host releases idle metadata locks after 20 ms.
        idle_host.pause_process()
        if is_write:
            handle.pwrite(b"more", 0)
        else:
            # A process of its own has not written, so its 17th read needs the header.
            for index in range(32):
                assert reader.run_request(f"read {index * 8}k 512")
        idle_host.resume_process()
        assert cluster.list_events("fencing") == []
