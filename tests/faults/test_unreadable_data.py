"""One bad block of a disk's data, on the only in-sync target."""

import json

from clients import connect_handle, run_qemu_io
from harness import MIB
from store_damage import corrupt_blocks
from store_files import find_block_offset, get_store_path, stop_second_target, wait_for_reason

BLOCK_SIZE = 4096
BAD_INDEX = 200
BAD_RANGE = f"{BAD_INDEX * BLOCK_SIZE} {BLOCK_SIZE}"
BAD_BLOCK = b"\x02" * BLOCK_SIZE


def test_corrupt_block_is_not_read_again_for_each_other_block(unstarted_scenario):
    """Each failed read takes several attempts."""
    scenario, cluster = unstarted_scenario, unstarted_scenario.cluster
    scenario.start_cluster(settings=["target.cache_size=0"])
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M", f"write -P 2 {BAD_RANGE}")
    scenario.stop_hosts(cluster.hosts[0])
    stop_second_target(cluster)
    corrupt_blocks(cluster.targets[:1], lambda block: block == BAD_BLOCK)
    handle = connect_handle(cluster.hosts[1], disk)
    for index in range(BAD_INDEX):
        assert handle.pread(BLOCK_SIZE, index * BLOCK_SIZE) == b"\x01" * BLOCK_SIZE
    shards = json.loads(cluster.try_cli("statistics", "--json").stdout)[0]["shards"]
    assert sum(shard["unrepaired_block_count"] for shard in shards) <= 2


def test_operator_ends_the_wait_of_a_resync_for_a_bad_sector(unstarted_scenario):
    scenario, cluster = unstarted_scenario, unstarted_scenario.cluster
    scenario.start_cluster(settings=["target.cache_size=0"])
    (source, joiner), disk = scenario.targets, cluster.create_disk()
    stop_second_target(cluster)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 2M", f"write -P 2 {BAD_RANGE}")
    offset = find_block_offset(get_store_path(source), BAD_BLOCK)
    scenario.shim.set_faults(source.name, unreadable_offset=offset)
    scenario.start_nodes(joiner)
    wait_for_reason(cluster, source, "--allow-degraded")

    output = cluster.try_cli("check", "--repair", "--allow-degraded").stdout
    assert "gave up 1 unreadable blocks" in output
    cluster.wait_for_health("redundant")
    reader = cluster.hosts[1]
    run_qemu_io(reader, disk, f"read -P 1 0 {BAD_INDEX * BLOCK_SIZE}", f"read -P 1 {MIB} 1M")
    # The source has kept its copy.
    scenario.shim.set_faults(source.name)
    run_qemu_io(reader, disk, f"read -P 2 {BAD_RANGE}")
