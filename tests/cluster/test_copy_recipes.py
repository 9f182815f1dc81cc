"""The manual's commands that copy data report success only if the copy is complete and durable."""

import contextlib
import json
import random
import re
import select
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import COMMAND_READ, COMMAND_WRITE, OPTION_MAGIC, run_qemu_io
from harness import BIN_DIRECTORY, KIB, MIB, run_command
from manual import find_manual_commands, replace_socket_path

COMMAND_FLUSH = 3
FLAG_FUA = 1

RECIPES = find_manual_commands(r"^(?!fencevol lock ).*\b(qemu-img|qemu-io|nbdcopy|dd) ")
LOCK_RECIPES = find_manual_commands("^fencevol lock .*qemu-io ")
IMPORT_RECIPES = [name for name, recipe in RECIPES.items() if re.search("convert.* -n ", recipe)]
EXPORT_RECIPES = [recipe for recipe in RECIPES.values() if "copy.qcow2" in recipe]
BACKUP_RECIPES = [recipe for recipe in RECIPES.values() if "vm-1@monday" in recipe]


class NbdRequestLog:
    """Detects the request that completes a copy of `copy_size` bytes, or makes it durable."""

    def __init__(self, copy_size=None):
        self.transferred_size = 0
        self._copy_size = copy_size
        self._input = bytearray()
        self._offset = 4  # The client flags precede the first option.

    def is_final_request(self, data, is_from_client):
        self._input += data if is_from_client else b""
        # No option header is the last 28 bytes of a session that transfers data.
        while len(self._input) >= self._offset + 28:
            magic, _, option_length = struct.unpack_from(">QII", self._input, self._offset)
            if magic == OPTION_MAGIC:
                self._offset += 16 + option_length
                continue
            flags, command, length = struct.unpack_from(">4xHH16xI", self._input, self._offset)
            self._offset += 28 + (length if command == COMMAND_WRITE else 0)
            self.transferred_size += length if command in (COMMAND_READ, COMMAND_WRITE) else 0
            if self.transferred_size == self._copy_size and (
                command in (COMMAND_READ, COMMAND_FLUSH) or flags & FLAG_FUA
            ):
                return True
        return False


@contextlib.contextmanager
def run_proxy(listener, server_address, is_final_request, host):
    """Forwards connections, and kills `host` instead of forwarding the final request."""
    stop_receiver, stop_sender = socket.socketpair()

    def forward_connections(stack):
        peers = {}
        while True:
            source = select.select([listener, *peers, stop_receiver], [], [])[0][0]
            if source is stop_receiver:
                return
            if source is listener:
                client = stack.enter_context(listener.accept()[0])
                server = stack.enter_context(socket.socket(listener.family))
                server.connect(server_address)
                peers |= {client: (server, True), server: (client, False)}
                continue
            destination, is_from_client = peers.pop(source)
            with contextlib.suppress(OSError):
                if not (data := source.recv(MIB)):
                    destination.shutdown(socket.SHUT_WR)
                elif is_final_request(data, is_from_client):
                    return host.kill_process()
                else:
                    destination.sendall(data)
                    peers[source] = destination, is_from_client

    def forward_and_close():
        with listener, contextlib.ExitStack() as stack:
            forward_connections(stack)

    with stop_receiver, ThreadPoolExecutor(1) as executor:
        proxy = executor.submit(forward_and_close)
        with stop_sender:
            yield
        proxy.result()


def run_recipe(cluster, recipe, socket_path, wrapper=()):
    variables = [f"PATH={BIN_DIRECTORY}:/usr/bin:/bin", f"FENCEVOL_CONFIG={cluster.config_path}"]
    command = ["env", "--chdir", cluster.scratch_directory, *variables, "image=vm-1.qcow2"]
    script = replace_socket_path(recipe, socket_path)
    # The qcow2 file replaces a Ceph image.
    script = re.sub(r"-f raw (.*)rbd:\S+", r"-f qcow2 \1vm-1.qcow2", script)
    return run_command(*command, *wrapper, "sh", "-c", script, check=False)


def create_source_disk(cluster):
    cluster.run_cli("disk", "create", "vm-1", "--size", "4M")
    run_qemu_io(cluster.hosts[0], "vm-1", "write -P 7 0 1M")


@pytest.fixture
def qcow2_path(cluster):
    path = cluster.scratch_directory / "vm-1.qcow2"
    run_command("qemu-img", "create", "-f", "qcow2", path, "4M")
    run_command("qemu-io", "-c", "write -P 7 0 1M", path)
    return path


@pytest.mark.parametrize("name", RECIPES)
def test_recipe_fails_if_the_host_dies_at_its_final_request(cluster, qcow2_path, name):
    host, recipe = cluster.hosts[1], RECIPES[name]

    def run_through_proxy(log, socket_name):
        if "disk create" not in recipe:
            create_source_disk(cluster)
        path = str(cluster.scratch_directory / socket_name)
        listener = socket.create_server(path, family=socket.AF_UNIX)
        with run_proxy(listener, str(host.socket_path), log.is_final_request, host):
            return run_recipe(cluster, recipe, path)

    complete_log = NbdRequestLog()
    result = run_through_proxy(complete_log, "complete.sock")
    assert result.returncode == 0, result.stderr
    copy = qcow2_path.with_name("copy.qcow2") if recipe in EXPORT_RECIPES else host.get_uri("vm-1")
    if recipe in BACKUP_RECIPES:
        copy = qcow2_path.with_name("vm-1.raw")
        cluster.run_cli("snapshot", "delete", "vm-1@monday")
    run_command("qemu-img", "compare", qcow2_path, copy)
    cluster.run_cli("disk", "delete", "vm-1")

    result = run_through_proxy(NbdRequestLog(complete_log.transferred_size), "killed.sock")
    assert host.get_pid() is None, "the recipe never made its writes durable"
    assert result.returncode != 0


@pytest.mark.parametrize("name", LOCK_RECIPES)
def test_lock_recipe_writes_through_its_token(cluster, name):
    cluster.run_cli("disk", "create", "shared-lun", "--size", "4M", "--shared")
    result = run_recipe(cluster, LOCK_RECIPES[name], cluster.hosts[0].socket_path)
    assert result.returncode == 0, result.stderr
    run_qemu_io(cluster.hosts[1], "shared-lun", "read -P 1 8k 4k")


@pytest.mark.parametrize("name", IMPORT_RECIPES)
def test_import_recipe_keeps_an_existing_disk(cluster, qcow2_path, name):
    create_source_disk(cluster)
    run_command("qemu-io", "-c", "write -P 8 0 1M", qcow2_path)
    assert run_recipe(cluster, RECIPES[name], cluster.hosts[0].socket_path).returncode != 0
    run_qemu_io(cluster.hosts[0], "vm-1", "read -P 7 0 1M")


@pytest.mark.parametrize(
    "recipe", [*EXPORT_RECIPES, *BACKUP_RECIPES, "fencevol disk export --overwrite vm-1 copy"]
)
def test_export_fails_if_its_file_cannot_be_synced(cluster, recipe):
    create_source_disk(cluster)
    socket_path = cluster.hosts[0].socket_path
    trace_path = cluster.scratch_directory / "trace"
    tracer = ["strace", "-f", "-o", trace_path, "--trace=fsync,fdatasync,/pwrite"]
    assert run_recipe(cluster, recipe, socket_path, tracer).returncode == 0
    system_calls = re.findall(r"(sync|pwrite)\w*\(", trace_path.read_text())
    assert "pwrite" in system_calls and system_calls[-1] == "sync"
    if recipe in BACKUP_RECIPES:
        cluster.run_cli("snapshot", "delete", "vm-1@monday")
    tracer.append("--inject=fsync,fdatasync:error=EIO")
    result = run_recipe(cluster, recipe, socket_path, tracer)
    assert result.returncode != 0 and "Input/output error" in result.stderr


def test_import_fails_if_the_host_dies_at_its_final_flush(cluster):
    host, image_size = cluster.hosts[1], 64 * KIB
    image_path = cluster.scratch_directory / "image"
    image_path.write_bytes(random.Random(1).randbytes(image_size))
    sent_size, is_write_answered = 0, False

    def is_final_request(data, is_from_client):
        """The requests are encrypted. The flush follows the answer to the only write."""
        nonlocal sent_size, is_write_answered
        sent_size += len(data) if is_from_client else 0
        is_write_answered |= sent_size > image_size and not is_from_client
        return is_write_answered and is_from_client

    address = cluster.read_node_config(host)["address"]
    ip_address, port = address.split(":")
    listener = socket.create_server((ip_address, 0))
    proxy_address = f"{ip_address}:{listener.getsockname()[1]}"
    cluster.replace_config_text(f'"{address}"', f'"{proxy_address}"\nlisten_address = "{address}"')
    with run_proxy(listener, (ip_address, int(port)), is_final_request, host):
        host.restart_process()
        command = ["disk", "import", "vm-1", image_path, "--host", host.name]
        assert "cannot import" in cluster.run_failing_cli(*command)
    assert host.get_pid() is None
    assert json.loads(cluster.run_cli("disk", "list", "--json")) == []
