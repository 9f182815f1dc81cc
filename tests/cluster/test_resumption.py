"""After a fence, an attachment resumes if it has lost nothing and nobody has taken its disk."""

from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from attachments import attach_disks, get_states, open_refused_export, run_on_host, run_refused
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from harness import wait_until
from test_alert_inputs import wait_for_alert
from test_monitoring import fetch_metrics, get_values
from test_second_starts import Vm

DATA = b"\1" * 4096
FENCE_SETTINGS = ["idle_fence_timeout=3s"]


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=[*FENCE_SETTINGS, "host.dirty_timeout=1h"])
    return unstarted_cluster


def pause_until_fenced(cluster, host):
    host.pause_process()
    cluster.wait_for_state(host, "fenced")


def count_dirty_bytes(host):
    return sum(get_values(fetch_metrics(host), "fencevol_host_dirty_bytes"))


def wait_until_stale(host, token, disk):
    wait_until(lambda: get_states(host, token) == {disk: "stale"}, "the attachment is stale")


def test_qemu_resumes_with_a_write_that_it_sent_during_the_pause(unstarted_cluster):
    """The write-back has committed the earlier write, for which QEMU has sent no flush."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=FENCE_SETTINGS)
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    token = attach_disks(host, disk)
    with QemuClient(host, f"/{token}/{disk}", 100) as client, ThreadPoolExecutor(1) as pool:
        for pattern in (1, 3):
            assert client.run_request("write -f 0 12k")
            assert client.run_request(f"write -P {pattern} 0 4k")
            wait_until(lambda: count_dirty_bytes(host) == 0, "the write-back has ended")
            host.pause_process()
            write = pool.submit(client.run_request, f"write -P {pattern + 1} 8k 4k")
            cluster.wait_for_state(host, "fenced")
            host.resume_process()
            assert write.result()
            assert client.run_request(f"read -P {pattern} 0 4k")
            assert client.run_request(f"read -P {pattern + 1} 8k 4k")
        assert f"token {token}" in run_refused(other_host, "attach", disk)
    run_on_host(host, "detach", "--saved", token)
    attach_disks(other_host, "--after", token, disk)


def test_only_attachments_without_an_obstacle_resume(cluster):
    host, other_host = cluster.hosts
    expected_reasons = {
        "flushed": None,
        "disconnected": None,
        "reader": None,
        "unflushed": "had unsaved writes",
        "shared": "its disk is shared",
        "successor": None,
        "attached": "has passed to token",
        "written": "has passed to another client",
        "opened_by_a_vm": "a VM without a token",
        "written_reader": "has passed to another client",
        "deleted": "deleted or renamed",
    }
    disks = {case: cluster.create_disk(is_shared=case == "shared") for case in expected_reasons}
    written_cases = ("flushed", "disconnected")
    exports, handles = {}, {}
    for case, disk in disks.items():
        options = ["--read-only"] if "reader" in case else []
        if case == "successor":
            options = ["--from", attach_disks(other_host, disk)]
        exports[case] = f"/{attach_disks(host, *options, disk)}/{disk}"
        handles[case] = connect_handle(host, exports[case])
        if not options:
            handles[case].pwrite(DATA, 0, 0 if case == "unflushed" else nbd.CMD_FLAG_FUA)
    handles["disconnected"].shutdown()
    pause_until_fenced(cluster, host)
    attach_disks(other_host, disks["attached"])
    for case in ("written", "written_reader"):
        run_qemu_io(other_host, disks[case], "write 0 4k")
    cluster.run_cli("disk", "delete", disks["deleted"])
    with Vm(other_host, disks["opened_by_a_vm"]):
        host.resume_process()
        cluster.wait_for_state(host, "active")
        for case, reason in expected_reasons.items():
            if reason:
                assert reason in open_refused_export(host, exports[case]), case
            else:
                with open_disk(host, exports[case]) as handle:
                    expected = DATA[:4] if case in written_cases else bytes(4)
                    assert handle.pread(4, 0) == expected, case
    # The connections that were open have ended, with an error reply only if they were stale.
    for case, is_open in (("flushed", False), ("unflushed", True)):
        with pytest.raises(nbd.Error):
            handles[case].flush()
        assert handles[case].aio_is_ready() == is_open


@pytest.mark.parametrize("moment", ["running", "fenced", "held"])
def test_host_fence_forbids_the_resumption(cluster, moment):
    host, disk = cluster.hosts[0], cluster.create_disk()
    token = attach_disks(host, disk)
    if moment != "running":
        pause_until_fenced(cluster, host)
    cluster.run_cli("host", "fence", host.name, *(["--hold"] if moment == "held" else []))
    if moment != "running":
        host.resume_process()
    wait_until_stale(host, token, disk)
    run_on_host(host, "detach", token)


def test_write_that_is_lost_after_a_resumption_is_not_hidden(cluster):
    host, disk = cluster.hosts[0], cluster.create_disk()
    token = attach_disks(host, disk)
    pause_until_fenced(cluster, host)
    host.resume_process()
    cluster.wait_for_state(host, "active")
    handle = connect_handle(host, f"/{token}/{disk}")
    handle.pwrite(b"lost", 0)
    host.kill_process()
    cluster.wait_for_state(host, "fenced")
    host.start_process()
    assert get_states(host, token) == {disk: "stale"}


def test_each_pair_decides_for_its_own_disks(unstarted_cluster):
    cluster = unstarted_cluster
    settings = [*FENCE_SETTINGS, "host.dirty_timeout=1h"]
    cluster.start_cluster(pair_count=2, store_size="128M", settings=settings)
    host, handles = cluster.hosts[0], []
    disks = [(f"{state}-{pair}", pair) for state in ("owner", "stale") for pair in range(2)]
    for disk, pair in disks:
        cluster.run_cli("disk", "create", disk, "--size", "8M", "--pair", pair)
    token = attach_disks(host, *dict(disks))
    for disk, _ in disks:
        handles.append(connect_handle(host, f"/{token}/{disk}"))
        handles[-1].pwrite(DATA, 0, nbd.CMD_FLAG_FUA if "owner" in disk else 0)
    pause_until_fenced(cluster, host)
    host.resume_process()
    expected = {disk: disk.partition("-")[0] for disk, _ in disks}
    wait_until(lambda: get_states(host, token) == expected, "both epochs have ended")
    for pair in range(2):
        run_qemu_io(host, f"/{token}/owner-{pair}", "read -P 1 0 4k", "write 0 4k")

    def list_reported_disks():
        warnings = " ".join(cluster.get_status()["warnings"])
        return [disk for disk, _ in disks if f"disk '{disk}' of token {token}" in warnings]

    wait_until(lambda: list_reported_disks() == ["stale-0", "stale-1"], "status names both disks")
    assert sorted(event["detail"] for event in cluster.list_events("stale_attachment")) == [
        f"token {token}, disk 'stale-{pair}': its host was fenced while it had unsaved writes"
        for pair in range(2)
    ]
    run_on_host(host, "detach", token, "stale-0")
    wait_until(lambda: list_reported_disks() == ["stale-1"], "status omits the detached disk")
    metrics = fetch_metrics(host)
    assert get_values(metrics, "fencevol_host_stale_attachment") == [1]
    assert get_values(metrics, "fencevol_host_stale_attachment", f'"{token}"', '"stale-1"') == [1]
    wait_for_alert(cluster, "FencevolStaleAttachment", token=token, disk="stale-1")
