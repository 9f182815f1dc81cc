"""fencevol-bench against nbdkit: it passes a correct server and fails each faulty one."""

import json
import subprocess
from pathlib import Path

import pytest

from harness import FENCEVOL_BENCH, run_command, wait_until

SMALL_FLEET = ["--disks", 4, "--working-set", "1M", "--rate", 1000, "--first-write-rate", 20]
SMALL_MIXED_SIZES = ["--disks", 2, "--working-set", "3M", "--rate", 2000, "--first-write-rate", 0]
CHECK_FAILURE_STATUS = 1
SETUP_FAILURE_STATUS = 2


class Server:
    """One nbdkit process, which the generator uses as two hosts."""

    def __init__(self, directory):
        self.socket_path = directory / "nbd.sock"
        self.fault_path = directory / "fault"
        self.state_path = directory / "state"
        self.report_path = directory / "report.json"

    def run_bench(self, *arguments):
        connection = ["--socket", self.socket_path, self.socket_path, "--state", self.state_path]
        return run_command(FENCEVOL_BENCH, *arguments, *connection, "--threads", 2, check=False)

    def run_workload(self, *arguments, duration=1):
        timing = ["--warmup", 0, "--duration", duration]
        return self.run_bench("run", *arguments, *timing, "--json", self.report_path)

    def run_passing_workload(self, *arguments):
        result = self.run_workload(*arguments, "--read-back")
        assert result.returncode == 0, result.stderr
        return json.loads(self.report_path.read_text())


@pytest.fixture
def server(tmp_path):
    server = Server(tmp_path)
    pid_path = tmp_path / "pid"
    command = ["nbdkit", "--exit-with-parent", "--unix", server.socket_path, "--pidfile", pid_path]
    plugin = Path(__file__).with_name("faulty_nbdkit_plugin.py")
    with subprocess.Popen([*command, "python", plugin, f"fault_file={server.fault_path}"]) as child:
        try:
            wait_until(pid_path.exists, "nbdkit listens")
            yield server
        finally:
            child.kill()


def test_fleet_has_the_specified_mix(server):
    report = server.run_passing_workload("fleet", *SMALL_FLEET, "--migration-rate", 30, "--seed", 1)
    (phase,) = report["phases"]
    counts = {name: latency["count"] for name, latency in phase["latency_ms"].items()}
    write_count = counts["write"] + counts["first_write"] + counts["shared_write"]
    assert write_count / phase["completed_count"] == pytest.approx(0.7, abs=0.07)
    # Each of the six clients can have an incomplete flush group at either end of the phase.
    assert phase["flush_count"] == pytest.approx(write_count / 5, abs=12)
    assert counts["saved_write"] == phase["flush_count"]
    assert counts["migration_pause"] > 0
    assert report["error"] is None


def test_database_saves_every_write(server):
    (phase,) = server.run_passing_workload("fleet-database", *SMALL_FLEET)["phases"]
    counts = {name: latency["count"] for name, latency in phase["latency_ms"].items()}
    write_count = counts["write"] + counts["first_write"] + counts["shared_write"]
    assert 0 < phase["flush_count"] < counts["saved_write"]
    # The phase lacks the writes, but not the flushes, that were in flight at its start.
    assert counts["saved_write"] >= write_count
    assert 0 < counts["non_busy_saved_write"] < counts["private_saved_write"]


def test_boot_opens_every_disk_again(server):
    (phase,) = server.run_passing_workload("fleet-boot", *SMALL_FLEET)["phases"]
    assert phase["latency_ms"]["boot_open"]["count"] == 4


@pytest.mark.parametrize(
    "arguments",
    [
        ["fleet-mixed-sizes", *SMALL_MIXED_SIZES],
        ["fleet-sequential", *SMALL_FLEET],
        ["fleet-misaligned", *SMALL_FLEET, "--scale", 2],
        ["first-writes", "--disk-size", "1G"],
        ["fleet-bursts", *SMALL_FLEET],
        ["fleet-evacuation", *SMALL_FLEET, "--evacuate-after", 0.1],
        ["fleet", *SMALL_FLEET, "--shares", 2, "--share-index", 1],
        ["saved-write", "--working-set", "1M"],
        ["mixed", "--disks", 2, "--working-set", "64K"],
        ["hot-blocks", "--write-fraction", 0.5, "--depth", 4, "--hot-spot-period", 0.1],
        ["hot-blocks", "--shared-block-size", 512, "--partitioned", "--quiet-after", 0.5],
    ],
    ids=lambda arguments: arguments[0],
)
def test_correct_server_passes(server, arguments):
    assert server.run_passing_workload(*arguments)["phases"][0]["completed_count"] > 0


@pytest.mark.parametrize(
    "fault, arguments, expected_message",
    [
        ("lost_write", ["fleet", *SMALL_FLEET, "--shared-fraction", 0], "stale data"),
        ("short_write", ["fleet-mixed-sizes", *SMALL_MIXED_SIZES, "--shared-fraction", 0], "stale"),
        ("other_offset", ["fleet", *SMALL_FLEET], "misplaced data"),
        ("other_disk", ["mixed", "--disks", 2, "--disk-size", "1M", "--working-set", "2M"],
         "misplaced data"),
        ("flipped_bit", ["fleet", *SMALL_FLEET], "at byte 511"),
        ("incoherent_cache", ["hot-blocks", "--write-fraction", 0.5], "not linearizable"),
        ("short_write", ["hot-blocks", "--write-fraction", 0.5], "torn block"),
        ("flush_error", ["fleet", *SMALL_FLEET], "flush failed with errno 5"),
    ],
)
def test_faulty_server_fails(server, fault, arguments, expected_message):
    server.run_passing_workload(*arguments)
    server.fault_path.write_text(fault)
    # The run reuses the prefilled disks, and ends at the first failure.
    result = server.run_workload(*arguments, duration=100)
    assert result.returncode == CHECK_FAILURE_STATUS
    assert expected_message in result.stderr
    report = json.loads(server.report_path.read_text())
    assert expected_message in report["error"]
    assert "prefill_seconds" not in report
    assert not server.state_path.exists()


def test_overload_drops_arrivals_and_says_so(server):
    options = ["--disks", 4, "--working-set", "1M", "--rate", 500000, "--max-queued", 100]
    result = server.run_workload("fleet", *options, duration=0.3)
    assert result.returncode == 0, result.stderr
    assert "OVERLOAD" in result.stdout
    (phase,) = json.loads(server.report_path.read_text())["phases"]
    assert phase["dropped_count"] > phase["completed_count"] > 0


def test_stalled_server_fails(server):
    server.fault_path.write_text("stall")
    result = server.run_workload("fleet", *SMALL_FLEET, "--stall-timeout", 2)
    assert result.returncode == CHECK_FAILURE_STATUS
    assert "no reply within --stall-timeout" in result.stderr


@pytest.mark.parametrize("disk", ["bench-fleet.0", "bench-fleet.shared"])
def test_verify_detects_a_lost_block(server, disk):
    server.run_passing_workload("fleet", *SMALL_FLEET)
    assert server.run_bench("verify").returncode == 0
    uri = f"nbd+unix:///{disk}?socket={server.socket_path}"
    run_command("qemu-io", "--format", "raw", "--cmd", "write -P 0 0 4k", uri)
    result = server.run_bench("verify")
    assert result.returncode == CHECK_FAILURE_STATUS
    assert f"wrong answer: disk {disk}" in result.stderr
    assert server.run_bench("verify", "--disk", "bench-fleet.1").returncode == 0


def test_corrupt_state_file_is_rejected(server):
    server.run_passing_workload("fleet", *SMALL_FLEET)
    content = bytearray(server.state_path.read_bytes())
    content[len(content) // 2] ^= 1
    server.state_path.write_bytes(content)
    result = server.run_bench("verify")
    assert result.returncode == SETUP_FAILURE_STATUS
    assert "is corrupt" in result.stderr


@pytest.mark.parametrize(
    "option, value",
    [
        ("--working-set", "100T"),
        ("--working-set", "large"),
        ("--disks", 0),
        ("--max-size", "8K"),
        ("--rate", 10),
        ("--misalignment", 512),
        ("--hosts", 3),
        ("--share-index", 1),
        ("--disk-prefix", "a.b"),
    ],
)
def test_invalid_option_is_named(server, option, value):
    result = server.run_workload("fleet", option, value)
    assert result.returncode == SETUP_FAILURE_STATUS
    assert option in result.stderr
