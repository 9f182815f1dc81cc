"""A recorded load that writes to disks while it creates and deletes snapshots and clones."""

import itertools
import json
import random
import subprocess
import time
from pathlib import Path

from attached_client import AttachedClient
from client import Client
from harness import FENCEVOL
from history import EXTENT_CELL_COUNT, SUCCESS, Recorder, Request, read_clock
from snapshot_checker import COMMAND_ARGUMENTS, MODELED_CELLS, NOT_FOUND, get_disk_name

# The first gives unknown outcomes during a pause. The second gives successes on a slow machine.
COMMAND_TIMEOUTS = ("1s", "60s")
MAX_DISK_COUNT = 4
MAX_SNAPSHOT_COUNT = 8
REQUEST_INTERVAL = 0.002
RETRY_INTERVAL = 0.05
# A clone has the bytes of its snapshot, so all disks encode their cells with one name.
ENCODING_NAME = "snapshot-load"


def read_modeled_cells(client: Client) -> str:
    return client.read_cells(MODELED_CELLS.start, len(MODELED_CELLS))


def start_session(client: Client, name: str, host: str) -> None:
    client.disk, client.encoding_name = name, ENCODING_NAME
    client.start_session(host)


def read_snapshot(client: Client, snapshot: str, host: str) -> bool:
    start_session(client, snapshot, host)
    result = read_modeled_cells(client)
    client.close_disk()
    return result == SUCCESS


def attach_and_read_disk(client: AttachedClient, disk: str, host: str) -> bool:
    start_session(client, disk, host)
    return client.attach_by_force() == SUCCESS and read_modeled_cells(client) == SUCCESS


def send_random_request(client: Client) -> str:
    count = random.choice([1, 2, 2, 5, 16])
    first_cell = random.randrange(MODELED_CELLS.start, MODELED_CELLS.stop - count + 1)
    draw = random.random()
    if draw < 0.8:
        return client.write_cells(first_cell, count, is_fua=draw < 0.03)
    if draw < 0.86:
        return client.flush_disk()
    if draw < 0.9:
        return read_modeled_cells(client)
    if draw < 0.91:
        first_cell, count = random.choice([0, EXTENT_CELL_COUNT]), EXTENT_CELL_COUNT
    if random.random() < 0.6:
        return client.trim_cells(first_cell, count)
    return client.zero_cells(first_cell, count, flags=0)


class SnapshotLoad:
    """Owns the disks whose names start with `name`, and writes to two of them at a time."""

    def __init__(self, directory: Path, name: str, sockets: dict[str, str], config: str) -> None:
        self._config = config
        self._hosts = list(sockets)
        self._new_names = (f"{name}-{index}" for index in itertools.count())
        self._recorder = Recorder(directory, f"{name}.commands")
        self._reader = Client(directory, f"{name}.reader", "", sockets)
        self._clients = [AttachedClient(directory, f"{name}.w{i}", "", sockets) for i in range(2)]
        # The clients that have had no error since they attached their disks.
        self._writers: list[AttachedClient] = []
        # The last one was created or rolled back last, and is read next.
        self._disks: list[str] = []
        # Includes those whose creation or deletion has an unknown outcome.
        self._snapshots: list[str] = []
        self._read_snapshots: set[str] = set()

    def run_until_killed(self) -> None:
        while True:
            if len(self._disks) < len(self._clients):
                self._create_disk("create_disk")
            else:
                self._use_disks([self._disks[-1], random.choice(self._disks[:-1])])
                self._change_closed_disk()
            time.sleep(RETRY_INTERVAL)

    def _use_disks(self, disks: list[str]) -> None:
        host = random.choice(self._hosts)
        pairs = zip(self._clients, disks)
        self._writers = [c for c, disk in pairs if attach_and_read_disk(c, disk, host)]
        # The last creation may follow a writer's error, and then races with the fence of its host.
        for _ in range(3 if self._writers else 0):
            self._create_snapshots(disks[:random.choice([1, 2, 2])])
            if not self._writers:
                break
            self._use_snapshots()
        for client in self._writers:
            client.flush_disk()
        self._writers = []
        for client in self._clients:
            client.close_disk()
            client.detach_disk()
            client.token = ""

    def _create_snapshots(self, disks: list[str]) -> None:
        suffix = next(self._new_names)
        snapshots = [f"{disk}@{suffix}" for disk in disks]
        self._snapshots += snapshots
        self._run_command("create_snapshot", *snapshots)
        for snapshot in snapshots:
            self._read_snapshot(snapshot)

    def _use_snapshots(self) -> None:
        self._read_snapshot(random.choice(self._snapshots))
        if len(self._disks) < MAX_DISK_COUNT:
            # Clones alone would reach the limit of layers, after which no snapshot succeeds.
            if self._read_snapshots and random.random() < 0.85:
                self._create_disk("create_clone", random.choice(list(self._read_snapshots)))
            else:
                self._create_disk("create_disk")
        excess_count = max(0, len(self._snapshots) - MAX_SNAPSHOT_COUNT)
        for snapshot in random.sample(self._snapshots, min(excess_count, 3)):
            self._delete_snapshot(snapshot)

    def _change_closed_disk(self) -> None:
        if len(self._disks) == MAX_DISK_COUNT and random.random() < 0.4:
            disk = self._disks.pop(random.randrange(MAX_DISK_COUNT))
            for snapshot in [name for name in self._snapshots if get_disk_name(name) == disk]:
                self._delete_snapshot(snapshot)
            self._run_command("delete_disk", disk)
        elif self._read_snapshots:
            snapshot = random.choice(list(self._read_snapshots))
            self._run_command("roll_back_disk", snapshot)
            self._disks.sort(key=lambda disk: disk == get_disk_name(snapshot))

    def _create_disk(self, kind: str, *snapshot: str) -> None:
        """A disk whose creation has an unknown outcome is read only at the end of the test."""
        disk = next(self._new_names)
        if self._run_command(kind, *snapshot, disk) == SUCCESS:
            self._disks.append(disk)

    def _read_snapshot(self, snapshot: str) -> None:
        if read_snapshot(self._reader, snapshot, random.choice(self._hosts)):
            self._read_snapshots.add(snapshot)

    def _delete_snapshot(self, snapshot: str) -> None:
        self._read_snapshot(snapshot)
        self._read_snapshots.discard(snapshot)
        if self._run_command("delete_snapshot", snapshot) in (SUCCESS, NOT_FOUND):
            self._snapshots.remove(snapshot)

    def _run_command(self, kind: str, *names: str) -> str:
        """Sends the writers' requests during the command. Returns SUCCESS or its error code."""
        options = ["--config", self._config, "--json", "--timeout", random.choice(COMMAND_TIMEOUTS)]
        command = [str(FENCEVOL), *COMMAND_ARGUMENTS[kind], *names, *options]
        request = Request(kind, read_clock())
        self._recorder.record_session("", " ".join(names))
        self._recorder.record_request(request)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            while self._writers and process.poll() is None:
                writer = random.choice(self._writers)
                if send_random_request(writer) != SUCCESS:
                    self._writers.remove(writer)
                time.sleep(REQUEST_INTERVAL)
            output, errors = process.communicate()
        request.end = read_clock()
        assert process.returncode in (0, 1), f"{command}: status {process.returncode}, {errors!r}"
        request.result = json.loads(output)["error"]["code"] if process.returncode else SUCCESS
        self._recorder.record_reply(request)
        return request.result
