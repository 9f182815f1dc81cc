"""K951: a plain client that closes during a move's pause leaves no record."""

import pytest

from clients import connect_handle, open_disk, run_qemu_io
from slow_clusters import COMMIT_DELAY_MS, set_pair_faults, start_with_shim
from test_move_waits import start_move


@pytest.mark.parametrize("has_second_connection", [False, True])
def test_client_continues_after_a_close_during_the_pause(unstarted_cluster, has_second_connection):
    cluster = unstarted_cluster
    shim = start_with_shim(cluster, host_count=2, pair_count=2)
    host, other_host = cluster.hosts
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    handles = [connect_handle(host, "vm") for _ in range(1 + has_second_connection)]
    handles[-1].pwrite(b"data", 0)
    handles[-1].flush()
    set_pair_faults(shim, 0, disk_delay_ms=COMMIT_DELAY_MS)
    with start_move(cluster, host, "vm", "move.commit_started") as move:
        del handles[0]  # Closes the socket.
        set_pair_faults(shim, 0)
        assert move.wait() == 0
    run_qemu_io(other_host, "vm", "read 0 4k")
    for handle in handles:
        handle.pwrite(b"data", 0)
    with open_disk(host, "vm") as handle:
        assert handle.pread(4, 0) == b"data"
