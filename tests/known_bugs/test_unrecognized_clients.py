"""The host takes an unknown proxy for its client."""

import contextlib

import nbd

from attachments import attach_export
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from test_hidden_clients import start_forking_proxy


@expect_bug("K1120")
def test_displaced_client_of_an_unknown_proxy_does_not_write_again(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with start_forking_proxy(cluster, host) as proxy, QemuClient(proxy, disk, 10) as client:
        assert client.run_request("write -P 1 0 4k")
        host.kill_process()
        run_qemu_io(other_host, disk, "write -P 2 0 4k")
        host.start_process()
        report_bug_if(client.run_request("write -P 3 0 4k"), "it replaced its successor's write")


@expect_bug("K1266")
def test_write_is_not_repeated_after_an_unknown_proxy_has_discarded_its_reply(unstarted_cluster):
    """This process acts as the proxy, and then as its client."""
    cluster = unstarted_cluster
    cluster.start_cluster()
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    handle = connect_handle(host, export)
    handle.pwrite(b"\1" * BLOCK_SIZE, 0)
    run_qemu_io(other_host, disk, "read -P 1 0 4k", "write -f -P 2 0 4k")
    host.restart_process()
    with contextlib.suppress(nbd.Error), open_disk(host, export) as new_handle:
        new_handle.pwrite(b"\1" * BLOCK_SIZE, 0)
    with open_disk(other_host, disk) as reader:
        report_bug_if(reader.pread(1, 0) == b"\1", "the repeat has replaced a newer write")
