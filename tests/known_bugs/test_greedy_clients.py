"""One client exceeds the requests that a host accepts, or escapes its rate limit."""

import nbd

from clients import COMMAND_READ, COMMAND_WRITE, RawClient, encode_request, open_disk, run_qemu_io
from harness import MIB, wait_until
from known_bug import BLOCK_SIZE, expect_bug, is_true_within, report_bug_if, wait_for_reply
from slow_clusters import LONG_TIMEOUTS


@expect_bug("K971")
def test_write_behind_many_unread_replies_is_received(unstarted_cluster):
    """A proxy that blocks in the send of this write would never read a reply."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    run_qemu_io(host, disk, "write -P 1 0 2M")
    with RawClient(host) as client, open_disk(host, disk) as observer:
        client.open_export(disk)
        client.socket.sendall(encode_request(COMMAND_READ, MIB, MIB) * 1024)
        client.send_request(COMMAND_WRITE, 0, 4, b"data")
        is_applied = is_true_within(lambda: observer.pread(4, 0) == b"data", timeout=5)
    report_bug_if(not is_applied, "the host does not read the write")


@expect_bug("K1014")
def test_debt_outlasts_the_hosts_leave_of_an_idle_pair(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2, settings=LONG_TIMEOUTS)
    host = cluster.hosts[0]  # Its home is pair 0.
    cluster.run_cli("disk", "create", "vm", "--size", "32M", "--pair", 1)
    cluster.run_cli("disk", "set", "vm", "--bandwidth-limit", "64K")
    with open_disk(host, "vm") as handle:
        handle.pwrite(b"\1" * 32 * MIB, 0)  # It leaves a debt of eight minutes.

    def has_left_pair():
        return cluster.get_status()["pairs"][1]["hosts"][0]["state"] == "stopped"

    wait_until(has_left_pair, f"{host.name} has left pair 1", timeout=300)
    with open_disk(host, "vm") as handle:
        cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
        is_admitted = wait_for_reply(handle, cookie, timeout=120)
        cluster.run_cli("disk", "set", "vm", "--bandwidth-limit", 0)
    report_bug_if(is_admitted, "the read is admitted before the debt is repaid")
