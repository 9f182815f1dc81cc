"""K1590: release 0.3.0 does not record which VM has opened an attachment."""

from attachments import attach_disks
from known_bug import expect_bug, report_bug_if
from test_client_state import attach_disk
from test_second_starts import Vm


@expect_bug("K1590")
def test_idle_vm_keeps_its_attachment_after_the_upgrade_of_its_host(unstarted_cluster):
    """That release leaves the token file as it was before the VM's open."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, disk = cluster.hosts[0], cluster.create_disk()
    attach_disks(host, "--alias", "vm", disk)
    token_path = cluster.get_runtime_directory(host) / "tokens"
    content_without_vm = token_path.read_bytes()
    with Vm(host, f"/vm/{disk}") as vm, Vm(host, cluster.create_disk()) as second_vm:
        assert vm.run_request("write -f -P 1 0 4k")
        host.stop_process()
        token_path.write_bytes(content_without_vm)
        host.start_process()
        try:
            attach_disk(second_vm, host, f"/vm/{disk}", "second")
            is_admitted = True
        except AssertionError as error:
            assert "Denied by server" in str(error)
            is_admitted = False
        report_bug_if(is_admitted, "a second VM has opened the running VM's attachment")
        assert vm.run_request("read -P 1 0 4k")
