"""The new connections of a process that ignores the loss of its lock, and of its descendants."""

import os
import subprocess
import sys

import nbd
import pytest

from clients import open_disk
from harness import FENCEVOL, REPOSITORY, run_command
from library import Disk, LibraryError

RECONNECTING_WRITER = """
import sys
from pathlib import Path
from harness import Node
from library import Disk, LibraryError
host = Node(Path(sys.argv[1]), "host-0")
with Disk(host, sys.argv[2]):
    print(flush=True)
    sys.stdin.read()
try:
    Disk(host, sys.argv[2]).write_bytes(0, b"late")
except LibraryError as error:
    print(error)
"""


def try_child_write(host, disk):
    """The writer is a grandchild of the test's process."""
    command = ["qemu-io", "-f", "raw", "-c", "write -P 1 0 512", host.get_uri(disk)]
    return run_command("sh", "-c", '"$@"; exit $?', "sh", *command, check=False).returncode == 0


@pytest.mark.parametrize("fault", ["restart", "crash", "fence"])
def test_new_child_of_a_former_holder_does_not_write_after_the_next_grant(cluster, fault):
    host, other_host = cluster.hosts[:2]
    lock_disk, data_disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    with Disk(host, lock_disk) as holder, Disk(other_host, lock_disk) as next_holder:
        holder.acquire_lock(0, 512)
        assert try_child_write(host, lock_disk)
        if fault == "restart":
            host.restart_process()
        elif fault == "crash":
            host.kill_process()
            host.start_process()
        else:
            cluster.run_cli("host", "fence", host.name)
        next_holder.acquire_lock(0, 512, timeout_ms=30000)
        next_holder.write_bytes(0, b"next")
        cluster.run_cli("wait")
        is_written = try_child_write(host, lock_disk)
        assert next_holder.read_bytes(0, 4) == b"next"
        assert not is_written and not try_child_write(host, data_disk)
        with pytest.raises(nbd.Error, match="policy"), open_disk(host, data_disk):
            pass
        with pytest.raises(LibraryError, match="STALE"):
            Disk(host, data_disk)
        assert try_child_write(other_host, data_disk)
        holder.close_handle()
        assert try_child_write(host, lock_disk)


@pytest.mark.parametrize("action", ["unlock", "close_after_fork"])
def test_children_are_served_once_the_holder_has_acted_on_the_loss(cluster, action):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder:
        lock = holder.acquire_lock(0, 512)
        host.restart_process()
        assert not try_child_write(host, disk)
        if action == "unlock":
            with pytest.raises(LibraryError, match="LOCK_LOST"):
                holder.release_lock(lock)
            assert try_child_write(host, disk)
        else:
            read_descriptor, write_descriptor = os.pipe()
            if (pid := os.fork()) == 0:
                os.close(write_descriptor)
                os.read(read_descriptor, 1)
                os._exit(0)
            with open(read_descriptor), open(write_descriptor, "w"):
                holder.close_handle()
                assert try_child_write(host, disk)
            os.waitpid(pid, 0)


@pytest.mark.parametrize("holds_lock", [True, False])
def test_library_clients_of_a_holder_do_not_reconnect_after_a_clean_restart(cluster, holds_lock):
    """Each closes its handle first, so the holder has no marker."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    command = [sys.executable, "-c", RECONNECTING_WRITER, cluster.directory, disk]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        Disk(cluster.hosts[1], disk) as next_holder,
        subprocess.Popen(command, env=environment, text=True, **pipes) as child,
    ):
        assert child.stdout.readline()
        with Disk(host, disk) as holder:
            lock = holder.acquire_lock(0, 512)
            if not holds_lock:
                holder.release_lock(lock)
            host.restart_process()
        next_holder.acquire_lock(0, 512, timeout_ms=30000)
        next_holder.write_bytes(0, b"next")
        output = child.communicate()[0]
        assert next_holder.read_bytes(0, 4) == (b"next" if holds_lock else b"late")
        if holds_lock:
            assert output.startswith("STALE")
            with pytest.raises(LibraryError, match="STALE"):
                Disk(host, disk)
        else:
            Disk(host, disk).close_handle()


def test_marker_of_one_pid_namespace_refuses_no_client_of_another(cluster):
    """Both first processes have pid 1, and in most rounds the same start time."""
    unshare = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if run_command(*unshare, "true", check=False).returncode != 0:
        pytest.skip("PID namespaces are unavailable")
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    lock = [FENCEVOL, "lock", "--socket", host.socket_path, disk, "--"]
    read = ["sh", "-c", 'read line; "$@"', "sh"]
    read += ["qemu-io", "-f", "raw", "-c", "read 0 512", host.get_uri(disk)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    for _ in range(10):
        with (
            subprocess.Popen([*unshare, *lock, "sh", "-c", "echo; read line"], **pipes) as holder,
            subprocess.Popen([*unshare, *read], **pipes) as reader,
        ):
            assert holder.stdout.readline()
            reader.communicate(b"\n")
            assert reader.returncode == 0


def run_orphan_across_restart(cluster, is_orphan_at_open, is_same_disk=True, is_closed=False):
    """Returns whether a former holder's orphaned grandchild has replaced the next holder's data."""
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    writer = [sys.executable, "-c", "input()\n" + RECONNECTING_WRITER, cluster.directory, disk]
    command = ["sh", "-c", 'exec 3<&0; "$@" <&3 & echo; wait', "sh", *writer]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    lock_disk = disk if is_same_disk else cluster.create_disk(is_shared=True)
    with Disk(host, lock_disk) as holder, Disk(cluster.hosts[1], lock_disk) as next_holder:
        holder.acquire_lock(0, 512)
        with subprocess.Popen(command, env=environment, **pipes) as shell:
            assert shell.stdout.readline()
            if is_orphan_at_open:
                shell.kill()
                shell.wait()
            shell.stdin.write(b"\n")
            assert shell.stdout.readline()
            shell.kill()
            shell.wait()
            host.restart_process()
            next_holder.acquire_lock(0, 512, timeout_ms=30000)
            if is_closed:
                holder.close_handle()
            with Disk(cluster.hosts[1], disk) as next_writer:
                next_writer.write_bytes(0, b"next")
                output = shell.communicate()[0]
                is_replaced = next_writer.read_bytes(0, 4) != b"next"
    assert is_replaced or output.startswith(b"STALE") or b"has lost a lock" in output
    return is_replaced


def test_descendant_that_loses_its_parent_after_its_open_does_not_reconnect(cluster):
    assert not run_orphan_across_restart(cluster, is_orphan_at_open=False)


@pytest.mark.parametrize("is_closed", [False, True])
def test_orphan_does_not_reconnect_to_the_disk_of_a_lost_lock(cluster, is_closed):
    assert not run_orphan_across_restart(cluster, is_orphan_at_open=True, is_closed=is_closed)


def test_orphan_does_not_write_another_disk_under_a_lost_lock(cluster):
    """K311."""
    assert not run_orphan_across_restart(cluster, is_orphan_at_open=True, is_same_disk=False)


@pytest.mark.parametrize("situation", ["same_lock", "later_lock", "other_disk"])
def test_first_open_of_an_orphan_is_refused_only_for_the_lost_lock_of_its_start(cluster, situation):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    lock_disk = cluster.create_disk() if situation == "other_disk" else disk
    command = ["setsid", "--fork", "sh", "-c", 'read line; "$@"; exit', "sh"]
    command += ["qemu-io", "-f", "raw", "-c", "read 0 512", host.get_uri(disk)]
    with Disk(host, lock_disk) as holder:
        lock = holder.acquire_lock(0, 512)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
            parent.wait()
            if situation == "later_lock":
                holder.release_lock(lock)
                holder.acquire_lock(0, 512)
            host.kill_process()
            host.start_process()
            output = parent.communicate()[0]
    assert output.startswith(b"read") == (situation != "same_lock")


@pytest.mark.parametrize("has_kept_lock", [False, True])
def test_later_lock_affects_an_orphan_only_if_the_first_is_kept(cluster, has_kept_lock):
    host = cluster.hosts[0]
    lock_disk, disk = (cluster.create_disk(is_shared=True) for _ in range(2))
    writer = [sys.executable, "-c", RECONNECTING_WRITER, cluster.directory, disk]
    command = ["sh", "-c", 'exec 3<&0; "$@" <&3 & wait', "sh", *writer]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with Disk(host, lock_disk) as holder:
        lock = holder.acquire_lock(0, 512)
        with subprocess.Popen(command, env=environment, **pipes) as shell:
            assert shell.stdout.readline()
            shell.kill()
            shell.wait()
            if not has_kept_lock:
                holder.release_lock(lock)
            holder.acquire_lock(512, 512)
            host.restart_process()
            holder.close_handle()
            output = shell.communicate()[0]
    assert output.startswith(b"STALE") if has_kept_lock else output == b""
    with Disk(cluster.hosts[1], disk) as reader:
        assert (reader.read_bytes(0, 4) == b"late") != has_kept_lock
