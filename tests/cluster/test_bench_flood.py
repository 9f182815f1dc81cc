"""`fencevol-bench flood`, which verifies the neighbours' reads and all that the flood wrote."""

import json

import pytest

from harness import FENCEVOL_BENCH, run_command, wait_until

REDUCED_SIZE = (
    "--disks 4 --working-set 4M --rate 500 --first-write-rate 0 --flood-disk-size 16M"
    " --warmup 0 --duration 1"
).split()


@pytest.mark.parametrize("request_size, writes_per_flush", [("1M", 0), ("4K", 1)])
def test_flood_reports_the_neighbours_separately(cluster, request_size, writes_per_flush):
    report_path = cluster.scratch_directory / "report.json"
    flood = ["--flood-request-size", request_size, "--flood-writes-per-flush", writes_per_flush]
    command = [FENCEVOL_BENCH, "flood", "--dir", cluster.directory, "--json", report_path]

    def measure_flood_throughput():
        run_command(*command, *REDUCED_SIZE, *flood, timeout=300)
        report = json.loads(report_path.read_text())
        assert [phase["name"] for phase in report["phases"]] == ["alone", "flood"]
        assert 0 < report["phases"][1]["offered_rate"] < 1000
        return report["findings"]["flood_megabytes_per_second"]["value"]

    # The throughput is zero if the disk stalls for the whole phase, which lasts 1 s.
    wait_until(lambda: measure_flood_throughput() > 0, "a write of the flood is counted")
