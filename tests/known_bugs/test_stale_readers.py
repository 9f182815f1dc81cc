"""K419: through plain names, a stale VM migrates if its read-only disk has another client."""

from clients import run_qemu_io
from known_bug import expect_bug, report_bug_if
from test_second_starts import INCOMING, Vm


@expect_bug("K419")
def test_stale_reader_cannot_migrate(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_cluster()
    hosts, disk = cluster.hosts, cluster.create_disk()
    root_disk = cluster.create_disk(is_shared=True)

    def start_reader(host, *options):
        node = f"driver=nbd,node-name=base,read-only=on,export={disk}"
        server = f"server.type=unix,server.path={host.socket_path}"
        return Vm(host, root_disk, "-blockdev", f"{node},{server}", *options)

    with start_reader(hosts[0]) as source:
        assert source.run_request("read -P 0 4k 4k", "base")
        run_qemu_io(hosts[1], disk, "write -P 9 4k 4k")
        with start_reader(hosts[0]), start_reader(hosts[1], *INCOMING) as destination:
            is_migrated = source.migrate_to(destination, cluster.scratch_directory / "socket")
            is_served = is_migrated and destination.run_request("read 4k 4k", "base")
            report_bug_if(is_served, "the stale VM reads the changed disk")
