"""The only in-sync target acknowledges nothing that a restart would not find."""

import time

import nbd

from clients import connect_handle
from store_files import get_store_path, stop_second_target


def test_no_write_is_saved_on_a_deleted_store(cluster):
    stop_second_target(cluster)
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    handle.pwrite(b"data", 0, nbd.CMD_FLAG_FUA)
    get_store_path(cluster.targets[0]).unlink()
    data = nbd.Buffer.from_bytearray(bytearray(4096))
    cookie = handle.aio_pwrite(data, 0, flags=nbd.CMD_FLAG_FUA)
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        handle.poll(50)
        assert not handle.aio_command_completed(cookie)
