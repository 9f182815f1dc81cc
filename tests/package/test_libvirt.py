"""The manual's QEMU commands, and the example domain under libvirt."""

import contextlib
import re
import subprocess
import sys
from xml.etree import ElementTree

import pytest

from boot_sectors import BOOT_SECTOR, CHUNK_SIZE, CHUNK_WRITER_BOOT_SECTOR, GUEST_TIMEOUT
from clients import open_disk
from harness import BIN_DIRECTORY, run_command, wait_until
from libvirt_daemon import run_libvirt_daemon
from manual import find_manual_commands, replace_socket_path

QEMU_COMMANDS = find_manual_commands("^qemu-system")
ATTACH_COMMAND = find_manual_commands("^TOKEN=")["vms-0"]
# `domstate` can lack the reason of a pause under QEMU 10.0.
STATE_COMMAND = "qemu-monitor-command vm-1 --hmp info status"


@contextlib.contextmanager
def run_console(command, marker_command, marker):
    """Yields a function that runs one line. `marker_command` prints `marker` after its output."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    command = ["timeout", str(3 * GUEST_TIMEOUT), *command]
    with subprocess.Popen(command, **pipes, text=True, bufsize=1) as process:

        def run_console_command(line):
            process.stdin.write(f"{line}\n{marker_command}\n")
            output = ""
            while marker not in output:
                part = process.stdout.readline()
                assert part, f"the console exited: {output}"
                output += part
            assert "error:" not in output, output
            return output

        try:
            yield run_console_command
        finally:
            process.terminate()


@contextlib.contextmanager
def run_example_domain(cluster, prefix):
    """Yields a function that runs a command in virsh."""
    path = cluster.scratch_directory / "domain.xml"
    domain = ElementTree.parse(prefix / "share/fencevol/domain.xml")
    domain.getroot().set("type", "qemu")
    domain.write(path)
    with run_libvirt_daemon(cluster, cluster.hosts[0], prefix) as daemon:
        daemon.run_virsh("create", path)
        yield daemon.run_virsh


def run_manual_qemu(cluster, command):
    """Runs `command` under emulation, with its monitor in place of the guest's console."""
    command = replace_socket_path(command, cluster.hosts[0].socket_path)
    command = re.sub(r",accel=kvm|-nographic|\.\.\.", "", command)
    script = f"exec {command} -display none -nic none -monitor stdio -name end-of-output"
    if "$TOKEN" in command:
        attach_command = replace_socket_path(ATTACH_COMMAND, cluster.hosts[0].socket_path)
        script = f"PATH={BIN_DIRECTORY}:$PATH; {attach_command} && {script}"
    return run_console(["sh", "-c", script], "info name", "end-of-output")


def create_boot_disk(cluster, boot_sector):
    cluster.run_cli("disk", "create", "vm-1", "--size", "20G", "--single-writer")
    with open_disk(cluster.hosts[1], "vm-1") as handle:
        handle.pwrite(boot_sector, 0)


@pytest.mark.parametrize("name", ["domain", *QEMU_COMMANDS])
def test_full_store_pauses_the_guest_until_there_is_space(cluster, prefix, name):
    host, other_host = cluster.hosts
    create_boot_disk(cluster, CHUNK_WRITER_BOOT_SECTOR)
    other_disk = cluster.create_disk()
    fill_command = ["qemu-io", "-f", "raw", "-c", "write 0 64M", other_host.get_uri(other_disk)]
    assert "No space left" in run_command(*fill_command, check=False).stdout
    if name == "domain":
        console = run_example_domain(cluster, prefix)
        state_command, resume_command = STATE_COMMAND, "resume vm-1"
        pause_command = "suspend vm-1"
    else:
        console = run_manual_qemu(cluster, QEMU_COMMANDS[name])
        state_command, resume_command, pause_command = "info status", "cont", "stop"

    def is_paused():
        return "paused (io-error)" in run_console_command(state_command)

    def read_counters():
        with open_disk(other_host, "vm-1") as handle:
            chunks = [handle.pread(4, index * CHUNK_SIZE) for index in range(1, 257)]
        return [int.from_bytes(chunk, "little") for chunk in chunks]

    def has_written_each_chunk():
        """A plain client's reads fail while the disk's owner writes."""
        assert not is_paused()
        run_console_command(pause_command)
        counters = read_counters()
        run_console_command(resume_command)
        return all(counters)

    with console as run_console_command:
        wait_until(is_paused, "the full store pauses the guest", GUEST_TIMEOUT)
        assert not all(read_counters())
        cluster.run_cli("disk", "delete", other_disk)
        run_console_command(resume_command)
        wait_until(has_written_each_chunk, "the guest has written each chunk", GUEST_TIMEOUT)

        cluster.run_cli("host", "fence", host.name)
        wait_until(is_paused, "the fence pauses the guest")
        cluster.wait_for_state(host, "active")
        fenced_counters = read_counters()
        assert [counter % 256 for counter in fenced_counters] == list(range(256))
        run_console_command(resume_command)
        wait_until(is_paused, "the stale guest pauses again")
        assert read_counters() == fenced_counters


def test_example_domain_boots_resumes_after_a_restart_and_stops_at_a_fence(cluster, prefix):
    host = cluster.hosts[0]
    create_boot_disk(cluster, BOOT_SECTOR)

    def try_read_counter():
        """A plain client whose read overlaps a write stays stale, so each has its own process."""
        script = 'print(int.from_bytes(h.pread(4, 512), "little"))'
        command = [sys.executable, "-m", "nbd", "-u", host.get_uri("vm-1"), "-c", script]
        return run_command(*command, check=False).stdout

    def read_counter():
        return int(wait_until(try_read_counter, "a read falls between two writes of the owner"))

    def is_paused():
        return "paused (io-error)" in run_virsh_command(STATE_COMMAND)

    with run_example_domain(cluster, prefix) as run_virsh_command:
        wait_until(lambda: read_counter() > 2, "the guest writes", GUEST_TIMEOUT)
        host.stop_process()
        wait_until(is_paused, "libvirt pauses the guest")
        host.start_process()
        paused_count = read_counter()
        wait_until(lambda: read_counter() > paused_count + 2, "the guest writes", GUEST_TIMEOUT)

        cluster.run_cli("host", "fence", host.name)
        wait_until(is_paused, "libvirt pauses the guest")
        cluster.wait_for_state(host, "active")
        fenced_count = read_counter()
        run_virsh_command("resume vm-1")
        wait_until(is_paused, "libvirt pauses the guest again")
        assert read_counter() == fenced_count
