"""K1630: a host whose runtime directory is full learns of a new pair."""

import contextlib
import os

import pytest

from attachments import attach_export
from clients import connect_handle
from harness import run_command, wait_until

DATA = b"\7" * 4096


@contextlib.contextmanager
def mount_runtime_directory(cluster, host):
    """Restarts `host` with a tmpfs of 16 MiB as its runtime directory."""
    directory = cluster.get_runtime_directory(host)
    host.stop_process()
    run_command("mount", "-t", "tmpfs", "-o", "size=16M,mode=700", "tmpfs", directory)
    try:
        host.start_process()
        yield directory
    finally:
        run_command("umount", "--lazy", directory)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_host_survives_an_added_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["fence_timeout=60s"])
    host, disk = cluster.hosts[0], cluster.create_disk()
    with mount_runtime_directory(cluster, host) as directory:
        handle, pid = connect_handle(host, attach_export(host, disk)), host.get_pid()
        usage = os.statvfs(directory)
        (directory / "filler").write_bytes(bytes(usage.f_bavail * usage.f_bsize))
        handle.pwrite(DATA, 0)
        cluster.try_cli("cluster", "up", "--dir", cluster.directory, "--pairs", 2)
        wait_until((directory / "pair-1/clients").exists, "the host has read the pair's registry")
        handle.flush()
        assert handle.pread(len(DATA), 0) == DATA
        (directory / "filler").unlink()
        cluster.run_cli("disk", "create", "other", "--size", "1M", "--pair", 1)
        connect_handle(host, "other").pwrite(DATA, 0)
        assert host.get_pid() == pid
