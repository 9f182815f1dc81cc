"""K431: the monitors fence an epoch that its host has never started."""

import contextlib
import subprocess

from harness import FENCEVOL, wait_until
from known_bug import expect_bug, report_bug_if
from network import Network

MONITOR_NAMES = ["monitor-0", "monitor-1", "monitor-2"]


@expect_bug("K431")
def test_clean_stop_of_an_isolated_joiner_causes_no_fence(unstarted_cluster):
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        network = Network([("host-1", name) for name in MONITOR_NAMES], cluster.config_path)
        stack.callback(network.stop_proxies)
        # A host keeps an unanswered connection for most of lease_timeout.
        timeouts = ["lease_timeout=10s", "idle_fence_timeout=60s"]
        # The monitors admit no host that has missed their answers for two heartbeat intervals.
        timeouts += ["heartbeat_interval=2s", "target_timeout=6s"]
        cluster.start_cluster(settings=[*timeouts, *network.settings])
        host = cluster.hosts[1]
        cluster.run_cli("host", "fence", host.name, "--hold")
        wait_until(lambda: "of this host is fenced" in host.read_log(), "the host asks to join")
        network.cut_links(MONITOR_NAMES, [host.name])
        command = [FENCEVOL, "--config", cluster.config_path, "host", "unfence", host.name]
        with subprocess.Popen(command) as process:
            cluster.wait_for_state(host, "active")
            process.kill()  # It would wait until the host has heard the monitors.
        epoch = cluster.get_node_status(host)["epoch"]

        network.cut_links([host.name], MONITOR_NAMES)
        host.stop_process()
        assert host.read_log().endswith("stopped\n")
        network.reset_connections(host.name)
        network.heal_links()
        host.start_process()
        wait_until(lambda: cluster.get_node_status(host)["epoch"] > epoch, "that epoch has ended")
        details = [event["detail"] for event in cluster.list_events("fencing")]
    report_bug_if(f"epoch {epoch}: a new process has started" in details, f"fenced: {details}")
