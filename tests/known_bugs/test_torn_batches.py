"""K234: an unreadable block of the last batch can hide that the batch is complete."""

import os

from clients import connect_handle
from known_bug import BLOCK_SIZE, expect_bug, is_start_blocked, report_bug_if
from last_batch import advance_into_segments, write_last_batch
from store_files import SEGMENT_SIZE, get_store_path, stop_second_target, write_bytes_at


@expect_bug("K234")
def test_bad_sector_of_a_torn_batch_does_not_block_a_cold_start(scenario):
    scenario.start_cluster()
    cluster, target = scenario.cluster, scenario.targets[0]
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    stop_second_target(cluster)
    data, path = os.urandom(4 * BLOCK_SIZE), get_store_path(target)
    handle.pwrite(bytes(len(data)), 0)
    handle.flush()
    advance_into_segments(handle, [target])
    state_paths = [node.directory / "data" / "monitor.state" for node in cluster.monitors]
    for monitor in cluster.monitors:
        monitor.pause_process()
    states = [state_path.read_bytes() for state_path in state_paths]
    for monitor in cluster.monitors:
        monitor.resume_process()
    write_last_batch(scenario, handle, data)
    scenario.kill_nodes(*scenario.hosts)
    scenario.cut_power(*scenario.monitors, target)
    # The disks become those of a power cut during that write, so no floor covers it.
    for state_path, state in zip(state_paths, states):
        state_path.write_bytes(state)
    offset = path.read_bytes().index(data[:BLOCK_SIZE])
    write_bytes_at(path, offset, bytes(SEGMENT_SIZE - offset % SEGMENT_SIZE))
    scenario.shim.set_faults(target.name, unreadable_offset=offset)
    scenario.start_nodes(*scenario.monitors, *scenario.targets)
    report_bug_if(is_start_blocked(cluster, "no usable store", timeout="8s"), "it stays closed")
