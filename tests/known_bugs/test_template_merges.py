"""K1620: the merge of a deleted template waits for the host of its last clone."""

from attachments import attach_export
from clients import open_disk, run_qemu_io
from known_bug import expect_bug, is_true_within, report_bug_if


@expect_bug("K1620")
def test_deletion_of_a_template_does_not_fence_a_paused_host(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(settings=["idle_fence_timeout=10min", "stall_timeout=15s"])
    host = cluster.hosts[1]
    cluster.run_cli("disk", "create", "template", "--size", "8M")
    run_qemu_io(cluster.hosts[0], "template", "write -P 1 0 8M")
    cluster.run_cli("snapshot", "create", "template@base")
    cluster.run_cli("disk", "clone", "template@base", "clone")
    cluster.run_cli("snapshot", "delete", "template@base")
    with open_disk(host, attach_export(host, "clone")) as handle:
        handle.pwrite(b"data", 0)
        handle.flush()
        host.pause_process()
        cluster.run_cli("disk", "delete", "template")
        is_fenced = is_true_within(lambda: cluster.list_events("fencing"), timeout=20)
        host.resume_process()
        report_bug_if(is_fenced, f"{host.name} is fenced")
