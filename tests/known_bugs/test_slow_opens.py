"""An open that waits for the requests of a client that is still connected."""

from concurrent.futures import ThreadPoolExecutor, wait

from clients import COMMAND_WRITE, RawClient, open_disk
from harness import MIB, wait_until
from known_bug import expect_bug, report_bug_if
from library import Disk


@expect_bug("K127", is_deterministic=True)
def test_open_after_a_holders_exit_does_not_wait_for_a_live_client(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder, RawClient(host) as writer:
        holder.acquire_lock(0, 1)
        writer.open_export(disk)
        writer.send_request(COMMAND_WRITE, MIB, 32 * MIB, b"A" * MIB)
        with open_disk(host, disk) as observer:
            wait_until(lambda: observer.pread(1, MIB) == b"A", "the first part is applied")
        holder.close_handle()
        with ThreadPoolExecutor() as executor:
            opening = executor.submit(Disk, cluster.hosts[1], disk)
            for _ in range(31):
                is_blocked = bool(wait([opening], timeout=0.2).not_done)
                writer.socket.sendall(b"A" * MIB)
            opening.result().close_handle()
        assert writer.receive_error() == 0
    report_bug_if(is_blocked, "the open waited for 6 s, until the live client's write had ended")
