"""The hook tells the host why a domain has ended, also across faults of either."""

import contextlib
import json
import shutil
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from attachments import attach_disks, get_states, run_on_host, run_refused
from clients import run_qemu_io
from harness import wait_until
from test_libvirt_hook import (
    NAME, add_disk, create_boot_disk, list_attachments, start_domain, wait_for_writes
)
from test_second_starts import Vm


@contextlib.contextmanager
def hold_operation(daemon, operation):
    """Yields a function that waits until libvirt is in a hook that lasts as long as the context."""
    hook_path = daemon.directory / "etc/hooks/qemu.d/hold"
    hook_path.write_text(
        f'#!/bin/sh\ncat >/dev/null\n[ "$2" = {operation} ] || exit 0\ntouch /run/held\n'
        "while [ ! -e /run/released ]; do sleep 0.05; done\n"
    )
    hook_path.chmod(0o755)
    try:
        yield lambda: wait_until((daemon.directory / "run/held").exists, f"{operation} is held")
    finally:
        (daemon.directory / "run/released").touch()


def list_states(daemon):
    return [attachment["state"] for attachment in list_attachments(daemon)]


def test_destination_writes_nothing_until_its_source_is_released(cluster, daemons, domain):
    """K931: until then, libvirt can still resume the source."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    with ThreadPoolExecutor() as pool, hold_operation(first, "stopped") as wait_for_hold:
        migration = pool.submit(first.run_virsh, *second.make_migration_arguments(NAME))
        wait_for_hold()
        wait_until(
            lambda: "waits for its handover" in second.host.read_log()
            or list_states(second) != ["successor"],
            "the destination writes",
        )
        assert (list_states(first), list_states(second)) == (["owner"], ["successor"])
    migration.result()
    wait_for_writes(second)


def is_watching_events(daemon):
    """Returns whether resume-guests has recorded the stop of one of these probe domains."""
    event_path = daemon.directory / ".cache/libvirt/fencevol/stop-events/probe"
    event_path.parent.mkdir(exist_ok=True)
    event_path.touch()
    xml_path = daemon.directory / "probe.xml"
    xml_path.write_text(
        "<domain type='qemu'><name>probe</name><memory>16384</memory>"
        "<os><type>hvm</type></os></domain>"
    )
    daemon.run_virsh("define", xml_path)
    daemon.run_virsh("start", "probe", "--paused")
    daemon.run_virsh("destroy", "probe")
    daemon.run_virsh("undefine", "probe")
    return "Stopped" in event_path.read_text()


def test_migration_survives_the_loss_of_the_sources_log(cluster, daemons, domain):
    """K1492."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    wait_until(lambda: is_watching_events(first), "resume-guests has subscribed")
    log_path = next(first.directory.rglob(f"{NAME}.log"))
    log_path.unlink()
    log_path.symlink_to("/dev/null")
    first.run_virsh(*second.make_migration_arguments(NAME))
    wait_until(lambda: list_states(second) != ["successor"], "the source is released")
    assert list_states(second) == ["owner"]
    wait_for_writes(second)


def test_migration_survives_a_crash_of_the_destinations_host(cluster, daemons, domain):
    """K946."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    with ThreadPoolExecutor() as pool, hold_operation(second, "started") as wait_for_hold:
        migration = pool.submit(first.run_virsh, *second.make_migration_arguments(NAME))
        wait_for_hold()
        second.host.kill_process()
        second.host.start_process()
    migration.result()
    wait_for_writes(second)


@pytest.mark.parametrize("operation", ["migrate", "save"])
def test_release_is_retried_until_the_host_is_back(cluster, daemons, domain, operation):
    """K946."""
    create_boot_disk(cluster)
    add_disk(domain, cluster.create_disk(), "vdb")
    first, second = daemons
    start_domain(first, domain)
    image_path = first.directory / "saved"
    arguments = second.make_migration_arguments(NAME)
    if operation == "save":
        arguments = ["save", NAME, image_path]
    with ThreadPoolExecutor() as pool, hold_operation(first, "stopped") as wait_for_hold:
        command = pool.submit(first.run_virsh, *arguments)
        wait_for_hold()
        first.host.stop_process()
    command.result()
    first.host.start_process()
    wait_until(lambda: not list_attachments(first), "the source is detached")
    if operation == "save":
        second.run_virsh("restore", image_path)
    assert list_states(second) == ["owner", "owner"]
    wait_for_writes(second)


def test_leaked_successor_does_not_prevent_a_restore(cluster, daemons, domain):
    """K950: a crash of the destination's libvirtd leaves such a token."""
    create_boot_disk(cluster)
    first, second = daemons
    start_domain(first, domain)
    attach_disks(second.host, "--from", list_attachments(first)[0]["token"], NAME)
    first.run_virsh("save", NAME, first.directory / "saved")
    first.run_virsh("restore", first.directory / "saved")
    wait_for_writes(first)


def test_memory_snapshot_of_a_run_that_has_continued_is_not_restored(cluster, daemons, domain):
    """K935."""
    create_boot_disk(cluster)
    daemon, image_path = daemons[0], cluster.scratch_directory / "memory"
    start_domain(daemon, domain)
    options = ["--live", f"--memspec={image_path}", "--diskspec=vda,snapshot=no", "--no-metadata"]
    daemon.run_virsh("snapshot-create-as", NAME, *options)
    wait_for_writes(daemon)
    daemon.run_virsh("destroy", NAME)
    assert "may not match" in daemon.run_failing_virsh("restore", image_path)


@pytest.mark.parametrize("is_written", [False, True])
def test_restore_tests_a_read_only_disk(cluster, daemons, domain, is_written):
    """K935."""
    create_boot_disk(cluster)
    template = cluster.create_disk()
    add_disk(domain, template, "vdb", "<readonly/>")
    daemon, image_path = daemons[0], cluster.scratch_directory / "saved"
    start_domain(daemon, domain)
    daemon.run_virsh("save", NAME, image_path)
    if is_written:
        run_qemu_io(daemon.host, template, "write 0 4k")
        assert "may not match" in daemon.run_failing_virsh("restore", image_path)
    else:
        daemon.run_virsh("restore", image_path)
        wait_for_writes(daemon)


class HookCaller:
    """Stands for a libvirt that the tests cannot run: a newer one, or one with post-copy."""

    def __init__(self, prefix, host, home_directory):
        self.hook_path = prefix / "libexec/fencevol/libvirt-hook"
        self.home_directory = home_directory
        self.uuid = str(uuid.uuid4())
        self.xml = (
            f"<domain id='1'><name>{NAME}</name><uuid>{self.uuid}</uuid><devices><disk>"
            f"<source protocol='nbd' name='/{NAME}/{NAME}'>"
            f"<host transport='unix' socket='{host.socket_path}'/></source>"
            "</disk></devices></domain>"
        )
        virsh_path = home_directory / "virsh"
        virsh_path.write_text('#!/bin/sh\n[ "$3" = domstate ] && cat "$HOME/state"\n')
        virsh_path.chmod(0o755)

    def run_hook(self, operation, reason="-"):
        return self.run_program(NAME, operation, "-", reason)

    def run_program(self, *arguments):
        command = ["unshare", "--map-user=65534", self.hook_path, *arguments]
        environment = {"HOME": self.home_directory, "PATH": f"{self.home_directory}:/usr/bin"}
        return subprocess.check_output(command, input=self.xml, env=environment, text=True)

    def get_token(self):
        token_path = self.home_directory / f".cache/libvirt/fencevol/{self.uuid}.json"
        [token] = json.loads(token_path.read_text()).values()
        return token


@pytest.mark.parametrize("is_alias_in_use", [False, True])
def test_release_detaches_only_its_own_token_after_a_lost_reply(
    cluster, prefix, tmp_path, is_alias_in_use
):
    """K1493: the hook's `fencevol` discards the reply to each attach."""
    host, lossy_prefix = cluster.hosts[0], tmp_path / "usr"
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    shutil.copytree(prefix / "libexec", lossy_prefix / "libexec")
    program_path = lossy_prefix / "bin/fencevol"
    program_path.parent.mkdir()
    program_path.write_text(f'#!/bin/sh\n{prefix}/bin/fencevol "$@" && [ "$1" != attach ]\n')
    program_path.chmod(0o755)
    if is_alias_in_use:
        attach_disks(host, "--alias", NAME, NAME)
    caller = HookCaller(lossy_prefix, host, tmp_path)
    with pytest.raises(subprocess.CalledProcessError):
        caller.run_hook("prepare")
    caller.run_hook("release")
    assert (NAME in run_on_host(host, "attachments")) == is_alias_in_use


def test_late_release_of_a_failed_start_keeps_the_next_domain_attached(cluster, prefix, tmp_path):
    """K1591: both domains have one name, as after two `virsh create` without a UUID."""
    host = cluster.hosts[0]
    failed_caller, next_caller = (HookCaller(prefix, host, tmp_path) for _ in range(2))
    with pytest.raises(subprocess.CalledProcessError):
        failed_caller.run_hook("prepare")  # The disk does not exist.
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    next_caller.run_hook("prepare")
    failed_caller.run_hook("release", "failed")
    assert get_states(host, next_caller.get_token()) == {NAME: "owner"}


def test_release_ignores_a_reason_from_before_its_run(cluster, prefix, tmp_path):
    """K1492: the log has been full since the end of the previous run."""
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    caller = HookCaller(prefix, host, tmp_path)
    log_path = tmp_path / f".cache/libvirt/qemu/log/{NAME}.log"
    log_path.parent.mkdir(parents=True)
    log_path.write_text("2027-01-01 12:00:00.000+0000: shutting down, reason=migrated\n")
    caller.run_hook("prepare")
    successor = attach_disks(cluster.hosts[1], "--from", caller.get_token(), NAME)
    caller.run_hook("release")
    assert get_states(cluster.hosts[1], successor) == {NAME: "stale"}


@pytest.mark.parametrize("source", ["argument", "log", "rotated_log", "log_of_an_earlier_run"])
def test_release_finds_the_reason(cluster, prefix, tmp_path, source):
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    caller = HookCaller(prefix, host, tmp_path)
    caller.run_hook("prepare")
    token = caller.get_token()
    log_directory = tmp_path / ".cache/libvirt/qemu/log"
    log_directory.mkdir(parents=True)
    start, end = "starting up libvirt version: 9.0.0", "shutting down, reason=saved"
    logs = {
        "argument": {},
        "log": {".log": [start, end]},
        "rotated_log": {".log.0": [start, end], ".log": ["terminating on signal 15"]},
        "log_of_an_earlier_run": {".log": [start, end, start]},
    }
    for suffix, lines in logs[source].items():
        text = "".join(f"2027-01-01 12:00:00.000+0000: {line}\n" for line in lines)
        (log_directory / (NAME + suffix)).write_text(text)
    caller.run_hook("release", "saved" if source == "argument" else "-")
    if source == "log_of_an_earlier_run":
        assert "may not match" in run_refused(host, "attach", "--after", token, NAME)
    else:
        run_on_host(host, "attach", "--after", token, NAME)


def test_shutdown_releases_only_the_domains_whose_qemu_has_ended(cluster, prefix, tmp_path):
    """K1163."""
    host, other_host = cluster.hosts
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    caller = HookCaller(prefix, host, tmp_path)
    caller.run_program("--release-ended")
    caller.run_hook("prepare")
    with Vm(host, f"/{NAME}/{NAME}", "-uuid", caller.uuid) as vm:
        caller.run_program("--release-ended")
        assert vm.run_request("write 0 4k")
    caller.run_program("--release-ended")
    host.stop_process()
    attach_disks(other_host, NAME)


def test_destination_hands_over_in_post_copy(cluster, prefix, tmp_path):
    host, other_host = cluster.hosts
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    caller = HookCaller(prefix, other_host, tmp_path)
    root = ElementTree.fromstring(caller.xml)
    metadata = ElementTree.SubElement(root, "metadata")
    run = ElementTree.SubElement(metadata, "{urn:fencevol:libvirt}run")
    source = {"socket": str(other_host.socket_path), "token": attach_disks(host, NAME)}
    ElementTree.SubElement(run, "host", source)
    caller.xml = ElementTree.tostring(root, encoding="unicode")
    caller.xml = caller.run_hook("migrate")
    caller.run_hook("prepare")
    (tmp_path / "state").write_text("paused (migrating)")
    caller.run_hook("started")
    try:
        assert get_states(other_host, NAME) == {NAME: "successor"}
    finally:
        (tmp_path / "next-state").write_text("running (post-copy)")
        (tmp_path / "next-state").replace(tmp_path / "state")
    wait_until(lambda: get_states(other_host, NAME) == {NAME: "owner"}, "the handover has run")
