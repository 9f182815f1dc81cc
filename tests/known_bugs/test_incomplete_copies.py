"""K1265: nothing on a device shows that its copy will continue."""

from harness import wait_until
from known_bug import expect_bug, report_bug_if
from test_store_copies import attach_blank_device, copy_mebibytes, take_only_store


@expect_bug("K1265")
def test_device_is_not_opened_between_two_runs_of_its_copy(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    _, saved_path = take_only_store(cluster)
    target = cluster.targets[0]
    with attach_blank_device(cluster, target) as path:
        copy_mebibytes(saved_path, path, 0, 63)
        target.start_process()

        def get_outcome():
            if "primary" in str(cluster.get_node_status(target)["shards"]):
                return "serving"
            return "incomplete copy" in cluster.get_node_status(target)["waiting_reason"]

        outcome = wait_until(get_outcome, "the target serves or refuses the copy")
        report_bug_if(outcome == "serving", "the target serves from an incomplete copy")
