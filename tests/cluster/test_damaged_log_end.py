"""A damaged end of one target's log after a power cut of all machines."""

import os
import struct
from collections import Counter

import nbd

from clients import connect_handle, open_disk
from store_files import get_store_path, write_bytes_at

BLOCK_SIZE = 4096
LOG_ID_SIZE = 12  # The store's nonce and the group, which the sequence number follows.


def find_last_header(content, blocks):
    """Returns the offset of the last batch header of the log that holds `blocks`."""
    header_offsets = [content.index(block) - BLOCK_SIZE for block in blocks]
    log_ids = Counter(content[offset:offset + LOG_ID_SIZE] for offset in header_offsets)
    log_id = log_ids.most_common(1)[0][0]
    offsets = range(header_offsets[-1], header_offsets[-1] + 16 * BLOCK_SIZE, BLOCK_SIZE)
    return max(
        (offset for offset in offsets if content.startswith(log_id, offset)),
        key=lambda offset: struct.unpack_from("<Q", content, offset + LOG_ID_SIZE),
    )


def test_flipped_bit_in_the_last_header_does_not_block_a_cold_start(cluster):
    disk = cluster.create_disk()
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(10)]
    handle = connect_handle(cluster.hosts[0], disk)
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.nodes)

    store_path = get_store_path(cluster.targets[0])
    content = store_path.read_bytes()
    offset = find_last_header(content, blocks) + LOG_ID_SIZE
    write_bytes_at(store_path, offset, bytes([content[offset] ^ 1]))
    for node in cluster.nodes:
        node.start_process()
    cluster.run_cli("wait", "--timeout", "60s")
    with open_disk(cluster.hosts[1], disk) as reader:
        assert reader.pread(len(blocks) * BLOCK_SIZE, 0) == b"".join(blocks)
    cluster.run_cli("scrub")
