"""One client exceeds the requests that a host accepts."""

from clients import COMMAND_READ, COMMAND_WRITE, RawClient, encode_request, open_disk, run_qemu_io
from harness import MIB
from known_bug import expect_bug, is_true_within, report_bug_if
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
