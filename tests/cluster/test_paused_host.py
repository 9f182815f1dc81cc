"""Commands and requests that need none of its data do not get a paused host fenced."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nbd
import pytest

from attachments import attach_export, get_token, run_on_host
from clients import QemuClient, open_disk, run_qemu_io
from harness import FENCEVOL, MIB, run_command, wait_until

PAUSE_DURATION = 4  # Well above fence_timeout.
NO_FENCE_SETTINGS = ["fence_timeout=1h", "idle_fence_timeout=1h"]


def is_completed_during_pause(host, action, timeout=2):
    """Pauses `host` until `action` has returned, or for `timeout` seconds."""
    with ThreadPoolExecutor() as executor:
        host.pause_process()
        try:
            future = executor.submit(action)
            is_completed = not wait([future], timeout).not_done
        finally:
            host.resume_process()
        future.result()
    return is_completed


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


@pytest.mark.parametrize("is_shared", [False, True])
def test_reader_of_a_template_does_not_wait_for_a_paused_reader(unstarted_cluster, is_shared):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=NO_FENCE_SETTINGS)
    host, paused_host = cluster.hosts
    template = cluster.create_disk(is_shared=is_shared)
    run_qemu_io(host, template, "write -P 7 0 4k")
    with QemuClient(paused_host, template, 0, is_read_only=True) as reader:
        assert reader.run_request("read -P 7 0 4k")
        command = ["qemu-io", "-r", "-f", "raw", "-c", "read -P 7 0 4k", host.get_uri(template)]
        wait_until(
            lambda: is_completed_during_pause(paused_host, lambda: run_command(*command)),
            "a read that does not wait for the paused host",
        )


def test_disk_that_has_migrated_away_does_not_wait_for_its_paused_source(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=NO_FENCE_SETTINGS)
    (host, source_host), disk = cluster.hosts, cluster.create_disk()
    source = attach_export(source_host, disk)
    offsets = list(range(0, 64 * MIB, MIB))
    run_qemu_io(source_host, source, *(f"write -P 1 {offset} 4k" for offset in offsets))
    destination = attach_export(host, disk, "--from", get_token(source))
    run_on_host(host, "handover", get_token(destination))
    run_on_host(source_host, "detach", get_token(source))
    # A write during the pause recalls its lock, so each attempt takes another extent.
    with open_disk(host, destination) as handle:

        def save_write():
            handle.pwrite(b"data", offsets.pop(), nbd.CMD_FLAG_FUA)

        wait_until(
            lambda: is_completed_during_pause(source_host, save_write),
            "a write that does not wait for the paused source",
        )


def test_late_hosts_extend_the_fence_timeout_of_a_paused_holder(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=4, settings=["idle_fence_timeout=10min"])
    host, holder, *late_hosts = cluster.hosts
    disk = cluster.create_disk(is_shared=True)
    with open_disk(holder, disk) as writer, open_disk(host, disk) as reader:
        writer.pwrite(b"data", 0)
        for late_host in late_hosts:
            late_host.pause_process()
        time.sleep(2)
        for late_host in late_hosts:
            late_host.resume_process()
        assert not is_completed_during_pause(holder, lambda: reader.pread(4, 0), timeout=3)
        assert reader.pread(4, 0) == b"data"
        assert cluster.list_events("fencing") == []


def test_hosts_that_pause_together_are_not_fenced(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=5, settings=["fence_timeout=6s"])  # 14 s for a group.
    host, holder, *other_hosts = cluster.hosts
    disk = cluster.create_disk(is_shared=True)
    with open_disk(holder, disk) as writer, open_disk(host, disk) as reader:
        writer.pwrite(b"data", 0)
        output = nbd.Buffer(4)
        for paused_host in [holder, *other_hosts]:
            paused_host.pause_process()
        cookie = reader.aio_pread(output, 0)
        time.sleep(8)
        for paused_host in [holder, *other_hosts]:
            paused_host.resume_process()
        while not reader.aio_command_completed(cookie):
            reader.poll(-1)
        assert output.to_bytearray() == b"data"
        assert cluster.list_events("fencing") == []


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_trim_does_not_get_a_paused_reader_of_another_extent_fenced(
    unstarted_cluster, has_snapshot
):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=10min"])
    (host, reader), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    if has_snapshot:
        cluster.run_cli("snapshot", "create", f"{disk}@empty")
    run_qemu_io(host, disk, "write -P 1 0 2M")
    with open_disk(host, disk) as trimmer, open_disk(reader, disk) as handle:
        handle.pread(1, MIB)
        reader.pause_process()
        trimmer.trim(MIB, 0)
        assert trimmer.pread(MIB, 0) == bytes(MIB)
        time.sleep(PAUSE_DURATION)
        reader.resume_process()
        assert handle.pread(2 * MIB, 0) == bytes(MIB) + b"\1" * MIB
    assert cluster.list_events("fencing") == []
