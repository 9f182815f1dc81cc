"""fencevol-grow, with a guest that writes and verifies a counter, and halts at any error."""

import json
import os
import shutil
import socket
from xml.etree import ElementTree

import pytest

from boot_sectors import VERIFYING_BOOT_SECTOR
from clients import open_disk
from guest import GUEST_TIMEOUT, KERNEL_ARGUMENTS, FileLoad, GuestShell
from harness import KIB, MIB, run_command
from image import KERNEL_PATH, TEST_PROGRAM_DIRECTORY, build_initramfs, find_program
from test_libvirt_hook import (
    NAME,
    create_boot_disk,
    migrate_domain,
    run_monitor_command,
    start_domain,
    wait_for_writes,
    write_domain,
)

# It runs `fault` before the first call of the virsh command `step`.
FAULTY_VIRSH = """#!/bin/sh
if [ "$2" = {step} ] && mkdir "$0.{step}" 2>/dev/null; then {fault}; fi
exec {virsh} "$@"
"""
VIRTIO_CONFIG_BAR = 4
VIRTIO_CONFIG_OFFSET = 0x2000
VIRTIO_BLOCK_PCI_CLASS = 0x100


def install_faulty_virsh(directory, step, fault):
    """Returns a PATH that has it."""
    script = directory / "virsh"
    script.write_text(FAULTY_VIRSH.format(virsh=shutil.which("virsh"), step=step, fault=fault))
    script.chmod(0o755)
    return f"{directory}:{os.environ['PATH']}"


def run_qmp(daemon, command):
    return json.loads(daemon.run_virsh("qemu-monitor-command", NAME, command))["return"]


def read_guest_capacity(daemon):
    """Reads the register of the virtio device that a guest's driver reads."""
    devices = run_qmp(daemon, "query-pci")[0]["devices"]
    for bridge in list(devices):
        devices += bridge.get("pci_bridge", {}).get("devices", [])
    [disk] = [entry for entry in devices if entry["class_info"]["class"] == VIRTIO_BLOCK_PCI_CLASS]
    [address] = [entry["address"] for entry in disk["regions"] if entry["bar"] == VIRTIO_CONFIG_BAR]
    output = run_monitor_command(daemon, f"xp/1wu {address + VIRTIO_CONFIG_OFFSET}")
    return int(output.split()[-1]) * 512


@pytest.fixture
def run_growth(cluster, prefix, domain):
    def run_growth_command(daemon, *arguments, path=os.environ["PATH"]):
        """It runs where the domain's socket path leads to the daemon's host."""
        script = 'mount --bind "$0" /run && exec "$@"'
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
        command += [daemon.directory / "run", "env", f"PATH={path}"]
        command += [prefix / "bin/fencevol-grow", "--connect", daemon.uri]
        return run_command(*command, "--config", cluster.config_path, *arguments, check=False)

    # A failed request would reach the guest, instead of pausing it.
    domain.find("devices/disk/driver").attrib.update(error_policy="report", rerror_policy="report")
    create_boot_disk(cluster, boot_sector=VERIFYING_BOOT_SECTOR)
    return run_growth_command


def test_known_size_needs_no_key(cluster, daemons, domain, run_growth):
    start_domain(daemons[0], domain)
    cluster.run_cli("disk", "resize", NAME, "--size", "32M")
    (cluster.directory / "cluster.key").rename(cluster.scratch_directory / "moved.key")
    result = run_growth(daemons[0], NAME, "vda", "--resized-to", 32 * MIB)
    assert result.returncode == 0, result.stderr
    assert read_guest_capacity(daemons[0]) == 32 * MIB
    wait_for_writes(daemons[0])


@pytest.mark.parametrize("has_iothread", [False, True])
def test_disk_grows_and_the_guest_migrates(cluster, daemons, domain, run_growth, has_iothread):
    if has_iothread:
        ElementTree.SubElement(domain, "iothreads").text = "1"
        domain.find("devices/disk/driver").attrib.update(iothread="1")
    first, second = daemons
    start_domain(first, domain)
    assert read_guest_capacity(first) == 16 * MIB
    result = run_growth(first, NAME, "vda", "--size", "32M")
    assert result.returncode == 0, result.stderr
    assert read_guest_capacity(first) == 32 * MIB
    wait_for_writes(first)

    first.run_virsh("save", NAME, first.directory / "saved")
    first.run_virsh("restore", first.directory / "saved")
    wait_for_writes(first)
    migrate_domain(first, second)
    cluster.run_cli("disk", "resize", NAME, "--size", "48M")
    assert run_growth(second, NAME, "vda").returncode == 0
    assert read_guest_capacity(second) == 48 * MIB
    device = "/machine/peripheral/virtio-disk0/virtio-backend"
    run_monitor_command(second, f'qemu-io -d {device} "write -P 7 47M 4k"')
    wait_for_writes(second)
    second.run_virsh("destroy", NAME)
    with open_disk(cluster.hosts[0], NAME) as handle:
        assert handle.pread(4 * KIB, 47 * MIB) == b"\7" * 4 * KIB


def boot_linux(daemon, domain, programs):
    """Returns the guest's shell."""
    directory = daemon.directory
    initramfs = build_initramfs(directory / "initramfs", programs)
    kernel = shutil.copy(KERNEL_PATH, directory)
    for tag, value in {"kernel": kernel, "initrd": initramfs, "cmdline": KERNEL_ARGUMENTS}.items():
        ElementTree.SubElement(domain.find("os"), tag).text = str(value)
    domain.find("memory").text = "256"
    domain.find("vcpu").attrib["current"], domain.find("vcpu").text = "1", "2"  # As in Guest.
    devices = domain.find("devices")
    devices.remove(devices.find("console"))
    for kind, name, mode in (("file", "console", {}), ("unix", "shell", {"mode": "connect"})):
        serial = ElementTree.SubElement(devices, "serial", type=kind)
        ElementTree.SubElement(serial, "source", path=str(directory / name), **mode)
    with socket.create_server(str(directory / "shell"), family=socket.AF_UNIX) as listener:
        listener.settimeout(GUEST_TIMEOUT)
        daemon.run_virsh("create", write_domain(daemon, domain))
        guest = GuestShell(directory / "console", listener.accept()[0])
    guest.wait_for_boot()
    daemon.wait_for_stored_token(NAME)
    return guest


def test_linux_guest_grows_its_mounted_file_system(cluster, daemons, domain, run_growth):
    cluster.run_cli("disk", "resize", NAME, "--size", "64M")
    programs = [TEST_PROGRAM_DIRECTORY / "file_load", *map(find_program, ["mke2fs", "resize2fs"])]
    guest = boot_linux(daemons[0], domain, programs)
    guest.run_command("/sbin/mke2fs -qF -O has_journal,extent /dev/vda")
    guest.run_command("mkdir -p /etc; ln -s /proc/mounts /etc/mtab; mount -t ext4 /dev/vda /mnt")
    load = FileLoad(guest, "/mnt/load")
    load.wait_for_progress(5)
    result = run_growth(daemons[0], NAME, "vda", "--size", "256M")
    assert result.returncode == 0, result.stderr
    guest.run_command(f"until grep -x {256 * MIB // 512} /sys/block/vda/size; do sleep 0.2; done")
    guest.run_command("resize2fs /dev/vda")
    load.wait_for_progress(5)
    load.stop_process()
    guest.run_command(f"fallocate -l {128 * MIB} /mnt/filler")  # Twice the disk's former size.
    checksum = guest.run_command("head -c 1000000 /dev/urandom | tee /mnt/large | md5sum")
    guest.run_command("umount /mnt && mount -t ext4 /dev/vda /mnt")
    assert guest.run_command("md5sum </mnt/large") == checksum
    load.verify_files(guest)


@pytest.mark.parametrize("fault", ["exit 1", "kill -TERM $PPID"], ids=["error", "signal"])
def test_guest_survives_a_fault_during_its_pause(daemons, domain, run_growth, tmp_path, fault):
    first, second = daemons
    start_domain(first, domain)
    for index, step in enumerate(["suspend", "qemu-monitor-command"]):
        size = (17 + index) * MIB
        path = install_faulty_virsh(tmp_path, step, fault)
        run_growth(first, NAME, "vda", "--size", size, path=path)
        assert (tmp_path / f"virsh.{step}").exists()
        wait_for_writes(first)
        result = run_growth(first, NAME, "vda", "--size", size)
        assert result.returncode == 0, result.stderr
        assert read_guest_capacity(first) == size
        wait_for_writes(first)
    migrate_domain(first, second)


# `virsh` is a child of the detached process, whose parent is the command.
KILL_COMMAND = "kill -KILL $(ps -o ppid= -p $PPID)"


@pytest.mark.parametrize("is_everything_killed", [False, True])
def test_guest_is_resumed_after_sigkill(
    daemons, domain, run_growth, tmp_path, is_everything_killed
):
    daemon = daemons[0]
    start_domain(daemon, domain)
    fault = KILL_COMMAND + (" $PPID; exit 1" if is_everything_killed else "")
    path = install_faulty_virsh(tmp_path, "qemu-monitor-command", fault)
    with pytest.raises(AssertionError, match="exited with status -9"):
        run_growth(daemon, NAME, "vda", "--size", "32M", path=path)
    if is_everything_killed:
        assert daemon.run_virsh("domstate", NAME).strip() == "paused"
        assert run_growth(daemon, NAME, "vda").returncode == 0
    wait_for_writes(daemon)
    assert read_guest_capacity(daemon) == 32 * MIB

    # A pause of the operator's outlasts the next run.
    daemon.run_virsh("suspend", NAME)
    assert run_growth(daemon, NAME, "vda", "--size", "48M").returncode == 0
    assert daemon.run_virsh("domstate", NAME).strip() == "paused"


def test_bad_arguments_change_nothing(cluster, daemons, domain, run_growth):
    daemon = daemons[0]
    start_domain(daemon, domain)
    for arguments, message in [
        (["missing", "vda", "--size", "32M"], "missing"),
        ([NAME, "vdb", "--size", "32M"], "has no disk 'vdb'"),
        ([NAME, "vda", "--size", "8M"], "shrinking"),
        ([NAME, "vda", "--size", "huge"], "huge"),
    ]:
        result = run_growth(daemon, *arguments)
        assert result.returncode == 1 and message in result.stderr, result
    assert json.loads(cluster.run_cli("disk", "info", NAME, "--json"))["size"] == 16 * MIB
    wait_for_writes(daemon)
