"""The failure scenarios of fencevol-bench, which make their own assertions.

With FENCEVOL_FULL_SIZE=1 they run at the size of the fleet job: 64 hosts, 150,000 ops/s and two
stores of 16 GiB.
"""

import json
import os
import subprocess
import threading
from pathlib import Path

import pytest

from harness import FENCEVOL, FENCEVOL_BENCH, run_command, wait_until

SCENARIOS = [
    "host-killed",
    "host-stopped",
    "host-paused",
    "primary-ahead",
    "backup-behind",
    "target-killed",
    "target-silent",
    "target-drained",
    "resync",
    "monitor-killed",
]
REDUCED_FLEET = "--disks 24 --working-set 16M --rate 1000 --first-write-rate 20".split()
REDUCED_FAULTS = (
    "--hosts 4 --store-size 1G --warmup 0 --duration 1 --outage 1 --locks 2000 --transactions 200"
    " --dirty-size 32M --pause 3 --backlog 16M"
).split()
PLOT_RESULTS = Path(__file__).resolve().parents[2] / "bench/plot_results.py"
IS_FULL_SIZE = os.environ.get("FENCEVOL_FULL_SIZE") == "1"


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(unstarted_cluster, name):
    report_path = unstarted_cluster.scratch_directory / "report.json"
    options = [] if IS_FULL_SIZE else REDUCED_FLEET + REDUCED_FAULTS
    command = [FENCEVOL_BENCH, "scenario", name, "--dir", unstarted_cluster.directory]
    print(run_command(*command, *options, "--json", report_path, timeout=550).stdout)
    phases = {phase["name"]: phase for phase in json.loads(report_path.read_text())["phases"]}
    assert phases["baseline"]["completed_count"] > 0
    assert phases["recovered"]["completed_count"] > 0


def run_fault_table(cluster, fault_names):
    """Returns the value of each finding."""
    report_path = cluster.scratch_directory / "report.json"
    options = [*REDUCED_FLEET, *REDUCED_FAULTS, "--hosts", 6, "--faults", fault_names]
    command = [FENCEVOL_BENCH, "scenario", "fault-table", "--dir", cluster.directory]
    print(run_command(*command, *options, "--json", report_path, timeout=550).stdout)
    findings = json.loads(report_path.read_text())["findings"]
    return {name: finding["value"] for name, finding in findings.items()}


@pytest.mark.parametrize("fault_name", ["host-restarted", "host-paused"])
def test_clients_of_an_interrupted_host_resume_or_restart(unstarted_cluster, fault_name):
    findings = run_fault_table(unstarted_cluster, fault_name)
    # No disk migrates to or from that host, so it keeps a sixth of the 24.
    assert findings[f"{fault_name}.resumed_count"] + findings[f"{fault_name}.failed_count"] == 4


@pytest.mark.parametrize(
    "fault_names",
    [
        "host-dead,target-killed",
        "target-silent,host-dead-in-resync",
        "target-unreadable",
        "rolling-restart,key-rotation",
        "monitors-added,spare",
        "monitors-removed,upgrade",
    ],
)
def test_fault_table_reports_the_selected_faults(unstarted_cluster, fault_names):
    findings = run_fault_table(unstarted_cluster, fault_names)
    assert {name.partition(".")[0] for name in findings} == {"baseline", *fault_names.split(",")}


def test_fault_table_reports_a_slow_target(stores_in_memory, unstarted_cluster):
    """K1021: the exclusion needs a peer that is ten times faster, which a busy drive is not."""
    assert unstarted_cluster.directory.is_relative_to("/dev/shm")
    findings = run_fault_table(unstarted_cluster, "target-slow")
    assert {name.partition(".")[0] for name in findings} == {"baseline", "target-slow"}


def test_fleet_starts_although_its_first_status_times_out(unstarted_cluster):
    """K1672."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["lease_timeout=20s"])
    for monitor in cluster.monitors:
        monitor.pause_process()
    timer = threading.Timer(3, lambda: [monitor.resume_process() for monitor in cluster.monitors])
    timer.start()
    options = "--disks 2 --working-set 1M --rate 100 --first-write-rate 0 --warmup 0 --duration 1"
    try:
        run_command(FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, *options.split())
    finally:
        timer.join()


def test_fleet_migrations_take_over_from_a_connected_source(cluster):
    options = "--disks 4 --working-set 4M --rate 1000 --first-write-rate 0 --migration-rate 20"
    command = [FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, *options.split()]

    def list_tokens():
        outputs = [
            run_command(FENCEVOL, "attachments", "--socket", host.socket_path, "--json").stdout
            for host in cluster.hosts
        ]
        return {attachment["token"] for output in outputs for attachment in json.loads(output)}

    # With more handovers than disks, some disk has returned to a host where it was superseded.
    tokens = set()
    with subprocess.Popen([*command, "--duration", "300"], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: tokens.update(list_tokens()) or len(tokens) > 12, "disks migrate")
            assert process.poll() is None
        finally:
            process.kill()
    assert list_tokens()
    run_command(*command, "--warmup", 0, "--duration", 3)
    assert not list_tokens()
    run_command(*command, "--warmup", 0, "--duration", 3, "--plain-names")
    policies = [
        json.loads(cluster.run_cli("disk", "info", disk["name"], "--json"))["policy"]
        for disk in json.loads(cluster.run_cli("disk", "list", "--json"))
    ]
    assert sorted(policies) == ["shared"] + ["single-writer"] * 4


def draw_plot(kind, directory, *extract_arguments):
    """Returns the text of the plot's extract and of its SVG file."""
    extract_path, svg_path = directory / f"{kind}.extract", directory / f"{kind}.svg"
    extract_path.write_text(run_command(PLOT_RESULTS, f"extract-{kind}", *extract_arguments).stdout)
    run_command(PLOT_RESULTS, kind, extract_path, svg_path)
    return extract_path.read_text(), svg_path.read_text()


def test_plots_show_the_events_and_the_labels(unstarted_cluster):
    directory = unstarted_cluster.scratch_directory
    report_path = directory / "report.json"
    command = [FENCEVOL_BENCH, "scenario", "target-killed", "--dir", unstarted_cluster.directory]
    options = [*REDUCED_FLEET, *REDUCED_FAULTS, "--interval", 0.02, "--json", report_path]
    run_command(*command, *options, timeout=550)

    extract, svg = draw_plot("timeline", directory, report_path)
    assert len(extract) < 2000
    assert max(json.loads(extract)["p99_ms"]) > 0
    for label in ("kill target-0", "failover", "start target-0", "in_sync", "hand_over"):
        assert f">{label}<" in svg
    extract, svg = draw_plot("latency", directory, "version-1", report_path, report_path)
    assert len(extract.splitlines()) == 2
    assert ">version-1<" in svg


def test_hot_blocks_stay_linearizable_when_a_host_is_killed(unstarted_cluster):
    report_path = unstarted_cluster.scratch_directory / "report.json"
    options = [] if IS_FULL_SIZE else [*REDUCED_FAULTS, "--shared-clients", 8]
    command = [FENCEVOL_BENCH, "scenario", "storm-host-killed", "--dir"]
    run_command(*command, unstarted_cluster.directory, *options, "--json", report_path, timeout=550)
    assert json.loads(report_path.read_text())["findings"]["direct_stall_ms"]["value"] > 0


@pytest.mark.parametrize("fill_fraction", [0, 0.95])
def test_hosts_change_metadata_concurrently(unstarted_cluster, fill_fraction):
    unstarted_cluster.start_cluster(host_count=4, volume_size="4G")
    command = [FENCEVOL_BENCH, "metadata", "--dir", unstarted_cluster.directory]
    run_command(*command, "--fill", fill_fraction, "--extents", 32, "--disks", 3)


def test_fleet_reads_back_after_a_cluster_restart(cluster):
    run_fleet = [FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, *REDUCED_FLEET]
    run_fleet += ["--warmup", 0, "--duration", 2]
    run_command(*run_fleet)
    cluster.stop_cluster()
    cluster.reopen_cluster()
    run_command(FENCEVOL_BENCH, "verify", "--dir", cluster.directory)
    # The second run continues on the same data. The third has another layout, and new disks.
    run_command(*run_fleet, "--read-back")
    run_command(*run_fleet, "--read-back", "--disk-size", "1G")
    cluster.run_cli("check")


def test_state_file_of_another_cluster_is_not_reused(cluster):
    state_path = cluster.scratch_directory / "state"
    run_fleet = [FENCEVOL_BENCH, "run", "fleet", "--dir", cluster.directory, *REDUCED_FLEET]
    run_fleet += ["--warmup", 0, "--duration", 0.1, "--state", state_path, "--read-back"]
    run_command(*run_fleet)
    run_command(FENCEVOL, "cluster", "destroy", "--dir", cluster.directory)
    cluster.start_cluster()
    run_command(*run_fleet)
