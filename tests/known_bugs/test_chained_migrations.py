"""K281: a destination takes the VM's previous source for its own."""

from known_bug import expect_bug, report_bug_if
from test_second_starts import INCOMING, Vm


@expect_bug("K281", is_deterministic=True)
def test_vm_migrates_again_while_its_previous_source_exists(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    hosts, disk, directory = cluster.hosts, cluster.create_disk(), cluster.scratch_directory
    with Vm(hosts[0], disk) as first, Vm(hosts[1], disk, *INCOMING) as second:
        assert first.run_request("write -f -P 1 4k 4k")
        assert first.migrate_to(second, directory / "1.sock")
        with Vm(hosts[0], disk, *INCOMING) as third:
            assert second.run_request("write -f -P 2 4k 4k")
            assert second.migrate_to(third, directory / "2.sock")
            report_bug_if(not third.run_request("write 4k 4k"), "the migrated VM is stale")
