"""Runs Linux guests in QEMU under software emulation."""

import json
import re
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import Node, run_failing_command, wait_until
from image import KERNEL_PATH

# Only a hang reaches this timeout, also with emulation on two busy cores.
GUEST_TIMEOUT = 300.0

# The guest's watchdogs and timer calibration would mistake a busy machine for broken hardware.
KERNEL_ARGUMENTS = (
    "console=ttyS0 loglevel=5 panic=-1 mitigations=off cryptomgr.notests init_on_alloc=0"
    " no_timer_check nowatchdog tsc=reliable rcupdate.rcu_cpu_stall_suppress=1"
)
# Under emulation, QEMU 7.2 misses dirty pages during a live migration and corrupts the guest's
# memory, unless the size is not a multiple of 256 KiB (journal/guests.md).
MEMORY_SIZE = f"{256 * 1024 + 8}K"
STATUS_PATTERN = re.compile(rb"\n@status (\d+)\n")


def get_nbd_options(
    host: Node, disk: str, node_name: str, reconnect_delay: float = GUEST_TIMEOUT
) -> str:
    return (
        f"driver=nbd,node-name={node_name},server.type=unix,server.path={host.socket_path},"
        f"export={disk},reconnect-delay={reconnect_delay:.0f},discard=unmap"
    )


def get_disk_options(host: Node, disk: str, reconnect_delay: float = GUEST_TIMEOUT) -> list[str]:
    """Returns the QEMU options of docs/guide/vms.md, except that errors reach the guest."""
    return [
        "-blockdev",
        get_nbd_options(host, disk, "root", reconnect_delay),
        "-device",
        "virtio-blk-pci,drive=root,werror=report,rerror=report",
    ]


class GuestShell:
    """A guest's shell. It is on a serial port, so it needs no network."""

    def __init__(self, log_path: Path, connection: socket.socket) -> None:
        self.log_path = log_path
        self._shell = connection
        connection.settimeout(GUEST_TIMEOUT)

    def read_log(self) -> str:
        """Returns the kernel's and QEMU's messages."""
        return self.log_path.read_text(errors="replace")

    def wait_for_boot(self) -> None:
        self._receive_result()

    def try_command(self, command: str) -> tuple[int, str]:
        """Returns the exit status and the output of one line of shell."""
        self._shell.sendall(f"{command}\n".encode())
        return self._receive_result()

    def run_command(self, command: str) -> str:
        status, output = self.try_command(command)
        assert status == 0, f"`{command}` exited with status {status}: {output[-8000:]}"
        return output

    def _receive_result(self) -> tuple[int, str]:
        output = b""
        while not (match := STATUS_PATTERN.search(output)):
            part = self._shell.recv(65536)
            assert part, f"QEMU exited after {output!r}: {self.read_log()[-4000:]}"
            output += part
        return int(match[1]), output[:match.start()].decode(errors="replace").strip()


class Guest(GuestShell):
    """One QEMU process."""

    def __init__(
        self,
        log_path: Path,
        initramfs: Path,
        options: Sequence[str],
        descriptors: Sequence[int],
        program: str,
    ) -> None:
        shell, shell_peer = socket.socketpair()
        super().__init__(log_path, shell)
        monitor, monitor_peer = socket.socketpair()
        # fmt: off
        command = [
            "setpriv", "--pdeathsig", "KILL",
            program, "-accel", "tcg,tb-size=128", "-machine", "q35", "-m", MEMORY_SIZE,
            # With maxcpus=1, QEMU 7.2 omits the memory barriers that virtio's notifications need.
            "-smp", "1,maxcpus=2",
            "-nodefaults", "-no-user-config", "-display", "none", "-no-reboot",
            "-kernel", str(KERNEL_PATH), "-initrd", str(initramfs), "-append", KERNEL_ARGUMENTS,
            "-serial", "stdio",
            "-chardev", f"socket,id=shell,fd={shell_peer.fileno()}", "-serial", "chardev:shell",
            "-chardev", f"socket,id=monitor,fd={monitor_peer.fileno()}",
            "-mon", "chardev=monitor,mode=control",
            *options,
        ]
        # fmt: on
        with log_path.open("wb") as log, shell_peer, monitor_peer:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[shell_peer.fileno(), monitor_peer.fileno(), *descriptors],
            )
        monitor.settimeout(GUEST_TIMEOUT)
        with monitor:
            self._monitor = monitor.makefile("rw")
        assert self._monitor.readline(), f"QEMU exited: {self.read_log()}"
        self.run_monitor_command("qmp_capabilities")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()
        self._shell.close()
        self._monitor.close()

    def run_monitor_command(self, name: str, arguments: dict[str, Any] | None = None) -> Any:
        print(json.dumps({"execute": name, "arguments": arguments or {}}), file=self._monitor)
        self._monitor.flush()
        for line in self._monitor:
            reply = json.loads(line)
            assert "error" not in reply, f"{name}: {reply}"
            if "return" in reply:
                return reply["return"]
        raise AssertionError(f"QEMU exited during {name}: {self.read_log()}")

    def start_migration(self, destination: "Guest", bandwidth: int) -> None:
        address = {"uri": f"unix:{destination.log_path.with_suffix('.sock')}"}
        destination.run_monitor_command("migrate-incoming", address)
        self.run_monitor_command("migrate-set-parameters", {"max-bandwidth": bandwidth})
        self.run_monitor_command("migrate", address)

    def migrate_to(self, destination: "Guest") -> None:
        """Live-migrates to a QEMU with `-incoming defer`. This QEMU keeps its disk open."""
        self.start_migration(destination, bandwidth=1 << 30)

        def has_migrated() -> bool:
            migration = self.run_monitor_command("query-migrate")
            assert migration["status"] != "failed", migration
            return bool(destination.run_monitor_command("query-status")["running"])

        wait_until(has_migrated, "the destination runs the guest", GUEST_TIMEOUT)


class GuestGroup:
    """The QEMU processes of one test."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.program = "qemu-system-x86_64"
        self.guests: list[Guest] = []

    def start_guest(
        self, initramfs: Path, options: Sequence[str], descriptors: Sequence[int] = ()
    ) -> Guest:
        """QEMU inherits the file `descriptors`."""
        log_path = self.directory / f"guest-{len(self.guests)}.log"
        guest = Guest(log_path, initramfs, options, descriptors, self.program)
        self.guests.append(guest)
        return guest

    def boot_guest(self, initramfs: Path, options: Sequence[str]) -> Guest:
        guest = self.start_guest(initramfs, options)
        guest.wait_for_boot()
        return guest

    def assert_start_is_refused(self, initramfs: Path, options: Sequence[str]) -> None:
        machine = ["-nodefaults", "-display", "none", "-kernel", str(KERNEL_PATH)]
        message = run_failing_command(self.program, *machine, "-initrd", initramfs, *options)
        assert "disk is in use" in message, message


class FileLoad:
    """A `file_load write` process. After a migration, assign the destination to `guest`."""

    def __init__(self, guest: Guest, directory: str) -> None:
        self.guest = guest
        self.directory = directory
        guest.run_command(
            f"echo 0 >/tmp/counts; (file_load write {directory} >>/tmp/counts 2>/tmp/errors;"
            " echo $? >/tmp/status) &"
        )

    def get_file_count(self) -> int:
        """Returns the number of files whose fsync has returned."""
        return int(self.guest.run_command("tail -n 1 /tmp/counts"))

    def wait_for_progress(self, added_count: int = 40) -> None:
        expected_count = self.get_file_count() + added_count
        self._wait_for_shell_condition(
            f"[ $(tail -n 1 /tmp/counts) -ge {expected_count} -o -s /tmp/status ]"
        )
        assert self.guest.run_command("cat /tmp/errors /tmp/status 2>/dev/null || true") == ""

    def wait_for_exit(self) -> tuple[int, str]:
        """Returns the exit status and the error messages."""
        self._wait_for_shell_condition("[ -s /tmp/status ]")
        status = int(self.guest.run_command("cat /tmp/status"))
        return status, self.guest.run_command("cat /tmp/errors")

    def stop_process(self) -> None:
        self.guest.run_command("kill $(pidof file_load)")
        assert self.wait_for_exit() == (0, "")

    def verify_files(self, reader: Guest, newest_count: int | None = None) -> None:
        """Verifies the files whose fsync has returned: all, or the `newest_count` last."""
        end_index = self.get_file_count()
        start_index = end_index - newest_count if newest_count else 0
        reader.run_command(f"file_load verify {self.directory} {start_index} {end_index}")

    def _wait_for_shell_condition(self, condition: str) -> None:
        self.guest.run_command(f"until {condition}; do sleep 0.2; done")
