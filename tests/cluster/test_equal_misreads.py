"""Both targets return the same wrong bytes for a journal while its host is fenced."""

import nbd
import pytest

from clients import open_disk, run_qemu_io
from harness import MIB, wait_until
from store_damage import corrupt_blocks, match_journal_blocks


def fence_writer_with_corrupt_journal(cluster):
    """Returns the disk, and a function that restores the journal, once the fence waits."""
    # The dirty timeout prevents a checkpoint between the writes and the kill.
    settings = ["target.cache_size=0", "idle_fence_timeout=10min", "host.dirty_timeout=10min"]
    cluster.start_cluster(settings=settings)
    writer, disk = cluster.hosts[1], cluster.create_disk()
    names = list(dict.fromkeys(event["subject"] for event in cluster.list_events("joined")))
    is_journal = match_journal_blocks(names.index(writer.name), range(1 << 32))
    run_qemu_io(writer, disk, *(f"write -P 5 {index}M 4k" for index in range(4)), "flush")
    writer.kill_process()
    cluster.create_disk()  # This commit follows every journal write that the writer had in flight.

    original_blocks = {}

    def select_and_record(block):
        if is_journal(block):
            original_blocks[block[:-1]] = block
        return is_journal(block)

    def restore_journal():
        """A second flip restores the bytes."""
        corrupt_blocks(cluster.targets, lambda data: original_blocks.get(data[:-1], data) != data)

    def is_fence_waiting():
        assert cluster.try_cli("host", "fence", writer.name, "--timeout", "2s").returncode != 0
        return "corrupt on every target" in cluster.try_cli("status").stdout

    corrupt_blocks(cluster.targets, select_and_record)
    wait_until(is_fence_waiting, "the fence waits for the operator")
    assert "`fencevol check --repair`" in cluster.run_failing_cli("check")
    return disk, restore_journal


def test_equal_misreads_during_a_fence_lose_no_saved_write(unstarted_cluster):
    cluster = unstarted_cluster
    disk, restore_journal = fence_writer_with_corrupt_journal(cluster)
    restore_journal()
    cluster.run_cli("host", "fence", cluster.hosts[1].name)
    with open_disk(cluster.hosts[0], disk) as handle:
        assert [handle.pread(4096, index * MIB) for index in range(4)] == [b"\x05" * 4096] * 4
    cluster.run_cli("check")


def test_repair_ends_the_wait_of_a_fence_for_a_corrupt_journal(unstarted_cluster):
    cluster = unstarted_cluster
    disk, _ = fence_writer_with_corrupt_journal(cluster)
    assert "lost data" in cluster.run_cli("check", "--repair")
    cluster.run_cli("host", "fence", cluster.hosts[1].name)
    with open_disk(cluster.hosts[0], disk) as handle, pytest.raises(nbd.Error) as error:
        handle.pread(4096, 3 * MIB)
    assert error.value.errno == "EIO"
