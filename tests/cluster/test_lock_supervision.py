"""The processes that `fencevol lock` kills and reaps."""

import os
import select
import shlex
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import pytest

from clients import COMMAND_WRITE, RawClient
from harness import FENCEVOL, REPOSITORY, run_command, wait_until
from library import Disk
from test_client_exits import LIBC, PTRACE_DETACH, PTRACE_SEIZE
from test_exited_holders import make_lock_command

PTRACE_INTERRUPT = 0x4207
USER_OPTIONS = [] if os.getuid() == 0 else ["--map-current-user"]
UNSHARE_COMMAND = ["unshare", *USER_OPTIONS, "--pid", "--fork"]
WRITER_SCRIPT = 'read fields </proc/self/stat; echo $fields; read line; echo alive; exec "$@"'
CONNECTED_WRITER = """
import nbd, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
for _ in range(2):
    handle.pwrite(b"late", 0)
    print("written", flush=True)
    sys.stdin.read()
"""
UNLOCKING_HOLDER = """
import os, signal, sys
from pathlib import Path
from harness import Node
from library import Disk
disk = Disk(Node(Path(sys.argv[1]), "host-0"), sys.argv[2])
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
lock = disk.acquire_lock(0, 1)
signal.setitimer(signal.ITIMER_REAL, 0.2)
disk.release_lock(lock)
"""


def find_guard_pid(supervisor_pid):
    children = Path(f"/proc/{supervisor_pid}/task/{supervisor_pid}/children").read_text().split()
    names = {Path(f"/proc/{pid}/comm").read_text(): int(pid) for pid in children}
    return names["lock-guard\n"]


def kill_guard_and_supervisor(supervisor_pid):
    for pid in (find_guard_pid(supervisor_pid), supervisor_pid):
        os.kill(pid, signal.SIGKILL)


@contextmanager
def stop_main_thread(pid):
    """The tracer delays that thread, as a busy machine would."""
    assert LIBC.ptrace(PTRACE_SEIZE, pid, None, None) == 0
    try:
        assert LIBC.ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
        os.waitpid(pid, 0)
        yield
    finally:
        LIBC.ptrace(PTRACE_DETACH, pid, None, None)


def run_namespace_writer(cluster, end_holder, inner_lock_count=0, may_survive=False):
    """Returns whether pid 1 of a PID namespace replaced the next holder's write."""
    host, other_host, disk = *cluster.hosts[:2], cluster.create_disk(is_shared=True)
    command = ["env", "--default-signal", *make_lock_command(host, disk, 0)]
    for index in range(inner_lock_count):
        command += ["sh", "-c", '"$@"; exit', "sh", *make_lock_command(other_host, disk, index + 1)]
    command += [*UNSHARE_COMMAND, "sh", "-c", WRITER_SCRIPT, "sh"]
    command += ["qemu-io", "-f", "raw", "-c", "write 0 512", host.get_uri(disk)]
    with (
        Disk(other_host, disk) as next_holder,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        ) as holder,
        open(os.pidfd_open(int(holder.stdout.readline().split()[0])), "rb") as writer,
    ):
        end_holder(holder.pid)
        next_holder.acquire_lock(0, 1, timeout_ms=30000)
        next_holder.write_bytes(0, b"next")
        holder.stdin.close()
        assert select.select([writer], [], [], 30)[0], "the writer still runs"
        assert may_survive or holder.stdout.read() == b""
        return next_holder.read_bytes(0, 4) != b"next"


@pytest.mark.parametrize("inner_lock_count", [0, 2])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGHUP])
def test_namespace_init_ends_before_the_next_grant(shared_cluster, inner_lock_count, signal_number):
    assert not run_namespace_writer(
        shared_cluster, lambda pid: os.killpg(pid, signal_number), inner_lock_count
    )


def test_namespace_init_opens_no_disk_after_its_guard_is_killed(shared_cluster):
    assert not run_namespace_writer(shared_cluster, kill_guard_and_supervisor, may_survive=True)


@pytest.mark.parametrize("host_index, is_same_disk", [(0, True), (0, False), (1, False)])
def test_namespace_is_disconnected_after_its_guard_is_killed(
    shared_cluster, shared_disk, host_index, is_same_disk
):
    hosts = shared_cluster.hosts
    disk = shared_disk if is_same_disk else shared_cluster.create_disk(is_shared=True)
    command = make_lock_command(hosts[0], shared_disk, 0)
    command += [*UNSHARE_COMMAND, "sh", "-c", '"$@"; exit', "sh", "setsid"]
    command += [sys.executable, "-c", CONNECTED_WRITER, hosts[host_index].get_uri(disk)]
    with (
        Disk(hosts[2], shared_disk) as next_holder,
        Disk(hosts[2], disk) as next_writer,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
    ):
        assert holder.stdout.readline()
        kill_guard_and_supervisor(holder.pid)
        next_holder.acquire_lock(0, 1, timeout_ms=30000)
        next_writer.write_bytes(0, b"next")
        holder.communicate(timeout=30)
        assert next_writer.read_bytes(0, 4) == b"next"


def test_namespace_of_a_daemon_outlasts_the_lock(shared_cluster, shared_disk):
    host = shared_cluster.hosts[0]
    command = [*make_lock_command(host, shared_disk, 0), "sh", "-c", '"$@"; exit', "sh", "setsid"]
    command += [*UNSHARE_COMMAND, sys.executable, "-c", CONNECTED_WRITER, host.get_uri(shared_disk)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        holder.terminate()
        holder.wait()
        assert holder.communicate(timeout=30)[0] == b"written\n"


def test_kill_by_name_does_not_match_the_guard(shared_cluster):
    def kill_by_name(supervisor_pid):
        for pid in (find_guard_pid(supervisor_pid), supervisor_pid):
            texts = (Path(f"/proc/{pid}/{name}").read_text() for name in ("comm", "cmdline"))
            if any("fencevol" in text for text in texts):
                os.kill(pid, signal.SIGKILL)

    assert not run_namespace_writer(shared_cluster, kill_by_name)


@pytest.mark.parametrize("is_nested", [False, True])
def test_try_lock_after_a_kill_waits_for_the_guard(shared_cluster, shared_disk, is_nested):
    host, other_host = shared_cluster.hosts[:2]
    command = make_lock_command(host, shared_disk, 0)
    if is_nested:
        command += make_lock_command(other_host, shared_cluster.create_disk(is_shared=True), 0)
    command += ["sh", "-c", "echo $PPID; read line"]
    try_command = [FENCEVOL, "lock", "--socket", other_host.socket_path, "--try", shared_disk]
    with (
        ThreadPoolExecutor() as executor,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
    ):
        with stop_main_thread(find_guard_pid(int(holder.stdout.readline()))):
            holder.kill()
            holder.wait()
            grant = executor.submit(run_command, *try_command, "--", "true")
            assert wait([grant], timeout=0.1).not_done
        grant.result()


def test_orphans_are_reaped_while_the_command_runs(shared_cluster, shared_disk):
    command = make_lock_command(shared_cluster.hosts[0], shared_disk, 0)
    command += ["sh", "-c", "echo $(sleep 600 >/dev/null & echo $!); read line; exit 7"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        orphan_pid = int(holder.stdout.readline())
        os.kill(orphan_pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{orphan_pid}").exists(), "the orphan is reaped")
    assert holder.returncode == 7


@pytest.mark.parametrize("group_leader", [["setsid"], ["timeout", "60"]])
def test_lock_of_a_daemon_outlasts_the_outer_lock(shared_cluster, shared_disk, group_leader):
    """The outer supervisor is a subreaper, and therefore the parent of the daemon."""
    host = shared_cluster.hosts[0]
    command = make_lock_command(host, shared_disk, 0)
    command += ["sh", "-c", 'exec 3<&0; ("$@" <&3 &); echo orphaned; exec sleep 60', "sh"]
    command += [*group_leader, "sh", "-c", 'read line; "$@"; echo $?', "sh"]
    command += [*make_lock_command(host, shared_disk, 1), "sh", "-c", "echo locked; cat"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, bufsize=0, **pipes) as holder:
        assert holder.stdout.readline() == b"orphaned\n"
        holder.stdin.write(b"\n")
        assert holder.stdout.readline() == b"locked\n"
        holder.terminate()
        holder.wait()
        holder.stdin.close()
        assert holder.stdout.readline() == b"0\n"


@pytest.mark.parametrize(
    "signal_number, is_same_disk", [(signal.SIGKILL, True), (signal.SIGTERM, False)]
)
def test_release_waits_for_a_nested_lock_on_a_paused_host(cluster, signal_number, is_same_disk):
    (host, inner_host), data = cluster.hosts, b"N" * 16384
    disk = cluster.create_disk(len(data), is_shared=True)
    inner_disk = disk if is_same_disk else cluster.create_disk(is_shared=True)
    command = [*make_lock_command(host, disk, 0), "sh", "-c", '"$@"; exit', "sh"]
    command += make_lock_command(inner_host, inner_disk, 1)
    command += "qemu-img bench -w -t writeback --pattern=79 -f raw -d 64 -c 100000000".split()
    with Disk(host, disk) as next_holder:
        for _ in range(5):
            with subprocess.Popen([*command, inner_host.get_uri(disk)]) as holder:
                wait_until(lambda: next_holder.read_bytes(0, 1) == b"O", "the command writes")
                inner_host.pause_process()
                resume_timer = threading.Timer(0.2, inner_host.resume_process)
                resume_timer.start()
                holder.send_signal(signal_number)
                lock = next_holder.acquire_lock(0, 1, timeout_ms=30000)
                next_holder.write_bytes(0, data)
            resume_timer.join()
            Disk(inner_host, disk).close_handle()  # The open waits for the command's writes.
            assert next_holder.read_bytes(0, len(data)) == data
            next_holder.release_lock(lock)


@pytest.mark.parametrize("has_failover", [False, True])
def test_fence_waits_for_a_nested_lock_on_a_paused_host(unstarted_cluster, has_failover):
    cluster = unstarted_cluster
    cluster.start_cluster(3, settings=["fence_timeout=10s"])
    (outer_host, inner_host, next_host), data = cluster.hosts, b"N" * 16384
    disk = cluster.create_disk(len(data), is_shared=True)
    command = make_lock_command(outer_host, disk, 0) + make_lock_command(inner_host, disk, 1)
    command += "qemu-img bench -w -t writeback --pattern=79 -f raw -d 64 -c 100000000".split()
    with Disk(next_host, disk) as next_holder:
        with subprocess.Popen([*command, inner_host.get_uri(disk)]):
            wait_until(lambda: next_holder.read_bytes(0, 1) == b"O", "the command writes")
            for _ in range(200):  # In direct mode, the next write recalls nothing from inner_host.
                next_holder.write_bytes(0, data)
            inner_host.pause_process()
            resume_time = time.monotonic() + 2.5
            resume_timer = threading.Timer(2.5, inner_host.resume_process)
            resume_timer.start()
            cluster.run_cli("host", "fence", outer_host.name)
            if has_failover:
                cluster.targets[0].kill_process()
            next_holder.acquire_lock(0, 1, timeout_ms=30000)
            assert time.monotonic() >= resume_time
            next_holder.write_bytes(0, data)
        resume_timer.join()
        Disk(inner_host, disk).close_handle()  # The open waits for the command's writes.
        assert next_holder.read_bytes(0, len(data)) == data


def test_open_completes_after_a_holder_has_exited_during_its_unlock(cluster):
    """A forked child keeps the holder's socket open, and a partial write delays the unlock."""
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    command = [sys.executable, "-c", UNLOCKING_HOLDER, cluster.directory, disk]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/cluster")}
    with ThreadPoolExecutor() as executor, RawClient(host) as writer:
        writer.open_export(disk)
        writer.send_request(COMMAND_WRITE, 0, 4096, bytes(2048))
        with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE) as holder:
            holder.wait()
            opening = executor.submit(Disk, other_host, disk, timeout_ms=20000)
            wait([opening], timeout=0.2)
            writer.socket.sendall(bytes(2048))
            opening.result().close_handle()


@pytest.mark.parametrize(
    "script, expected_status",
    [
        ("true | {command}", 7),
        ("{command} & {wait_for_stop}; fg", 7),
        ("{command} & {wait_for_stop}; kill $!; wait $!", 128 + signal.SIGTERM),
    ],
)
@pytest.mark.parametrize("inner_lock_count", [0, 2])
def test_command_that_reads_the_terminal_ends(
    shared_cluster, shared_disk, tmp_path, script, expected_status, inner_lock_count
):
    command = []
    for offset in range(inner_lock_count + 1):
        command += make_lock_command(shared_cluster.hosts[0], shared_disk, offset)
    status_path = tmp_path / "status"
    command += ["sh", "-c", f"ln -s /proc/$$/status {status_path}; read code </dev/tty; exit $code"]
    script = script.format(
        command=shlex.join(map(str, command)),
        wait_for_stop=f"until grep -qs stopped {status_path}; do sleep 0.01; done",
    )
    controller, terminal = os.openpty()
    with open(controller, "wb", 0) as controller_file, open(terminal, "rb", 0):
        controller_file.write(b"7\n")
        shell = ["setsid", "--ctty", "bash", "-mc", f"{script}; exit $?"]
        result = subprocess.run(shell, stdin=terminal, stderr=terminal, timeout=20)
    assert result.returncode == expected_status
