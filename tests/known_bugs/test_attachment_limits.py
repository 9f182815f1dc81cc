"""K670 and K672: a client with a token succeeds although the disk does not match its state."""

import pytest

from attachments import attach_disks, run_on_host
from clients import connect_handle, open_disk, run_qemu_io
from known_bug import expect_bug, report_bug_if


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["host.dirty_timeout=1h"])
    return unstarted_cluster


@expect_bug("K670", is_deterministic=True)
def test_handover_fails_after_a_shared_disks_plain_source_has_lost_a_write(cluster):
    (host, other_host), disk = cluster.hosts, cluster.create_disk(is_shared=True)
    source = connect_handle(host, disk)
    source.pwrite(b"old1", 0)
    new = attach_disks(other_host, "--from", "plain", disk)
    source.pwrite(b"old2", 0)
    host.kill_process()
    if cluster.try_cli("handover", "--host", other_host.name, new).returncode == 0:
        with open_disk(other_host, f"/{new}/{disk}") as destination:
            report_bug_if(destination.pread(4, 0) != b"old2", "the successor lacks a write")


@expect_bug("K672", is_deterministic=True)
@pytest.mark.parametrize("change", ["policy", "exchanged_names", "same_token"])
def test_restore_is_refused_after_a_change(cluster, change):
    host, disks = cluster.hosts[0], [cluster.create_disk(), cluster.create_disk()]
    saved = attach_disks(host, *disks)
    run_qemu_io(host, f"/{saved}/{disks[0]}", "write -P 1 0 4k")
    run_on_host(host, "detach", saved, *disks)
    if change == "policy":
        cluster.run_cli("disk", "set", disks[0], "--shared")
        run_qemu_io(host, disks[0], "write -P 2 0 4k")
    elif change == "exchanged_names":
        for names in ((disks[0], "temporary"), (disks[1], disks[0]), ("temporary", disks[1])):
            cluster.run_cli("disk", "rename", *names)
    else:
        attach_disks(host, "--token", saved, disks[0])
        run_qemu_io(host, f"/{saved}/{disks[0]}", "write -P 2 0 4k")
    run_on_host(host, "detach", saved)
    result = cluster.try_cli("attach", "--host", host.name, "--after", saved, *disks)
    report_bug_if(result.returncode == 0, "the disk does not match the saved state")
