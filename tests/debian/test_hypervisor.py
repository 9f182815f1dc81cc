"""The installation, upgrade and removal of the package on a hypervisor with running VMs."""

import itertools
import re

from harness import REPOSITORY, wait_until

HOOK_PATH = "/etc/libvirt/hooks/qemu.d/fencevol"
DISKLESS_DOMAIN = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os>
<devices><controller type='usb' model='none'/><memballoon model='none'/></devices></domain>"""
# The timeouts are long because of the emulation.
CLUSTER_SETTINGS = """key_file = "/etc/fencevol/cluster.key"
volume_size = "8G"
heartbeat_interval = "1s"
lease_timeout = "20s"
target_timeout = "20s"
fence_timeout = "30s"
target.store_size = "128M"
target.cache_size = "16M"
host.cache_size = "32M"
"""
NODES = [("monitor", ""), ("target", ""), ("target", "-b"), ("host", "")]


def start_cluster(machine, share_directory):
    """Follows the installation guide, with a second target as docs/guide/pairs.md adds one."""
    text = CLUSTER_SETTINGS
    for port, (role, suffix) in enumerate(NODES, 7400):
        text += f'[[{role}s]]\nname = "{role}-guest{suffix}"\naddress = "127.0.0.1:{port}"\n'
        text += f'data_directory = "/var/lib/fencevol/{role}{suffix}"\n'
        text += f'runtime_directory = "/run/fencevol/{role}{suffix}"\n'
    (share_directory / "settings").write_text(text + 'nbd_socket = "/run/fencevol/nbd/nbd.sock"\n')
    for command in [
        "cd /etc/fencevol; fencevol key generate cluster.key | cat - /mnt/settings >cluster.toml",
        "chown root:fencevol /etc/fencevol/*; chmod 640 /etc/fencevol/*",
        "sed 's/=target-%l/&-b/' /lib/systemd/system/fencevol-target.service"
        " >/etc/systemd/system/fencevol-target-b.service",
        "for node in monitor-guest target-guest{,-b};"
        " do runuser -u fencevol -- fencevol format $node; done",
        "systemctl enable --now fencevol-{monitor,target,target-b,host}",
        "usermod --append --groups fencevol-clients libvirt-qemu",
        "fencevol wait --timeout 2min",
    ]:
        machine.run_command(command)


def start_diskless_domain(machine, share_directory, name):
    (share_directory / f"{name}.xml").write_text(DISKLESS_DOMAIN.format(name=name))
    machine.run_command(f"virsh create --paused /mnt/{name}.xml")


def restart_libvirt_and_list_domains(machine):
    machine.run_command("systemctl restart libvirtd")
    # libvirtd reconnects to its domains in the background, and a monitor command waits for that.
    machine.try_command(
        "for name in $(virsh list --name); do virsh qemu-monitor-command $name --hmp help; done"
    )
    return set(machine.run_command("virsh list --name").split())


def define_example_domain(machine, share_directory):
    xml = (REPOSITORY / "packaging/examples/domain.xml").read_text()
    xml = xml.replace("type='kvm'", "type='qemu'").replace("unit='GiB'>2<", "unit='MiB'>64<")
    (share_directory / "vm-1.xml").write_text(xml)
    machine.run_command("fencevol disk create vm-1 --size 64M; virsh define /mnt/vm-1.xml")


def test_no_change_of_the_package_stops_a_domain_without_a_fencevol_disk(machine, tmp_path):
    """K930."""
    names = set()
    for command in [
        "virsh list; grep -x 'libvirtd (enforce)' /sys/kernel/security/apparmor/profiles",
        "dpkg -i /mnt/fencevol.deb",
        # An upgrade from release 0.3.0, which installed a link.
        f"ln -sf /usr/libexec/fencevol/libvirt-hook {HOOK_PATH}; dpkg -i /mnt/fencevol.deb",
        "echo 'def (' >/usr/libexec/fencevol/libvirt-hook",
        f"dpkg -r fencevol; dpkg -i /mnt/fencevol.deb; test -x {HOOK_PATH}",
        f"dpkg -r fencevol; test ! -e {HOOK_PATH}",
    ]:
        machine.run_command(command)
        assert restart_libvirt_and_list_domains(machine) == names, command
        name = f"vm-{len(names)}"
        start_diskless_domain(machine, tmp_path / "share", name)
        names.add(name)


def test_example_domain_runs_under_apparmor(machine, tmp_path):
    machine.run_command("dpkg -i /mnt/fencevol.deb")
    start_cluster(machine, tmp_path / "share")
    assert restart_libvirt_and_list_domains(machine) == set()
    define_example_domain(machine, tmp_path / "share")
    wait_for_token = "until virsh dumpxml vm-1 | grep token=; do sleep 1; done"
    machine.run_command(f"virsh start --paused vm-1; {wait_for_token}; pgrep -f '[r]esume-guests'")
    machine.run_command(f"virsh managedsave vm-1; virsh start --paused vm-1; {wait_for_token}")
    machine.run_command("dpkg -i /mnt/fencevol.deb")
    assert restart_libvirt_and_list_domains(machine) == {"vm-1"}
    list_attachments = "fencevol attachments --socket /run/fencevol/nbd/nbd.sock"
    assert "vm-1" in machine.run_command(list_attachments)
    machine.run_command("virsh destroy vm-1")
    assert "vm-1" not in machine.run_command(list_attachments)
    assert "fencevol" not in machine.try_command("dmesg | grep DENIED")[1]

    read_filter = "cat /proc/$(systemctl show --value -p MainPID fencevol-host)/coredump_filter"
    assert int(machine.run_command(read_filter), 16) == 1 << 4  # Only ELF headers.
    machine.run_command("dpkg -r fencevol")
    assert machine.try_command("pgrep -x fencevol") == (1, "")


def test_attachment_resumes_after_a_crash_of_the_hosts_unit(machine, tmp_path):
    """The crash log's version is in System V shared memory, which a unit's settings can remove."""
    machine.run_command("dpkg -i /mnt/fencevol.deb")
    start_cluster(machine, tmp_path / "share")
    socket_path = "/run/fencevol/nbd/nbd.sock"
    machine.run_command("fencevol disk create vm-1 --size 64M")
    token = machine.run_command(f"fencevol attach --socket {socket_path} vm-1").strip()
    qemu_io = f"qemu-io -f raw 'nbd+unix:////{token}/vm-1?socket={socket_path}'"
    machine.run_command(f"{qemu_io} -c 'write -P 1 0 4k'")
    get_pid = "systemctl show --value -p MainPID fencevol-host"
    old_pid = machine.run_command(get_pid)
    machine.run_command(f"kill -KILL {old_pid}")
    wait_until(lambda: machine.run_command(get_pid) not in ("0", old_pid), "the host restarts")
    machine.run_command("systemctl start fencevol-host")
    machine.run_command(f"{qemu_io} -c 'read -P 1 0 4k' -c 'write 0 4k'")


def add_stop_command(machine, unit, command):
    directory = f"/etc/systemd/system/{unit}.service.d"
    machine.run_command(
        f"mkdir -p {directory}; printf '[Service]\\nExecStop=+%s\\n' \"{command}\""
        f" >{directory}/stop.conf; systemctl daemon-reload"
    )


def test_crashed_node_restarts_while_another_service_stops(machine, tmp_path):
    """K1160."""
    machine.run_command("dpkg -i /mnt/fencevol.deb")
    start_cluster(machine, tmp_path / "share")
    for stopping_unit, crashed_unit in [
        ("libvirt-guests", "fencevol-host"),
        ("fencevol-host", "fencevol-target"),
        ("fencevol-target-b", "fencevol-monitor"),
    ]:
        add_stop_command(machine, stopping_unit, "/bin/sleep infinity")
        machine.run_command(f"systemctl stop --no-block {stopping_unit}")
        get_pid = f"systemctl show --value -p MainPID {crashed_unit}"
        old_pid = machine.run_command(get_pid)
        machine.run_command(f"kill -KILL {old_pid}")
        wait_until(
            lambda: machine.run_command(get_pid) not in ("0", old_pid), f"{crashed_unit} restarts"
        )


def test_shutdown_stops_guests_hosts_targets_and_monitors_in_turn(machine, tmp_path):
    machine.run_command("dpkg -i /mnt/fencevol.deb")
    start_cluster(machine, tmp_path / "share")
    units = ["libvirt-guests", "fencevol-host", "fencevol-target-b", "fencevol-monitor"]
    for unit in units:
        add_stop_command(machine, unit, "/bin/sleep 2")
    machine.run_command("systemd-run --on-active=1 systemctl poweroff")
    wait_until(lambda: "Power down" in machine.read_log(), "the machine is off", timeout=300)
    pattern = r"Stopp(?:ing|ed) .*(libvirt Guests|fencevol (?:host|target|monitor))\."
    descriptions = re.findall(pattern, machine.read_log())
    expected_order = ["libvirt Guests", "fencevol host", "fencevol target", "fencevol monitor"]
    assert [description for description, _ in itertools.groupby(descriptions)] == expected_order


def test_shutdown_detaches_a_domain_that_libvirt_has_not_released(machine, tmp_path):
    """K1163."""
    machine.run_command("dpkg -i /mnt/fencevol.deb; systemctl stop libvirt-guests")
    start_cluster(machine, tmp_path / "share")
    restart_libvirt_and_list_domains(machine)
    define_example_domain(machine, tmp_path / "share")
    machine.run_command("virsh start --paused vm-1")
    machine.run_command("systemctl stop 'libvirtd*' && kill $(cat /run/libvirt/qemu/vm-1.pid)")
    listing = "fencevol attachments --socket /run/fencevol/nbd/nbd.sock --json"
    assert "vm-1" in machine.run_command(listing)
    add_stop_command(machine, "fencevol-host", f"/bin/sh -c '{listing} >/mnt/listing'")
    machine.run_command("systemd-run --on-active=1 systemctl poweroff")
    wait_until(lambda: "Power down" in machine.read_log(), "the machine is off", timeout=300)
    assert (tmp_path / "share/listing").read_text().strip() == "[]"
