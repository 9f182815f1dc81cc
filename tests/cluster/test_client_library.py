"""libfencevol on real processes: its API, its installation, and its guarantees under faults."""

import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BIN_DIRECTORY, DEFAULT_TIMEOUT, MIB, REPOSITORY, run_command, wait_until
from library import LIBRARY_PATH, NO_WAIT, Disk, LibraryError

# A loaded test machine must not make a healthy host miss its promises.
LONG_LEASE = ["lease_timeout=4s", "fence_timeout=5s"]


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=3, settings=LONG_LEASE)
    return unstarted_cluster


def raises_status(status, message=""):
    return pytest.raises(LibraryError, match=f"^{status}: .*{message}")


def get_epochs(cluster):
    return {host["name"]: host["epoch"] for host in cluster.get_status()["hosts"]}


def wait_for_waiters(cluster, count):
    def has_waiters():
        locks = cluster.get_locks()["application_locks"]
        return sum(lock["state"] == "waiting" for lock in locks) == count

    wait_until(has_waiters, f"{count} application locks wait")


def test_second_writer_of_a_single_writer_disk_is_told_to_share_it(shared_cluster, disk):
    hosts = shared_cluster.hosts
    with Disk(hosts[0], disk) as first, Disk(hosts[1], disk) as second:
        lock = first.acquire_lock(0, 1)
        with pytest.raises(LibraryError):
            second.acquire_lock(0, 1, timeout_ms=NO_WAIT)
        first.release_lock(lock)
        assert not second.assign_bit(0, True)
        with raises_status("STALE", "--shared"):
            first.assign_bit(1, True)
        assert second.read_bytes(0, 1) == b"\x01"


def test_io_and_atomic_operations(shared_cluster, shared_disk):
    hosts = shared_cluster.hosts
    with Disk(hosts[0], shared_disk) as first, Disk(hosts[1], shared_disk) as second:
        data = os.urandom(3 * MIB + 5)
        first.write_bytes(MIB - 3, data)
        assert second.read_bytes(MIB - 3, len(data)) == data
        first.flush_writes()

        first.write_bytes(10, b"old")
        assert not second.compare_and_write(10, b"odd", b"bad")
        assert second.compare_and_write(10, b"old", b"new")
        assert first.read_bytes(10, 3) == b"new"
        assert first.compare_and_write(8 * MIB, bytes(4096), b"x" * 4096)

        bit = 16 * MIB * 8 + 3
        assert [first.assign_bit(bit, True), second.assign_bit(bit, True)] == [False, True]
        assert first.read_bytes(16 * MIB, 1) == b"\x08"
        assert [second.assign_bit(bit, False), first.assign_bit(bit, False)] == [True, False]


def test_invalid_arguments_leave_the_handle_usable(host, disk):
    with raises_status("NOT_FOUND", "missing"):
        Disk(host, "missing")
    with Disk(host, disk) as handle:
        for call, message in [
            (lambda: handle.read_bytes(64 * MIB, 1), "exceed the disk size"),
            (lambda: handle.write_bytes(2**64 - 1, b"xx"), "exceed the disk size"),
            (lambda: handle.acquire_lock(0, 0), "length 0"),
            (lambda: handle.acquire_lock(1, 2**64 - 1), "exceed the disk size"),
            (lambda: handle.acquire_lock(0, 1, timeout_ms=-2), "timeout_ms"),
            (lambda: handle.release_lock(12345), "no lock 12345"),
            (lambda: handle.compare_and_write(4095, b"ab", b"cd"), "cross the boundary"),
            (lambda: handle.compare_and_write(0, bytes(4097), bytes(4097)), "length is 4097"),
            (lambda: handle.assign_bit(64 * MIB * 8, True), "exceed the disk size"),
        ]:
            with raises_status("INVALID_ARGUMENT", message):
                call()
        assert handle.read_bytes(0, 1) == b"\0"


def test_lock_modes_timeouts_and_limit(cluster):
    disk = cluster.create_disk(is_shared=True)
    with Disk(cluster.hosts[0], disk) as first, Disk(cluster.hosts[1], disk) as second:
        shared = first.acquire_lock(0, 100, is_shared=True)
        second.release_lock(second.acquire_lock(50, 100, is_shared=True, timeout_ms=NO_WAIT))
        second.release_lock(second.acquire_lock(100, 1, timeout_ms=NO_WAIT))
        for handle in (first, second):
            with raises_status("BUSY"):
                handle.acquire_lock(99, 1, timeout_ms=NO_WAIT)
        with raises_status("TIMEOUT"):
            second.acquire_lock(0, 1, timeout_ms=50)
        # The withdrawn exclusive request does not block a later shared one.
        second.release_lock(second.acquire_lock(0, 1, is_shared=True, timeout_ms=NO_WAIT))
        first.release_lock(shared)
        locks = [second.acquire_lock(offset, 1, timeout_ms=NO_WAIT) for offset in range(256)]
        with raises_status("LOCK_LIMIT", "256"):
            second.acquire_lock(256, 1)
        second.release_lock(locks[0])
        second.acquire_lock(256, 1)


@pytest.mark.parametrize("release", ["unlock", "close"])
def test_release_commits_the_writes(unstarted_cluster, release):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*LONG_LEASE, "host.dirty_timeout=1h"])
    disk = cluster.create_disk(is_shared=True)
    with Disk(cluster.hosts[0], disk) as writer, Disk(cluster.hosts[1], disk) as reader:
        lock = writer.acquire_lock(0, 1)
        writer.write_bytes(MIB, b"unflushed")
        writer.release_lock(lock) if release == "unlock" else writer.close_handle()
        reader.acquire_lock(0, 1)
        cluster.hosts[0].kill_process()
        assert reader.read_bytes(MIB, 9) == b"unflushed"


def test_waiter_delays_nothing_and_gets_no_host_fenced(cluster):
    disk = cluster.create_disk(is_shared=True)
    epochs = get_epochs(cluster)
    with Disk(cluster.hosts[0], disk) as holder, Disk(cluster.hosts[1], disk) as waiter:
        holder.acquire_lock(0, 1)
        with ThreadPoolExecutor() as pool:
            request = pool.submit(waiter.acquire_lock, 0, 1)
            wait_for_waiters(cluster, 1)
            waiter.write_bytes(0, b"x")
            waiter.flush_writes()
            Disk(cluster.hosts[2], disk).close_handle()
            assert not holder.wait_for_loss(timeout=12)  # Over twice fence_timeout.
            assert get_epochs(cluster) == epochs
            cluster.hosts[1].stop_process()
            with raises_status("CONNECTION"):
                request.result(DEFAULT_TIMEOUT)
        assert cluster.get_node_status(cluster.hosts[1])["state"] == "stopped"
        holder.check_locks()


@pytest.mark.parametrize("fault", ["fence", "kill", "stop", "pause"])
def test_holder_learns_of_the_loss_before_the_next_grant(cluster, fault):
    disk = cluster.create_disk(is_shared=True)
    host = cluster.hosts[0]
    with Disk(host, disk) as holder, Disk(cluster.hosts[1], disk) as waiter:
        holder.acquire_lock(0, 1)

        def acquire_and_check():
            waiter.acquire_lock(0, 1)
            return holder.wait_for_loss(timeout=0)

        with ThreadPoolExecutor() as pool:
            has_known = pool.submit(acquire_and_check)
            wait_for_waiters(cluster, 1)
            if fault == "fence":
                cluster.run_cli("host", "fence", host.name)
            else:
                signals = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}
                host.send_signal(signals[fault])
            assert has_known.result(DEFAULT_TIMEOUT)
        for call in (holder.check_locks, holder.flush_writes):
            with raises_status("LOCK_LOST"):
                call()
    if fault == "fence":
        with raises_status("STALE"):
            Disk(host, disk)


def test_no_update_is_lost_across_failovers(cluster):
    disk = cluster.create_disk(is_shared=True)
    is_stopping = threading.Event()
    counts = [0] * 6

    def read_counter(handle, offset):
        return int.from_bytes(handle.read_bytes(offset, 8))

    def increment_counters(index):
        with Disk(cluster.hosts[index % 3], disk) as handle:
            while not is_stopping.is_set():
                lock = handle.acquire_lock(0, 8)
                handle.write_bytes(0, (read_counter(handle, 0) + 1).to_bytes(8))
                handle.release_lock(lock)
                while True:
                    value = read_counter(handle, 4096)
                    if handle.compare_and_write(4096, value.to_bytes(8), (value + 1).to_bytes(8)):
                        break
                counts[index] += 1

    def wait_for_progress():
        goals = [count + 5 for count in counts]

        def has_progress():
            for worker in workers:
                assert not worker.done(), worker.result()
            return all(count >= goal for count, goal in zip(counts, goals))

        wait_until(has_progress, "every client has progressed")

    with ThreadPoolExecutor(len(counts)) as pool:
        workers = [pool.submit(increment_counters, index) for index in range(len(counts))]
        try:
            for target in cluster.targets:
                wait_for_progress()
                target.kill_process()
                wait_for_progress()
                target.start_process()
                cluster.reopen_cluster()
            wait_for_progress()
        finally:
            is_stopping.set()
        for worker in workers:
            worker.result(DEFAULT_TIMEOUT)
    with Disk(cluster.hosts[0], disk) as handle:
        assert [read_counter(handle, 0), read_counter(handle, 4096)] == [sum(counts)] * 2


def test_64_hosts_allocate_no_bit_twice_across_failovers(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=64, store_size="256M", settings=LONG_LEASE)
    disk = cluster.create_disk(is_shared=True)
    bit_count = 64000
    sockets = [host.socket_path for host in cluster.hosts]
    command = [BIN_DIRECTORY / "allocate-bits", disk, str(bit_count), *sockets]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as example:
        # The pipe holds fewer lines than remain, so each target dies before the example ends.
        lines = []
        for target in cluster.targets:
            lines += [example.stdout.readline() for _ in range(bit_count // 4)]
            cluster.reopen_cluster()
            lines += [example.stdout.readline() for _ in range(bit_count // 8)]
            assert example.poll() is None
            target.send_signal(signal.SIGKILL)
        lines += example.stdout.readlines()
    assert example.returncode == 0
    assert sorted(int(line.split()[1]) for line in lines) == list(range(bit_count))
    assert len({line.split()[0] for line in lines}) == 64


def test_installed_library_builds_the_example(host, disk, tmp_path):
    run_command("cmake", "--install", BIN_DIRECTORY.parent, "--prefix", tmp_path)
    run_command(tmp_path / "bin/fencevol", "--version")
    directory = next(tmp_path.rglob("fencevol.pc")).parent
    flags = run_command("pkg-config", "--cflags", "--libs", directory / "fencevol.pc").stdout
    source, program = REPOSITORY / "examples/allocate_bits.c", tmp_path / "example"
    options = ["-std=c99", "-pedantic-errors", "-pthread", f"-Wl,-rpath,{directory.parent}"]
    run_command("clang-19", source, *flags.split(), *options, "-o", program)
    assert run_command(program, disk, 2, host.socket_path).stdout == "0 0\n0 1\n"

    assert "soname: [libfencevol.so.1]" in run_command("readelf", "-d", LIBRARY_PATH).stdout
    symbols = run_command("nm", "-Dj", "--defined-only", LIBRARY_PATH).stdout.split()
    assert symbols and all(symbol.lower().startswith("fencevol_") for symbol in symbols)
