"""A libvirt daemon that stands for one hypervisor: its own host name, /run and /etc/libvirt."""

import contextlib
import itertools
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

from harness import Argument, Cluster, Node, run_command, run_failing_command, wait_until

# A shell is pid 1 of the namespace: it reaps the QEMU processes and hooks, which end with it. As
# root, the daemon would need the users and control groups of a system installation.
NAMESPACE_COMMAND = (
    "unshare --map-user=65534 --map-group=65534 --keep-caps "
    "--mount --uts --pid --fork --kill-child --mount-proc"
).split()
HOST_NUMBERS = itertools.cycle(range(1, 255))
DAEMON_SCRIPT = """
import ctypes, os, socket, sys
name, config_directory, run_directory = sys.argv[1:]
socket.sethostname(name)
MS_BIND = 4096
for source, target in [(config_directory, "/etc/libvirt"), (run_directory, "/run")]:
    assert ctypes.CDLL(None).mount(source.encode(), target.encode(), None, MS_BIND, None) == 0
os.execvp("sh", ["sh", "-c", "setpriv --ambient-caps=-all --inh-caps=-all libvirtd; exit"])
"""


class LibvirtDaemon:
    def __init__(self, directory: Path, host: Node) -> None:
        self.directory = directory
        self.host = host
        self.socket_path = directory / ".cache/libvirt/libvirt-sock"
        self.uri = f"qemu+unix:///session?socket={self.socket_path}"

    def run_virsh(self, *arguments: Argument) -> str:
        return run_command("virsh", "--connect", self.uri, *arguments).stdout

    def run_failing_virsh(self, *arguments: Argument) -> str:
        return run_failing_command("virsh", "--connect", self.uri, *arguments)

    def make_migration_arguments(self, domain_name: str) -> list[str]:
        """Returns the virsh command that migrates a domain to this daemon."""
        stream_uri = f"unix://{self.directory}/migration.sock"
        return ["migrate", "--live", domain_name, self.uri, stream_uri]

    def wait_for_stored_token(self, domain_name: str) -> None:
        def is_stored() -> bool:
            xml = self.run_virsh("dumpxml", domain_name)
            return "urn:fencevol:libvirt" in xml and " operation=" not in xml

        wait_until(is_stored, f"the hook has stored the token of {domain_name}")


def install_hook_launcher(prefix: Path, destination: Path, hook_prefix: Path) -> None:
    """Copies the launcher of `prefix` as the guide does after an installation from source."""
    text = (prefix / "libexec/fencevol/hook-launcher").read_text()
    destination.parent.mkdir(parents=True, exist_ok=True)
    destination.write_text(text.replace("\nprefix=/usr\n", f"\nprefix={hook_prefix}\n"))
    destination.chmod(0o755)


@contextlib.contextmanager
def run_libvirt_daemon(cluster: Cluster, host: Node, prefix: Path) -> Iterator[LibvirtDaemon]:
    """The daemon runs the package's hook, and finds `host` at the package's default socket path."""
    daemon = LibvirtDaemon(cluster.scratch_directory / host.name, host)
    directory = daemon.directory
    install_hook_launcher(prefix, directory / "etc/hooks/qemu.d/fencevol", hook_prefix=prefix)
    (directory / "run/fencevol/nbd").mkdir(parents=True)
    (directory / "run/fencevol/nbd/nbd.sock").symlink_to(host.socket_path)
    config_directory = directory / ".config/libvirt"
    config_directory.mkdir(parents=True)
    (config_directory / "qemu.conf").write_text('stdio_handler = "file"\n')
    (config_directory / "libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
    command: list[str | Path] = ["setpriv", "--pdeathsig=KILL", *NAMESPACE_COMMAND]
    # libvirt resolves its host name, which an address makes immediate.
    host_name = f"127.0.1.{next(HOST_NUMBERS)}"
    command += ["python3", "-c", DAEMON_SCRIPT, host_name, directory / "etc", directory / "run"]
    environment = {"HOME": str(directory), "PATH": "/usr/sbin:/usr/bin"}
    with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL) as process:

        def is_listening() -> bool:
            assert process.poll() is None, f"libvirtd exited with status {process.returncode}"
            return run_command("virsh", "-c", daemon.uri, "list", check=False).returncode == 0

        try:
            wait_until(is_listening, "libvirtd listens")
            yield daemon
        finally:
            process.kill()
