"""`top`, the Prometheus metrics, the alert rules and the rate limit of the log."""

import contextlib
import json
import re
import socket
import subprocess
import threading
import urllib.request

import nbd
import pytest

from attachments import attach_disks, run_on_host
from clients import open_disk
from harness import DEFAULT_TIMEOUT, KIB, REPOSITORY, run_command, wait_until

ALERT_RULES = REPOSITORY / "packaging/prometheus/fencevol-alerts.yml"
METRIC_NAME = re.compile(r"\bfencevol_[a-z_]+\b")
UNUSUAL_NAME = 'vm "größe"/\\ 1'


def get_metrics_url(node):
    return wait_until(
        lambda: re.findall(r"metrics at (\S+)", node.read_log()), f"{node.name} serves metrics"
    )[-1]


def fetch_metrics(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(get_metrics_url(node), timeout=DEFAULT_TIMEOUT) as response:
        return response.read().decode()


def get_values(text, name, *labels):
    return [
        float(line.rpartition(" ")[2])
        for line in text.splitlines()
        if line.startswith(name + "{") and all(label in line for label in labels)
    ]


@contextlib.contextmanager
def run_write_load(host, disk):
    is_stopped = threading.Event()
    with open_disk(host, disk) as handle:

        def write_blocks():
            while not is_stopped.is_set():
                handle.pwrite(bytes(4 * KIB), 0)
                handle.flush()

        thread = threading.Thread(target=write_blocks)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


def test_top_attributes_the_load_to_its_host_and_disk(cluster):
    cluster.run_cli("disk", "create", UNUSUAL_NAME, "--size", "1M")
    cluster.hosts[0].stop_process()

    def get_busy_report():
        report = json.loads(cluster.run_cli("top", "--json", "--interval", "200ms"))
        return report if report["disks"][0]["flush"]["requests_per_second"] > 0 else None

    with run_write_load(cluster.hosts[1], UNUSUAL_NAME):
        report = wait_until(get_busy_report, "an interval contains a flush")
        assert UNUSUAL_NAME in cluster.run_cli("top", "--once", "--interval", "10ms")
        lines = cluster.run_cli("top", "--json", "--count", 3, "--interval", "10ms").splitlines()
    assert [set(json.loads(line)) for line in lines] == [{"hosts", "disks"}] * 3
    assert [host["state"] for host in report["hosts"]] == ["unreachable", "ready"]
    [disk] = report["disks"]
    assert (disk["name"], disk["host"]) == (UNUSUAL_NAME, "host-1")
    assert disk["write"] == report["hosts"][1]["write"]
    assert disk["write"]["bytes_per_second"] / (4 * KIB) == pytest.approx(
        disk["write"]["requests_per_second"], abs=0.1
    )
    assert disk["read"]["requests_per_second"] == 0
    assert 0 < disk["flush"]["p50_latency_us"] <= disk["flush"]["p99_latency_us"]


def test_every_node_serves_valid_and_documented_metrics(shared_cluster, host):
    shared_cluster.run_cli("disk", "create", UNUSUAL_NAME, "--size", "1M", "--shared")
    attached_disk = shared_cluster.create_disk()
    # The second attachment makes the first one stale.
    tokens = [attach_disks(host, "--force", attached_disk) for _ in range(2)]
    with open_disk(host, UNUSUAL_NAME) as handle:
        for _ in range(3):
            handle.pwrite(bytes(KIB), 0)
        with pytest.raises(nbd.Error):
            handle.pread(1, 1 << 40)
        shared_cluster.run_cli("bit", "set", UNUSUAL_NAME, 0, "--host", host.name)
        texts = {node.name: fetch_metrics(node) for node in shared_cluster.nodes}
    for token in tokens:
        run_on_host(host, "detach", token)
    for node in shared_cluster.nodes:
        assert get_metrics_url(node).startswith("http://127.")
        text = texts[node.name]
        subprocess.run(["promtool", "check", "metrics"], input=text.encode(), check=True)
        role = node.name.partition("-")[0]
        assert get_values(text, "fencevol_node_info", f'"{node.name}"', f'"{role}"') == [1]

    text, label = texts[host.name], "disk=" + json.dumps(UNUSUAL_NAME, ensure_ascii=False)
    assert get_values(text, "fencevol_disk_requests_total", label, '"write"') == [4]
    assert get_values(text, "fencevol_disk_request_bytes_total", label, '"write"') == [3 * KIB + 1]
    assert get_values(text, "fencevol_disk_request_errors_total", label, '"read"') == [1]

    all_text = "".join(texts.values())
    run_command("promtool", "check", "rules", ALERT_RULES)
    alert_metrics = set(METRIC_NAME.findall(ALERT_RULES.read_text().partition("groups:")[2]))
    assert alert_metrics - set(METRIC_NAME.findall(all_text)) == set()
    documented = set(METRIC_NAME.findall((REPOSITORY / "docs/reference/metrics.md").read_text()))
    assert set(re.findall(r"# TYPE (\w+)", all_text)) - documented == set()


def test_metrics_show_a_lost_copy(cluster):
    def has_copy_count(count):
        text = "".join(fetch_metrics(monitor) for monitor in cluster.monitors)
        return set(get_values(text, "fencevol_cluster_shard_copies")) == {count}

    wait_until(lambda: has_copy_count(2), "every shard has two copies")
    cluster.targets[1].kill_process()
    wait_until(lambda: has_copy_count(1), "every shard has one copy")


def test_node_serves_without_its_metrics(unstarted_cluster):
    cluster = unstarted_cluster
    with socket.create_server(("127.0.0.1", 0)) as occupied:
        address = f"127.0.0.1:{occupied.getsockname()[1]}"
        settings = [f"host-0:metrics_address={address}", "host-1:metrics=false"]
        cluster.start_cluster(settings=settings)
    wait_until(lambda: f"cannot listen on {address}" in cluster.hosts[0].read_log(), "it is logged")
    cluster.create_disk()
    cluster.stop_cluster()
    assert "metrics" not in cluster.hosts[1].read_log()


def test_repeated_errors_do_not_flood_the_log(cluster):
    host = cluster.hosts[0]
    request_count = 3000
    with open_disk(host, cluster.create_disk()) as handle:
        for _ in range(request_count):
            with pytest.raises(nbd.Error):
                handle.pread(1, 1 << 40)
    host.stop_process()
    log = host.read_log()
    assert "suppressed" in log
    assert 0 < log.count("exceed the disk size") < request_count / 2
    assert "stopped" in log


def test_drained_target_is_up_only_while_it_runs(cluster):
    target = cluster.targets[1]

    def get_up_values():
        text = "".join(map(fetch_metrics, cluster.monitors))
        return get_values(text, "fencevol_cluster_target_up", target.name)

    cluster.run_cli("target", "drain", target.name)
    wait_until(lambda: set(get_up_values()) == {1}, "the drained target is up")
    target.stop_process()
    wait_until(lambda: set(get_up_values()) == {0}, "the stopped target is down")
