"""The manual's QEMU commands, and the example domain under the QEMU driver inside virsh."""

import contextlib
import os
import re
import subprocess
from xml.etree import ElementTree

import pytest

from clients import open_disk
from harness import KIB, run_command, wait_until
from manual import find_manual_commands, replace_socket_path

# Only a hang reaches this timeout, also with emulation on two busy cores.
GUEST_TIMEOUT = 300.0
# fmt: off
BOOT_SECTOR = bytes.fromhex(
    "31c0 8ed8 8ec0"                  # ds = es = 0
    "66ff06007e"                      # loop: increment the counter at 0x7e00
    "b80103 bb007e b90200 ba8000"     # one sector, from 0x7e00, to offset 512 of the first disk
    "cd13"                            # call the BIOS
    "fb f4 ebe9"                      # wait for the timer, and jump to loop
).ljust(510, b"\0") + b"\x55\xaa"
CHUNK_SIZE = 32 * KIB
# Writes the chunks 1 to 256 in a cycle, and halts at the first error. Chunk N starts with N - 1.
CHUNK_WRITER_BOOT_SECTOR = bytes.fromhex(
    "31c0 8ed8"                       # ds = 0
    "66ff06007e"                      # loop: increment the counter at 0x7e00
    "0fb606007e 40 c1e006 a32c7c"     # the first sector is (counter % 256 + 1) * 64
    "be247c b80043 b280 cd13"         # call the BIOS with the request at 0x7c24
    "73e3 fa f4 90"                   # jump to loop, or halt after an error
    "1000 4000 007e0000"              # the request: 64 sectors, from 0x7e00
).ljust(510, b"\0") + b"\x55\xaa"
# fmt: on
QEMU_COMMANDS = find_manual_commands("^qemu-system")
DRIVER_CONFIG = 'stdio_handler = "file"'
# As root, the driver would need the users and control groups of a system installation.
USER_COMMAND = ["unshare", "--map-user=65534", "--map-group=65534"] if os.getuid() == 0 else []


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
    directory = cluster.scratch_directory
    domain = ElementTree.parse(prefix / "share/fencevol/domain.xml")
    domain.getroot().set("type", "qemu")
    domain.find("devices/disk/source/host").set("socket", str(cluster.hosts[0].socket_path))
    domain.write(directory / "domain.xml")
    (directory / "etc").mkdir()
    (directory / "etc/qemu.conf").write_text(DRIVER_CONFIG + "\n")
    uri = f"qemu:///embed?root={directory}"
    with run_console([*USER_COMMAND, "virsh", "--connect", uri], "uri", uri) as run_virsh_command:
        run_virsh_command(f"create {directory}/domain.xml")
        try:
            yield run_virsh_command
        finally:
            run_virsh_command("destroy vm-1")


def run_manual_qemu(cluster, command):
    """Runs `command` under emulation, with its monitor in place of the guest's console."""
    command = replace_socket_path(command, cluster.hosts[0].socket_path)
    command = re.sub(r",accel=kvm|-nographic|\.\.\.", "", command)
    script = f"exec {command} -display none -nic none -monitor stdio -name end-of-output"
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
        state_command, resume_command = "domstate --reason vm-1", "resume vm-1"
    else:
        console = run_manual_qemu(cluster, QEMU_COMMANDS[name])
        state_command, resume_command = "info status", "cont"

    def is_paused():
        return re.search(r"paused \((I/O |io-)error\)", run_console_command(state_command))

    def read_counters():
        with open_disk(other_host, "vm-1") as handle:
            chunks = [handle.pread(4, index * CHUNK_SIZE) for index in range(1, 257)]
        return [int.from_bytes(chunk, "little") for chunk in chunks]

    with console as run_console_command:
        wait_until(is_paused, "the full store pauses the guest", GUEST_TIMEOUT)
        assert not all(read_counters())
        cluster.run_cli("disk", "delete", other_disk)
        run_console_command(resume_command)
        wait_until(lambda: all(read_counters()), "the guest has written each chunk", GUEST_TIMEOUT)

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

    def read_counter():
        with open_disk(host, "vm-1") as handle:
            return int.from_bytes(handle.pread(4, 512), "little")

    def is_paused():
        return "paused (I/O error)" in run_virsh_command("domstate --reason vm-1")

    def resume_until(condition, description):
        """QEMU reconnects in the background, and pauses again if it has not finished."""

        def resume_and_test():
            if is_paused():
                run_virsh_command("resume vm-1")
            return condition()

        wait_until(resume_and_test, description, GUEST_TIMEOUT)

    with run_example_domain(cluster, prefix) as run_virsh_command:
        wait_until(lambda: read_counter() > 2, "the guest writes", GUEST_TIMEOUT)
        host.stop_process()
        wait_until(is_paused, "libvirt pauses the guest")
        host.start_process()
        paused_count = read_counter()
        resume_until(lambda: read_counter() > paused_count + 2, "the guest writes again")

        cluster.run_cli("host", "fence", host.name)
        wait_until(is_paused, "libvirt pauses the guest")
        cluster.wait_for_state(host, "active")
        fenced_count = read_counter()
        run_virsh_command("resume vm-1")
        wait_until(is_paused, "libvirt pauses the guest again")
        assert read_counter() == fenced_count
