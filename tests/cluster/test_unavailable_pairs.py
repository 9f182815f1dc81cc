"""K969: the outage of one pair does not reach the others."""

import concurrent.futures
import shutil
import time

import nbd
import pytest

from attachments import attach_disks, open_refused_export
from clients import connect_handle, run_qemu_io
from harness import run_command, wait_until
from slow_clusters import LONG_TIMEOUTS, is_timed_out
from test_pairs import get_targets


def kill_second_pair(cluster):
    for target in get_targets(cluster, 1):
        target.kill_process()


def start_open(host, disk):
    handle = nbd.NBD()
    handle.aio_connect_uri(host.get_uri(disk))
    return handle


@pytest.fixture
def cluster(unstarted_cluster):
    """Its disk `vm` has moved from pair 1 to pair 0."""
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, settings=["target_timeout=60s"])
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    cluster.run_cli("disk", "move", "vm", "--pair", 0)
    return cluster


def test_moved_disk_opens_while_its_former_pair_is_down(cluster):
    host = cluster.hosts[0]
    host.stop_process()
    kill_second_pair(cluster)
    for _ in range(2):
        host.start_process()
        handle = start_open(host, "vm")  # This process is older than the host's.
        wait_until(lambda: handle.poll(10) and handle.aio_is_ready(), "the disk is open")
        handle.shutdown()
        run_qemu_io(host, "vm", "write 0 4k")
        host.kill_process()


def test_moved_disk_refuses_a_stale_client_of_another_runtime_directory(cluster):
    host = cluster.hosts[0]
    cluster.run_cli("disk", "move", "vm", "--pair", 1)
    host.stop_process()
    former_value = f'"{cluster.get_runtime_directory(host)}"'
    new_value = f'"{cluster.scratch_directory}/new-runtime"'
    cluster.replace_config_text(former_value, new_value)
    host.start_process()
    writer = connect_handle(host, "vm")
    writer.pwrite(b"\2" * 4096, 0)
    host.kill_process()
    cluster.replace_config_text(new_value, former_value)
    cluster.run_cli("host", "fence", host.name)
    cluster.run_cli("disk", "move", "vm", "--pair", 0)
    for target in get_targets(cluster, 1):
        target.pause_process()
    host.start_process()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        refusal = executor.submit(open_refused_export, host, "vm")
        run_qemu_io(host, "vm", "read 4k 4k")  # A new process does not wait for pair 1.
        for target in get_targets(cluster, 1):
            target.resume_process()
        assert "is stale" in refusal.result()


def test_detach_that_waits_for_a_pair_blocks_no_other_disk_of_its_token(cluster):
    """K1540."""
    host = cluster.hosts[0]
    cluster.run_cli("disk", "create", "blocked", "--size", "1M", "--pair", 1)
    token = attach_disks(host, "vm", "blocked")
    kill_second_pair(cluster)
    assert is_timed_out(cluster, "detach", "--host", host.name, token, "blocked")
    cluster.run_cli("detach", "--host", host.name, token, "vm")
    cluster.run_cli("attach", "--host", host.name, "--token", token, "vm")


def test_export_list_fails_while_a_pair_is_down(unstarted_cluster):
    cluster = unstarted_cluster
    settings = [*LONG_TIMEOUTS, "host-0:target_timeout=3s"]
    cluster.start_cluster(host_count=1, pair_count=2, settings=settings)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    kill_second_pair(cluster)
    result = run_command("qemu-nbd", "--list", "-k", cluster.hosts[0].socket_path, check=False)
    assert "pair 1 is unavailable" in result.stderr


def test_disk_is_created_while_a_new_pair_has_not_started(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    tables = "".join(
        f'[[targets]]\nname = "target-{2 + index}"\n'
        f'address = "{cluster.make_unused_address(target)}"\n'
        for index, target in enumerate(cluster.targets)
    )
    cluster.config_path.write_text(cluster.config_path.read_text() + tables)
    cluster.run_cli("format", "target-2", "target-3")
    cluster.run_cli("config", "apply")
    for index in range(10):
        cluster.run_cli("disk", "create", f"vm-{index}", "--size", "1M", "--pair", 0)
        time.sleep(1)  # The host learns of the new pair by a heartbeat.


def test_pair_that_is_down_keeps_its_names_after_a_format_of_the_monitors(unstarted_cluster):
    """K1570."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, pair_count=2)
    cluster.run_cli("disk", "create", "vm", "--size", "1M", "--pair", 1)
    cluster.cut_power(cluster.nodes)
    for monitor in cluster.monitors:
        shutil.rmtree(monitor.directory / "data")
        cluster.run_cli("format", monitor.name)
    for node in [*cluster.monitors, *get_targets(cluster, 0), *cluster.hosts]:
        node.start_process()
    wait_until(
        lambda: cluster.try_cli("force", "target-0", "--accept-data-loss").returncode == 0,
        "target-0 is forced",
    )
    wait_until(lambda: cluster.get_status()["pairs"][0]["health"] == "redundant", "pair 0 serves")
    error = cluster.run_failing_cli("disk", "create", "vm", "--size", "1M", "--pair", 0)
    assert "pair 1" in error
