"""K33: one damaged block of metadata costs intact data."""

import store_damage
from clients import QemuClient, run_qemu_io
from harness import GIB
from known_bug import expect_bug, report_bug_if
from test_force import replace_current_target

pytestmark = expect_bug("K33", is_deterministic=True)


def check_data_is_readable(host, disk, command):
    with QemuClient(host, disk, reconnect_delay=0) as client:
        report_bug_if(not client.run_request(command), f"`{command}` of intact data failed")


def test_repair_recovers_the_data_of_a_lost_map_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1, volume_size="4G", settings=["target.cache_size=0"])
    host, disk = cluster.hosts[0], cluster.create_disk(GIB)
    run_qemu_io(host, disk, "write -P 1 700M 64k")
    host.stop_process()
    store_damage.corrupt_blocks(cluster.targets, store_damage.match_map_block(700))
    host.start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("check", "--repair")
    check_data_is_readable(host, disk, "read -P 1 700M 64k")


def test_rollback_keeps_the_data_of_a_damaged_stamp_block(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster(host_count=1)
    host, disk = cluster.hosts[0], cluster.create_disk()
    run_qemu_io(host, disk, "write -P 1 0 4k")
    host.restart_process()
    cluster.wait_for_health("redundant")
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    run_qemu_io(host, disk, "write -P 2 4k 4k")
    store_damage.corrupt_blocks(cluster.targets[1:], store_damage.is_stamp_block)
    replace_current_target(cluster)
    cluster.targets[0].start_process()
    cluster.run_cli("wait", "--timeout", "100s")
    cluster.run_cli("check", "--repair")
    check_data_is_readable(host, disk, "read -P 1 0 4k")
