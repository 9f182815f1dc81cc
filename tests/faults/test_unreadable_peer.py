"""A store is deleted while every read of its peer's disk fails."""

from store_files import assert_written_disk_is_intact, create_written_disk, get_store_path
from test_reported_faults import wait_for_detail
from test_store_loss import assert_stop_is_refused, wait_for_exit


def test_deleted_store_survives_sigterm_while_the_peer_is_unreadable(unstarted_scenario):
    """K630."""
    scenario = unstarted_scenario
    scenario.start_cluster()
    cluster, (peer, target) = scenario.cluster, scenario.targets
    disk = create_written_disk(cluster)
    scenario.shim.set_faults(peer.name, fails_reads=True)
    wait_for_detail(cluster, f"the store of {peer.name} is unreadable")
    get_store_path(target).with_suffix(".link").unlink()
    get_store_path(target).unlink()
    assert_stop_is_refused(target)
    scenario.shim.set_faults(peer.name, fails_reads=False)
    wait_for_exit(target)
    target.start_process()
    assert_written_disk_is_intact(cluster, disk)
