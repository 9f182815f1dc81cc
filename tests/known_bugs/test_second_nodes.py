"""K226: a short second connection of a VM passes for its reconnect."""

from known_bug import expect_bug, report_bug_if
from test_second_starts import Vm


@expect_bug("K226", is_deterministic=False)
def test_writing_node_does_not_pass_for_the_reconnect_of_a_writer(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    host, disk = cluster.hosts[0], cluster.create_disk()
    server = {"type": "unix", "path": str(host.socket_path)}
    node = {"driver": "nbd", "server": server, "export": disk, "node-name": "second"}
    with Vm(host, disk) as vm:
        assert vm.run_request("write -f 0 4k")
        host.restart_process()
        vm.run_monitor_command("blockdev-add", node)
        assert vm.run_request("write 4k 4k", "second")
        vm.run_monitor_command("blockdev-del", {"node-name": "second"})
        result = cluster.try_cli("disk", "delete", disk)
        report_bug_if(result.returncode == 0, "the disk of a running VM was deleted")
