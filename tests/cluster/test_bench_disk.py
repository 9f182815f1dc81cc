"""The measurement of the disk alone by fencevol-bench."""

from harness import FENCEVOL_BENCH, run_command


def test_disk_command_reports_each_rate_and_leaves_no_file(tmp_path):
    command = [FENCEVOL_BENCH, "disk", "--dir", tmp_path, "--logs", 2, "--duration", 1]
    lines = run_command(*command, "--size", "16M", "--rates", "5,10").stdout.splitlines()
    labels = [line.split(":")[0] for line in lines]
    assert labels[:4] == ["first write", "closed loop", "offered 5", "offered 10"]
    assert float(lines[2].split("p50 ")[1].split()[0]) > 0
    assert not list(tmp_path.iterdir())

    result = run_command(*command, "--size", "4M", check=False)
    assert result.returncode == 2
    assert "--size must be at least 8388608 bytes" in result.stderr
