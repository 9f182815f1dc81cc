"""The source of an import changes, and changes back before the import reads it again."""

import contextlib
import mmap
import os
import signal
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

from clients import open_disk
from harness import MIB, run_command, wait_until
from loop_device import attach_loop_device
from test_transfer_faults import make_traced_command


def import_with_undone_change(cluster, source, write_byte, *flags):
    """Returns the errors of an import whose passes each see an old first and a new last byte."""
    log_path = cluster.scratch_directory / "strace.log"
    log_path.touch()
    options = ["-P", source, "--trace=pread64", "--inject=pread64:signal=SIGSTOP", "-o", log_path]
    command = [*make_traced_command(cluster, *options), "disk", "import", "--raw", "vm", source]
    command += flags

    def count_stops():
        """Only the first thread reads the source, so the log starts with its id."""
        lines = log_path.read_text().splitlines()
        stops = [line for line in lines if "stopped by SIGSTOP" in line]
        return sum(line.split()[0] == lines[0].split()[0] for line in stops)

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, process_group=0) as tracer:
        stop_count = 0
        while True:
            wait_until(
                lambda: count_stops() > stop_count or tracer.poll() is not None, "a read has ended"
            )
            if tracer.returncode is not None:
                break
            stop_count += 1
            # The first byte is never older than the last one.
            if stop_count % 2 == 1:
                write_byte(0, 2)
                write_byte(2 * MIB - 1, 2)
            else:
                write_byte(2 * MIB - 1, 1)
                write_byte(0, 1)
            os.killpg(tracer.pid, signal.SIGCONT)
        assert stop_count == 4, log_path.read_text()
        return tracer.stderr.read()


@pytest.mark.parametrize("parent", ["/var/tmp", "/dev/shm"])
def test_import_notices_stores_to_a_lasting_mapping(cluster, parent):
    with tempfile.NamedTemporaryFile(dir=parent) as file:
        path = Path(file.name)
        path.write_bytes(b"\1" * 2 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            # Only the first store to each page changes the modification time.
            mapping[0] = mapping[-1] = 1
            assert "changed" in import_with_undone_change(cluster, path, mapping.__setitem__)


@contextlib.contextmanager
def attach_file_range(path, offset, is_partition):
    """Yields a device for the 2 MiB at `offset`, which is 0 for the whole file."""
    options = [f"--offset={offset}", "--sizelimit=2M"] if offset and not is_partition else []
    with attach_loop_device(path, *options) as device:
        if not is_partition:
            yield device
            return
        run_command("addpart", device, 1, offset // 512, 2 * MIB // 512)
        try:
            numbers = Path(f"/sys/class/block/{device.name}p1/dev").read_text().split(":")
            node = path.with_name("partition")
            os.mknod(node, stat.S_IFBLK | 0o600, os.makedev(*map(int, numbers)))
            yield node
        finally:
            run_command("delpart", device, 1, check=False)


def import_device_with_written_file(cluster, file_offset=0, is_partition=False):
    """Returns the errors of an import of a loop device, whose file has a change that is undone."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        path = Path(directory) / "image"
        path.write_bytes(b"\1" * 2 * (MIB + file_offset))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            attachment = attach_file_range(path, file_offset, is_partition)
            with attachment as device, device.open("rb") as reader:

                def write_byte(offset, value):
                    mapping[file_offset + offset] = value
                    # A large device is not read ahead in full.
                    os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

                # Only the first store to each page changes the modification time.
                mapping[file_offset] = mapping[-1 - file_offset] = 1
                return import_with_undone_change(cluster, device, write_byte)


def test_import_notices_a_change_of_the_file_of_a_loop_device(cluster):
    assert "changed" in import_device_with_written_file(cluster)


@pytest.mark.parametrize("is_partition", [False, True])
def test_import_notices_a_change_of_a_file_whose_range_is_the_source(cluster, is_partition):
    assert "changed" in import_device_with_written_file(cluster, MIB, is_partition)


@pytest.mark.parametrize("is_device", [False, True])
def test_import_notices_a_writer_that_comes_and_goes(cluster, is_device):
    with contextlib.ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "image"
        path.write_bytes(b"\1" * 2 * MIB)
        source = stack.enter_context(attach_loop_device(path)) if is_device else path
        if is_device:
            # Writes through another node leave the times of the first unchanged.
            path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp"))) / "node"
            os.mknod(path, stat.S_IFBLK | 0o600, source.stat().st_rdev)

        def write_byte(offset, value):
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 2 * MIB) as mapping:
                # After this read, the store to a file in memory causes no page fault.
                assert mapping[offset] != value
                mapping[offset] = value

        flags = ["--immutable"] if is_device else []
        assert "changed" in import_with_undone_change(cluster, source, write_byte, *flags)


@pytest.mark.parametrize("backing", ["deleted", "replaced", "in_memory"])
def test_import_refuses_a_device_whose_writes_it_cannot_detect(cluster, backing):
    """The writer of a loop device's deleted file stands for another machine."""
    parent = "/dev/shm" if backing == "in_memory" else "/var/tmp"
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        path = Path(directory) / "image"
        path.write_bytes(b"\1" * MIB)
        with attach_loop_device(path) as device:
            if backing != "in_memory":
                path.unlink()
            if backing == "replaced":
                path.with_name("image (deleted)").touch()  # The path that sysfs shows.
            assert "--immutable" in cluster.run_failing_cli("disk", "import", "vm", device)
            assert cluster.run_cli("disk", "list", "--json").strip() == "[]"
            cluster.run_cli("disk", "import", "vm", device, "--immutable")
    with open_disk(cluster.hosts[0], "vm") as handle:
        assert handle.pread(MIB, 0) == b"\1" * MIB
