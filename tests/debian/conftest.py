"""An emulated Debian 12 machine with systemd, AppArmor and libvirt. `make debian-test` runs it."""

import os
import shutil
import socket
import subprocess

import pytest

from guest import KERNEL_ARGUMENTS, GuestShell
from harness import REPOSITORY

IMAGE_DIRECTORY = REPOSITORY / "build/debian"


@pytest.fixture
def machine(tmp_path):
    """It has `tmp_path/share` at /mnt, with the package as fencevol.deb, which is not installed."""
    share_directory = tmp_path / "share"
    share_directory.mkdir()
    package_path = os.environ.get("FENCEVOL_PACKAGE")
    package_path = package_path or next(REPOSITORY.glob("build/package/fencevol_*.deb"))
    shutil.copy(package_path, share_directory / "fencevol.deb")
    shell, shell_peer = socket.socketpair()
    # fmt: off
    command = [
        "setpriv", "--pdeathsig", "KILL", "qemu-system-x86_64", "-accel", "tcg,thread=multi",
        "-machine", "q35", "-cpu", "max", "-smp", "3", "-m", "1536", "-nodefaults",
        "-display", "none", "-no-reboot",
        "-kernel", IMAGE_DIRECTORY / "kernel", "-initrd", IMAGE_DIRECTORY / "initrd",
        "-append", f"root=/dev/vda rw {KERNEL_ARGUMENTS} systemd.mask=serial-getty@ttyS0.service",
        "-drive", f"file={IMAGE_DIRECTORY}/root.raw,format=raw,if=virtio,snapshot=on",
        "-virtfs", f"local,path={share_directory},mount_tag=share,security_model=none",
        "-serial", f"file:{tmp_path}/console.log",
        "-chardev", f"socket,id=shell,fd={shell_peer.fileno()}", "-serial", "chardev:shell",
    ]
    # fmt: on
    with shell, subprocess.Popen(command, pass_fds=[shell_peer.fileno()]) as process:
        try:
            shell_peer.close()
            guest = GuestShell(tmp_path / "console.log", shell)
            guest.wait_for_boot()
            guest.run_command("mount -t 9p -o trans=virtio,msize=512000 share /mnt")
            yield guest
        finally:
            process.kill()
