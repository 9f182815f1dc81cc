"""The cluster key is replaced by three rolling restarts, and is in no core dump."""

import subprocess
from pathlib import Path

from harness import FENCEVOL, run_command, run_failing_command, wait_until
from test_alert_inputs import is_alert_firing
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


# K1240.
def test_events_and_an_alert_name_the_node_that_missed_the_last_step(cluster):
    key_path = cluster.directory / cluster.read_config()["key_file"]
    key, skipped_node = key_path.read_text(), cluster.hosts[1]
    key_path.write_text(key + create_other_key(cluster).read_text())
    skipped_node.restart_process()
    key_path.write_text(key)
    events = wait_until(lambda: cluster.list_events("second_key"), "the event is listed")
    assert [event["subject"] for event in events] == [skipped_node.name]
    alert = "FencevolKeyRotationUnfinished"
    options = {"minutes": 25 * 60, "metric_prefix": "fencevol_node_keys"}
    assert is_alert_firing(cluster, alert, node=skipped_node.name, **options)
    skipped_node.restart_process()
    assert not is_alert_firing(cluster, alert, **options)


# K1262.
def test_core_dumps_omit_the_memory_of_nodes_and_commands(shared_cluster):
    def get_dump_filter(pid):
        return int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16)

    elf_headers_only = 0x10
    assert {get_dump_filter(node.get_pid()) for node in shared_cluster.nodes} == {elf_headers_only}
    command = [FENCEVOL, "--config", shared_cluster.config_path, "top", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            assert get_dump_filter(process.pid) == elf_headers_only
        finally:
            process.kill()
