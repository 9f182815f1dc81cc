"""`fencevol disconnect`, which makes an attachment's client read the disk's size again."""

import nbd
import pytest

from clients import open_disk
from harness import KIB, MIB


def test_client_reconnects_with_the_new_size(shared_cluster, host, disk):
    token = shared_cluster.run_cli("attach", "--host", host.name, disk).strip()
    handle = nbd.NBD()
    handle.connect_uri(host.get_uri(f"/{token}/{disk}"))
    handle.pwrite(b"a" * 4 * KIB, 0)
    shared_cluster.run_cli("disk", "resize", disk, "--size", "128M")
    shared_cluster.run_cli("disconnect", "--host", host.name, token, disk)
    with open_disk(host, f"/{token}/{disk}") as new_handle:
        assert new_handle.get_size() == 128 * MIB
        assert new_handle.pread(4 * KIB, 0) == b"a" * 4 * KIB
        new_handle.pwrite(b"b" * 4 * KIB, 127 * MIB)
    with pytest.raises(nbd.Error):
        handle.pwrite(b"c" * 4 * KIB, 0)
    shared_cluster.run_cli("detach", "--host", host.name, token)


def test_refused_disconnect_keeps_the_connection(shared_cluster, host, disk, shared_disk):
    token = shared_cluster.run_cli("attach", "--host", host.name, shared_disk).strip()
    with open_disk(host, f"/{token}/{shared_disk}") as handle:
        for arguments, message in [
            ([token, shared_disk], "is shared"),
            ([token, disk], "has not attached"),
            (["unknown", shared_disk], "no token or alias"),
        ]:
            error = shared_cluster.run_failing_cli("disconnect", "--host", host.name, *arguments)
            assert message in error
            handle.pwrite(b"a" * 4 * KIB, 0)
    shared_cluster.run_cli("detach", "--host", host.name, token)
