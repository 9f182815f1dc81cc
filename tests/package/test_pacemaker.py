"""The manual's Pacemaker section, on two machines that are sets of Linux namespaces."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import run_command, wait_until
from manual import find_manual_commands

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="Pacemaker needs root")

NAMESPACE_OPTIONS = ["--net", "--mount", "--uts", "--ipc", "--pid"]
CONFIG_PATH = "/etc/fencevol/cluster.toml"
# Every process of the machine ends with this script, and the script ends with its input.
BOOT_SCRIPT = """
    hostname "$0"
    mount -t overlay overlay -o "lowerdir=$1:/usr" /usr
    mount -t overlay overlay -o "lowerdir=$2:/etc" /etc
    for path in /run /dev/shm /var/lib/corosync /var/lib/pacemaker /var/log; do
        mount -t tmpfs tmpfs $path
    done
    install -d -o hacluster -g haclient /var/log/pacemaker
    (cd /var/lib/pacemaker && install -d -o hacluster -g haclient cib cores pengine)
    ip link set lo up
    read -r pid _ </proc/self/stat
    mount -t proc proc /proc
    echo $pid
    read -r _
"""
COROSYNC_CONFIG = """
totem {
    version: 2
    cluster_name: test
}
quorum {
    provider: corosync_votequorum
    two_node: 1
}
system {
    sched_rr: no
}
nodelist {
    node {
        name: hv1
        nodeid: 1
        ring0_addr: 198.51.100.1
    }
    node {
        name: hv2
        nodeid: 2
        ring0_addr: 198.51.100.2
    }
}
"""
# The role, the name and the machine's number.
NODES = [
    ("monitor", "monitor-hv1", 1),
    ("target", "target-hv1", 1),
    ("target", "target-hv2", 2),
    ("host", "host-hv1", 1),
    ("host", "host-hv2", 2),
]


class Machine:
    def __init__(self, stack, number, prefix, directory):
        self.number, self.name, self.directory = number, f"hv{number}", directory
        command = ["unshare", *NAMESPACE_OPTIONS, "--fork", "sh", "-ec", BOOT_SCRIPT, self.name]
        init = subprocess.Popen(
            [*command, prefix, directory / "etc"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.pid = int(stack.enter_context(init).stdout.readline())

    def run_script(self, script, *arguments, check=True):
        command = ["nsenter", "--target", self.pid, *NAMESPACE_OPTIONS]
        command += ["env", f"FENCEVOL_CONFIG={CONFIG_PATH}", "sh", "-ec", script, "sh"]
        return run_command(*command, *arguments, check=check)

    def start_daemon(self, *command):
        log_path = self.directory / f"{self.name}.log"
        script = 'log=$1; shift; "$@" >>"$log" 2>&1 & echo $!'
        return int(self.run_script(script, log_path, *command).stdout)

    def start_pacemaker(self):
        self.corosync_pid = self.start_daemon("corosync", "-f")
        self.pacemaker_pid = self.start_daemon("pacemakerd")

    def kill_pacemaker(self):
        child_pids = self.run_script(f"ps -o pid= --ppid {self.pacemaker_pid}").stdout.split()
        pids = [self.pacemaker_pid, *child_pids, self.corosync_pid]
        self.run_script('kill -KILL "$@"', *pids, check=False)
        script = "cat " + " ".join(f"/proc/{pid}/cmdline" for pid in pids)
        wait_until(lambda: not self.run_script(script, check=False).stdout, "Pacemaker has exited")

    def can_write(self):
        uri = f"nbd+unix:///{self.name}?socket=/run/nbd.sock"
        return self.run_script('qemu-io -c "write 0 4k" "$1"', uri, check=False).returncode == 0

    def is_off(self):
        result = self.run_script(f"fence_fencevol -o status -n host-{self.name}", check=False)
        return result.returncode == 2

    def is_resource_started(self):
        output = self.run_script("crm_resource --locate --resource service", check=False).stdout
        return f"running on: {self.name}" in output


def write_configuration(prefix, directory):
    for name in ["fencevol", "corosync"]:
        (directory / "etc" / name).mkdir(parents=True)
    (directory / "etc/corosync/corosync.conf").write_text(COROSYNC_CONFIG)
    key_path = directory / "etc/fencevol/cluster.key"
    text = run_command(prefix / "bin/fencevol", "key", "generate", key_path).stdout
    text += 'target.store_size = "64M"\ntarget.cache_size = "16M"\nhost.cache_size = "32M"\n'
    for port, (role, name, machine_number) in enumerate(NODES, 7400):
        text += (
            f'[[{role}s]]\nname = "{name}"\naddress = "192.0.2.{machine_number}:{port}"\n'
            f'data_directory = "{directory / name}"\n'
        )
        text += 'nbd_socket = "/run/nbd.sock"\n' if role == "host" else ""
    key_path.with_suffix(".toml").write_text(text)


@pytest.fixture
def machines(prefix):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        stack.callback(lambda: print(*(log.read_text()[-9000:] for log in directory.glob("*.log"))))
        write_configuration(prefix, directory)
        machines = [Machine(stack, number, prefix, directory) for number in (1, 2)]
        first, second = (["eth", "netns", machine.pid] for machine in machines)
        run_command("ip", "link", "add", *first, "type", "veth", "peer", *second)
        for machine in machines:
            for network in ["192.0.2", "198.51.100"]:
                machine.run_script(f"ip address add {network}.{machine.number}/24 dev eth")
            machine.run_script("ip link set eth up")
            machine.start_pacemaker()
            machine.start_daemon("tail", "-F", "/var/log/pacemaker/pacemaker.log")
        for role, name, machine_number in NODES:
            if role != "host":
                machines[machine_number - 1].run_script(f"fencevol format {name}")
            machines[machine_number - 1].start_daemon("fencevol", role, name)
        machines[0].run_script("fencevol wait; fencevol disk create hv1 hv2 --size 1M")
        yield machines


def test_one_node_survives_a_corosync_partition_and_unfences_the_other(machines):
    def is_cluster_online():
        return "Online: [ hv1 hv2 ]" in machines[0].run_script("crm_mon -1", check=False).stdout

    def change_blackhole_routes(verb):
        for machine, peer in [machines, machines[::-1]]:
            machine.run_script(f"ip route {verb} blackhole 198.51.100.{peer.number}")

    def has_fence_result(machine, peer, result):
        command = f"stonith_admin --history {peer.name} --verbose --output-as xml"
        history = machine.run_script(command).stdout
        return any('"reboot"' in line and f'"{result}"' in line for line in history.splitlines())

    wait_until(is_cluster_online, "both nodes are online")
    (create_command,) = find_manual_commands("^pcs stonith create").values()
    machines[0].run_script(create_command)
    machines[0].run_script("pcs resource create service ocf:pacemaker:Dummy clone")
    for machine in machines:
        wait_until(machine.is_resource_started, f"{machine.name} runs the resource")
        assert machine.can_write()

    change_blackhole_routes("add")
    (loser,) = wait_until(lambda: list(filter(Machine.is_off, machines)), "a node is fenced")
    (survivor,) = set(machines) - {loser}
    wait_until(lambda: has_fence_result(survivor, loser, "success"), "one fence has succeeded")
    wait_until(lambda: has_fence_result(loser, survivor, "failed"), "the other fence has failed")
    assert survivor.can_write() and not loser.can_write()

    loser.kill_pacemaker()
    change_blackhole_routes("delete")
    assert not loser.can_write()
    loser.start_pacemaker()
    wait_until(loser.can_write, "Pacemaker has unfenced the node")
    assert survivor.can_write()
