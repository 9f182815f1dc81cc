"""The nodes change one at a time to a build with wire version 7; see tests/next_release/."""

import shutil

import pytest

from harness import BIN_DIRECTORY, FENCEVOL, run_command, wait_until
from test_alert_inputs import fetch_cluster_values, is_alert_firing
from test_monitoring import fetch_metrics, get_values
from test_spares import wait_for_spare_problem, wait_for_warning
from verifying_load import run_load

NEXT_FENCEVOL = BIN_DIRECTORY / "fencevol-next"
NEW_FIELD_MESSAGE = "received a field of wire version 7"


def get_release_name(program):
    return run_command(program, "--version").stdout.split()[1]


def get_releases(cluster):
    status = cluster.get_status()
    entries = status["monitors"] + status["targets"] + status["spares"] + status["hosts"]
    return {entry["name"]: entry["release"] for entry in entries}


def get_wire_levels(cluster):
    return [pair["wire_level"] for pair in cluster.get_status()["pairs"]]


def start_node(cluster, node, program):
    release_name = get_release_name(program)
    run_command(program, "cluster", "start", "--dir", cluster.directory, node.name)
    cluster.run_cli("wait")
    wait_until(
        lambda: get_releases(cluster)[node.name] == release_name, f"{node.name} runs {release_name}"
    )


def install_program(cluster, nodes, program):
    for node in nodes:
        node.stop_process()
        start_node(cluster, node, program)


def start_refused_node(cluster, node):
    """Starts this release, and does not wait until the node is ready."""
    arguments = ["cluster", "start", "--dir", cluster.directory, node.name, "--timeout", "1s"]
    run_command(FENCEVOL, *arguments, check=False)


def finalize_upgrade(cluster):
    assert "the wire level is 7" in cluster.run_cli("upgrade", "finalize")
    for node in cluster.targets + cluster.hosts:
        wait_until(lambda: NEW_FIELD_MESSAGE in node.read_log(), f"{node.name} gets the new field")


@pytest.mark.parametrize("is_reversed", [False, True])
def test_upgrade_under_load_with_a_kill_at_each_step(cluster, is_reversed):
    nodes = cluster.nodes[::-1] if is_reversed else cluster.nodes
    programs = {node.name: FENCEVOL for node in nodes}
    with run_load(cluster, uses_attachments=True) as load:
        for index, node in enumerate(nodes):
            install_program(cluster, [node], NEXT_FENCEVOL)
            programs[node.name] = NEXT_FENCEVOL
            # Each node is killed once: four with the old program, and three with the new one.
            killed_node = nodes[(index + 3) % len(nodes)]
            killed_node.kill_process()
            start_node(cluster, killed_node, programs[killed_node.name])
            load.wait_for_writes()
        assert get_wire_levels(cluster) == [6]
        assert not any(NEW_FIELD_MESSAGE in node.read_log() for node in nodes)
        finalize_upgrade(cluster)
        for node in (cluster.monitors[0], cluster.targets[0], cluster.hosts[0]):
            node.kill_process()
            start_node(cluster, node, NEXT_FENCEVOL)
    assert get_wire_levels(cluster) == [7]
    assert len(cluster.list_events("upgrade")) == 1


def test_downgrade_under_load_before_finalization(cluster):
    def wait_for_pending_value(value):
        wait_until(
            lambda: fetch_cluster_values(cluster, "fencevol_cluster_upgrade_pending") == [value],
            f"fencevol_cluster_upgrade_pending is {value}",
        )

    with run_load(cluster, uses_attachments=True) as load:
        install_program(cluster, cluster.nodes, NEXT_FENCEVOL)
        wait_for_pending_value(1)
        assert "an upgrade is in progress" in cluster.run_cli("status")
        for node in cluster.nodes:
            assert get_values(fetch_metrics(node), "fencevol_node_info", 'release="next"') == [1]
        for node in cluster.nodes:
            node.kill_process()
            start_node(cluster, node, FENCEVOL)
            load.wait_for_writes()
    wait_for_pending_value(0)
    assert "the wire level is 6" in cluster.run_cli("upgrade", "finalize")
    assert cluster.list_events("upgrade") == []


def test_status_events_metrics_and_alerts_name_the_release_of_each_node(cluster):
    options = {"minutes": 25 * 60, "metric_prefix": "fencevol_node_info"}
    assert not is_alert_firing(cluster, "FencevolMixedReleases", **options)
    upgraded_nodes = [cluster.monitors[0], cluster.targets[0], cluster.hosts[0]]
    install_program(cluster, upgraded_nodes, NEXT_FENCEVOL)
    releases = {node.name: get_release_name(FENCEVOL) for node in cluster.nodes}
    releases |= {node.name: "next" for node in upgraded_nodes}
    wait_until(lambda: get_releases(cluster) == releases, "status has every release")
    details = {event["subject"]: event["detail"] for event in cluster.list_events("start")}
    assert details == {name: f"release {release}" for name, release in releases.items()}
    for node in (cluster.monitors[0], cluster.targets[1], cluster.hosts[0]):
        labels = {"node": node.name, "release": releases[node.name]}
        assert is_alert_firing(cluster, "FencevolMixedReleases", **options, **labels)


def test_no_pair_is_finalized_while_a_node_is_old_or_down(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    target = cluster.targets[3]
    install_program(cluster, cluster.monitors + cluster.targets[:3] + cluster.hosts, NEXT_FENCEVOL)
    error = cluster.run_failing_cli("upgrade", "finalize")
    assert f"{target.name} runs release {get_release_name(FENCEVOL)}" in error
    target.stop_process()
    assert f"{target.name} is not running" in cluster.run_failing_cli("upgrade", "finalize")
    assert get_wire_levels(cluster) == [6, 6]
    start_node(cluster, target, NEXT_FENCEVOL)
    finalize_upgrade(cluster)
    run_command(NEXT_FENCEVOL, "cluster", "up", "--dir", cluster.directory, "--pairs", 3)
    assert get_wire_levels(cluster) == [7, 7, 7]


def test_old_nodes_are_refused_after_finalization(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, settings=["spare_delay=1s"])
    install_program(cluster, cluster.nodes, NEXT_FENCEVOL)
    finalize_upgrade(cluster)
    for node in (cluster.hosts[0], cluster.monitors[0], cluster.targets[0]):
        node.stop_process()
        start_refused_node(cluster, node)
        message = f"{node.name} is refused: its release {get_release_name(FENCEVOL)} supports"
        wait_until(lambda: message in node.read_log(), f"{node.name} logs its refusal")
        if node.name.startswith("monitor"):
            wait_until(lambda: node.get_pid() is None, f"{node.name} has exited")
        else:
            wait_for_warning(cluster, message)
            assert cluster.get_node_status(node)["state"] in ("stopped", "down")
            node.kill_process()
        start_node(cluster, node, NEXT_FENCEVOL)

    monitor = cluster.monitors[0]
    monitor.stop_process()
    shutil.rmtree(monitor.directory / "data")
    start_refused_node(cluster, monitor)
    wait_for_warning(cluster, f"{monitor.name} is refused: its release")
    assert cluster.get_node_status(monitor)["state"] in ("down", "waiting")
    monitor.kill_process()
    start_node(cluster, monitor, NEXT_FENCEVOL)

    cluster.reopen_cluster("--spares", 1)
    wait_for_spare_problem(cluster, "lacks wire version")
    cluster.targets[0].kill_process()
    wait_for_warning(cluster, "spare-0 cannot replace target-0: its release")


def test_finalize_fails_if_no_node_has_the_new_release(cluster):
    arguments = ["--config", cluster.config_path, "upgrade", "finalize"]
    result = run_command(NEXT_FENCEVOL, *arguments, check=False)
    assert result.returncode == 1
    assert "not every node supports wire version 7" in result.stderr
