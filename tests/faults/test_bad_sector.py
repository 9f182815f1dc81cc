"""One unreadable sector in the store of the only in-sync target."""

from clients import run_qemu_io
from store_files import (
    assert_written_disk_is_intact,
    create_written_disk,
    find_block_offset,
    get_store_path,
    stop_second_target,
)

BLOCK_SIZE = 4096
SEGMENT_SIZE = 64 * BLOCK_SIZE


def test_only_current_target_starts_with_an_unreadable_sector(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster, (target, peer) = scenario.cluster, scenario.targets
    stop_second_target(cluster)
    disk = create_written_disk(cluster)
    scenario.kill_nodes(target)
    scenario.start_nodes(target)  # Each start continues the log in a new segment.
    # The unused space after the log's end, a batch's header, and the segment's header.
    for pattern, block_distance in enumerate([20, -1, None], start=0x51):
        writes = [f"write -f -P {pattern} 8M 4k", "write -f -P 1 8196k 4k"]
        run_qemu_io(cluster.hosts[0], disk, *writes)
        scenario.kill_nodes(target)
        offset = find_block_offset(get_store_path(target), bytes([pattern]) * BLOCK_SIZE)
        offset += block_distance * BLOCK_SIZE if block_distance else -(offset % SEGMENT_SIZE)
        scenario.shim.set_faults(target.name, unreadable_offset=offset)
        scenario.start_nodes(target)
        run_qemu_io(cluster.hosts[1], disk, f"read -P {pattern} 8M 4k")
    scenario.start_nodes(peer)
    assert_written_disk_is_intact(cluster, disk)
