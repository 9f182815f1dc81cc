"""K31: through plain export names, two instances of one VM's state write one after the other."""

from known_bug import expect_bug, report_bug_if
from test_second_starts import INCOMING, Vm


@expect_bug("K31")
def test_destination_cannot_write_after_its_resumed_source_has_exited(unstarted_cluster):
    """The hosts receive the same requests as if the source had written before the migration."""
    cluster = unstarted_cluster
    cluster.start_cluster()
    disk, hosts = cluster.create_disk(), cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert source.migrate_to(destination, cluster.scratch_directory / "migration.sock")
        source.resume_after_migration()
        assert source.run_request("write -f -P 2 4k 4k")
        source.kill_process()
        is_written = destination.run_request("write -f -P 3 4k 4k")
    report_bug_if(is_written, "it replaced the other instance's data")
