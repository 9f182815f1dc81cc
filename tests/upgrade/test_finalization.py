"""K1500: `upgrade finalize` beside the real release 0.3.0, which has the same wire version."""

from test_loaded_upgrade import RELEASE_DIRECTORY
from test_rolling_upgrade import FENCEVOL, install_program


def test_finalize_fails_until_every_node_runs_this_release(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host = cluster.hosts[0]
    install_program(cluster, [host], RELEASE_DIRECTORY / "49ed8567/fencevol")
    assert f"{host.name} runs release 0.3.0" in cluster.run_failing_cli("upgrade", "finalize")
    install_program(cluster, [host], FENCEVOL)
    cluster.run_cli("upgrade", "finalize")
