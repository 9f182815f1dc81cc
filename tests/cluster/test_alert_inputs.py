"""The alert rules, and the metrics that they rest on, show what `status` shows."""

import json
import subprocess

from harness import FENCEVOL, REPOSITORY, run_command, wait_until
from store_files import get_store_path
from test_monitoring import ALERT_RULES, fetch_metrics, get_values


def fetch_cluster_values(cluster, name, *labels):
    return get_values("".join(map(fetch_metrics, cluster.monitors)), name, *labels)


def is_alert_firing(cluster, name, minutes=6, metric_prefix="fencevol", **labels):
    """Evaluates the rules as if the current metrics stayed the same for `minutes`."""
    lines = "".join(map(fetch_metrics, cluster.nodes)).splitlines()
    samples = [line.rsplit(" ", 1) for line in lines if line.startswith(metric_prefix)]
    series = [{"series": key, "values": f"{float(value):f}+0x{minutes}"} for key, value in samples]
    selector = "".join(f',{key}="{value}"' for key, value in labels.items())
    check = {
        "expr": f'max(ALERTS{{alertname="{name}",alertstate="firing"{selector}}})',
        "eval_time": f"{minutes}m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    path = cluster.scratch_directory / "alert_test.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [test]}))
    return subprocess.run(["promtool", "test", "rules", path], check=False).returncode == 0


def wait_for_alert(cluster, name, **options):
    wait_until(lambda: is_alert_firing(cluster, name, **options), f"{name} fires")


def test_removed_host_has_no_state(cluster):
    def get_states(host_name):
        return fetch_cluster_values(cluster, "fencevol_cluster_host_state", f'"{host_name}"')

    run_command(FENCEVOL, "cluster", "stop", "--dir", cluster.directory, "host-1")
    cluster.reopen_cluster("--hosts", 1)
    wait_until(lambda: get_states("host-0"), "a leader serves its metrics")
    assert get_states("host-1") == []


def test_lost_stores_are_no_copies(cluster):
    for target in cluster.targets:
        get_store_path(target).unlink()
    wait_until(
        lambda: set(fetch_cluster_values(cluster, "fencevol_cluster_shard_copies")) == {0},
        "no shard has a copy",
        timeout=30,
    )


def test_alert_fires_without_any_monitor(tmp_path):
    rules_path = REPOSITORY / "packaging/prometheus/fencevol-alerts.yml"
    check = {
        "expr": 'count(ALERTS{severity="critical",alertstate="firing"})',
        "eval_time": "10m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    test = {"interval": "1m", "input_series": [], "promql_expr_test": [check]}
    test_path = tmp_path / "test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(rules_path)], "tests": [test]}))
    run_command("promtool", "test", "rules", test_path)


def test_removed_host_has_a_state_while_it_is_active(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=300s"])
    cluster.hosts[1].pause_process()
    cluster.replace_config_text('name = "host-1"', 'name = "host-2"')
    wait_until(lambda: "removed" in cluster.run_cli("config", "apply"), "host-1 has no lease")
    labels = ('"host-1"', '"active"')
    cluster.replace_config_text('name = "host-2"', 'name = "host-1"')
    assert fetch_cluster_values(cluster, "fencevol_cluster_host_state", *labels) == [1]
