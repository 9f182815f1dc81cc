"""The single-writer policy on real processes."""

import json
import threading

import nbd
import pytest

from attachments import attach_export, attach_successor, get_token, hand_over_export, run_on_host
from clients import QemuClient, open_disk, run_qemu_io, start_waiting_write
from harness import KIB, wait_until
from library import Disk, LibraryError

BLOCK_SIZE = 4 * KIB


def create_single_writer_disk(cluster, name):
    cluster.run_cli("disk", "create", name, "--size", "64M")
    return name


def get_disk_info(cluster, name):
    return json.loads(cluster.run_cli("disk", "info", name, "--json"))


@pytest.mark.parametrize(
    ("options", "expected_policy"),
    [([], "single-writer"), (["--single-writer"], "single-writer"), (["--shared"], "shared")],
)
def test_policy_of_new_and_imported_disks(shared_cluster, tmp_path, options, expected_policy):
    created, imported, image = f"created {options}", f"imported {options}", tmp_path / "image"
    image.write_bytes(b"a" * BLOCK_SIZE)
    shared_cluster.run_cli("disk", "create", created, "--size", "1M", *options)
    shared_cluster.run_cli("disk", "import", imported, image, *options)
    for disk in (created, imported):
        assert get_disk_info(shared_cluster, disk)["policy"] == expected_policy


def test_set_changes_several_disks_and_stops_at_an_error(shared_cluster):
    disks = [shared_cluster.create_disk(is_shared=True) for _ in range(3)]
    command = ["disk", "set", "--single-writer", "--"]
    message = shared_cluster.run_failing_cli(*command, *disks[:2], "missing", disks[2])
    assert "'missing', after 2 of 4 disks" in message
    policies = [get_disk_info(shared_cluster, disk)["policy"] for disk in disks]
    assert policies == ["single-writer", "single-writer", "shared"]


def test_migration_moves_the_writer_and_the_source_stays_stale(cluster):
    disk = create_single_writer_disk(cluster, "vm")
    source_host, destination_host = cluster.hosts
    source_export = attach_export(source_host, disk)
    with QemuClient(source_host, source_export, 1) as source:
        assert source.run_request("write -P 1 0 4k")
        with QemuClient(destination_host, disk, 1) as failed_destination:
            assert failed_destination.run_request("read -P 1 0 4k")
        export = attach_successor(destination_host, source_export)
        with QemuClient(destination_host, export, 1) as destination:
            assert source.run_request("write -P 2 1M 4k")
            hand_over_export(destination_host, export)
            assert destination.run_request("write -P 3 0 4k")
            assert not source.run_request("write -P 4 0 4k")
            assert get_disk_info(cluster, disk)["last_writer_host"] == destination_host.name

            # The takeover has committed the source's unflushed write.
            source_host.kill_process()
            assert destination.run_request("read -P 2 1M 4k")
            source_host.start_process()
            assert not source.run_request("write -P 4 0 4k")
            assert destination.run_request("read -P 3 0 4k")
    run_on_host(destination_host, "detach", get_token(export))
    run_qemu_io(source_host, disk, "write -P 5 0 4k")


def test_policy_survives_a_failover_and_a_clean_restart(cluster):
    disk = create_single_writer_disk(cluster, "vm")
    with QemuClient(cluster.hosts[0], disk, 100) as older:
        assert older.run_request("write -P 1 0 4k")
        with QemuClient(cluster.hosts[1], disk, 100) as newer:
            cluster.hosts[0].restart_process()
            cluster.targets[0].kill_process()
            assert older.run_request("write -P 2 0 4k")
            write = start_waiting_write(cluster.hosts[1], newer.run_request, "write -P 3 0 4k")
            assert older.run_request("read -P 2 0 4k")
            older.kill_process()
            assert write.result()
            assert newer.run_request("read -P 3 0 4k")


def test_newer_process_cannot_displace_an_older_one_of_its_host(cluster):
    disk, host = create_single_writer_disk(cluster, "vm"), cluster.hosts[0]
    with QemuClient(host, disk, 100) as older:
        assert older.run_request("write -P 1 0 4k")
        with QemuClient(host, disk, 100) as newer:
            host.restart_process()
            # The order of the reconnects does not change the order of the clients.
            assert newer.run_request("read -P 0 1M 4k")
            assert older.run_request("write -P 2 0 4k")
            write = start_waiting_write(host, newer.run_request, "write -P 3 4k 4k")
            assert older.run_request("write -P 4 0 4k")
            assert not write.result()
            assert older.run_request("read -P 0 4k 4k")


def test_newer_process_with_an_outdated_read_cannot_write_on_the_writers_host(shared_cluster, host):
    disk = create_single_writer_disk(shared_cluster, "same host")
    with QemuClient(host, disk, 1) as older, QemuClient(host, disk, 1) as newer:
        assert newer.run_request("read -P 0 4k 4k")
        assert older.run_request("write -P 1 4k 4k")
        assert not newer.run_request("write -P 2 0 4k")
        assert older.run_request("write -P 3 4k 4k")


def test_connections_of_one_process_are_one_client(shared_cluster, host):
    disk = create_single_writer_disk(shared_cluster, "multi-conn")
    run_qemu_io(host, disk, "write -P 0 0 8k")
    with open_disk(host, disk) as first, open_disk(host, disk) as second:
        assert first.pread(1, BLOCK_SIZE) == bytes(1)
        second.pwrite(b"a", BLOCK_SIZE)
        first.pwrite(b"b", BLOCK_SIZE + 1)
        with open_disk(host, disk) as third:
            third.pwrite(b"c", BLOCK_SIZE + 2)
        second.pwrite(b"d", BLOCK_SIZE + 3)
        assert first.pread(4, BLOCK_SIZE) == b"abcd"


def test_no_write_of_a_busy_writer_lands_after_the_takeover(shared_cluster):
    disk = create_single_writer_disk(shared_cluster, "started twice")
    completed_sequences = [0]

    def write_until_error(handle):
        with pytest.raises(nbd.Error):
            while True:
                sequence = completed_sequences[-1] + 1
                handle.pwrite(sequence.to_bytes(8, "little"), BLOCK_SIZE)
                completed_sequences.append(sequence)

    with open_disk(shared_cluster.hosts[0], disk) as older:
        thread = threading.Thread(target=write_until_error, args=[older], daemon=True)
        thread.start()
        wait_until(lambda: len(completed_sequences) > 100, "the older client writes")
        export = attach_export(shared_cluster.hosts[1], disk, "--force")
        with open_disk(shared_cluster.hosts[1], export) as newer:
            newer.pwrite(b"newer", 0)
            at_takeover = int.from_bytes(newer.pread(8, BLOCK_SIZE), "little")
            wait_until(lambda: not thread.is_alive(), "the older client fails")
            assert int.from_bytes(newer.pread(8, BLOCK_SIZE), "little") == at_takeover
            assert at_takeover - completed_sequences[-1] in (0, 1)
    with pytest.raises(nbd.Error, match="policy"), open_disk(shared_cluster.hosts[0], disk):
        pass


def test_client_whose_read_was_overwritten_cannot_take_over(shared_cluster):
    disk = create_single_writer_disk(shared_cluster, "outdated read")
    old_host, new_host, _ = shared_cluster.hosts
    with open_disk(old_host, disk) as older, open_disk(new_host, disk) as newer:
        older.pwrite(b"a", BLOCK_SIZE)
        assert newer.pread(1, BLOCK_SIZE) == b"a"
        older.pwrite(b"b", BLOCK_SIZE)
        with pytest.raises(nbd.Error):
            newer.pwrite(b"c", 0)
        older.pwrite(b"d", BLOCK_SIZE)
        assert older.pread(1, 0) == bytes(1)
    with pytest.raises(nbd.Error, match="policy"), open_disk(new_host, disk):
        pass
    new_host.wait_for_log("has changed the disk since this client read it")
    run_qemu_io(new_host, disk, "write 0 4k")


def test_block_status_counts_as_a_read(shared_cluster):
    disk = create_single_writer_disk(shared_cluster, "outdated status")
    old_host, new_host, _ = shared_cluster.hosts
    with open_disk(old_host, disk) as older, open_disk(new_host, disk) as newer:
        newer.block_status(BLOCK_SIZE, 0, lambda *_: 0)
        older.pwrite(b"a", 0)
        with pytest.raises(nbd.Error):
            newer.pwrite(b"b", 0)


def test_atomic_operation_counts_as_a_write(shared_cluster):
    disk = create_single_writer_disk(shared_cluster, "atomic")
    with open_disk(shared_cluster.hosts[0], disk) as older:
        older.pwrite(b"a", 0)
        message = shared_cluster.run_failing_cli("bit", "set", disk, 0, "--host", "host-1")
        assert "--shared" in message
        older.flush()
        with Disk(shared_cluster.hosts[1], disk) as newer:
            write = start_waiting_write(shared_cluster.hosts[1], newer.assign_bit, 8, True)
            older.pwrite(b"b", 0)
            with pytest.raises(LibraryError, match="STALE"):
                write.result()
        assert older.pread(2, 0) == b"b\0"


def test_unlock_cancels_a_waiting_write(host, disk):
    with Disk(host, disk) as holder, QemuClient(host, disk, 0) as newer:
        lock = holder.acquire_lock(0, 1)
        holder.write_bytes(0, b"a")
        write = start_waiting_write(host, newer.run_request, "write 0 8M")
        holder.release_lock(lock)
        holder.close_handle()
        assert not write.result()
        host.wait_for_log("has cancelled it")
        assert newer.run_request("read -P 0 4k 8M") and newer.run_request("write 0 4k")


def test_plain_reader_of_an_attached_disk_gets_one_instant_or_an_error(host, disk):
    with open_disk(host, attach_export(host, disk)) as owner, QemuClient(host, disk, 0) as reader:
        owner.pwrite(b"\1" * BLOCK_SIZE, 0)
        assert reader.run_request("read -P 1 0 4k") and reader.run_request("read -P 0 4k 4k")
        owner.pwrite(b"\2" * 2 * BLOCK_SIZE, 0)
        assert not reader.run_request("read 4k 4k")
