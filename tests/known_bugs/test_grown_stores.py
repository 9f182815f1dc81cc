"""The replacement of a store that has grown."""

from known_bug import expect_bug, report_bug_if
from store_files import get_store_path


@expect_bug("K248", is_deterministic=True)
def test_new_store_holds_as_much_as_a_grown_one_of_its_size(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, store_size="16M")
    grown, replaced = cluster.targets
    cluster.replace_config_text('store_size = "16M"', 'store_size = "124M"')
    grown.stop_process()
    cluster.run_cli("target", "grow", grown.name)
    grown.start_process()
    cluster.run_cli("wait")
    replaced.stop_process()
    get_store_path(replaced).unlink()
    replaced.start_process()
    cluster.run_cli("wait")
    sizes = [cluster.get_node_status(target)["data_capacity_bytes"] for target in cluster.targets]
    report_bug_if(sizes[1] < sizes[0], f"the capacities are {sizes}")
