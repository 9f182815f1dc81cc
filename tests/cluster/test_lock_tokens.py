"""The token of an application lock opens disks only while that lock is held."""

import subprocess
import sys

import nbd
import pytest

from attachments import open_refused_export
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from harness import FENCEVOL, MIB, run_command, run_failing_command
from library import Disk, LibraryError
from test_exited_holders import make_lock_command
from test_lock_supervision import UNSHARE_COMMAND, kill_guard_and_supervisor

BUSY_WRITER = """
import itertools, nbd, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
for count in itertools.count(1):
    handle.pwrite(count.to_bytes(8, "little") * (1 << 19), 0)
    if count == 2:
        print(flush=True)
"""


@pytest.mark.parametrize("ending", ["unlock", "close", "restart", "crash", "fence"])
def test_token_writes_no_disk_after_the_next_grant(unstarted_cluster, ending):
    """K311: after the close of the holder's handle, no marker refuses the writer."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    host, other_host = cluster.hosts
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with Disk(host, lock_disk) as holder, Disk(other_host, lock_disk) as next_holder:
        lock = holder.acquire_lock(0, 1)
        export = f"/{holder.get_lock_token(lock)}/{data_disk}"
        with QemuClient(host, export, 0) as writer:
            assert writer.run_request("write -P 1 0 4k")
            {
                "unlock": lambda: holder.release_lock(lock),
                "close": holder.close_handle,
                "restart": host.stop_process,
                "crash": host.kill_process,
                "fence": lambda: cluster.run_cli("host", "fence", host.name),
            }[ending]()
            next_holder.acquire_lock(0, 1)
            assert not writer.run_request("write -P 2 0 4k")
        holder.close_handle()
        cluster.reopen_cluster()
        assert "token" in open_refused_export(host, export)
        if ending not in ("crash", "fence"):
            host.kill_process()
            run_qemu_io(other_host, data_disk, "read -P 1 0 4k")


def test_no_write_of_a_busy_client_lands_after_the_unlock(shared_cluster, host, shared_disk):
    lock_disk = shared_cluster.create_disk(is_shared=True)
    with Disk(host, lock_disk) as holder, open_disk(host, shared_disk) as reader:
        lock = holder.acquire_lock(0, 1)
        uri = host.get_uri(f"/{holder.get_lock_token(lock)}/{shared_disk}")
        command = [sys.executable, "-c", BUSY_WRITER, uri]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as writer:
            assert writer.stdout.readline()
            holder.release_lock(lock)
            offsets = range(0, 4 * MIB, MIB)
            counters = [reader.pread(8, offset) for offset in offsets]
        assert [reader.pread(8, offset) for offset in offsets] == counters


def test_each_held_lock_has_one_token(host, shared_disk):
    with Disk(host, shared_disk) as holder:
        first, second = holder.acquire_lock(0, 1), holder.acquire_lock(1, 1, is_shared=True)
        token = holder.get_lock_token(second)
        assert holder.get_lock_token(first) != token == holder.get_lock_token(second)
        with open_disk(host, f"/{token}/{shared_disk}") as handle:
            holder.release_lock(first)
            handle.pwrite(b"data", 0)
        with pytest.raises(LibraryError, match="INVALID_ARGUMENT"):
            holder.get_lock_token(first)
        assert "does not exist" in open_refused_export(host, f"/{token}/missing")


def test_nested_lock_ends_with_the_outer_one(host, shared_disk):
    with Disk(host, shared_disk) as outer:
        lock = outer.acquire_lock(0, 1)
        with Disk(host, f"/{outer.get_lock_token(lock)}/{shared_disk}") as inner:
            token = inner.get_lock_token(inner.acquire_lock(1, 1))
            writer = connect_handle(host, f"/{token}/{shared_disk}")
            writer.pwrite(b"data", 0)
            outer.release_lock(lock)
            assert inner.wait_for_loss()
            with pytest.raises(nbd.Error):
                writer.pwrite(b"late", 0)
        outer.acquire_lock(0, 2, timeout_ms=0)
        assert outer.read_bytes(0, 4) == b"data"


def test_commands_use_the_inherited_token(host, shared_disk):
    write = f'qemu-io -f raw -c "write -P 2 0 1" "nbd+unix:////$FENCEVOL_TOKEN/{shared_disk}'
    script = write + '?socket=$FENCEVOL_SOCKET" >&2 && "$@" >&2 && echo $FENCEVOL_TOKEN'
    set_bit = [FENCEVOL, "bit", "set", "--socket", host.socket_path, shared_disk]
    command = [*make_lock_command(host, shared_disk, 0), "sh", "-c", script, "sh", *set_bit, 0]
    token = run_command(*command).stdout.strip()
    assert token in run_failing_command("env", f"FENCEVOL_TOKEN={token}", *set_bit, 7)
    run_qemu_io(host, shared_disk, "read -P 3 0 1")


def test_token_of_a_namespace_that_survives_its_guard_is_revoked(host, shared_disk):
    """K513: this process is outside the namespace, as a proxy would be."""
    command = make_lock_command(host, shared_disk, 0)
    command += [*UNSHARE_COMMAND, "sh", "-c", "echo $FENCEVOL_TOKEN; read line"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with Disk(host, shared_disk) as next_holder, subprocess.Popen(command, **pipes) as holder:
        export = f"/{holder.stdout.readline().decode().strip()}/{shared_disk}"
        writer = connect_handle(host, export)
        writer.pwrite(b"data", 0)
        kill_guard_and_supervisor(holder.pid)
        next_holder.acquire_lock(0, 1)
        with pytest.raises(nbd.Error):
            writer.pwrite(b"late", 0)
        assert "token" in open_refused_export(host, export)
        assert next_holder.read_bytes(0, 4) == b"data"
