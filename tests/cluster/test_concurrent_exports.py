"""K1533: the transfers of a host share one memory budget."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients import open_disk
from harness import FENCEVOL, MIB

EXPORT_COUNT = 48
DISK_SIZE = 16 * MIB
TIMEOUTS = ["lease_timeout=30s", "target_timeout=25s", "fence_timeout=80s"]


def test_exports_that_wait_for_the_targets_take_bounded_memory(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=[*TIMEOUTS, "host.cache_size=4M"])
    host, disk = cluster.hosts[0], cluster.create_disk(DISK_SIZE)
    with open_disk(host, disk) as handle:
        handle.pwrite(os.urandom(DISK_SIZE), 0)
    cluster.run_cli("snapshot", "create", f"{disk}@s")
    command = [FENCEVOL, "--config", cluster.config_path, "snapshot", "export", f"{disk}@s"]
    initial_size = host.read_memory_size()
    with contextlib.ExitStack() as stack:
        exports = []
        for _ in range(EXPORT_COUNT):
            exports.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            assert exports[-1].stdout.read(MIB)
        for target in cluster.targets:
            target.pause_process()
        with ThreadPoolExecutor(EXPORT_COUNT) as executor:
            sizes = executor.map(lambda export: len(export.stdout.read()), exports)
            time.sleep(2)  # On a slow machine, fewer reads are waiting afterwards.
            growth = host.read_memory_size() - initial_size
            for target in cluster.targets:
                target.resume_process()
            assert min(sizes) > DISK_SIZE - MIB
        assert [export.wait() for export in exports] == [0] * EXPORT_COUNT
    assert growth < 96 * MIB
