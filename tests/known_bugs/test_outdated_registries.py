"""K916: a host trusts an outdated registry until that pair's client summary contradicts it."""

import shutil

import nbd

from clients import connect_handle, run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if
from slow_clusters import repeat_on_new_clusters
from test_pairs import get_targets
from test_shared_namespace import create_disk


@expect_bug("K916")
def test_stale_client_is_refused_in_another_pair_after_an_outdated_runtime_directory():
    def run_attempt(cluster):
        cluster.start_cluster(pair_count=2, settings=["target_timeout=60s"])
        host = cluster.hosts[1]
        create_disk(cluster, "vm", pair=1, pattern=1)
        run_qemu_io(host, "vm", "read 0 4k")
        host.stop_process()
        outdated_directory = cluster.scratch_directory / "runtime"
        shutil.copytree(cluster.get_runtime_directory(host), outdated_directory)
        host.start_process()
        old_handle = connect_handle(host, "vm")
        old_handle.pwrite(b"\2" * BLOCK_SIZE, 0)
        cluster.cut_power([host])
        shutil.copytree(outdated_directory, cluster.get_runtime_directory(host))
        cluster.run_cli("host", "fence", host.name)
        cluster.run_cli("disk", "delete", "vm")
        create_disk(cluster, "vm", pair=0, pattern=3)
        for target in get_targets(cluster, 1):
            target.pause_process()
        host.start_process()
        run_qemu_io(host, "vm", "read -P 3 0 4k")
        handle = nbd.NBD()
        handle.aio_connect_uri(host.get_uri("vm"))
        is_open = is_true_within(lambda: handle.poll(10) and handle.aio_is_ready(), timeout=5)
        report_bug_if(is_open, "the process that has lost a write opens the restored disk")

    repeat_on_new_clusters(run_attempt)
