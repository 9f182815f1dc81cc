"""K420: an idle QEMU does not notice that its host has restarted."""

from clients import QemuClient
from known_bug import expect_bug, report_bug_if


@expect_bug("K420")
def test_idle_client_without_a_reconnect_delay_survives_a_restart(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    with QemuClient(cluster.hosts[0], cluster.create_disk(), reconnect_delay=0) as client:
        assert client.run_request("write -f -P 1 0 4k")
        cluster.hosts[0].restart_process()
        is_served = client.run_request("read -P 1 0 4k")
        client.wait_for_reconnect()
        report_bug_if(not is_served, "the first request after the restart failed")
