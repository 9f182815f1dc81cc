"""`fencevol-bench flood`, which verifies the neighbours' reads and all that the flood wrote."""

import json

import pytest

from harness import FENCEVOL_BENCH, run_command

# A phase outlasts the stalls of a busy disk, so only starvation gives the flood no throughput.
REDUCED_SIZE = (
    "--disks 4 --working-set 4M --rate 500 --first-write-rate 0 --flood-disk-size 16M"
    " --warmup 0 --duration 5"
).split()


@pytest.mark.parametrize("request_size, writes_per_flush", [("1M", 0), ("4K", 1)])
def test_flood_reports_the_neighbours_separately(cluster, request_size, writes_per_flush):
    report_path = cluster.scratch_directory / "report.json"
    flood = ["--flood-request-size", request_size, "--flood-writes-per-flush", writes_per_flush]
    command = [FENCEVOL_BENCH, "flood", "--dir", cluster.directory, "--json", report_path]
    run_command(*command, *REDUCED_SIZE, *flood, timeout=300)
    report = json.loads(report_path.read_text())
    assert [phase["name"] for phase in report["phases"]] == ["alone", "flood"]
    assert 0 < report["phases"][1]["offered_rate"] < 1000
    assert report["findings"]["flood_megabytes_per_second"]["value"] > 0
