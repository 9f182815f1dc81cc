"""The resync of a target that fell behind under release 0.1.0, which had no stamps."""

import nbd
import pytest

from clients import open_disk, read_range
from harness import KIB, MIB, create_cluster, run_command, wait_until
from network import Network
from proxy import Conditions
from test_force import force_target
from test_upgrade import FIXTURE_DIRECTORY, install_fixture

DELETED_PATTERN = 9


def read_intact_extents(host, disk, size):
    """Returns the first `size` bytes, without the extents whose reads fail with EIO."""
    data = b""
    with open_disk(host, disk) as handle:
        for offset in range(0, size, MIB):
            try:
                data += handle.pread(MIB, offset)
            except nbd.Error as error:
                assert error.errno == "EIO"
    return data


def interrupt_resync(cluster):
    """Kills target-0 after target-1 has copied the metadata, but not the data."""
    install_fixture(cluster, "0.1.0-reused")
    source, joiner = cluster.targets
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


@pytest.mark.usefixtures("fixed_addresses")
def test_forced_copy_from_before_the_upgrade_shows_no_deleted_disk(unstarted_cluster):
    cluster = unstarted_cluster
    interrupt_resync(cluster)
    host = cluster.hosts[0]
    force_target(cluster, cluster.targets[1])
    host.start_process()
    cluster.try_cli("check", "--repair", "--accept-unverified", "first")  # One target is down.
    with open_disk(host, "first") as handle:
        assert read_range(handle, 0, 16 * MIB).count(DELETED_PATTERN) == 0


def create_half_resynced_fixture():
    """Needs the program of commit 3321fdc in FENCEVOL_BIN_DIRECTORY."""
    with create_cluster() as cluster:
        interrupt_resync(cluster)
        cluster.kill_nodes()
        paths = [f"{node.name}/data" for node in cluster.monitors + cluster.targets]
        output_path = FIXTURE_DIRECTORY / "0.1.0-reused-3321fdc.tar.xz"
        run_command("tar", "-cJf", output_path, "-C", cluster.directory, "identities", *paths)


if __name__ == "__main__":
    create_half_resynced_fixture()
