"""K146: each target waits for its peer's position before it drops the damaged end of its log."""

import os

import nbd

from clients import connect_handle
from known_bug import BLOCK_SIZE, expect_bug, report_bug_if
from store_files import get_store_path, write_bytes_at
from test_damaged_log_end import LOG_ID_SIZE, find_last_header
from test_old_disks import start_nodes


@expect_bug("K146", is_deterministic=False)
def test_one_bad_header_on_each_target_does_not_block_a_cold_start(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(10)]
    handle = connect_handle(cluster.hosts[0], cluster.create_disk())
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    cluster.cut_power(cluster.nodes)

    for path in map(get_store_path, cluster.targets):
        content = path.read_bytes()
        offset = find_last_header(content, blocks) + LOG_ID_SIZE
        write_bytes_at(path, offset, bytes([content[offset] ^ 1]))
    start_nodes(cluster.nodes)
    result = cluster.try_cli("wait", "--timeout", "15s")
    report_bug_if(result.returncode != 0, result.stderr)
