"""A joiner cannot read its stamps, and is forced during its resync."""

import contextlib

import nbd

from clients import open_disk, run_qemu_io
from harness import KIB, MIB, wait_until
from network import Network
from proxy import Conditions
from store_damage import corrupt_blocks, include_mirror, is_stamp_copy
from store_files import get_store_path
from test_force import force_target


def force_partial_joiner(cluster, *settings):
    """Returns a disk with 4 MiB of ones from before the outage, and one with later threes."""
    network = Network([("target-0", "target-1")], cluster.config_path)
    try:
        cluster.start_cluster(host_count=1, settings=[*network.settings, *settings])
        host, (source, joiner) = cluster.hosts[0], cluster.targets
        idle_disk, deleted_disk, new_disk = (cluster.create_disk() for _ in range(3))
        run_qemu_io(host, idle_disk, "write -P 1 0 4M")
        run_qemu_io(host, deleted_disk, "write -P 2 0 8M")
        joiner.stop_process()
        cluster.wait_for_exclusion(joiner)
        corrupt_blocks([joiner], include_mirror(is_stamp_copy))
        # The source counts these extents as rewritten, although the joiner's blocks are current.
        run_qemu_io(host, idle_disk, "write -P 1 0 2M")
        cluster.run_cli("disk", "delete", deleted_disk)
        host.restart_process()  # It reserves the freed extents next.
        run_qemu_io(host, new_disk, "write -P 3 0 24M")
        network.set_conditions(Conditions(bytes_per_second=1024 * KIB))
        joiner.start_process()
        wait_until(
            lambda: b"\3" * 4096 in get_store_path(joiner).read_bytes()
            and joiner.name in cluster.get_status()["shards"][0]["in_sync"],
            "the joiner has the metadata, and the copy of the data has begun",
        )
        cluster.cut_power([source, host])
    finally:
        network.stop_proxies()
    force_target(cluster, joiner)
    host.start_process()
    return idle_disk, new_disk


def read_first_bytes(cluster, disk, extent_count):
    """Returns the first byte of each readable extent."""
    values = []
    with open_disk(cluster.hosts[0], disk) as handle:
        for offset in range(0, extent_count * MIB, MIB):
            with contextlib.suppress(nbd.Error):
                values += handle.pread(1, offset)
    return values


def test_forced_joiner_with_unreadable_stamps_keeps_its_current_blocks(unstarted_cluster):
    cluster = unstarted_cluster
    idle_disk, new_disk = force_partial_joiner(cluster, "data_shard_count=1")
    run_qemu_io(cluster.hosts[0], idle_disk, "read -P 1 0 4M")
    values = read_first_bytes(cluster, new_disk, 24)
    assert set(values) <= {0, 3} and len(values) < 24


def test_shards_whose_stamps_were_not_copied_yet_return_no_wrong_data(unstarted_cluster):
    """With the default shards, the copy has yet to replace the damaged stamps of some."""
    cluster = unstarted_cluster
    idle_disk, new_disk = force_partial_joiner(cluster)
    report = cluster.try_cli("check", "--repair", "--allow-degraded").stdout
    idle_values = read_first_bytes(cluster, idle_disk, 4)
    assert set(idle_values) <= {1}
    assert (len(idle_values) < 4) == (f'lost data: disk "{idle_disk}"' in report)
    assert set(read_first_bytes(cluster, new_disk, 24)) <= {0, 3}
