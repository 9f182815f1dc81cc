"""The instances of resume-guests, with a mock of virsh that each instance has for itself."""

import contextlib
import subprocess

from harness import wait_until

# `event` ends with its daemon, which is the file `daemon`. `list` prints no domain.
VIRSH_SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
touch "$4"
[ "$4" = list ] || while [ -e daemon ]; do sleep 0.05; done
"""


@contextlib.contextmanager
def run_resumer(prefix, directory):
    directory.mkdir()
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
