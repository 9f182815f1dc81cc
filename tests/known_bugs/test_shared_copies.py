"""K1226: a copy of a shared disk is not tested for concurrent writes."""

import subprocess

from clients import run_qemu_io
from harness import MIB
from known_bug import expect_bug, report_bug_if
from slow_clusters import LONG_TIMEOUTS


@expect_bug("K1226")
def test_copy_of_a_shared_disk_is_of_one_instant_or_fails(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=LONG_TIMEOUTS)
    host, disk = cluster.hosts[0], cluster.create_disk(8 * MIB, is_shared=True)
    run_qemu_io(host, disk, "write -P 1 0 8M")
    with subprocess.Popen(["nbdcopy", host.get_uri(disk), "-"], stdout=subprocess.PIPE) as copy:
        image = copy.stdout.read(1)  # The full pipe then blocks the copy.
        run_qemu_io(host, disk, "write -P 2 0 4k", "flush", "write -P 2 7M 4k")
        image += copy.stdout.read()
    is_torn = copy.returncode == 0 and (image[0], image[7 * MIB]) == (1, 2)
    report_bug_if(is_torn, "the copy has the second write, but not the first")
