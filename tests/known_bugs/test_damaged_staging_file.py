"""K660: a target with an empty metadata log waits for a staging file that is damaged for good."""

from harness import MIB, wait_until
from known_bug import expect_bug, report_bug_if
from store_files import create_sparse_file, get_store_path, stop_second_target


@expect_bug("K660")
def test_damaged_staging_file_does_not_block_a_resync(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    target = cluster.targets[1]
    stop_second_target(cluster)
    cluster.stop_cluster()
    get_store_path(target).unlink()
    cluster.run_cli("format", target.name)
    path = create_sparse_file(get_store_path(target).with_name("metadata.staged"), MIB)
    for node in cluster.nodes:
        node.start_process()
    wait_until(lambda: "wrong checksum" in target.read_log(), "the target has read the file")
    is_blocked = cluster.try_cli("wait", "--timeout", "5s").returncode != 0
    path.unlink(missing_ok=True)
    cluster.wait_for_health("redundant")
    report_bug_if(is_blocked, "the metadata keeps one copy until the file is removed")
