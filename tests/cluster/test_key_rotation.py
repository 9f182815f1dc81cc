"""The cluster key is replaced by three rolling restarts."""

from harness import FENCEVOL, run_command, run_failing_command
from test_safe_defaults import create_other_key
from verifying_load import run_load


def test_key_rotates_under_load(cluster):
    key_path = cluster.directory / cluster.read_config()["key_file"]
    other_key_path = create_other_key(cluster)
    old_key, new_key = key_path.read_text(), other_key_path.read_text()
    with run_load(cluster) as load:
        for text in (old_key + new_key, new_key + old_key, new_key):
            key_path.write_text(text)
            run_command(FENCEVOL, "cluster", "restart", "--dir", cluster.directory)
            load.wait_for_writes()

    key_path.write_text(old_key)
    error = run_failing_command(FENCEVOL, "--config", cluster.config_path, "status")
    assert "authentication failed" in error
