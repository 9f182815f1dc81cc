"""A closed or full standard output fails only the commands whose output is their result."""

import os
import signal
import subprocess

import pytest

from clients import run_qemu_io
from harness import DEFAULT_TIMEOUT, FENCEVOL, run_command
from test_force import exclude_target
from test_unproven_views import wait_for_reports


@pytest.fixture(params=["closed_pipe", "full_device"])
def run_without_output(request):
    if request.param == "closed_pipe":
        read_descriptor, descriptor = os.pipe()
        os.close(read_descriptor)
    else:
        descriptor = os.open("/dev/full", os.O_WRONLY)

    def run_cli(cluster, *arguments):
        command = [FENCEVOL, "--config", cluster.config_path, *arguments]
        return subprocess.run(
            command, stdout=descriptor, stderr=subprocess.PIPE, text=True, timeout=DEFAULT_TIMEOUT
        )

    yield run_cli
    os.close(descriptor)


def test_changes_succeed(cluster, run_without_output):
    def assert_succeeds(*arguments):
        result = run_without_output(cluster, *arguments)
        assert result.returncode == 0, result.stderr
        assert "the command has taken effect" in result.stderr

    assert_succeeds("disk", "create", "vm", "--size", "8M", "--json")
    assert run_without_output(cluster, "disk", "create", "vm", "--size", "8M").returncode == 1
    assert_succeeds("host", "fence", cluster.hosts[1].name)
    run_qemu_io(cluster.hosts[0], "vm", "write -f -P 1 0 4k")
    lost_target, forced_target = cluster.targets
    exclude_target(cluster, forced_target)
    lost_target.kill_process()
    forced_target.start_process()
    wait_for_reports(cluster, [forced_target])
    cluster.wait_for_state(lost_target, "down")
    assert_succeeds("force", forced_target.name, "--accept-data-loss")
    run_qemu_io(cluster.hosts[0], "vm", "read -P 1 0 4k")


def test_commands_whose_output_is_their_result_fail(shared_cluster, disk, run_without_output):
    for command in [
        "status", "events", "statistics", "top --count 0", "config check", "disk list",
        f"disk info {disk}", "snapshot list", "attachments", f"attach --read-only {disk}",
    ]:
        assert run_without_output(shared_cluster, *command.split()).returncode == 1, command


def test_command_under_a_lock_does_not_ignore_sigpipe(shared_cluster, shared_disk):
    command = ["env", "--default-signal=PIPE", FENCEVOL, "--config", shared_cluster.config_path]
    command += ["lock", shared_disk, "--", "grep", "SigIgn", "/proc/self/status"]
    ignored_signals = int(run_command(*command).stdout.split()[1], 16)
    assert not ignored_signals & 1 << (signal.SIGPIPE - 1)
