"""A plain client's first write is still pending when its disk gets an attachment."""

import time

from clients import QemuClient, open_disk, start_waiting_write
from harness import FENCEVOL, run_command


def test_pending_write_and_read_only_attach_do_not_both_succeed(unstarted_cluster):
    """K1481."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=3, settings=["lease_timeout=10s", "fence_timeout=60s"])
    first_host, second_host, paused_host = cluster.hosts
    disk = cluster.create_disk()
    with QemuClient(first_host, disk, 0) as old_writer, open_disk(paused_host, disk):
        assert old_writer.run_request("write -f -P 1 0 4k")
        with open_disk(second_host, disk) as new_writer:
            write = start_waiting_write(second_host, new_writer.pwrite, b"late", 0)
            paused_host.pause_process()
            time.sleep(0.2)  # The write's next poll then waits for that host. Any order is valid.
            old_writer.kill_process()
            command = [FENCEVOL, "attach", "--socket", first_host.socket_path, "--read-only", disk]
            attach = run_command(*command, "--timeout", "10s", check=False)
            paused_host.resume_process()
            assert attach.returncode != 0 or write.exception() is not None
            write.exception()
