"""A metadata sector that the only in-sync target fails to read for good."""

import struct

import pytest

from clients import run_qemu_io
from harness import FENCEVOL, run_command, wait_until
from store_damage import BLOCK_SIZE, INVERTED_BYTES, corrupt_blocks
from store_damage import match_journal_blocks, match_map_block, read_decoded_store
from store_files import get_store_path, stop_second_target

DATA_EXTENT = 7


def find_newest_copy(target, is_selected, get_sort_key):
    """Returns an offset in the store, whose log also has earlier versions of each block."""
    content = read_decoded_store(get_store_path(target))
    bounds = [(start, start + BLOCK_SIZE) for start in range(0, len(content), BLOCK_SIZE)]
    copies = {start: content[start:end] for start, end in bounds if is_selected(content[start:end])}
    return max(copies, key=lambda offset: get_sort_key(copies[offset]))


def find_map_block(cluster, target):
    """A checkpoint clears the write intent, and keeps the version."""
    return find_newest_copy(
        target, match_map_block(DATA_EXTENT), lambda block: not any(block[10:16])
    )


def find_map_block_and_corrupt_its_mirror(cluster, target):
    is_map_block = match_map_block(DATA_EXTENT)
    corrupt_blocks([target], lambda block: is_map_block(block.translate(INVERTED_BYTES)))
    return find_map_block(cluster, target)


def find_journal_block(cluster, target):
    """Hosts get their ids in the order of their first joins."""
    names = list(dict.fromkeys(event["subject"] for event in cluster.list_events("joined")))
    is_selected = match_journal_blocks(names.index("host-1"), range(1))
    return find_newest_copy(target, is_selected, lambda block: struct.unpack_from("<I", block, 52))


@pytest.mark.parametrize(
    "find_block", [find_map_block, find_map_block_and_corrupt_its_mirror, find_journal_block]
)
def test_degraded_repair_lets_a_resync_pass_an_unreadable_block(unstarted_scenario, find_block):
    scenario = unstarted_scenario
    scenario.start_cluster(settings=["target.cache_size=0"])
    cluster, (target, peer) = scenario.cluster, scenario.targets
    disk = cluster.create_disk()
    stop_second_target(cluster)
    run_qemu_io(cluster.hosts[1], disk, f"write -f -P 1 {DATA_EXTENT}M 4k")
    cluster.hosts[1].stop_process()
    scenario.shim.set_faults(target.name, unreadable_offset=find_block(cluster, target))
    scenario.start_nodes(peer)
    wait_until(lambda: "extent" in cluster.run_cli("status"), "the resync waits")
    repair = [FENCEVOL, "--config", cluster.config_path, "check", "--repair", "--allow-degraded"]
    run_command(*repair, check=False)  # It also fails if the resync has not ended by then.
    cluster.wait_for_health("redundant")
    is_lost = find_block is find_map_block_and_corrupt_its_mirror
    assert ("lost data" in cluster.run_cli("check")) == is_lost
    if not is_lost:
        run_qemu_io(cluster.hosts[0], disk, f"read -P 1 {DATA_EXTENT}M 4k")
