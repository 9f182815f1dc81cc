"""resume-guests in states that a real libvirt reaches only by a race, with a mock of virsh."""

import contextlib
import json
import subprocess

import pytest

from attachments import attach_export
from harness import wait_until

# It logs each command in a file of that name, and prints COMMAND.output. `event` ends with its
# daemon, which is the file `daemon`.
VIRSH_SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
echo >>"$4"
[ ! -e "$4.output" ] || cat "$4.output"
[ "$4" != event ] || while [ -e daemon ]; do sleep 0.05; echo; done
"""


@contextlib.contextmanager
def run_resumer(prefix, directory, outputs=None):
    directory.mkdir()
    for name, output in (outputs or {}).items():
        (directory / f"{name}.output").write_text(output)
    (directory / "daemon").touch()
    (directory / "virsh").write_text(VIRSH_SCRIPT)
    (directory / "virsh").chmod(0o755)
    command = [prefix / "libexec/fencevol/resume-guests", "test:///", directory.parent / "lock"]
    with subprocess.Popen(command, env={"PATH": f"{directory}:/usr/bin"}) as process:
        try:
            yield process
        finally:
            (directory / "daemon").unlink(missing_ok=True)
            process.kill()


def test_instance_of_a_new_daemon_outlasts_that_of_the_old_one(prefix, tmp_path):
    """K950."""
    with run_resumer(prefix, tmp_path / "old") as old:
        wait_until((tmp_path / "old/event").exists, "the old instance runs")
        lock_content = (tmp_path / "lock").read_text()
        with run_resumer(prefix, tmp_path / "new") as new:
            wait_until(
                lambda: (tmp_path / "lock").read_text() != lock_content or new.poll() is not None,
                "the new instance has started",
            )
            (tmp_path / "old/daemon").unlink()
            old.wait()
            assert new.poll() is None
            wait_until((tmp_path / "new/list").exists, "the new instance looks for paused guests")


def test_only_the_newest_instance_remains(prefix, tmp_path):
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(run_resumer(prefix, tmp_path / name)) for name in "abcd"]
        wait_until(
            lambda: [process.poll() for process in processes].count(0) == 3, "three have ended"
        )
        [name] = [name for name, process in zip("abcd", processes) if process.poll() is None]
        wait_until((tmp_path / name / "list").exists, "the remaining instance runs")


@pytest.mark.parametrize("qemu_status", ["io-error", "paused"])
def test_pause_by_the_user_is_ended_only_if_qemu_names_an_error(
    cluster, prefix, tmp_path, qemu_status
):
    """K1110."""
    host, directory = cluster.hosts[0], tmp_path / "mock"
    export = attach_export(host, cluster.create_disk())
    source = f"<source protocol='nbd' name='{export}'><host socket='{host.socket_path}'/></source>"
    outputs = {
        "list": "1",
        "domstate": "paused (user)",
        "domblkerror": "vda: unspecified error",
        "dumpxml": f"<domain><devices><disk>{source}<target dev='vda'/></disk></devices></domain>",
        "qemu-monitor-command": json.dumps({"return": {"status": qemu_status}}),
    }
    with run_resumer(prefix, directory, outputs):
        path = directory / "list"
        wait_until(lambda: path.exists() and path.stat().st_size >= 2, "the first scan has ended")
        assert (directory / "resume").exists() == (qemu_status == "io-error")
