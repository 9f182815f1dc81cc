"""K425: after a restart, a host cannot tell that a VM has detached its disk."""

from known_bug import expect_bug, report_bug_if
from test_client_state import attach_disk, write_and_detach_after_a_restart, write_by_force
from test_second_starts import Vm


@expect_bug("K425")
def test_disk_returns_to_a_vm_without_a_release(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with Vm(host, disk) as vm:
        write_and_detach_after_a_restart(vm, host, disk)
        write_by_force(other_host, disk)
        try:
            attach_disk(vm, host, disk)
        except AssertionError as error:
            report_bug_if("Denied by server" in str(error), "the VM is refused the disk")
            raise
