"""The example domain under libvirt's QEMU driver, which runs inside virsh and needs no daemon."""

import contextlib
import os
import subprocess
from xml.etree import ElementTree

from clients import open_disk
from harness import wait_until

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
# fmt: on
DRIVER_CONFIG = 'stdio_handler = "file"'
# As root, the driver would need the users and control groups of a system installation.
USER_COMMAND = ["unshare", "--map-user=65534", "--map-group=65534"] if os.getuid() == 0 else []


@contextlib.contextmanager
def run_domain(directory, domain_path):
    """Yields a function that runs a command in virsh."""
    (directory / "etc").mkdir()
    (directory / "etc/qemu.conf").write_text(DRIVER_CONFIG + "\n")
    uri = f"qemu:///embed?root={directory}"
    command = ["timeout", str(3 * GUEST_TIMEOUT), *USER_COMMAND, "virsh", "--connect", uri]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, **pipes, text=True, bufsize=1) as virsh:

        def run_virsh_command(line):
            # The output of `uri` marks the end.
            virsh.stdin.write(f"{line}\nuri\n")
            output = ""
            while uri not in output:
                part = virsh.stdout.readline()
                assert part, f"virsh exited: {output}"
                output += part
            assert "error:" not in output, output
            return output

        run_virsh_command(f"create {domain_path}")
        try:
            yield run_virsh_command
        finally:
            run_virsh_command("destroy vm-1")


def test_example_domain_boots_resumes_after_a_restart_and_stops_at_a_fence(cluster, prefix):
    host, other_host = cluster.hosts
    cluster.run_cli("disk", "create", "vm-1", "--size", "20G", "--single-writer")
    with open_disk(other_host, "vm-1") as handle:
        handle.pwrite(BOOT_SECTOR, 0)
    domain = ElementTree.parse(prefix / "share/fencevol/domain.xml")
    domain.getroot().set("type", "qemu")
    domain.find("devices/disk/source/host").set("socket", str(host.socket_path))
    domain_path = cluster.scratch_directory / "domain.xml"
    domain.write(domain_path)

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

    with run_domain(cluster.scratch_directory, domain_path) as run_virsh_command:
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
