"""The end of the permission that `check --repair --allow-degraded` gives."""

import json
import struct

from clients import run_qemu_io
from store_damage import match_header
from store_files import stop_second_target
from test_unreadable_metadata import find_newest_copy


def get_checkpoint_order(block):
    """A checkpoint clears the write intent, and keeps the version."""
    return struct.unpack_from("<Q", block), not any(block[10:16])


def test_failed_degraded_repair_gives_up_no_block_afterwards(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster(settings=["target.cache_size=0"])
    cluster, target = scenario.cluster, scenario.targets[0]
    disk = cluster.create_disk()
    stop_second_target(cluster)
    run_qemu_io(cluster.hosts[1], disk, "write -f -P 1 0 4k")
    disk_id = json.loads(cluster.run_cli("disk", "info", disk, "--json"))["id"]
    for host in cluster.hosts:
        host.stop_process()
    offset = find_newest_copy(target, match_header(disk_id), get_checkpoint_order)
    scenario.shim.set_faults(target.name, unreadable_offset=offset)
    assert "no host is ready" in cluster.run_failing_cli("check", "--repair", "--allow-degraded")
    scenario.start_nodes(scenario.hosts[0])
    assert "no readable copy now" in cluster.run_failing_cli("disk", "info", disk)
