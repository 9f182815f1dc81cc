"""K1223: the kernel frees a file without a name when its last descriptor is closed."""

from known_bug import expect_bug, report_bug_if
from store_files import create_written_disk, get_store_path, stop_second_target, wait_for_reason


@expect_bug("K1223")
def test_only_current_store_outlasts_the_deletion_of_both_names(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    target = cluster.targets[0]
    stop_second_target(cluster)
    create_written_disk(cluster)
    path = get_store_path(target)
    path.with_suffix(".link").unlink()
    path.unlink()
    wait_for_reason(cluster, target, "its store is lost")
    target.kill_process()
    report_bug_if(not list(path.parent.glob("store*")), "no file has the saved data")
