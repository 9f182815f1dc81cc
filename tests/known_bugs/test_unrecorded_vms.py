"""K1590: release 0.3.0 does not record which VM has opened an attachment."""

from attachments import attach_export
from known_bug import expect_bug, report_bug_if
from test_client_state import attach_disk
from test_idle_vms import prepare_upgrade
from test_second_starts import Vm


@expect_bug("K1590")
def test_idle_vm_keeps_a_hot_plugged_attachment_after_the_upgrade_of_its_host(unstarted_cluster):
    """No command line names the attachment."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    upgrade_host = prepare_upgrade(cluster, host)
    with Vm(host, cluster.create_disk()) as vm, Vm(host, cluster.create_disk()) as second_vm:
        attach_disk(vm, host, export, "second")
        upgrade_host()
        try:
            attach_disk(second_vm, host, export, "second")
            is_admitted = True
        except AssertionError as error:
            assert "Denied by server" in str(error)
            is_admitted = False
        report_bug_if(is_admitted, "a second VM has opened the running VM's attachment")


@expect_bug("K1741")
def test_vm_keeps_an_attachment_that_another_has_unplugged_before_the_upgrade(unstarted_cluster):
    """Only the former VM's command line names the attachment."""
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk())
    upgrade_host = prepare_upgrade(cluster, host)
    with Vm(host, export) as former_vm, Vm(host, cluster.create_disk()) as vm:
        former_vm.run_monitor_command("blockdev-del", {"node-name": "root"})
        server = {"type": "unix", "path": str(host.socket_path)}
        node = {"driver": "nbd", "node-name": "second", "server": server, "export": export}
        vm.run_monitor_command("blockdev-add", node | {"reconnect-delay": 5})
        assert vm.run_request("write -f -P 1 0 4k", "second")
        upgrade_host()
        report_bug_if(not vm.run_request("read -P 1 0 4k", "second"), "the VM's read has failed")
