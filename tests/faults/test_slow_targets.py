"""A target whose disk, link or reads are far worse than its peer's is named and excluded."""

import pytest

from harness import wait_until
from proxy import Conditions
from test_alert_inputs import fetch_cluster_values, wait_for_alert
from verifying_load import run_load


def wait_for_slow_target(cluster, part):
    """Returns the target once it is excluded, and every report names `part`."""

    def find_slow_target():
        statuses = zip(cluster.targets, cluster.get_status()["targets"])
        return next((node for node, status in statuses if status["slow_part"] == part), None)

    target = wait_until(find_slow_target, f"the slow part of a target is its {part}")
    cluster.wait_for_exclusion(target)
    assert f"{target.name} is far slower than its peer" in cluster.run_cli("status")
    event = cluster.list_events("slow")[-1]
    assert (event["subject"], event["detail"].split(":")[0]) == (target.name, part)
    labels = (f'"{target.name}"', f'"{part}"')
    wait_until(
        lambda: fetch_cluster_values(cluster, "fencevol_cluster_target_slow", *labels) == [1],
        "the metric names the slow part",
    )
    wait_for_alert(
        cluster,
        "FencevolTargetSlow",
        metric_prefix="fencevol_cluster_target_slow",
        target=target.name,
        part=part,
    )
    return target


@pytest.mark.parametrize(
    "part, faults", [("disk", {"disk_delay_ms": 150}), ("reads", {"fails_reads": True})]
)
def test_target_with_a_bad_disk_is_excluded_until_it_recovers(scenario, part, faults):
    scenario.shim.set_faults("target-0", **faults)
    assert wait_for_slow_target(scenario.cluster, part).name == "target-0"
    scenario.run_load(1)
    scenario.check_promises()


@pytest.mark.parametrize(
    "conditions", [Conditions(delay=0.2), Conditions(loss_probability=0.2)], ids=["delay", "loss"]
)
def test_bad_link_excludes_one_target_until_it_recovers(
    unstarted_cluster, target_links, conditions
):
    """K59."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=target_links.settings)
    with run_load(cluster) as load:
        target_links.set_conditions(conditions)
        wait_for_slow_target(cluster, "link")
        load.wait_for_writes(100)
        target_links.set_conditions(Conditions())
