"""A target is forced while it copies from a peer that was forced before (I23)."""

from clients import open_disk, read_range, run_qemu_io
from harness import MIB, wait_until
from network import Network
from proxy import Conditions
from store_files import stop_second_target
from test_force import force_target, replace_current_target


def test_joiner_keeps_its_data_during_the_resync_after_an_override(unstarted_cluster):
    cluster, size = unstarted_cluster, 16 * MIB
    network = Network([("target-1", "target-0")], cluster.config_path)
    try:
        cluster.start_cluster(host_count=1, settings=[*network.settings, "data_shard_count=1"])
        host, (joiner, source), disk = cluster.hosts[0], cluster.targets, cluster.create_disk()
        run_qemu_io(host, disk, f"write -P 1 0 {size}")
        host.restart_process()
        cluster.wait_for_health("redundant")
        stop_second_target(cluster)
        run_qemu_io(host, disk, f"write -P 2 {size} 4k")
        replace_current_target(cluster)
        run_qemu_io(host, disk, "read -P 1 0 4k")

        network.set_conditions(Conditions(bytes_per_second=2 * MIB))
        joiner.start_process()

        def is_copying():
            status = cluster.get_node_status(joiner)
            return status["resync_copied_bytes"] > MIB or status["state"] == "in_sync"

        wait_until(is_copying, "target-0 has received a part of the data")
        source.kill_process()
    finally:
        network.stop_proxies()
    force_target(cluster, joiner)
    with open_disk(host, disk) as handle:
        lost_size = size - read_range(handle, 0, size).count(1)
    assert lost_size == 0
