"""K1120: a displaced client reconnects, and the host takes it for a new one."""

from clients import QemuClient, run_qemu_io
from known_bug import expect_bug, report_bug_if
from test_hidden_clients import start_forking_proxy


@expect_bug("K1120")
def test_displaced_client_of_an_unknown_proxy_does_not_write_again(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    (host, other_host), disk = cluster.hosts, cluster.create_disk()
    with start_forking_proxy(cluster, host) as proxy, QemuClient(proxy, disk, 10) as client:
        assert client.run_request("write -P 1 0 4k")
        host.kill_process()
        run_qemu_io(other_host, disk, "write -P 2 0 4k")
        host.start_process()
        report_bug_if(client.run_request("write -P 3 0 4k"), "it replaced its successor's write")
