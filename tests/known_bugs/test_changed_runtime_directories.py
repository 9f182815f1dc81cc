"""K1452: each runtime directory has its own version, so a former one looks current."""

import contextlib

import nbd

from clients import connect_handle, run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if
from slow_clusters import LONG_TIMEOUTS
from test_pairs import get_targets
from test_shared_namespace import create_disk


@expect_bug("K1452")
def test_stale_client_is_refused_after_a_return_to_a_former_runtime_directory(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, settings=[*LONG_TIMEOUTS, "host.dirty_timeout=10min"])
    create_disk(cluster, "vm", pair=1, pattern=1)
    host = cluster.hosts[1]
    run_qemu_io(host, "vm", "read 0 4k")
    host.stop_process()
    former_value = f'"{cluster.get_runtime_directory(host)}"'
    new_value = f'"{cluster.scratch_directory}/new-runtime"'
    cluster.replace_config_text(former_value, new_value)
    host.start_process()
    handle = connect_handle(host, "vm")
    handle.pwrite(b"\2" * BLOCK_SIZE, 0)
    host.kill_process()
    cluster.replace_config_text(new_value, former_value)
    cluster.run_cli("host", "fence", host.name)
    cluster.run_cli("disk", "delete", "vm")
    create_disk(cluster, "vm", pair=0, pattern=3)
    for target in get_targets(cluster, 1):
        target.pause_process()
    host.start_process()
    handle = nbd.NBD()
    handle.aio_connect_uri(host.get_uri("vm"))
    with contextlib.suppress(nbd.Error):
        is_open = is_true_within(lambda: handle.poll(10) and handle.aio_is_ready(), timeout=30)
        report_bug_if(is_open, "the stale process has opened the new disk")
