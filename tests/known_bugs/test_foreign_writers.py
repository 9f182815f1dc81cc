"""K15: the source of an import is a device that something else than this kernel writes."""

import mmap
import os

from clients import open_disk
from harness import MIB
from known_bug import expect_bug, report_bug_if
from loop_device import attach_loop_device
from test_undone_changes import import_with_undone_change


@expect_bug("K15", is_deterministic=False)
def test_import_notices_an_undone_change_behind_a_device(unstarted_cluster):
    """The writer of the loop device's file stands for another machine on a shared device."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    path = cluster.scratch_directory / "image"
    path.write_bytes(b"\1" * 2 * MIB)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        with attach_loop_device(path) as device, device.open("rb") as reader:

            def write_byte(offset, value):
                mapping[offset] = value
                # A large device is not read ahead in full.
                os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

            errors = import_with_undone_change(cluster, device, write_byte)
    if "changed" not in errors:
        with open_disk(cluster.hosts[0], "vm") as handle:
            is_torn = handle.pread(1, 0) < handle.pread(1, 2 * MIB - 1)
        report_bug_if(is_torn, "the import succeeded with an image of no instant")
