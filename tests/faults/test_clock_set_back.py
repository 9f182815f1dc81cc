"""Two overrides from one backup of the monitors, whose clocks are set back in between."""

import os
import shutil
from unittest import mock

from clients import run_qemu_io
from harness import wait_until
from packet_filter import SERVER_NAMES
from shim import FaultShim
from test_force import force_target
from test_old_disks import start_nodes
from test_old_monitors import wait_for_detail


def get_health_details(cluster):
    return "\n".join(cluster.get_status()["health_details"])


def force_after_restore(cluster, target):
    """Restores the monitors' backup, and continues with `target` alone."""
    cluster.cut_power(cluster.nodes)
    for monitor in cluster.monitors:
        shutil.rmtree(monitor.directory / "data")
        shutil.copytree(monitor.directory / "backup", monitor.directory / "data")
    start_nodes([*cluster.monitors, target])
    wait_until(lambda: "to compare logs" in get_health_details(cluster), "the cold start waits")
    force_target(cluster, target)
    cluster.hosts[0].start_process()
    wait_until(lambda: cluster.get_node_status(cluster.hosts[0])["has_lease"], "the host serves")


def test_status_does_not_name_a_discarded_log_after_the_clock_was_set_back(unstarted_cluster):
    cluster = unstarted_cluster
    shim = FaultShim(cluster.scratch_directory / "faults", [*SERVER_NAMES, "host-0"])
    for name in SERVER_NAMES:
        shim.reset_undo_file(name)
    with mock.patch.dict(os.environ, shim.environment):
        cluster.start_cluster(host_count=1)
        disk = cluster.create_disk()
        cluster.cut_power(cluster.nodes)
        for monitor in cluster.monitors:
            shutil.copytree(monitor.directory / "data", monitor.directory / "backup")
        force_after_restore(cluster, cluster.targets[0])
        run_qemu_io(cluster.hosts[0], disk, "write -P 1 0 4k")
        for monitor in cluster.monitors:
            shim.set_faults(monitor.name, wall_clock_offset_seconds=-3600)
        force_after_restore(cluster, cluster.targets[1])
        run_qemu_io(cluster.hosts[0], disk, "write -P 2 0 4k")

        cluster.cut_power(cluster.nodes)
        start_nodes(cluster.monitors + cluster.targets)
    wait_for_detail(cluster, "either can be the newer one")
    assert "state is old: target-0 has" not in get_health_details(cluster)
