"""K1670: `force` of a spare that a lost view has assigned, while that spare opens its store."""

import os
import threading
from unittest import mock

from harness import wait_until
from shim import FaultShim
from test_histories import wait_for_warning
from test_lost_moves import lose_replacement, override_move_check, start_nodes
from test_old_disks import NEW_PATTERN, verify_pattern
from test_old_monitors import wait_for_detail


def test_force_waits_until_the_spare_has_opened_its_store(unstarted_cluster):
    cluster = unstarted_cluster
    disk = lose_replacement(cluster)
    override_move_check(cluster)
    start_nodes([cluster.hosts[0]])
    wait_for_detail(cluster, "the monitors' state is old: host-0 has")
    wait_until(lambda: not cluster.get_node_status(cluster.hosts[1])["has_lease"], "I/O waits")
    cluster.targets[0].kill_process()
    cluster.wait_for_state(cluster.targets[0], "down")
    shim = FaultShim(cluster.scratch_directory / "faults", ["spare-0"])
    shim.set_faults("spare-0", disk_delay_ms=300)
    with mock.patch.dict(os.environ, shim.environment):
        start_nodes(cluster.spares)
    wait_for_warning(cluster, "a second process named target-1 is refused")
    timer = threading.Timer(1, shim.set_faults, ["spare-0"])
    timer.start()
    result = cluster.try_cli("force", "spare-0", "--accept-data-loss")
    timer.join()
    assert result.returncode == 0, result.stderr
    start_nodes([cluster.targets[0], cluster.hosts[0]])
    cluster.run_cli("wait")
    verify_pattern(cluster, disk, NEW_PATTERN)
