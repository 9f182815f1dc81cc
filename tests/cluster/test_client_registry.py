"""P7 when a host loses its client registry."""

import shutil
import signal

import pytest

from clients import QemuClient, assert_refused_after_reconnect, open_disk, run_qemu_io
from harness import DEFAULT_TIMEOUT

HEADER_PAGE_SIZE = 4096
FAULTS = ["deleted", "deleted_with_data", "truncated", "zeroed", "flipped", "outdated", "moved"]


def damage_registry(cluster, host, fault, old_content):
    directory = cluster.get_runtime_directory(host)
    path = directory / "clients"
    content = bytearray(path.read_bytes())
    if fault == "deleted_with_data":
        shutil.rmtree(host.directory / "data")
    if fault.startswith("deleted"):
        shutil.rmtree(directory)
    elif fault == "moved":
        cluster.replace_config_text(str(directory), f"{directory}-moved")
    elif fault == "truncated":
        path.write_bytes(content[:HEADER_PAGE_SIZE + 24])
    elif fault == "zeroed":
        path.write_bytes(content[:HEADER_PAGE_SIZE + 24].ljust(len(content), b"\0"))
    elif fault == "flipped":
        content[0] ^= 1
        path.write_bytes(content)
    else:
        path.write_bytes(old_content)


def read_registry(cluster, host, disk):
    run_qemu_io(host, disk, "read 0 4k")
    return (cluster.get_runtime_directory(host) / "clients").read_bytes()


@pytest.mark.parametrize("fault", FAULTS)
def test_client_is_stale_after_a_crash_that_loses_the_registry(cluster, fault):
    host, disk, other_disk = cluster.hosts[0], cluster.create_disk(), cluster.create_disk()
    for is_running in (True, False):
        old_content = read_registry(cluster, host, disk)
        with QemuClient(host, disk, reconnect_delay=0) as client:
            assert client.run_request("write -f -P 1 0 4k")
            assert client.run_request("write -P 2 4k 4k")
            if is_running:
                damage_registry(cluster, host, fault, old_content)
            host.kill_process()
            if not is_running:
                damage_registry(cluster, host, fault, old_content)
            host.start_process()
            assert_refused_after_reconnect(client, host)
            run_qemu_io(host, disk, "read -P 1 0 4k")
    # This process is older than the losses, but it was not a client.
    with open_disk(host, other_disk) as handle:
        handle.pwrite(b"hot-plugged", 0)


@pytest.mark.parametrize("fault", ["deleted_with_data", "truncated", "outdated"])
def test_running_host_restores_its_registry(cluster, fault):
    host, disk, other_disk = cluster.hosts[0], cluster.create_disk(), cluster.create_disk()
    old_content = read_registry(cluster, host, disk)
    with QemuClient(host, other_disk, reconnect_delay=0) as stale_client:
        assert stale_client.run_request("write -P 1 0 4k")
        host.restart_process(signal.SIGKILL)
        with QemuClient(host, disk, reconnect_delay=DEFAULT_TIMEOUT) as client:
            damage_registry(cluster, host, fault, old_content)
            assert client.run_request("write -P 2 0 4k")
            host.restart_process()
            assert client.run_request("read -P 2 0 4k")
        assert_refused_after_reconnect(stale_client, host)


def test_registry_of_an_earlier_clean_stop_resumes_no_client(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    path = cluster.get_runtime_directory(host) / "clients"
    with QemuClient(host, disk, reconnect_delay=0) as client:
        host.stop_process()
        old_content = path.read_bytes()
        host.start_process()
        client.wait_for_reconnect()
        assert client.run_request("write -P 1 0 4k")
        host.kill_process()
        path.write_bytes(old_content)
        host.start_process()
        assert_refused_after_reconnect(client, host)
