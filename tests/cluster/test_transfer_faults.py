"""Import and export with changes that leave no trace, long zeros, and failing standard streams."""

import contextlib
import json
import mmap
import os
import signal
import subprocess

import pytest

from clients import open_disk
from harness import FENCEVOL, MIB, run_command, wait_until
from loop_device import attach_loop_device


def list_disk_names(cluster):
    return [disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))]


def make_traced_command(cluster, *strace_options):
    command = ["strace", "-f", "-o", os.devnull, *strace_options]
    return [*command, FENCEVOL, "--config", cluster.config_path]


@contextlib.contextmanager
def stop_at_system_call(cluster, path, injection, *arguments):
    """Runs the body while the command is stopped, and then expects it to report a change."""
    options = [*(["-P", path] if path else []), f"--inject={injection}:signal=SIGSTOP"]
    log_path = cluster.scratch_directory / "strace.log"
    command = [*make_traced_command(cluster, *options, "-o", log_path), *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, process_group=0) as tracer:
        try:
            wait_until(
                lambda: log_path.exists() and "stopped by SIGSTOP" in log_path.read_text(),
                "the command has stopped",
            )
            yield
        finally:
            os.killpg(tracer.pid, signal.SIGCONT)
        assert "changed" in tracer.stderr.read()
    assert tracer.returncode == 1


@pytest.mark.parametrize("is_device", [False, True])
def test_import_notices_a_change_without_a_new_modification_time(cluster, tmp_path, is_device):
    path = tmp_path / "image"
    path.write_bytes(b"\1" * (4 * MIB))
    with contextlib.ExitStack() as stack:
        mapping = stack.enter_context(mmap.mmap(stack.enter_context(path.open("r+b")).fileno(), 0))
        times = path.stat()
        source = stack.enter_context(attach_loop_device(path)) if is_device else path
        arguments = ["disk", "import", "--raw", "--immutable", "vm", source]
        with stop_at_system_call(cluster, source, "pread64:when=2", *arguments):
            mapping[0] = mapping[-1] = 2
            os.utime(path, ns=(times.st_atime_ns, times.st_mtime_ns))
    assert list_disk_names(cluster) == []


@pytest.mark.parametrize("is_shared", [False, True])
def test_export_notices_a_change_that_is_undone(cluster, tmp_path, is_shared):
    disk = cluster.create_disk(is_shared=is_shared)
    with open_disk(cluster.hosts[1], disk) as handle:
        handle.pwrite(b"old", 0)
        arguments = ["disk", "export", disk, tmp_path / "copy"]
        with stop_at_system_call(cluster, None, "pwrite64:when=1", *arguments):
            handle.pwrite(b"new", 0)
            handle.pwrite(b"old", 0)
        assert os.listdir(tmp_path) == []
        cluster.run_cli(*arguments)


def test_zeros_that_take_longer_than_the_timeout_are_imported(cluster, tmp_path):
    path = tmp_path / "image"
    path.write_bytes(bytes(40 * MIB) + b"data")
    injection = "--inject=pread64:delay_exit=0.15s:when=1..40"
    command = make_traced_command(cluster, "-P", path, injection)
    run_command(*command, "disk", "import", "--raw", "--timeout", "4s", "vm", path)
    with open_disk(cluster.hosts[0], "vm") as handle:
        assert handle.pread(4, 40 * MIB) == b"data"


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-", "2>&1 | true"])
def test_transfer_completes_although_its_progress_cannot_be_written(cluster, tmp_path, redirection):
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.write_bytes(b"data" * 1024)
    command = ["bash", "-o", "pipefail", "-c", f'"$@" {redirection}', "bash", FENCEVOL]
    command += ["--config", cluster.config_path, "disk"]
    run_command(*command, "import", "vm", source)
    run_command(*command, "export", "vm", copy)
    assert list_disk_names(cluster) == ["vm"]
    assert copy.read_bytes() == source.read_bytes()


def test_command_reports_a_full_standard_output(shared_cluster):
    command = ["sh", "-c", 'exec "$@" >/dev/full', "sh", FENCEVOL]
    command += ["--config", shared_cluster.config_path, "status", "--json"]
    result = run_command(*command, check=False)
    assert result.returncode == 1 and "cannot write the output" in result.stderr


def test_exported_file_is_private(shared_cluster, tmp_path):
    path = tmp_path / "image"
    shared_cluster.run_cli("disk", "export", shared_cluster.create_disk(MIB), path)
    assert path.stat().st_mode & 0o777 == 0o600


def test_export_refuses_a_dangling_link(shared_cluster, disk, tmp_path):
    link = tmp_path / "link"
    link.symlink_to(tmp_path / "unmounted/copy")
    assert "link" in shared_cluster.run_failing_cli("disk", "export", disk, link, "--overwrite")
    assert link.is_symlink()


@pytest.mark.parametrize("signal_name", ["SIGHUP", "SIGTERM"])
def test_doubled_signal_does_not_prevent_the_cleanup(shared_cluster, tmp_path, signal_name):
    disk = shared_cluster.create_disk()
    with open_disk(shared_cluster.hosts[0], disk) as handle:
        handle.pwrite(b"data", 0)
    # The second signal arrives when the handler of the first returns.
    system_calls = ["pwrite64", "rt_sigreturn"]
    options = [f"--inject={call}:when=1:signal={signal_name}" for call in system_calls]
    command = ["env", "--default-signal", *make_traced_command(shared_cluster, *options)]
    result = subprocess.run([*command, "disk", "export", disk, tmp_path / "copy"], check=False)
    assert (result.returncode, os.listdir(tmp_path)) in [(1, []), (0, ["copy"])]
