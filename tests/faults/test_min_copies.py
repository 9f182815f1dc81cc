"""With min_copies = 2, no client sees a write before both targets have it."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from history import CELL_SIZE
from library import Disk, LibraryError
from scenario import find_node_status


@pytest.mark.parametrize("first_index", [0, 1])
def test_write_with_one_copy_is_not_read(unstarted_scenario, first_index):
    """In one of the two cases, the target that fails first is the primary of the block."""
    scenario = unstarted_scenario
    # The stalled target must stay in sync until it loses power.
    scenario.start_cluster(settings=["target_timeout=60s"])
    first, second = scenario.targets[first_index], scenario.targets[1 - first_index]
    scenario.set_min_copies(2)
    writer, reader = (Disk(host, scenario.shared_disk.name) for host in scenario.hosts[:2])
    zeros, old, new = (bytes([value]) * CELL_SIZE for value in range(3))
    assert writer.compare_and_write(0, zeros, old)
    # This leaves the reader's host with the extent's mapping, but not with the block.
    reader.read_bytes(16 * CELL_SIZE, CELL_SIZE)
    assert writer.compare_and_write(0, old, old)

    def has_uncommitted_write(status):
        return any(find_node_status(status, n)["uncommitted_bytes"] for n in scenario.targets)

    with ThreadPoolExecutor() as pool:
        scenario.stall_disks(first)
        write = pool.submit(writer.compare_and_write, 0, old, new)
        scenario.wait_for_status(has_uncommitted_write, "the write has reached the primary")
        time.sleep(0.5)
        with scenario.lose_targets_in_turn(first, second):
            read = pool.submit(reader.read_bytes, 0, CELL_SIZE)
            is_read_early = bool(wait([read], timeout=3).done)
            assert not write.done()
            # Its write is not resent, so it is lost with the second target.
            scenario.kill_nodes(scenario.hosts[0])
        scenario.heal_faults()
        wait_until(read.done, "the read has returned")
    # The killed host cannot confirm the forced log, so a rollback makes the reader stale.
    if is_read_early or read.exception() is None:
        assert read.result() == old, f"{is_read_early=}"
    else:
        assert str(read.exception()).startswith("STALE:")
    with pytest.raises(LibraryError, match="^STALE:"):
        reader.read_bytes(0, CELL_SIZE)
    assert Disk(scenario.hosts[2], scenario.shared_disk.name).read_bytes(0, CELL_SIZE) == old
