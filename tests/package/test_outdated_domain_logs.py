"""K1592: the libvirt hook ignores the end of an earlier run in a rotated log."""

from attachments import attach_disks, get_states
from test_libvirt_handover import NAME, HookCaller


def test_release_ignores_the_rotated_log_if_the_current_one_is_deleted(cluster, prefix, tmp_path):
    cluster.run_cli("disk", "create", NAME, "--size", "1M")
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
    assert states == {NAME: "stale"}
