"""`status` names a volume whose extents are all mapped, although the stores are empty."""

import nbd
import pytest

from clients import map_extents, open_disk
from harness import MIB, wait_until


def test_status_warns_while_writes_find_the_volume_full(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, volume_size="64M")

    def has_warning():
        return any("volume is full" in warning for warning in cluster.get_status()["warnings"])

    with open_disk(cluster.hosts[0], cluster.create_disk(64 * MIB)) as zeroed:
        map_extents(zeroed, 64 * MIB)
        with open_disk(cluster.hosts[0], cluster.create_disk(MIB)) as other:
            with pytest.raises(nbd.Error, match="No space left"):
                other.pwrite(b"x", 0)
            wait_until(has_warning, "status warns of the full volume")
            zeroed.trim(8 * MIB, 0)
            other.pwrite(b"x", 0)
            wait_until(lambda: not has_warning(), "the warning has ended")
