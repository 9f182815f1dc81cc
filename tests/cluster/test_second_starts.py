"""A client of a plain name displaces no connected one, and receives no migration."""

import contextlib
import itertools
import json
import os
import re
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from attachments import attach_export, attach_successor
from clients import is_request_successful, open_disk, run_qemu_io
from harness import MIB, run_command, run_failing_command, wait_until

INCOMING = ["-incoming", "defer"]
REFUSAL = "the single-writer disk is in use on host-0"
DESTINATION_REFUSAL = "a QEMU with -incoming needs the export /TOKEN/DISK"


def make_vm_command(host, disk, *options):
    """A QEMU with the disk, and without a guest."""
    drive = (
        f"driver=nbd,node-name=root,server.type=unix,server.path={host.socket_path},"
        f"export={disk},reconnect-delay=100"
    )
    machine = ["-machine", "none", "-nodefaults", "-display", "none"]
    return ["qemu-system-x86_64", *machine, "-blockdev", drive, *options]


class Vm(contextlib.AbstractContextManager):
    def __init__(self, host, disk, *options):
        command = make_vm_command(host, disk, "-qmp", "stdio", *options)
        self.process = subprocess.Popen(
            ["stdbuf", "-oL", *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.run_monitor_command("qmp_capabilities", {})

    def __exit__(self, *exception):
        self.process.kill()
        self.process.communicate()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def run_monitor_command(self, name, arguments):
        """Returns what QEMU printed before its answer."""
        request = json.dumps({"execute": name, "arguments": arguments})
        print(request, file=self.process.stdin, flush=True)
        output = ""
        while not (line := self.process.stdout.readline()).startswith('{"return"'):
            assert line and not line.startswith('{"error"'), f"{request}: {output}{line}"
            output += line
        return output

    def get_status(self):
        print(json.dumps({"execute": "query-status"}), file=self.process.stdin, flush=True)
        answer = next(line for line in self.process.stdout if line.startswith('{"return"'))
        return json.loads(answer)["return"]["status"]

    def run_request(self, command, node_name="root"):
        """Runs a read or write command of qemu-io, and returns False after an I/O error."""
        arguments = {"command-line": f'qemu-io {node_name} "{command}"'}
        output = self.run_monitor_command("human-monitor-command", arguments)
        return is_request_successful(command, output)

    def resume_after_migration(self):
        wait_until(lambda: self.get_status() == "postmigrate", "the source has finished")
        self.run_monitor_command("cont", {})

    def migrate_to(self, destination, socket_path):
        """Returns whether the migration has completed."""
        events = [{"capability": "events", "state": True}]
        self.run_monitor_command("migrate-set-capabilities", {"capabilities": events})
        address = {"uri": f"unix:{socket_path}"}
        destination.run_monitor_command("migrate-incoming", address)
        self.run_monitor_command("migrate", address)
        result = next(line for line in self.process.stdout if re.search("completed|failed", line))
        if "failed" in result:
            return False
        return any("RESUME" in line for line in destination.process.stdout)


def start_refused_vm(host, disk, *options):
    """A QEMU that opens its disk quits at once, with status 0."""
    command = make_vm_command(host, disk, *options, "-monitor", "stdio")
    result = subprocess.run(command, input="quit\n", text=True, capture_output=True)
    assert result.returncode != 0, "QEMU has opened the disk"
    return result.stderr


@pytest.fixture(params=[0, 1], ids=["same_host", "other_host"])
def second_host(request, shared_cluster):
    return shared_cluster.hosts[request.param]


def test_second_start_fails_until_the_first_vm_exits(host, second_host, disk):
    with Vm(host, disk) as first:
        assert first.run_request("write -P 1 4k 4k")
        message = start_refused_vm(second_host, disk)
        assert REFUSAL in message and "--shared" in message
        assert first.run_request("write -P 2 4k 4k")
    with Vm(second_host, disk) as second:
        assert second.run_request("read -P 2 4k 4k") and second.run_request("write 0 4k")


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("has_written", [False, True])
def test_migration_to_a_plain_name_is_refused(
    shared_cluster, host, second_host, is_shared, has_written
):
    """K31, K419, K780."""
    disk = shared_cluster.create_disk(is_shared=is_shared)
    with Vm(host, disk) as source:
        assert not has_written or source.run_request("write -P 0 0 4k")
        assert DESTINATION_REFUSAL in start_refused_vm(second_host, disk, *INCOMING)
        assert source.run_request("read -P 0 0 4k") and source.run_request("write 0 4k")


def test_refused_destination_leaves_the_client_of_a_stopped_host_valid(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with Vm(host, disk) as source:
        assert source.run_request("write -P 1 0 4k")
        host.stop_process()
        assert DESTINATION_REFUSAL in start_refused_vm(other_host, disk, *INCOMING)
        host.start_process()
        assert source.run_request("read -P 1 0 4k") and source.run_request("write 0 4k")


def test_restore_through_a_plain_name_is_refused(host, second_host, disk):
    """K31: the host cannot know whether the disk was written after the VM was saved."""
    with Vm(host, disk) as original:
        assert original.run_request("write -f -P 2 4k 4k")
    assert DESTINATION_REFUSAL in start_refused_vm(second_host, disk, *INCOMING)


@pytest.mark.parametrize("has_written", [False, True])
@pytest.mark.parametrize(
    "tool", [["nbdcopy"], ["qemu-img", "convert", "-n", "-O", "raw"]], ids=["nbdcopy", "qemu-img"]
)
def test_tool_cannot_write_the_disk_of_a_vm(host, second_host, disk, tmp_path, tool, has_written):
    image = tmp_path / "image"
    image.write_bytes(b"\x07" * MIB)
    with Vm(host, disk) as vm:
        assert not has_written or vm.run_request("write -P 0 0 4k")
        assert "Input/output error" in run_failing_command(*tool, image, second_host.get_uri(disk))
        assert vm.run_request("read -P 0 0 1M") and vm.run_request("write 0 4k")
    run_command(*tool, image, second_host.get_uri(disk))
    run_qemu_io(host, disk, "read -P 7 0 1M")


def test_vms_share_a_disk_until_one_of_them_writes(host, second_host, disk):
    run_qemu_io(host, disk, "write -P 1 4k 4k")
    with Vm(host, disk) as first, Vm(second_host, disk) as second:
        assert first.run_request("read -P 1 4k 4k") and second.run_request("read -P 1 4k 4k")
        assert first.run_request("write -P 2 4k 4k")
        assert not second.run_request("read 4k 4k")


def test_vm_that_has_only_read_is_stale_after_a_takeover(host, second_host, disk):
    with Vm(host, disk), Vm(host, disk) as vm:
        assert vm.run_request("read -P 0 4k 4k")
        run_qemu_io(second_host, disk, "write -P 1 4k 4k")
        assert not vm.run_request("read 4k 4k")


def test_two_vms_write_a_shared_disk(shared_cluster, host, shared_disk):
    with Vm(host, shared_disk) as first:
        assert first.run_request("write 0 4k")
        with Vm(shared_cluster.hosts[1], shared_disk) as second:
            assert second.run_request("write 0 4k")
        assert first.run_request("write 0 4k")


def test_refusal_survives_failovers_and_a_clean_restart(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with Vm(host, disk) as vm:
        assert vm.run_request("write -P 1 0 4k")
        for target in cluster.targets:
            target.kill_process()
            assert REFUSAL in start_refused_vm(other_host, disk)
            target.start_process()
            cluster.wait_for_state(target, "in_sync")
        # The idle QEMU does not reconnect.
        host.restart_process()
        wait_until(
            lambda: json.loads(cluster.run_cli("disk", "info", disk, "--json"))["open_hosts"],
            "the host has reopened the disk",
        )
        assert REFUSAL in start_refused_vm(other_host, disk)
        assert vm.run_request("write -P 2 0 4k")


@pytest.mark.parametrize("failure", ["kill_process", "pause_process", "stop_process"])
def test_vm_restarts_elsewhere_after_a_host_failure(cluster, failure):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with Vm(host, disk) as old:
        assert old.run_request("write -f -P 1 4k 4k")
        getattr(host, failure)()
        with Vm(other_host, disk) as new:
            assert new.run_request("read -P 1 4k 4k") and new.run_request("write 4k 4k")


@pytest.mark.parametrize("state", ["unflushed", "flushed", "paused"])
def test_stale_vm_cannot_migrate_to_a_new_process(cluster, state):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    export = attach_export(host, disk)
    successor_export = attach_successor(other_host, export)
    with Vm(host, export) as source, Vm(other_host, successor_export, *INCOMING) as destination:
        assert source.run_request("write 4k 4k")
        # `stop` flushes the disk.
        for command in {"unflushed": [], "flushed": ["stop", "cont"], "paused": ["stop"]}[state]:
            source.run_monitor_command(command, {})
        cluster.run_cli("host", "fence", host.name)
        assert not source.migrate_to(destination, cluster.scratch_directory / disk)


@pytest.mark.parametrize("is_written", [False, True])
def test_copy_of_an_open_disk_is_a_snapshot_or_fails(host, second_host, disk, is_written):
    content = os.urandom(4 * MIB)
    with open_disk(host, disk) as writer:
        writer.pwrite(content, 0)
        command = ["nbdcopy", second_host.get_uri(disk), "-"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as copy:
            # The full pipe suspends the copy.
            assert copy.stdout.read(MIB) == content[:MIB]
            if is_written:
                writer.pwrite(b"new content", 0)
            rest = copy.stdout.read()
        assert (copy.returncode != 0) == is_written
        assert is_written or rest.startswith(content[MIB:])
        writer.pwrite(b"a", 0)


def test_copy_with_few_reads_fails_after_a_write(shared_cluster, host):
    disk = shared_cluster.create_disk(size=4 * MIB)
    command = ["nbdcopy", "--no-extents", f"--request-size={2 * MIB}", host.get_uri(disk), "-"]
    with open_disk(host, disk) as writer:
        writer.pwrite(b"old", 3 * MIB)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as copy:
            assert copy.stdout.read(1)  # The full pipe suspends the copy.
            for offset in (0, 3 * MIB):
                writer.pwrite(b"new", offset)
            copy.stdout.read()
        assert copy.returncode != 0
        writer.pwrite(b"a", 0)


@pytest.mark.parametrize("has_token", [False, True])
@pytest.mark.parametrize("writer_index", [0, 1, None])
def test_copy_of_a_shared_disk_is_of_one_instant_or_fails(shared_cluster, writer_index, has_token):
    """K1226."""
    disk = shared_cluster.create_disk(size=8 * MIB, is_shared=True)
    host = shared_cluster.hosts[0]
    uri = host.get_uri(attach_export(host, disk) if has_token else disk)
    with open_disk(shared_cluster.hosts[writer_index or 0], disk) as writer:
        writer.pwrite(b"old", 7 * MIB)
        with subprocess.Popen(["nbdcopy", uri, "-"], stdout=subprocess.PIPE) as copy:
            image = copy.stdout.read(1)  # The full pipe suspends the copy.
            for offset in () if writer_index is None else (0, 7 * MIB):
                writer.pwrite(b"new", offset)
            image += copy.stdout.read()
        assert (copy.returncode == 0) == (writer_index is None)
        assert b"new" not in image and (b"old" in image) == (writer_index is None)
        writer.pwrite(b"a", 0)
        run_command("nbdcopy", uri, "null:")


@contextlib.contextmanager
def suspend_copy(source_options, directory):
    """Yields a copy of 8 MiB whose destination delays its first write, and waits for its exit."""
    blocker, socket_path = directory / "blocker", directory / "socket"
    server_command = ["nbdkit", "--exit-with-parent", "-U", socket_path, "-P", directory / "pid"]
    server_command += ["eval", "get_size=echo 8M", "pread=exit 1"]
    server_command.append(
        f"pwrite=cat >/dev/null; [ $4 != 0 ] || touch '{blocker}';"
        f" while [ -e '{blocker}' ]; do sleep 0.02; done"
    )
    command = ["qemu-img", "convert", "-n", "-m", "1", "--image-opts", source_options]
    command += ["-O", "raw", f"nbd+unix:///?socket={socket_path}"]
    with subprocess.Popen(server_command) as server:
        try:
            wait_until((directory / "pid").exists, "nbdkit listens")
            with subprocess.Popen(command) as copy:
                try:
                    wait_until(blocker.exists, "the copy writes")
                    yield copy
                finally:
                    blocker.unlink(missing_ok=True)
        finally:
            server.kill()


def test_copy_through_a_token_is_not_torn_by_a_restart(unstarted_cluster, tmp_path):
    """K1450."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=10s", "fence_timeout=60s"])
    host, writer_host = cluster.hosts
    disk = cluster.create_disk(size=8 * MIB, is_shared=True)
    run_qemu_io(writer_host, disk, "write -P 1 0 8M")
    export = attach_export(host, disk)
    options = f"driver=nbd,server.type=unix,server.path={host.socket_path},export={export}"
    with suspend_copy(f"{options},reconnect-delay=5", tmp_path) as copy:
        host.restart_process()
        run_qemu_io(writer_host, disk, "write -P 2 0 4k", "write -P 2 7M 4k")
    assert copy.returncode != 0
    run_command("nbdcopy", host.get_uri(export), "null:")


def test_copy_of_a_busy_disk_needs_force_share(shared_cluster, host, disk, tmp_path):
    """The writer keeps the disk's first counter equal to its last, or one ahead."""
    last_offset, image = 8 * MIB, tmp_path / "image"
    convert = ["qemu-img", "convert", "-f", "raw", shared_cluster.hosts[1].get_uri(disk), image]
    is_finished = threading.Event()

    def write_counters(handle):
        for counter in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            for offset in (4096, last_offset):
                handle.pwrite(counter.to_bytes(8, "little"), offset)

    def is_copy_refused():
        result = run_command(*convert, check=False)
        if result.returncode == 0:
            content = image.read_bytes()
            first, last = (struct.unpack_from("<Q", content, at)[0] for at in (4096, last_offset))
            assert first - last in (0, 1)
        return "Input/output error" in result.stderr

    with open_disk(host, disk) as handle, ThreadPoolExecutor() as pool:
        handle.pwrite(bytes(last_offset), 0)
        writer = pool.submit(write_counters, handle)
        try:
            wait_until(is_copy_refused, "qemu-img fails")
            run_command(*convert, "-U")
        finally:
            is_finished.set()
        writer.result()


@pytest.mark.parametrize("options", [
    ["-name", "-incoming"],
    ["-name", "-incoming", "null-co://", "-machine", "pc"],
    [*["-nodefaults"] * 256, "-name", "-incoming"],
    [*["-name", "vm"] * 256, "-name", "-incoming", "null-co://", "-machine", "pc"],
])
def test_second_start_of_a_vm_named_incoming_is_refused(shared_cluster, options):
    (host, other_host), disk = shared_cluster.hosts[:2], shared_cluster.create_disk()
    with Vm(host, disk) as first:
        assert first.run_request("write -f -P 1 4k 4k")
        assert REFUSAL in start_refused_vm(other_host, disk, *options)


@pytest.mark.parametrize("incoming_index", [254, 255, 256, 300])
def test_destination_with_a_long_command_line_is_refused(host, disk, incoming_index):
    padding = ["-nodefaults"] * (incoming_index - len(make_vm_command(host, disk)))
    assert DESTINATION_REFUSAL in start_refused_vm(host, disk, *padding, *INCOMING, "-S")


def test_destination_named_incoming_is_refused(host, disk):
    options = ["-name", "-incoming", *["-name", "vm"] * 3000, "-name", "-name", *INCOMING]
    assert DESTINATION_REFUSAL in start_refused_vm(host, disk, *options)
