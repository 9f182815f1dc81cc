"""Faults of a store outside its segments: during its format, and in its superblocks."""

from harness import MIB, wait_until
from store_damage import BLOCK_SIZE
from store_files import (
    assert_written_disk_is_intact,
    create_sparse_file,
    create_written_disk,
    get_store_path,
    stop_second_target,
    write_bytes_at,
)


def test_format_of_a_replacement_is_repeated_after_a_read_error(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster, target = scenario.cluster, scenario.targets[1]
    disk = create_written_disk(cluster)
    stop_second_target(cluster)
    # Only the check for a blank device reads the one block that is no hole.
    write_bytes_at(create_sparse_file(get_store_path(target), 0), 64 * MIB, bytes(BLOCK_SIZE))
    scenario.shim.set_faults(target.name, unreadable_offset=64 * MIB)
    scenario.start_nodes(target)

    def has_repeated_format():
        assert target.get_pid() is not None
        return target.read_log().count("are blank") > 1

    wait_until(has_repeated_format, "the target has tried the format twice")
    scenario.shim.set_faults(target.name)
    assert_written_disk_is_intact(cluster, disk)


def test_scrub_rewrites_damaged_superblocks(unstarted_scenario):
    unstarted_scenario.start_cluster()
    cluster = unstarted_scenario.cluster
    path = get_store_path(cluster.targets[0])
    expected = path.read_bytes()[:2 * BLOCK_SIZE]
    for copies in ([0], [1], [0, 1]):
        for copy in copies:
            write_bytes_at(path, copy * BLOCK_SIZE + 50, bytes([expected[50] ^ 1]))
        cluster.run_cli("scrub")
        assert path.read_bytes().startswith(expected), copies


def test_scrub_keeps_a_foreign_signature(unstarted_scenario):
    unstarted_scenario.start_cluster()
    cluster = unstarted_scenario.cluster
    path = get_store_path(cluster.targets[0])
    fields = bytes(1024) + b"\1\0\0\0\xff\0\0\0"
    swap_header = fields.ljust(BLOCK_SIZE - 10, b"\0") + b"SWAPSPACE2"
    write_bytes_at(path, 0, swap_header)
    assert "signature of swap" in cluster.run_failing_cli("scrub")
    assert path.read_bytes().startswith(swap_header)
