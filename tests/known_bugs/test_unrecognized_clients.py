"""A host takes a client for another kind than it is."""

import contextlib
import subprocess
import sys
from pathlib import Path

import nbd

from clients import connect_handle
from harness import Node
from known_bug import expect_bug, report_bug_if
from test_second_starts import INCOMING, Vm


@contextlib.contextmanager
def start_forking_proxy(cluster, host):
    proxy = Node(cluster.scratch_directory, "proxy")
    proxy.directory.mkdir()
    program = Path(__file__).with_name("forking_proxy.py")
    command = [sys.executable, program, proxy.socket_path, host.socket_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield proxy
        finally:
            process.kill()


def check_flush_fails_after_a_loss(cluster, first_server, second_server):
    """`first_server` leads to host-0."""
    disk = cluster.create_disk()
    handle = connect_handle(first_server, disk)
    handle.pwrite(b"data", 0)
    cluster.hosts[0].kill_process()
    cluster.hosts[0].start_process()
    with contextlib.suppress(nbd.Error):
        handle = connect_handle(second_server, disk)
        handle.flush()
        report_bug_if(handle.pread(4, 0) != b"data", "a flush succeeded after a write was lost")


@expect_bug("K30", is_deterministic=True)
def test_flush_through_a_forking_proxy_fails_after_a_loss(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    with start_forking_proxy(cluster, cluster.hosts[0]) as proxy:
        check_flush_fails_after_a_loss(cluster, proxy, proxy)


@expect_bug("K30", is_deterministic=True)
def test_flush_on_another_host_fails_after_a_loss(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    check_flush_fails_after_a_loss(cluster, *cluster.hosts)


@expect_bug("K18", is_deterministic=True)
def test_destination_may_replace_a_large_flash_device(unstarted_cluster):
    """These are the requests of QEMU's pflash device at its start and after a migration."""
    cluster = unstarted_cluster
    cluster.start_cluster(store_size="128M")
    disk, hosts = cluster.create_disk(), cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert destination.run_request("read 0 64M")
        assert source.run_request("write -P 1 4k 512")
        assert source.migrate_to(destination, cluster.scratch_directory / "migration.sock")
        report_bug_if(not destination.run_request("write -P 2 0 64M"), "its write was refused")
