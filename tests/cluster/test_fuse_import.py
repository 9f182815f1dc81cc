"""`disk import` from a FUSE export of QEMU, whose file times are always the current time."""

import os
import subprocess

import pytest

from harness import MIB, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="a FUSE mount needs root")
def test_import_ignores_the_times_of_a_fuse_file(cluster):
    directory, content = cluster.scratch_directory, bytes(512) + os.urandom(2 * MIB - 512)
    image, export, copy = (directory / name for name in ("image", "export", "copy"))
    image.write_bytes(content)
    export.touch()
    # The times have a resolution of 1 s, so the throttle makes the import take longer.
    node = "throttle,node-name=top,read-only=on,throttle-group=limits,file.driver=file"
    command = ["qemu-storage-daemon", "--object", f"throttle-group,id=limits,x-bps-total={MIB}"]
    command += ["--blockdev", f"{node},file.filename={image}"]
    command += ["--export", f"fuse,id=export,node-name=top,mountpoint={export}"]
    with subprocess.Popen(command) as daemon:
        try:
            wait_until(lambda: export.stat().st_size == len(content), "the export is mounted")
            cluster.run_cli("disk", "import", "vm", export, "--immutable")
        finally:
            daemon.terminate()
    cluster.run_cli("disk", "export", "vm", copy)
    assert copy.read_bytes() == content
