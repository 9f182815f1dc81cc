"""Which clients can lose an acknowledged write in a crash of their host."""

import contextlib
import os
import subprocess
import sys

import pytest

from attachments import attach_disks, attach_export, remove_crash_log
from clients import QemuClient, connect_handle, open_disk
from harness import FENCEVOL_BENCH, wait_until
from library import Disk
from load import CLIENT_NAME

WRITER = """
import nbd, sys
handle = nbd.NBD()
try:
    handle.connect_uri(sys.argv[1])
    handle.pwrite(b"\\1" * 512, 0)
    print("written", flush=True)
except nbd.Error as error:
    print(error, flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def start_named_writer(host, export, program, *arguments):
    """Yields the output of a process with the name `program`, which then stays connected."""
    command = [program, "-c", WRITER, host.get_uri(export), *arguments]
    environment = os.environ | {"PYTHONHOME": sys.base_prefix}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, executable=sys.executable, env=environment, **pipes) as writer:
        yield writer.stdout.readline()


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


def write_as_programs(cluster, stack, plain_commands, token_commands):
    """Returns a new disk for each command, which has written it without a flush."""
    host, disks = cluster.hosts[0], {}
    for has_token, commands in enumerate([plain_commands, token_commands]):
        for command in commands:
            disk = disks[f"{command}, has_token={has_token}"] = cluster.create_disk()
            export = attach_export(host, disk) if has_token else disk
            writer = start_named_writer(host, export, *command.split())
            assert stack.enter_context(writer) == "written\n"
    return disks


def list_surviving_writers(cluster, disks):
    """Crashes the first host, and returns the keys of the `disks` that still have their write."""
    cluster.hosts[0].kill_process()
    remove_crash_log(cluster, cluster.hosts[0])
    writers = []
    for writer, disk in disks.items():
        with open_disk(cluster.hosts[1], disk) as handle:
            writers += [writer] if handle.pread(1, 0) == b"\1" else []
    return writers


def test_client_that_could_reconnect_unrecognized_loses_no_write(cluster):
    """K30, J18, J26."""
    plain_commands = ["python3", "unknown-proxy", "qemu-system-x86_64", "qemu-img convert"]
    with contextlib.ExitStack() as stack:
        disks = write_as_programs(cluster, stack, plain_commands, ["qemu-img convert", "nbdkit"])
        disks["qemu-io"] = cluster.create_disk()
        client = QemuClient(cluster.hosts[0], disks["qemu-io"], 0, program_name="qemu-io")
        assert stack.enter_context(client).run_request("write -P 1 0 512")
        assert list_surviving_writers(cluster, disks) == list(disks)


def test_tokens_and_the_clients_of_tests_and_benchmarks_lose_unflushed_writes(cluster):
    """Otherwise the fault tests and the benchmarks would not exercise the write-back cache."""
    host = cluster.hosts[0]
    plain_commands = [CLIENT_NAME, FENCEVOL_BENCH.name, "fio", "nbdcopy"]
    with contextlib.ExitStack() as stack:
        disks = write_as_programs(cluster, stack, plain_commands, ["qemu-system-x86_64", "socat"])
        for writer in ("QemuClient", "pytest", "library", "lock token"):
            disks[writer] = cluster.create_disk()
        client = stack.enter_context(QemuClient(host, disks["QemuClient"], 0))
        assert client.run_request("write -P 1 0 512")
        handle = connect_handle(host, disks["pytest"])
        handle.pwrite(b"\1" * 512, 0)
        holder = stack.enter_context(Disk(host, disks["library"]))
        holder.write_bytes(0, b"\1" * 512)
        export = f"/{holder.get_lock_token(holder.acquire_lock(0, 1))}/{disks['lock token']}"
        assert stack.enter_context(start_named_writer(host, export, "python3")) == "written\n"
        assert list_surviving_writers(cluster, disks) == []


@pytest.mark.parametrize("program", ["qemu-system-x86_64", "unknown-proxy"])
def test_alias_admits_no_program_that_may_be_a_proxy(host, disk, program):
    """K30: a proxy's new process would look like the new VM of the alias."""
    token = attach_disks(host, "--alias", disk, disk)
    with start_named_writer(host, f"/{disk}/{disk}", program) as output:
        assert (output == "written\n") == (program != "unknown-proxy")
    if program == "unknown-proxy":
        wait_until(lambda: f"otherwise use token {token}" in host.read_log(), "the hint is logged")
