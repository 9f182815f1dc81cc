"""One damaged block in the store of the only in-sync target."""

import os
import shutil
import signal

import nbd
import pytest

from clients import connect_handle, open_disk

BLOCK_SIZE = 4096
BLOCK_COUNT = 16


def get_store_path(target):
    return target.directory / "data" / "store"


def flip_bit(path, offset):
    with path.open("r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)


@pytest.mark.parametrize("fault", ["process_crash"])
def test_damaged_data_in_the_last_batch_is_an_error_for_one_block(cluster, fault):
    target, peer = cluster.targets
    disk = cluster.create_disk()
    peer.stop_process()
    cluster.wait_for_exclusion(peer)
    handle = connect_handle(cluster.hosts[0], disk)
    handle.pwrite(os.urandom(BLOCK_COUNT * BLOCK_SIZE), 0, nbd.CMD_FLAG_FUA)
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
    running_nodes = [node for node in cluster.nodes if node.get_pid()]
    victims = running_nodes if fault == "power_cut" else [target]
    pid = target.get_pid()
    handle.pwrite(b"".join(blocks), 0, nbd.CMD_FLAG_FUA)
    # The next batch, with the commit marks, would follow after 20 ms.
    os.kill(pid, signal.SIGSTOP)
    for node in victims:
        node.pause_process()
    for node in victims:
        node.kill_process()
        if fault == "power_cut":
            shutil.rmtree(cluster.read_node_config(node)["runtime_directory"])

    store_path = get_store_path(target)
    flip_bit(store_path, store_path.read_bytes().index(blocks[5]) + 100)
    cluster.reopen_cluster()
    with open_disk(cluster.hosts[1], disk) as reader:
        for index, block in enumerate(blocks):
            if index == 5:
                with pytest.raises(nbd.Error, match="EIO"):
                    reader.pread(BLOCK_SIZE, index * BLOCK_SIZE)
            else:
                assert reader.pread(BLOCK_SIZE, index * BLOCK_SIZE) == block
