"""K1219: a lease cannot expire on a clock that does not advance."""

import time

import nbd

from attachments import attach_export
from clients import connect_handle, run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if, wait_for_reply


@expect_bug("K1219")
def test_fenced_host_with_a_stopped_clock_serves_no_outdated_read(scenario):
    scenario.start_cluster(has_proxies=True, settings=["lease_timeout=5s", "fence_timeout=6s"])
    (host, other_host), disk = scenario.hosts, scenario.shared_disk.name
    handle = connect_handle(host, attach_export(host, disk))
    boot_time = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    handle.pwrite(b"\1" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    scenario.pause_nodes(host)
    scenario.shim.set_faults(host.name, stopped_boot_time_ns=boot_time)
    scenario.network.cut_links([node.name for node in scenario.nodes], [host.name])
    scenario.cluster.run_cli("host", "fence", host.name)
    run_qemu_io(other_host, disk, "write -P 2 0 4k", "flush")
    host.resume_process()
    data = nbd.Buffer(BLOCK_SIZE)
    is_answered = wait_for_reply(handle, handle.aio_pread(data, 0), timeout=30)
    report_bug_if(is_answered and data.to_bytearray()[0] == 1, "the read has outdated data")
