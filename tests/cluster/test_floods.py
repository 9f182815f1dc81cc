"""The pipelined requests of one client do not make another wait for all of them."""

from clients import COMMAND_READ, COMMAND_WRITE, RawClient, encode_request
from harness import GIB

BLOCK_SIZE = 4096
COMMAND_TRIM = 4
TRIM_COUNT = 4096
SNAPSHOT_COUNT = 30
OLD_DATA, NEW_DATA = b"\1" * BLOCK_SIZE, b"\2" * BLOCK_SIZE


def test_cached_read_passes_the_pipelined_trims_of_another_client(unstarted_cluster):
    """A write follows the trims, so the data of the read shows which of them came first."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["fence_timeout=1h", "idle_fence_timeout=1h"])
    host, disk = cluster.hosts[0], cluster.create_disk(5 * GIB, is_shared=True)
    for index in range(SNAPSHOT_COUNT):
        cluster.run_cli("snapshot", "create", f"{disk}@{index}")
    trim = encode_request(COMMAND_TRIM, GIB, 4 * GIB - BLOCK_SIZE)
    write = encode_request(COMMAND_WRITE, 0, BLOCK_SIZE)
    with RawClient(host) as client, RawClient(host) as neighbor:
        client.open_export(disk)
        neighbor.open_export(disk)
        for request in (trim, write + OLD_DATA):
            client.socket.sendall(request)
            assert client.receive_error() == 0
        host.pause_process()  # It then receives all requests at once.
        client.socket.sendall(trim * TRIM_COUNT + write + NEW_DATA)
        neighbor.send_request(COMMAND_READ, 0, BLOCK_SIZE)
        host.resume_process()
        assert neighbor.receive_error() == 0
        assert neighbor.receive_bytes(BLOCK_SIZE) == OLD_DATA
        assert not any(client.receive_error() for _ in range(TRIM_COUNT + 1))
