"""Backups of a guest whose SQLite database commits transfers between accounts all the time."""

from attachments import attach_export
from backups import copy_through_pipe, run_manual_step
from guest import get_disk_options
from image import build_initramfs, find_program
from test_ext4 import MOUNT_COMMAND, check_file_system, disk  # noqa: F401

# flake8: noqa: F811

SQLITE = "sqlite3 -bail /mnt/bank.db"
SCHEMA = (
    "pragma journal_mode=wal;"
    "create table accounts(id integer primary key, balance integer, padding blob);"
    "insert into accounts select value, 0, randomblob(500) from generate_series(0, 999);"
    "create table transfers(id integer primary key, source integer, destination integer);"
)
# It prints the number of transfers after each commit. Checkpoints overwrite the database file.
TRANSACTION = (
    "pragma synchronous=full; begin;"
    "insert into transfers values(null, abs(random() % 1000), abs(random() % 1000));"
    "update accounts set balance = balance - 1, padding = randomblob(500)"
    " where id = (select source from transfers order by id desc limit 1);"
    "update accounts set balance = balance + 1"
    " where id = (select destination from transfers order by id desc limit 1);"
    "commit; select max(id) from transfers;"
)
# It prints "ok", the number of accounts that differ from the transfers, and that of the transfers.
AUDIT = (
    "pragma integrity_check;"
    "select count(*) from accounts left join (select id, sum(amount) as total from"
    " (select source as id, -1 as amount from transfers"
    " union all select destination, 1 from transfers) group by id) using(id)"
    " where balance != ifnull(total, 0);"
    "select count(*) from transfers;"
)


def wait_for_commits(guest):
    """Returns the number of transfers whose commit has returned, after 50 further ones."""
    count = int(guest.run_command("tail -n 1 /tmp/counts")) + 50
    guest.run_command(
        f"until [ $(tail -n 1 /tmp/counts) -ge {count} -o -s /tmp/errors ]; do sleep 0.2; done"
    )
    assert guest.run_command("cat /tmp/errors") == ""
    return count


def test_full_and_incremental_backups_restore_every_commit(cluster, guests, directory, disk):
    initramfs = build_initramfs(directory / "initramfs", [find_program("sqlite3")])
    host = cluster.hosts[0]
    guest = guests.boot_guest(initramfs, get_disk_options(host, attach_export(host, disk)))
    guest.run_command(f'{MOUNT_COMMAND} && {SQLITE} "{SCHEMA}" && echo 0 >/tmp/counts')
    guest.run_command(
        f'touch /tmp/errors; yes "{TRANSACTION}" |'
        f' {SQLITE} -cmd ".output /dev/null" -cmd "pragma wal_autocheckpoint=50"'
        ' -cmd ".output" >>/tmp/counts 2>/tmp/errors &'
    )
    full_count = wait_for_commits(guest)
    run_manual_step(cluster, disk, 0, directory)
    cluster.run_cli("disk", "import", "full", directory / "vm-1.raw")
    copy_through_pipe(cluster, f"{disk}@monday", "streamed")
    incremental_count = wait_for_commits(guest)
    run_manual_step(cluster, disk, 1, directory, keeps_snapshots=True)
    copy_through_pipe(cluster, f"{disk}@tuesday", "streamed", "--since", "monday")
    wait_for_commits(guest)
    guest.kill_process()

    cluster.run_cli("disk", "import", "incremental", directory / "vm-1.raw")
    counts = {}
    for name in ("full", "incremental", "streamed"):
        guest = guests.boot_guest(initramfs, get_disk_options(cluster.hosts[1], name))
        output = guest.run_command(f'{MOUNT_COMMAND} && {SQLITE} "{AUDIT}" && umount /mnt')
        integrity, wrong_account_count, transfer_count = output.split()
        assert (integrity, wrong_account_count) == ("ok", "0")
        counts[name] = int(transfer_count)
        guest.kill_process()
        check_file_system(cluster, name)
    assert full_count <= counts["full"] < incremental_count <= counts["incremental"]
    assert counts["streamed"] == counts["incremental"]
