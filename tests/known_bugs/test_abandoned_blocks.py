"""A data block that `check --repair --allow-degraded` has given up during a resync."""

from clients import run_qemu_io
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_damage import abandon_resync_blocks, corrupt_blocks
from store_files import stop_second_target


@expect_bug("K635")
def test_replicas_are_equal_after_a_block_is_abandoned(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["target.cache_size=0"])
    disk = cluster.create_disk()
    stop_second_target(cluster)
    run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 1M", "write -P 9 8k 4k")
    corrupt_blocks(cluster.targets[:1], (b"\x09" * BLOCK_SIZE).__eq__)
    cluster.targets[1].start_process()
    abandon_resync_blocks(cluster)
    errors = cluster.try_cli("check").stderr
    run_qemu_io(cluster.hosts[0], disk, "write -P 8 8k 4k")
    assert " differ" not in cluster.try_cli("check").stderr
    report_bug_if(" differ" in errors, errors)
