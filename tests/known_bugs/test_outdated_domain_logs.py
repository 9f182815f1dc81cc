"""K1592: the libvirt hook takes the end of an earlier run in a rotated log for this run's."""

import shutil

from attachments import attach_disks, get_states
from harness import FENCEVOL, REPOSITORY
from known_bug import expect_bug, report_bug_if
from test_libvirt_handover import NAME, HookCaller


@expect_bug("K1592")
def test_release_ignores_the_rotated_log_if_the_current_one_is_deleted(unstarted_cluster, tmp_path):
    cluster, prefix = unstarted_cluster, tmp_path / "usr"
    cluster.start_cluster()
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
    shutil.copytree(REPOSITORY / "packaging/libvirt", prefix / "libexec/fencevol")
    (prefix / "bin").mkdir()
    (prefix / "bin/fencevol").symlink_to(FENCEVOL)
    log_path = tmp_path / f".cache/libvirt/qemu/log/{NAME}.log"
    log_path.parent.mkdir(parents=True)
    line = "2027-01-0{} 12:00:00.000+0000: shutting down, reason={}\n"
    log_path.with_suffix(".log.0").write_text(line.format(1, "migrated"))
    log_path.write_text(line.format(2, "destroyed"))
    caller = HookCaller(prefix, cluster.hosts[0], tmp_path)
    caller.run_hook("prepare")
    successor = attach_disks(cluster.hosts[1], "--from", caller.get_token(), NAME)
    log_path.unlink()
    caller.run_hook("release")
    states = get_states(cluster.hosts[1], successor)
    report_bug_if(states == {NAME: "owner"}, "the disk was handed over without a migration")
    assert states == {NAME: "stale"}
