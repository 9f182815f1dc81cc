"""Restores and migrations beside hosts of the real release 0.3.0."""

import nbd
import pytest

from attachments import (
    attach_disks,
    attach_export,
    attach_successor,
    get_token,
    hand_over_export,
    run_on_host,
    run_refused,
)
from clients import open_disk, run_qemu_io
from test_loaded_upgrade import RELEASE_DIRECTORY
from test_rolling_upgrade import install_program

OLD_FENCEVOL = RELEASE_DIRECTORY / "49ed8567/fencevol"


# K1662.
def test_old_host_refuses_a_read_only_restore_after_a_write(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    source, destination = cluster.hosts
    disk = cluster.create_disk()
    token = attach_disks(source, "--read-only", disk)
    run_on_host(source, "detach", "--saved", token)
    run_qemu_io(source, disk, "write -P 2 0 4k")
    install_program(cluster, [destination], OLD_FENCEVOL)
    assert "0.3.0" in run_refused(destination, "attach", "--read-only", "--after", token, disk)


def migrate_twice(cluster, old_indexes, ending):
    """Returns the export of host 1, whose migration has failed before that to host 2."""
    cluster.start_cluster(host_count=3)
    install_program(cluster, [cluster.hosts[index] for index in old_indexes], OLD_FENCEVOL)
    source, failed, destination = cluster.hosts
    export = attach_export(source, cluster.create_disk(is_shared=True))
    run_qemu_io(source, export, "write -P 1 0 4k")
    failed_export = attach_successor(failed, export)
    new_export = attach_successor(destination, export)
    if ending == "handover":
        hand_over_export(destination, new_export)
    if ending == "write":
        run_qemu_io(destination, new_export, "write -P 2 0 4k")
    run_on_host(source, "detach", "--migrated", get_token(export))
    run_qemu_io(destination, new_export, "write -P 2 0 4k")
    return failed_export


# K1663.
@pytest.mark.parametrize("ending", ["detach", "handover", "write"])
@pytest.mark.parametrize("old_indexes", [(2,), (0, 2)])
def test_second_successor_on_an_old_host_makes_the_first_stale(
    unstarted_cluster, old_indexes, ending
):
    export = migrate_twice(unstarted_cluster, old_indexes, ending)
    with pytest.raises(nbd.Error), open_disk(unstarted_cluster.hosts[1], export) as handle:
        handle.pwrite(b"\3" * 4096, 0)


# K1730.
@pytest.mark.xfail(reason="K1730", raises=pytest.fail.Exception, strict=True)
def test_first_successor_on_an_old_host_cannot_write(unstarted_cluster):
    export = migrate_twice(unstarted_cluster, (1, 2), "write")
    with pytest.raises(nbd.Error), open_disk(unstarted_cluster.hosts[1], export) as handle:
        handle.pwrite(b"\3" * 4096, 0)
