"""Configures and starts OpenStack inside the namespaces of tests/openstack/run.

The controller has Keystone, Glance, Placement, Neutron without agents, Cinder and Nova. Each of two
compute nodes has its own host name, /run, libvirt daemon, nova-compute and fencevol host.
"""

import configparser
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from keystoneauth1 import identity, session

from harness import Argument, Cluster, run_command, wait_until

LOG_DIRECTORY = Path("/logs")
START_TIMEOUT = 600.0
PASSWORD = "password"
AUTH_URL = "http://127.0.0.1:5000/v3"
ENDPOINTS = {
    "image": "http://127.0.0.1:9292",
    "placement": "http://127.0.0.1:8778",
    "network": "http://127.0.0.1:9696",
    "volumev3": "http://127.0.0.1:8776/v3",
    "compute": "http://127.0.0.1:8774/v2.1",
}
LOGIN = {
    "auth_url": AUTH_URL,
    "username": "admin",
    "password": PASSWORD,
    "project_name": "admin",
    "user_domain_name": "Default",
    "project_domain_name": "Default",
}
CREDENTIALS = {"auth_type": "password", **LOGIN}
COMPUTE_NAMES = ["compute-0", "compute-1"]
COMPUTE_SCRIPT = """
hostname "$0"
for path in /run /etc/libvirt /var/lib/libvirt /var/cache/libvirt /var/lib/nova; do
    mount --bind "/srv/$0$path" "$path"
done
mount --bind "$1" /run/fencevol/nbd
mount --bind "/logs/$0" /var/log/libvirt
virtlogd &
libvirtd --listen &
until virsh list >/dev/null 2>&1; do sleep 0.2; done
shift
while :; do "$@" || :; done
"""
# The services find this before the package's command. A detach waits while the file `hold` exists.
COMMAND_WRAPPER = """#!/bin/sh
while [ "$1" = detach ] && [ -e /tmp/hold ]; do touch /tmp/held && sleep 0.05; done
exec /usr/bin/fencevol "$@"
"""


def write_config(path: str, database: str, **sections: dict[str, Any]) -> None:
    defaults: dict[str, dict[str, Any]] = {
        "DEFAULT": {"transport_url": "rabbit://guest:guest@127.0.0.1", "my_ip": "127.0.0.1"},
        "database": {"connection": get_database_url(database)},
        "keystone_authtoken": {**CREDENTIALS, "service_token_roles": "admin"},
        "service_user": {**CREDENTIALS, "send_service_user_token": True},
        "oslo_concurrency": {"lock_path": f"/var/lib/{database}/locks"},
    }
    parser = configparser.ConfigParser(interpolation=None)
    parser.read_dict(defaults)
    parser.read_dict(sections)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w") as file:
        parser.write(file)


def get_database_url(name: str) -> str:
    return f"mysql+pymysql://openstack:{PASSWORD}@127.0.0.1/{name}"


def run_setup(*command: Argument) -> None:
    run_command(*command, timeout=START_TIMEOUT)


def make_command(user: str, module: str, *arguments: str) -> list[str]:
    """The programs' own packages would only add their systemd units."""
    command = ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups", "python3", "-c"]
    name = module.replace(".cmd.", "-")
    script = f"import sys; sys.argv[0] = '{name}'; from {module} import main; sys.exit(main())"
    return [*command, script, *arguments]


class Services:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ports: dict[str, int] = {}
        self.commands: dict[str, tuple[str, ...]] = {}
        self.session = session.Session(auth=identity.Password(**LOGIN))

    def start_process(self, name: str, *command: str, port: int = 0) -> None:
        with (LOG_DIRECTORY / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/",
                start_new_session=True,
            )
        self.commands[name], self.ports[name] = command, port

        def is_listening() -> bool:
            self.check_processes()
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", port)) == 0

        if port:
            wait_until(is_listening, f"{name} listens", START_TIMEOUT)

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def restart_process(self, name: str) -> None:
        self.start_process(name, *self.commands[name], port=self.ports[name])

    def restart_compute_service(self, node_name: str) -> None:
        """Kills only nova-compute, which COMPUTE_SCRIPT starts again."""
        log_path = LOG_DIRECTORY / f"{node_name}.log"
        offset = len(log_path.read_bytes())
        options = [f"--parent={self.processes[node_name].pid}", "--uid=nova"]
        os.kill(int(run_command("pgrep", *options).stdout), signal.SIGKILL)
        wait_until(
            lambda: b"Libvirt host capabilities" in log_path.read_bytes()[offset:],
            "nova-compute has started",
            START_TIMEOUT,
        )

    @staticmethod
    def kill_libvirt_process(node_name: str, pid_path: str) -> None:
        """`pid_path` is relative to the node's /run."""
        os.kill(int(Path("/srv", node_name, "run", pid_path).read_text()), signal.SIGKILL)

    def start_libvirtd(self, node_name: str) -> None:
        self.run_on_node(node_name, "sh", "-c", "libvirtd --listen --daemon >/dev/null 2>&1")

    @staticmethod
    @contextlib.contextmanager
    def hold_detaches() -> Iterator[Callable[[], bool]]:
        """Delays Nova's `fencevol detach`. Yields a function that tells whether one waits."""
        Path("/tmp/held").unlink(missing_ok=True)
        Path("/tmp/hold").touch()
        try:
            yield Path("/tmp/held").exists
        finally:
            Path("/tmp/hold").unlink()

    def check_processes(self) -> None:
        for name, process in list(self.processes.items()):
            assert process.poll() is None, f"{name} has exited; see {name}.log"

    def run_on_node(self, node_name: str, *command: Argument) -> str:
        options = [f"--target={self.processes[node_name].pid}", "--mount", "--uts", "--root"]
        return run_command("nsenter", *options, "--wd", *command).stdout

    def start_all(self) -> None:
        self.start_fencevol()
        with ThreadPoolExecutor(8) as pool:
            broker = pool.submit(
                self.start_process, "rabbitmq", "/usr/lib/rabbitmq/bin/rabbitmq-server", port=5672
            )
            self.start_database()
            self.start_keystone()
            broker.result()
            starts = [self.start_glance, self.start_neutron, self.start_cinder, self.start_nova]
            for future in [pool.submit(start) for start in starts]:
                future.result()

    def start_fencevol(self) -> None:
        self.cluster.start_cluster(host_count=2, store_size="4G")
        Path("/usr/sbin/fencevol").write_text(COMMAND_WRAPPER)
        Path("/usr/sbin/fencevol").chmod(0o755)
        shutil.copy(self.cluster.config_path, "/etc/fencevol")
        key_path = self.cluster.directory / "cluster.key"
        run_setup("install", "--mode=640", "--group=fencevol", key_path, "/etc/fencevol")
        for host in self.cluster.hosts:
            self.share_socket(host.socket_path)
        run_setup("usermod", "--append", "--groups=fencevol", "cinder")
        run_setup("usermod", "--append", "--groups=libvirt", "nova")
        for user in ("nova", "libvirt-qemu"):
            run_setup("usermod", "--append", "--groups=fencevol-clients", user)

    @staticmethod
    def share_socket(path: Path) -> None:
        """Gives the socket of a local cluster's host the permissions of the package's unit."""
        run_setup("chgrp", "fencevol-clients", path.parent, path)
        path.parent.chmod(0o2750)
        path.chmod(0o660)

    def start_database(self) -> None:
        run_setup("install", "--directory", "--owner=mysql", "/run/mysqld")
        self.start_process("mariadb", "mariadbd", "--user=mysql", "--innodb-use-native-aio=0")
        wait_until(
            lambda: run_command("mariadb", "-e", "SELECT 1", check=False).returncode == 0,
            "MariaDB answers",
        )
        names = "keystone glance placement neutron cinder nova nova_api nova_cell0".split()
        statements = [f"CREATE DATABASE {name} CHARACTER SET utf8" for name in names]
        statements.append(f"GRANT ALL ON *.* TO openstack IDENTIFIED BY '{PASSWORD}'")
        run_setup("mariadb", "-e", ";".join(statements))

    def start_keystone(self) -> None:
        write_config(
            "/etc/keystone/keystone.conf", "keystone",
            identity={"password_hash_rounds": 4}, token={"expiration": 86400},
        )
        run_setup("keystone-manage", "db_sync")
        run_setup("keystone-manage", "fernet_setup", "--keystone-user=0", "--keystone-group=0")
        urls = [f"--bootstrap-{interface}-url={AUTH_URL}" for interface in ("public", "internal")]
        run_setup("keystone-manage", "bootstrap", f"--bootstrap-password={PASSWORD}", *urls)
        self.start_process(
            "keystone", "keystone-wsgi-public", "--host=127.0.0.1", "--port=5000", port=5000
        )
        for service_type, url in ENDPOINTS.items():
            service = {"type": service_type, "name": service_type}
            response = self.session.post(f"{AUTH_URL}/services", json={"service": service})
            endpoint = {"service_id": response.json()["service"]["id"], "url": url}
            if service_type == "volumev3":
                endpoint["url"] += "/$(project_id)s"
            for interface in ("public", "internal"):
                body = {"endpoint": {**endpoint, "interface": interface}}
                self.session.post(f"{AUTH_URL}/endpoints", json=body)
        self.session.invalidate()

    def start_glance(self) -> None:
        write_config(
            "/etc/glance/glance-api.conf", "glance",
            DEFAULT={"workers": 1, "bind_host": "127.0.0.1", "enabled_backends": "file:file"},
            glance_store={"default_backend": "file"},
            file={"filesystem_store_datadir": "/var/lib/glance/images"},
            paste_deploy={"flavor": "keystone"},
        )
        run_setup("glance-manage", "db_sync")
        command = make_command("root", "glance.cmd.api")
        self.start_process("glance", *command, port=9292)

    def start_neutron(self) -> None:
        """Nova needs Neutron's API also for instances without a network."""
        options = {"core_plugin": "ml2", "api_workers": 1, "rpc_workers": 0}
        write_config(
            "/etc/neutron/neutron.conf", "neutron",
            DEFAULT={**options, "bind_host": "127.0.0.1"}, nova=CREDENTIALS,
        )
        config_option = "--config-file=/etc/neutron/neutron.conf"
        run_setup("neutron-db-manage", config_option, "upgrade", "heads")
        self.start_process("neutron", "neutron-server", config_option, port=9696)
        self.session.get(f"{ENDPOINTS['network']}/v2.0/networks")

    def start_cinder(self) -> None:
        """The second back end is the same cluster, as the destination of a volume's migration."""
        backend = {
            "volume_driver": "fencevol_openstack.cinder.FencevolDriver",
            "image_volume_cache_enabled": True,
            "max_over_subscription_ratio": 10000,
        }
        options = {
            "auth_strategy": "keystone",
            "enabled_backends": "fencevol,second",
            "osapi_volume_listen": "127.0.0.1",
            "osapi_volume_workers": 1,
            "cinder_internal_tenant_project_id": self.session.get_project_id(),
            "cinder_internal_tenant_user_id": self.session.get_user_id(),
            "glance_api_servers": ENDPOINTS["image"],
            "quota_driver": "cinder.quota.DbQuotaDriver",
            "quota_gigabytes": -1,
            "quota_snapshots": -1,
            "quota_volumes": -1,
            "rpc_response_timeout": 15,  # For an outage of cinder-volume.
        }
        write_config(
            "/etc/cinder/cinder.conf", "cinder",
            DEFAULT=options, nova=CREDENTIALS, fencevol=backend,
            second={**backend, "volume_backend_name": "second"},
        )
        run_setup("cinder-manage", "db", "sync")
        config_option = "--config-file=/etc/cinder/cinder.conf"
        for name, port in [("scheduler", 0), ("volume", 0), ("api", 8776)]:
            command = make_command("cinder", f"cinder.cmd.{name}", config_option)
            self.start_process(f"cinder-{name}", *command, port=port)

    def start_nova(self) -> None:
        write_config(
            "/etc/placement/placement.conf", "placement",
            placement_database={"connection": get_database_url("placement")},
        )
        run_setup("placement-manage", "db", "sync")
        self.start_process(
            "placement", "placement-api", "--host=127.0.0.1", "--port=8778", port=8778
        )
        options = {
            "state_path": "/var/lib/nova",
            "osapi_compute_listen": "127.0.0.1",
            "osapi_compute_workers": 1,
            "enabled_apis": "osapi_compute",  # No metadata service.
            "compute_driver": "fencevol.FencevolDriver",
            "allow_resize_to_same_host": True,
            "block_device_allocate_retries_interval": 1,
            "block_device_allocate_retries": 300,
        }
        write_config(
            "/etc/nova/nova.conf", "nova",
            DEFAULT=options, api_database={"connection": get_database_url("nova_api")},
            placement=CREDENTIALS, neutron=CREDENTIALS, cinder=CREDENTIALS, keystone=CREDENTIALS,
            conductor={"workers": 1}, scheduler={"workers": 1}, vnc={"enabled": False},
            libvirt={"virt_type": "qemu", "cpu_mode": "none"},
        )
        cell0_option = f"--database_connection={get_database_url('nova_cell0')}"
        run_setup("nova-manage", "api_db", "sync")
        run_setup("nova-manage", "cell_v2", "map_cell0", cell0_option)
        run_setup("nova-manage", "cell_v2", "create_cell")
        run_setup("nova-manage", "db", "sync")
        config_option = "--config-file=/etc/nova/nova.conf"
        for name, port in [("conductor", 0), ("scheduler", 0), ("api_os_compute", 8774)]:
            command = make_command("nova", f"nova.cmd.{name}", config_option)
            self.start_process(f"nova-{name}", *command, port=port)
        for name, host in zip(COMPUTE_NAMES, self.cluster.hosts):
            self.prepare_compute_node(name)
            self.start_process(
                name, "unshare", "--mount", "--uts", "sh", "-ec", COMPUTE_SCRIPT, name,
                str(host.directory), *make_command("nova", "nova.cmd.compute", config_option),
            )

        def has_providers() -> bool:
            self.check_processes()
            response = self.session.get(f"{ENDPOINTS['placement']}/resource_providers")
            return len(response.json()["resource_providers"]) == len(COMPUTE_NAMES)

        wait_until(has_providers, "both compute nodes have registered", START_TIMEOUT)
        run_setup("nova-manage", "cell_v2", "discover_hosts")

    @staticmethod
    def prepare_compute_node(name: str) -> None:
        root = Path("/srv", name)
        os.makedirs(root / "run/fencevol/nbd")
        os.makedirs(LOG_DIRECTORY / name)
        for path in ["etc/libvirt", "var/lib/libvirt", "var/cache/libvirt", "var/lib/nova"]:
            os.makedirs((root / path).parent, exist_ok=True)
            run_setup("cp", "--archive", f"/{path}", root / path)
        run_setup("install", "--directory", "--owner=nova", root / "var/lib/nova/instances")
        (root / "etc/libvirt/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nlisten_addr = "{socket.gethostbyname(name)}"\n'
            'listen_tls = 0\nlisten_tcp = 1\nauth_tcp = "none"\nauth_unix_ro = "none"\n'
            'auth_unix_rw = "none"\nunix_sock_group = "libvirt"\nunix_sock_rw_perms = "0770"\n'
        )
        (root / "etc/libvirt/qemu.conf").write_text(
            'security_driver = "none"\ncgroup_controllers = []\nnamespaces = []\n'
            "max_core = 0\n"
        )
