"""After a fence, an attachment resumes if it has lost nothing and nobody has taken its disk."""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor, wait

import nbd
import pytest

from attachments import (
    attach_disks, attach_export, get_states, open_refused_export, run_on_host, run_refused
)
from clients import QemuClient, connect_handle, open_disk, run_qemu_io
from harness import FENCEVOL, run_command, wait_until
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


@pytest.fixture
def two_pairs(unstarted_cluster):
    settings = [*FENCE_SETTINGS, "host.dirty_timeout=1h"]
    unstarted_cluster.start_cluster(pair_count=2, store_size="128M", settings=settings)
    return unstarted_cluster


def create_disks(cluster, prefix, pairs):
    disks = [f"{prefix}-{index}" for index in range(len(pairs))]
    for disk, pair in zip(disks, pairs):
        cluster.run_cli("disk", "create", disk, "--size", "8M", "--pair", pair)
    return disks


@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_token_resumes_all_of_its_disks_or_none(two_pairs, fault):
    """K939: the VM of the first token is started elsewhere with only one of its disks."""
    cluster, (host, other_host) = two_pairs, two_pairs.hosts
    taken_disks, intact_disks = (create_disks(cluster, name, [0, 0, 1]) for name in "ab")
    # Otherwise an uncommitted block in the crash log could make them stale after the fence.
    cluster.run_cli("disk", "set", *taken_disks, *intact_disks, "--write-through")
    taken_token, intact_token = attach_disks(host, *taken_disks), attach_disks(host, *intact_disks)
    host.pause_process() if fault == "pause" else host.kill_process()
    new_token = attach_disks(other_host, taken_disks[0])
    host.resume_process() if fault == "pause" else host.start_process()
    for disk in intact_disks:
        run_qemu_io(host, f"/{intact_token}/{disk}", "write 0 4k")
    for disk in reversed(taken_disks[1:]):
        message = open_refused_export(host, f"/{taken_token}/{disk}")
        assert "resumes all disks or none" in message
    command = [FENCEVOL, "attach", "--socket", other_host.socket_path, "--token", new_token]
    wait_until(
        lambda: run_command(*command, *taken_disks[1:], check=False).returncode == 0,
        "the stale attachments have released their disks",
    )


def test_connected_disk_fails_with_its_token_after_a_fence_in_another_pair(unstarted_cluster):
    """Another host waits for the paused one in pair 0 only."""
    cluster = unstarted_cluster
    cluster.start_cluster(pair_count=2, store_size="128M")
    (host, other_host), disks = cluster.hosts, create_disks(cluster, "vm", [0, 1])
    token = attach_disks(host, *disks)
    handle = connect_handle(host, f"/{token}/{disks[1]}")
    handle.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
    host.pause_process()
    attach_disks(other_host, disks[0])
    host.resume_process()
    wait_until(lambda: set(get_states(host, token).values()) == {"stale"}, "both disks are stale")
    with pytest.raises(nbd.Error):
        handle.pwrite(bytes(4096), 0)
    run_qemu_io(other_host, disks[1], "read -P 1 0 4k")


def test_token_serves_no_disk_while_one_has_yet_to_resume(two_pairs):
    cluster, host = two_pairs, two_pairs.hosts[0]
    disks = create_disks(cluster, "vm", [0, 1])
    token = attach_disks(host, *disks)
    second_targets = cluster.targets[2:]
    host.kill_process()
    for target in second_targets:
        target.pause_process()
    with ThreadPoolExecutor() as executor:
        try:
            start = executor.submit(host.start_process)
            wait_until(lambda: is_listening(host), "the host listens")
            run_qemu_io(host, create_disks(cluster, "other", [0])[0], "write 0 4k")
            write = executor.submit(run_qemu_io, host, f"/{token}/{disks[0]}", "write 0 4k")
            assert wait([write], timeout=1).not_done
        finally:
            for target in second_targets:
                target.resume_process()
        start.result()
        write.result()


def is_listening(host):
    with socket.socket(socket.AF_UNIX) as client:
        return client.connect_ex(str(host.socket_path)) == 0


def test_crash_during_an_unplug_costs_a_token_no_other_disk(two_pairs):
    """K1322: only the first of two detaches has completed."""
    cluster, host = two_pairs, two_pairs.hosts[0]
    root_disk, *unplugged_disks = create_disks(cluster, "vm", [0, 0, 1])
    token = attach_disks(host, root_disk, *unplugged_disks)
    second_targets = cluster.targets[2:]
    for target in second_targets:
        target.pause_process()
    try:
        run_refused(host, "detach", "--timeout", "1s", token, *unplugged_disks)
        wait_until(lambda: unplugged_disks[0] not in get_states(host, token), "one is detached")
        host.kill_process()
    finally:
        for target in second_targets:
            target.resume_process()
    host.start_process()
    run_qemu_io(host, f"/{token}/{root_disk}", "write 0 4k")


@pytest.mark.parametrize("reason", ["--migrated", "--saved"])
def test_detach_can_be_repeated_after_a_crash(unstarted_cluster, reason):
    """K1350: one disk is detached, and the other waits for the commit of its write."""
    cluster = unstarted_cluster
    settings = ["target_timeout=60s", "fence_timeout=60s", "host.dirty_timeout=1h"]
    cluster.start_cluster(pair_count=2, store_size="128M", settings=settings)
    (host, other_host), disks = cluster.hosts, create_disks(cluster, "vm", [0, 1])
    token = attach_disks(host, *disks)
    if reason == "--migrated":
        next_token = attach_disks(other_host, "--from", token, *disks)
    handle = connect_handle(host, f"/{token}/{disks[1]}")
    handle.pwrite(b"\2" * 4096, 0, nbd.CMD_FLAG_FUA)
    handle.pwrite(DATA, 0)
    for target in cluster.targets[2:]:
        target.pause_process()
    with ThreadPoolExecutor() as executor:
        refusal = executor.submit(run_refused, host, "detach", reason, token)
        try:
            wait_until(lambda: get_states(host, token) == {disks[1]: "stale"}, "one is detached")
            host.kill_process()
        finally:
            for target in cluster.targets[2:]:
                target.resume_process()
        refusal.result()
    host.start_process()
    assert "its detach has begun" in open_refused_export(host, f"/{token}/{disks[1]}")
    run_on_host(host, "detach", reason, token)
    if reason == "--saved":
        next_token = attach_disks(other_host, "--after", token, *disks)
    assert get_states(other_host, next_token) == dict.fromkeys(disks, "owner")
    run_qemu_io(other_host, f"/{next_token}/{disks[1]}", "read -P 1 0 4k", "write 0 4k")


def test_forced_attach_and_a_snapshot_cost_a_token_no_other_disk(cluster):
    host, other_host = cluster.hosts
    forced_disk, disk = cluster.create_disk(), cluster.create_disk()
    cluster.run_cli("snapshot", "create", f"{disk}@image")
    token = attach_disks(host, forced_disk, disk)
    attach_disks(host, "--token", token, "--read-only", f"{disk}@image")
    attach_disks(other_host, "--force", forced_disk)
    run_qemu_io(host, f"/{token}/{disk}", "write 0 4k")
    host.restart_process(signal.SIGKILL)
    run_qemu_io(host, f"/{token}/{disk}", "write 0 4k")
    assert get_states(host, token)[f"{disk}@image"] != "stale"


def test_shared_disk_does_not_resume_after_a_stop_without_a_reservation(unstarted_cluster):
    """K934: no reservation can commit, and SIGKILL ends the stop, as a fence would."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["min_copies=2"])
    host, disk = cluster.hosts[0], cluster.create_disk(is_shared=True)
    export = attach_export(host, disk)
    run_qemu_io(host, export, "write 0 4k")
    cluster.targets[1].kill_process()
    path = cluster.get_runtime_directory(host) / "clients"
    registry = path.read_bytes()
    host.send_signal(signal.SIGTERM)
    wait_until(lambda: path.read_bytes() != registry, "the attachment is suspended")
    host.send_signal(signal.SIGSTOP)
    cluster.targets[1].start_process()
    host.kill_process()
    host.start_process()
    assert "its disk is shared" in open_refused_export(host, export)


def test_status_names_each_stale_attachment(two_pairs):
    cluster, host, handles = two_pairs, two_pairs.hosts[0], []
    disks = create_disks(cluster, "stale", [0, 1])
    token = attach_disks(host, *disks)
    for disk in disks:
        handles.append(connect_handle(host, f"/{token}/{disk}"))
        handles[-1].pwrite(DATA, 0)
    pause_until_fenced(cluster, host)
    host.resume_process()

    def list_reported_disks():
        warnings = " ".join(cluster.get_status()["warnings"])
        return [disk for disk in disks if f"disk '{disk}' of token {token}" in warnings]

    wait_until(lambda: list_reported_disks() == ["stale-0", "stale-1"], "status names both disks")
    details = sorted(event["detail"] for event in cluster.list_events("stale_attachment"))
    assert [detail.partition(":")[0] for detail in details] == [
        f"token {token}, disk '{disk}'" for disk in disks
    ]
    assert "its host was fenced while it had unsaved writes" in " ".join(details)
    run_on_host(host, "detach", token, "stale-0")
    wait_until(lambda: list_reported_disks() == ["stale-1"], "status omits the detached disk")
    metrics = fetch_metrics(host)
    assert get_values(metrics, "fencevol_host_stale_attachment") == [1]
    assert get_values(metrics, "fencevol_host_stale_attachment", f'"{token}"', '"stale-1"') == [1]
    wait_for_alert(cluster, "FencevolStaleAttachment", token=token, disk="stale-1")


@pytest.mark.parametrize("reason", ["--migrated", "--saved"])
@pytest.mark.parametrize("fault", ["crash", "fence"])
def test_detach_of_a_named_disk_can_be_repeated(unstarted_cluster, fault, reason):
    """K1451: the detach waits for the lock of the header, which the other host has used."""
    cluster = unstarted_cluster
    cluster.start_cluster(settings=[*FENCE_SETTINGS, "target_timeout=60s"])
    (host, other_host), disk, kept = cluster.hosts, cluster.create_disk(), cluster.create_disk()
    token = attach_disks(host, disk, kept)
    run_qemu_io(host, f"/{token}/{disk}", "write -P 1 0 4k")
    if reason == "--migrated":
        next_token = attach_disks(other_host, "--from", token, disk)
    run_qemu_io(other_host, disk, "read -P 1 0 4k")

    def start_detach():
        """Returns False if the timeout has expired before the host received the request."""
        run_refused(host, "detach", reason, "--timeout", "300ms", token, disk)
        return get_states(host, token)[disk] == "stale"

    for target in cluster.targets:
        target.pause_process()
    try:
        wait_until(start_detach, "the detach has begun")
        host.kill_process() if fault == "crash" else host.pause_process()
    finally:
        for target in cluster.targets:
            target.resume_process()
    if fault == "crash":
        host.start_process()
    else:
        cluster.wait_for_state(host, "fenced")
        host.resume_process()
        cluster.wait_for_state(host, "active")
    assert "its detach has begun" in open_refused_export(host, f"/{token}/{disk}")
    run_qemu_io(host, f"/{token}/{kept}", "write 0 4k")
    run_on_host(host, "detach", reason, token, disk)
    if reason == "--saved":
        next_token = attach_disks(other_host, "--after", token, disk)
    assert get_states(other_host, next_token) == {disk: "owner"}
    run_qemu_io(other_host, f"/{next_token}/{disk}", "read -P 1 0 4k", "write 0 4k")
