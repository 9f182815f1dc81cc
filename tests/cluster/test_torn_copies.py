"""K33: a copy of a running target's store is of no instant, and counts as a damaged drive."""

import errno
import os
import signal

import nbd
import pytest

from clients import connect_handle, open_disk
from harness import wait_until
from store_files import get_store_path, stop_second_target
from test_damaged_log_end import BLOCK_SIZE
from test_force import force_target


def test_forced_copy_of_a_running_target_fails_only_the_torn_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    host, target, disk = cluster.hosts[0], cluster.targets[0], cluster.create_disk()
    stop_second_target(cluster)
    handle, block, pid = connect_handle(host, disk), os.urandom(BLOCK_SIZE), target.get_pid()
    handle.pwrite(b"\x01" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    # The parity would restore a block of the last batch.
    handle.pwrite(b"\x02" * BLOCK_SIZE, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    os.kill(pid, signal.SIGSTOP)
    # The copy has the header of a batch, but has read its data block too early.
    torn_copy = get_store_path(target).read_bytes().replace(block, bytes(BLOCK_SIZE))
    target.resume_process()
    cluster.create_disk()
    cluster.cut_power([target])
    get_store_path(target).write_bytes(torn_copy)
    target.start_process()
    wait_until(lambda: "stale" in str(cluster.get_status()["health_details"]), "it is refused")
    force_target(cluster, target)
    cluster.wait_for_state(cluster.hosts[1], "active")
    with open_disk(cluster.hosts[1], disk) as reader:
        with pytest.raises(nbd.Error) as failure:
            reader.pread(BLOCK_SIZE, 0)
        assert failure.value.errnum == errno.EIO
        assert reader.pread(BLOCK_SIZE, BLOCK_SIZE) == b"\x02" * BLOCK_SIZE
