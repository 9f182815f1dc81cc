"""A log that accepts no writes, as on a saturated disk or a stalled journald, stops no node."""

import contextlib
import os
import subprocess

from clients import open_disk
from harness import FENCEVOL


def fill_pipe(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, bytes(4096))
    os.set_blocking(descriptor, True)


def test_host_serves_while_its_log_is_blocked(cluster):
    host = cluster.hosts[0]
    disk = cluster.create_disk()
    host.stop_process()
    read_descriptor, write_descriptor = os.pipe()
    fill_pipe(write_descriptor)
    command = [FENCEVOL, "--config", cluster.config_path, "host", host.name]
    with subprocess.Popen(command, stderr=write_descriptor) as process:
        try:
            (host.directory / "pid").write_text(str(process.pid))
            cluster.wait_for_state(host, "active")
            with open_disk(host, disk) as handle:
                handle.pwrite(b"saved", 0)
                cluster.targets[0].kill_process()
                handle.flush()
                assert handle.pread(5, 0) == b"saved"
        finally:
            process.kill()
            os.close(read_descriptor)
            os.close(write_descriptor)
