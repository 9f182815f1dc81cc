"""Linux guests whose disks are attached: migration through relays, and rate limits."""

import contextlib
import time

import pytest

from attachments import attach_export, get_token, run_on_host
from guest import get_disk_options
from image import build_initramfs
from test_hidden_clients import start_relay
from test_image_formats import create_image_disk, get_format_options

# Random data that only the guest's memory has, and that no flush follows.
WRITE_COMMAND = (
    "dd if=/dev/urandom of=/tmp/expected bs=4096 count=256"
    " && dd if=/tmp/expected of=/dev/vda bs=4096 oflag=direct"
)
VERIFY_COMMAND = (
    "dd if=/dev/vda of=/tmp/actual bs=4096 count=256 iflag=direct && cmp /tmp/actual /tmp/expected"
)


@pytest.mark.parametrize("image_format", ["raw", "qcow2", "luks"])
@pytest.mark.parametrize("relay", ["socat", "storage_daemon"])
def test_guest_migrates_by_token_behind_a_relay(cluster, guests, directory, relay, image_format):
    create_image_disk(cluster, "vm", image_format)
    initramfs = build_initramfs(directory / "initramfs", [])
    old_host, new_host = cluster.hosts[:2]
    old_export = attach_export(old_host, "vm")
    with contextlib.ExitStack() as stack:

        def get_options(host, export):
            node, name = stack.enter_context(start_relay(cluster, relay, host, export))
            return get_format_options(node, name, image_format)

        source = guests.boot_guest(initramfs, get_options(old_host, old_export))
        new_export = attach_export(new_host, "vm", "--from", get_token(old_export))
        options = [*get_options(new_host, new_export), "-incoming", "defer"]
        destination = guests.start_guest(initramfs, options)
        source.run_command(WRITE_COMMAND)
        source.migrate_to(destination)
        run_on_host(new_host, "handover", get_token(new_export))
        destination.run_command(f"{VERIFY_COMMAND} && {WRITE_COMMAND}")
        if image_format == "raw":  # With qcow2, the resumption itself fails.
            source.run_monitor_command("cont")
            assert "Input/output error" in source.try_command(WRITE_COMMAND)[1]
        source.kill_process()
        run_on_host(old_host, "detach", get_token(old_export))
        destination.run_command(VERIFY_COMMAND)


@pytest.mark.parametrize("option, value", [("--iops-limit", 20), ("--bandwidth-limit", "80K")])
def test_limit_slows_a_running_guest(cluster, guests, directory, option, value):
    """Each limit allows 20 requests of 4 KiB per second, and a burst of 100 ms."""
    cluster.run_cli("disk", "create", "vm", "--size", "64M")
    host, initramfs = cluster.hosts[0], build_initramfs(directory / "initramfs", [])
    guest = guests.boot_guest(initramfs, get_disk_options(host, attach_export(host, "vm")))
    guest.run_command(WRITE_COMMAND)
    cluster.run_cli("disk", "set", "vm", option, value)
    start_time = time.monotonic()
    guest.run_command("dd if=/tmp/expected of=/dev/vda bs=4096 count=100 oflag=direct")
    assert time.monotonic() - start_time >= 4
    cluster.run_cli("disk", "set", "vm", option, 0)
    guest.run_command(VERIFY_COMMAND)
    assert not cluster.list_events("fencing")
