"""K1646: a process that holds locks through two handles loses one of them."""

import pytest

from attachments import attach_export, get_token, run_on_host
from library import Disk
from test_lost_locks import try_child_write


@pytest.mark.parametrize(
    ("cause", "is_same_disk"), [("revocation", False), ("revocation", True), ("disconnect", False)]
)
def test_child_does_not_write_until_the_lost_handle_is_closed(cluster, cause, is_same_disk):
    host, other_host = cluster.hosts
    data_disk, outer_disk, second_disk = (cluster.create_disk(is_shared=True) for _ in range(3))
    lock_disk = second_disk if is_same_disk else cluster.create_disk()
    with Disk(host, outer_disk) as outer:
        if cause == "disconnect":
            export = attach_export(host, lock_disk)
        else:
            outer_lock = outer.acquire_lock(0, 1)
            export = f"/{outer.get_lock_token(outer_lock)}/{lock_disk}"
        with (
            Disk(host, export) as holder,
            Disk(host, second_disk) as second_holder,
            Disk(other_host, lock_disk) as next_holder,
            Disk(other_host, data_disk) as data,
        ):
            holder.acquire_lock(0, 512)
            second_lock = second_holder.acquire_lock(512, 1)
            if cause == "disconnect":
                run_on_host(host, "disconnect", get_token(export), lock_disk)
            else:
                outer.release_lock(outer_lock)
            next_holder.acquire_lock(0, 512, timeout_ms=20000)
            data.write_bytes(0, b"next")
            data.flush_writes()
            assert not try_child_write(host, data_disk)
            assert data.read_bytes(0, 4) == b"next"
            holder.close_handle()
            assert try_child_write(host, data_disk)
            second_holder.write_bytes(512, b"kept")
            second_holder.release_lock(second_lock)


def test_close_of_one_holder_does_not_affect_the_other(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    with Disk(host, disk) as holder:
        holder.acquire_lock(512, 1)
        for _ in range(20):
            with Disk(host, disk) as second_holder:
                second_holder.acquire_lock(0, 1)
            holder.write_bytes(512, b"kept")
        assert try_child_write(host, disk)
