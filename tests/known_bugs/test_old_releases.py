"""Data of release 0.1.0 lacks what later guards rely on.

A fixture has fixed addresses, so each test runs in the network namespace of a packet filter.
"""

from clients import open_disk, read_range
from harness import KIB, MIB, wait_until
from known_bug import expect_bug, report_bug_if
from network import Network
from packet_filter import create_packet_filter
from proxy import Conditions
from test_force import force_target
from test_upgrade import install_fixture

DELETED_PATTERN = 9


@expect_bug("K34", is_deterministic=False)
def test_forced_copy_from_before_the_upgrade_shows_no_deleted_disk(unstarted_cluster):
    """target-1 is forced after it has copied the metadata, but not the data."""
    cluster = unstarted_cluster
    with create_packet_filter(mtu=65535):
        install_fixture(cluster, "0.1.0-reused")
        host, (source, joiner) = cluster.hosts[0], cluster.targets
        network = Network([(source.name, joiner.name)], cluster.config_path)
        try:
            network.set_conditions(Conditions(bytes_per_second=1024 * KIB))
            port = network.settings[0].partition("=")[2]
            entry = f'name = "{source.name}"\n'
            cluster.replace_config_text(entry, f'{entry}peer_address.{joiner.name} = "{port}"\n')
            for node in cluster.monitors + cluster.targets:
                node.start_process()

            def has_metadata():
                shards = cluster.get_status()["shards"]
                return shards and joiner.name in shards[0]["in_sync"]

            wait_until(has_metadata, "target-1 has the metadata shard")
            source.kill_process()
        finally:
            network.stop_proxies()
        force_target(cluster, joiner)
        host.start_process()
        with open_disk(host, "first") as handle:
            byte_count = read_range(handle, 0, 16 * MIB).count(DELETED_PATTERN)
    report_bug_if(byte_count, f"the disk shows {byte_count} bytes of the deleted one")


@expect_bug("K225", is_deterministic=True)
def test_host_that_stays_stopped_after_the_upgrade_blocks_no_import(unstarted_cluster):
    cluster = unstarted_cluster
    path = cluster.scratch_directory / "image"
    path.write_bytes(b"\1" * MIB)
    with create_packet_filter(mtu=65535):
        install_fixture(cluster, "0.1.0-stopped")
        for node in [*cluster.monitors, *cluster.targets, cluster.hosts[0]]:
            node.start_process()
        result = cluster.try_cli("disk", "import", "--raw", "new", path)
    report_bug_if("host-1 has stopped" in result.stderr, result.stderr)
