"""The package's libvirt hook, with two daemons and guests that increment a counter on the disk."""

import json
from xml.etree import ElementTree

import pytest

from boot_sectors import BOOT_SECTOR, GUEST_TIMEOUT, VERIFYING_BOOT_SECTOR
from harness import FENCEVOL, KIB, MIB, run_command, run_failing_command, wait_until
from libvirt_daemon import run_libvirt_daemon
from luks import create_luks_image
from test_hidden_clients import start_socat

NAME = "vm-1"
SECRET_UUID = "5d1f6c0e-8f0b-4b59-9a52-3c7e0f4a1b11"
SECRET_OPTIONS = ["--object", "secret,id=key,data=password"]
SOCKET_ELEMENT = "<host transport='unix' socket='/run/fencevol/nbd/nbd.sock'/>"


def create_boot_disk(cluster, image_format="raw", boot_sector=BOOT_SECTOR):
    image_path = cluster.scratch_directory / "boot.raw"
    image_path.write_bytes(boot_sector.ljust(MIB, b"\0"))
    converted_path = image_path.with_suffix(".converted")
    options = ["-O", image_format, image_path, converted_path]
    if image_format == "luks":
        create_luks_image(converted_path, MIB)
        target = f"driver=luks,key-secret=key,file.filename={converted_path}"
        options = ["-n", "--target-image-opts", image_path, target]
    run_command("qemu-img", "convert", *SECRET_OPTIONS, *options)
    cluster.run_cli("disk", "create", NAME, "--size", "16M")
    run_command("nbdcopy", "--flush", converted_path, cluster.hosts[0].get_uri(NAME))


def read_counter(cluster, image_format="raw"):
    path = cluster.scratch_directory / "copy.raw"
    options = f"driver={image_format},file.driver=nbd,file.export={NAME}"
    options += f",file.path={cluster.hosts[0].socket_path}"
    options += ",key-secret=key" if image_format == "luks" else ""
    run_command("qemu-img", "convert", *SECRET_OPTIONS, "--image-opts", options, path)
    return int.from_bytes(path.read_bytes()[512:516], "little")


def write_domain(daemon, domain):
    path = daemon.directory / "domain.xml"
    path.write_bytes(ElementTree.tostring(domain))
    return path


def start_domain(daemon, domain):
    daemon.run_virsh("create", write_domain(daemon, domain))
    wait_for_writes(daemon, domain.findtext("name"))


def run_monitor_command(daemon, command, name=NAME):
    return daemon.run_virsh("qemu-monitor-command", name, "--hmp", command)


def get_guest_counter(daemon, name=NAME):
    return int(run_monitor_command(daemon, "xp/1wu 0x7e00", name).split()[-1])


def wait_for_writes(daemon, name=NAME):
    daemon.wait_for_stored_token(name)
    return wait_for_guest_writes(daemon, name)


def wait_for_guest_writes(daemon, name=NAME):
    """Returns a counter value that the guest has written. A failed write would pause it."""
    counter = get_guest_counter(daemon, name) + 2
    wait_until(lambda: get_guest_counter(daemon, name) > counter, "the guest writes", GUEST_TIMEOUT)
    return counter


def migrate_domain(source, destination, *options, name=NAME):
    source.run_virsh(*destination.make_migration_arguments(name), *options)
    counter = wait_for_writes(destination, name)
    assert not list_attachments(source)
    return counter


def list_attachments(daemon):
    command = [FENCEVOL, "attachments", "--socket", daemon.host.socket_path, "--json"]
    return json.loads(run_command(*command).stdout)


def add_disk(domain, disk_name, device, options=""):
    element = f"""<disk type='network'><driver type='raw' cache='none'/>{options}
      <source protocol='nbd' name='/{NAME}/{disk_name}'>{SOCKET_ELEMENT}</source>
      <target dev='{device}' bus='virtio'/></disk>"""
    domain.find("devices").append(ElementTree.fromstring(element))


@pytest.mark.parametrize("image_format", ["raw", "qcow2", "luks"])
def test_guest_migrates_repeatedly(cluster, daemons, domain, image_format):
    create_boot_disk(cluster, image_format)
    if image_format == "luks":
        secret = f"<secret type='passphrase' uuid='{SECRET_UUID}'/>"
        encryption = ElementTree.fromstring(f"<encryption format='luks'>{secret}</encryption>")
        domain.find("devices/disk/source").append(encryption)
        secret_path = cluster.scratch_directory / "secret.xml"
        secret_path.write_text(f"<secret><uuid>{SECRET_UUID}</uuid></secret>")
        for daemon in daemons:
            daemon.run_virsh("secret-define", secret_path)
            daemon.run_virsh("secret-set-value", SECRET_UUID, "cGFzc3dvcmQ=")
    else:
        domain.find("devices/disk/driver").set("type", image_format)
    first, second = daemons
    start_domain(first, domain)
    migrate_domain(first, second)
    migrate_domain(second, first)
    counter = migrate_domain(first, second)
    second.run_virsh("destroy", NAME)
    assert not list_attachments(second)
    assert read_counter(cluster, image_format) >= counter


def test_domain_behind_socat_is_refused(cluster, prefix, domain):
    create_boot_disk(cluster)
    with (
        start_socat(cluster, cluster.hosts[0]) as proxy,
        run_libvirt_daemon(cluster, proxy, prefix) as daemon,
    ):
        message = daemon.run_failing_virsh("create", write_domain(daemon, domain))
        assert "cannot use an alias, because it may be a proxy" in message
        assert not list_attachments(daemon)


def test_guest_migrates_with_read_only_and_shared_disks(cluster, daemons, domain):
    create_boot_disk(cluster)
    template = cluster.create_disk()
    add_disk(domain, template, "vdb", "<readonly/>")
    add_disk(domain, cluster.create_disk(is_shared=True), "vdc", "<shareable/>")
    first, second = daemons
    start_domain(first, domain)
    migrate_domain(first, second)
    migrate_domain(second, first)
    states = sorted(attachment["state"] for attachment in list_attachments(first))
    assert states == ["owner", "read_only", "shared"]
    run_failing_command("nbdcopy", cluster.config_path, second.host.get_uri(template))


@pytest.mark.parametrize("prefix_of_export", ["", f"/{NAME}/"], ids=["plain", "alias"])
def test_nvram_on_a_disk_is_refused(cluster, daemons, domain, prefix_of_export):
    """K936."""
    create_boot_disk(cluster)
    export = prefix_of_export + cluster.create_disk(128 * KIB)
    loader = "<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
    source = f"<source protocol='nbd' name='{export}'>{SOCKET_ELEMENT}</source>"
    for element in (loader, f"<nvram type='network'>{source}</nvram>"):
        domain.find("os").append(ElementTree.fromstring(element))
    daemon = daemons[0]
    assert "disk export" in daemon.run_failing_virsh("create", write_domain(daemon, domain))
    assert not list_attachments(daemon)


def test_disk_name_is_not_an_option(cluster, daemons, domain):
    """K963."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    add_disk(domain, "--force", "vdb")
    assert "fencevol hook" in second.run_failing_virsh("create", write_domain(second, domain))
    assert [attachment["state"] for attachment in list_attachments(first)] == ["owner"]


@pytest.mark.parametrize("state", ["running", "stopped", "stopped_with_a_plain_name"])
def test_start_after_an_offline_migration_is_an_ordinary_one(cluster, daemons, domain, state):
    """K932."""
    create_boot_disk(cluster)
    if state == "stopped_with_a_plain_name":
        domain.find("devices/disk/source").set("name", NAME)
    first, second = daemons
    first.run_virsh("define", write_domain(first, domain))
    if state == "running":
        first.run_virsh("start", NAME)
        wait_for_writes(first)
    first.run_virsh("migrate", "--offline", "--persistent", NAME, second.uri)
    if state == "running":
        assert "the disk is in use" in second.run_failing_virsh("start", NAME)
        wait_for_writes(first)
        first.run_virsh("destroy", NAME)
    second.run_virsh("start", NAME)
    wait_for_guest_writes(second)


def test_second_start_is_refused_before_qemu_runs(cluster, daemons, domain):
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    assert "fencevol hook" in second.run_failing_virsh("create", write_domain(second, domain))
    assert not list_attachments(second)
    wait_for_writes(first)
    first.run_virsh("destroy", NAME)
    start_domain(second, domain)


def test_copy_of_a_running_domain_cannot_use_its_alias(cluster, daemons, domain):
    """K1590."""
    create_boot_disk(cluster)
    first = daemons[0]
    start_domain(first, domain)
    domain.find("name").text = "copy"
    for element in domain.findall("uuid"):
        domain.remove(element)
    error = first.run_failing_virsh("create", write_domain(first, domain))
    assert f"names the running domain {NAME}" in error
    wait_for_writes(first)


def test_aborted_migration_leaves_the_source_running(cluster, daemons, domain):
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    # Aborts the migration once the destination has opened the disk.
    hook_path = second.directory / "etc/hooks/qemu.d/refuse"
    hook_path.write_text('#!/bin/sh\ncat >/dev/null\n[ "$2" != started ]\n')
    hook_path.chmod(0o755)
    assert "refuse" in first.run_failing_virsh(*second.make_migration_arguments(NAME))
    assert not list_attachments(second)
    wait_for_writes(first)
    hook_path.unlink()
    migrate_domain(first, second)


def test_saved_image_is_restored_only_until_its_disk_is_written(cluster, daemons, domain):
    create_boot_disk(cluster)
    first, second = daemons
    image_path = cluster.scratch_directory / "saved"
    start_domain(first, domain)
    first.run_virsh("save", NAME, image_path)
    second.run_virsh("restore", image_path)
    counter = wait_for_writes(second)
    assert "fencevol hook" in first.run_failing_virsh("restore", image_path)
    second.run_virsh("destroy", NAME)
    assert "fencevol hook" in first.run_failing_virsh("restore", image_path)
    assert read_counter(cluster) >= counter


@pytest.mark.parametrize("operation", ["migrate", "restore"])
def test_disk_with_the_token_in_its_export_name_is_attached(cluster, daemons, domain, operation):
    """Nova's driver hot-plugs disks in that form."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    disk_name = cluster.create_disk()
    token = cluster.run_cli("attach", "--host", first.host.name, "--token", NAME, disk_name).strip()
    add_disk(domain, disk_name, "vdb")
    disk = domain.findall("devices/disk")[-1]
    disk.find("source").set("name", f"/{token}/{disk_name}")
    first.run_virsh("attach-device", NAME, write_domain(first, disk))
    if operation == "migrate":
        migrate_domain(first, second)
    else:
        first.run_virsh("save", NAME, first.directory / "saved")
        second.run_virsh("restore", first.directory / "saved")
        wait_for_writes(second)
    states = {entry["disk"]: entry["connected"] for entry in list_attachments(second)}
    assert states == {NAME: True, disk_name: True}


def test_domain_with_a_plain_name_starts_but_does_not_migrate(cluster, daemons, domain):
    """K31."""
    create_boot_disk(cluster)
    domain.find("devices/disk/source").set("name", NAME)
    first, second = daemons
    first.run_virsh("create", write_domain(first, domain))
    wait_for_guest_writes(first)
    message = first.run_failing_virsh(*second.make_migration_arguments(NAME))
    assert f"change that name to /{NAME}/{NAME}" in message
    assert not list_attachments(first) and not list_attachments(second)
    wait_for_guest_writes(first)


def test_image_without_a_token_is_restored_only_by_the_manual(cluster, daemons, domain):
    create_boot_disk(cluster)
    domain.find("devices/disk/source").set("name", NAME)
    daemon = daemons[0]
    image_path = cluster.scratch_directory / "saved"
    daemon.run_virsh("create", write_domain(daemon, domain))
    wait_for_guest_writes(daemon)
    daemon.run_virsh("save", NAME, image_path)
    saved_domain = ElementTree.fromstring(daemon.run_virsh("save-image-dumpxml", image_path))
    assert saved_domain.find("metadata") is None  # K935: as in an image that predates the hook.
    assert "has no token" in daemon.run_failing_virsh("restore", image_path)
    token = cluster.run_cli("attach", "--host", daemon.host.name, NAME).strip()
    saved_domain.find("devices/disk/source").set("name", f"/{token}/{NAME}")
    daemon.run_virsh("restore", image_path, "--xml", write_domain(daemon, saved_domain))
    wait_for_guest_writes(daemon)


def test_names_and_foreign_metadata_survive_a_persistent_migration(cluster, daemons, domain):
    create_boot_disk(cluster)
    name = "é <&> $(x)"
    domain.find("name").text = name
    domain.find("devices/disk/source").set("name", f"/{name}/{NAME}")
    first, second = daemons
    start_domain(first, domain)
    first.run_virsh("metadata", name, "urn:panel", "--key=panel", "--set", "<owner>a&amp;b</owner>")
    migrate_domain(first, second, "--persistent", name=name)
    assert ">a&amp;b</panel:owner>" in second.run_virsh("dumpxml", name)
    assert "a&amp;b" in second.run_virsh("metadata", name, "urn:panel")
    second.run_virsh("destroy", name)
    second.run_virsh("start", name)
    wait_for_writes(second, name)


def test_domain_that_ended_while_its_host_was_stopped_starts_again(cluster, daemons, domain):
    create_boot_disk(cluster)
    daemon = daemons[0]
    daemon.run_virsh("define", write_domain(daemon, domain))
    daemon.run_virsh("start", NAME)
    wait_for_writes(daemon)
    daemon.host.stop_process()
    daemon.run_virsh("destroy", NAME)
    daemon.host.start_process()
    daemon.run_virsh("start", NAME)
    wait_for_writes(daemon)


@pytest.mark.parametrize("bus", ["virtio", "sata"])
def test_guest_survives_crashes_and_a_clean_restart(unstarted_cluster, prefix, domain, bus):
    """The BIOS never flushes. It enables the write cache only of a SATA disk."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host = cluster.hosts[0]
    create_boot_disk(cluster, boot_sector=VERIFYING_BOOT_SECTOR)
    domain.find("devices/disk/target").attrib.update(bus=bus, dev="sda" if bus == "sata" else "vda")
    with run_libvirt_daemon(cluster, host, prefix) as daemon:
        start_domain(daemon, domain)
        for stop_host in (host.kill_process, host.stop_process, host.kill_process):
            stop_host()
            host.start_process()
            counter = wait_for_writes(daemon)
        drains = [event["detail"] for event in cluster.list_events("crash_drained")]
        assert len(drains) == 1 and (bus == "virtio" or "committed 0 " not in drains[0])
        daemon.run_virsh("destroy", NAME)
    assert read_counter(cluster) >= counter


def test_guest_that_an_operator_has_suspended_stays_paused(cluster, daemons, domain):
    create_boot_disk(cluster)
    daemon = daemons[0]
    start_domain(daemon, domain)
    daemon.run_virsh("suspend", NAME)
    other_name = "vm-2"
    cluster.run_cli("disk", "import", other_name, cluster.scratch_directory / "boot.raw")
    domain.find("name").text = other_name
    domain.find("devices/disk/source").set("name", f"/{other_name}/{other_name}")
    start_domain(daemon, domain)
    daemon.host.restart_process()
    wait_for_writes(daemon, other_name)
    assert "paused (user)" in daemon.run_virsh("domstate", "--reason", NAME)


def test_domain_starts_elsewhere_after_its_host_has_died(cluster, daemons, domain):
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    first.host.kill_process()
    start_domain(second, domain)
    first.host.start_process()

    def is_paused():
        return "paused (io-error)" in run_monitor_command(first, "info status")

    wait_until(is_paused, "the old guest pauses")
    counter = get_guest_counter(first)
    first.run_virsh("resume", NAME)
    wait_until(is_paused, "the old guest pauses again")
    assert get_guest_counter(first) == counter
    first.run_virsh("destroy", NAME)
    assert not list_attachments(first)
    wait_for_writes(second)
