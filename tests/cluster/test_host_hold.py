"""`host fence --hold` and `host unfence`."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import QemuClient, run_qemu_io
from harness import FENCEVOL, Node, run_command, run_failing_command


def assert_host_is_held(cluster, host, disk):
    reason = f"held until `fencevol host unfence {host.name}`"
    assert reason in run_failing_command("qemu-io", "-c", "read 0 4k", host.get_uri(disk))
    host.wait_for_log(reason)
    assert reason in cluster.run_cli("status")
    status = cluster.get_node_status(host)
    assert (status["state"], status["is_held"]) == ("fenced", True)


def test_hold_lasts_through_restarts_until_unfence(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    cluster.run_cli("host", "fence", host.name, "--hold")
    assert_host_is_held(cluster, host, disk)
    for signal_number in [signal.SIGTERM, signal.SIGKILL]:
        host.restart_process(signal_number)
        assert_host_is_held(cluster, host, disk)
    cluster.kill_nodes()
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_runtime_directory(node))
    cluster.reopen_cluster()
    cluster.run_cli("host", "fence", host.name)
    cluster.run_cli("wait")
    assert_host_is_held(cluster, host, disk)

    run_qemu_io(other_host, disk, "write -P 1 0 4k")
    cluster.run_cli("check")
    cluster.run_cli("host", "unfence", host.name)
    run_qemu_io(host, disk, "read -P 1 0 4k")
    assert not cluster.get_node_status(host)["is_held"]


def test_host_that_has_never_joined_can_be_held(cluster):
    disk, new_host = cluster.create_disk(), Node(cluster.directory, "host-2")
    assert "host-2" in cluster.run_failing_cli("host", "fence", "host-2", "--hold")
    address = cluster.make_unused_address(cluster.hosts[1])
    with cluster.config_path.open("a") as file:
        file.write(f'\n[[hosts]]\nname = "host-2"\naddress = "{address}"\n')
    cluster.run_cli("host", "fence", "host-2", "--hold")
    cluster.run_cli("check")
    new_host.start_process()
    assert_host_is_held(cluster, new_host, disk)
    cluster.run_cli("host", "unfence", "host-2")
    run_qemu_io(new_host, disk, "write -P 1 0 4k")


@pytest.mark.parametrize("is_stopped", [False, True], ids=["active", "stopped"])
def test_client_from_before_a_hold_stays_stale(cluster, is_stopped):
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with QemuClient(host, disk, reconnect_delay=3) as client:
        assert client.run_request("write -f -P 1 0 4k")
        if is_stopped:
            host.stop_process()
        cluster.run_cli("host", "fence", host.name, "--hold")
        cluster.run_cli("host", "unfence", host.name)
        cluster.reopen_cluster()
        assert not client.run_request("write -f -P 2 0 4k")
    run_qemu_io(other_host, disk, "read -P 1 0 4k")


def test_exactly_one_of_two_hosts_that_fence_each_other_survives(cluster):
    disk = cluster.create_disk()
    pairs = [cluster.hosts, cluster.hosts[::-1]]

    def request_hold(hosts):
        arguments = ["host", "fence", "--hold", "--requester", hosts[0].name, hosts[1].name]
        return run_command(FENCEVOL, "--config", cluster.config_path, *arguments, check=False)

    for _ in range(5):
        with ThreadPoolExecutor(2) as executor:
            exit_statuses = [result.returncode for result in executor.map(request_hold, pairs)]
        assert sorted(exit_statuses) == [0, 1]
        survivor, held_host = pairs[exit_statuses.index(0)]
        unfence = ["host", "unfence", held_host.name, "--requester"]
        assert "itself fenced" in cluster.run_failing_cli(*unfence, held_host.name)
        assert_host_is_held(cluster, held_host, disk)
        run_qemu_io(survivor, disk, "write 0 4k")
        cluster.run_cli(*unfence, survivor.name)
        cluster.run_cli("wait")


def test_removed_host_can_be_unfenced(cluster):
    remaining_host, host = cluster.hosts
    host.kill_process()
    cluster.run_cli("host", "fence", host.name, "--hold")
    cluster.reopen_cluster("--hosts", 1)
    assert f"`fencevol host unfence {host.name}`" in cluster.run_cli("status")
    assert "no host named" in cluster.run_failing_cli("host", "unfence", "host-9")
    for _ in range(2):
        cluster.run_cli("host", "unfence", host.name)
    assert [entry["name"] for entry in cluster.get_status()["hosts"]] == [remaining_host.name]
    assert "unfence" not in str(cluster.get_status()["health_details"])
