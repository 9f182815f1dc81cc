"""An operator who runs random valid commands on a few disks, while a VM writes to one of them.

Each command is repeated until it has taken effect, and fails the test at its deadline.
"""

import contextlib
import itertools
import json
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import nbd

from harness import CRASH_PATTERN, DEFAULT_TIMEOUT, FENCEVOL, MIB, Argument, Cluster, Node
from harness import wait_until
from operator_faults import CommandFaults
from operator_images import BLOCK_SIZE, Connection, Image, make_zeros

MAX_DISK_COUNT = 3
MAX_SNAPSHOT_COUNT = 4
FAULT_PROBABILITY = 0.3
ATTEMPT_TIMEOUT = "30s"
BLOCKS_PER_EXTENT = MIB // BLOCK_SIZE


@dataclass
class Vm:
    disk: Image
    host: Node
    token: str
    disturbance_count: int  # Of its host, before its attachment.
    connection: Connection | None = None


class RandomOperator:
    """Owns the disks whose names start with `name`."""

    def __init__(self, cluster: Cluster, faults: CommandFaults, name: str, seed: int) -> None:
        self.disks: list[Image] = []
        self.snapshots: list[Image] = []
        self.counts: Counter[str] = Counter()
        self.actions: list[Callable[[Image], bool]] = [
            self._write_disk, self._migrate_vm, self._create_snapshot, self._delete_snapshot,
            self._clone_snapshot, self._roll_back_disk, self._import_streams, self._move_disk,
            self._grow_disk, self._shrink_disk, self._set_limits, self._set_write_through,
            self._repair_metadata, self._delete_disk,
        ]
        self._cluster = cluster
        self._faults = faults
        self._random = random.Random(f"{name}-{seed}")
        self._names = (f"{name}-{index}" for index in itertools.count())
        self._values = itertools.count(1)
        self._stream_path = cluster.scratch_directory / f"{name}.stream"
        self._command_duration = 0.05
        self._vm: Vm | None = None

    def run_action(self) -> None:
        if len(self.disks) < 2:
            disk = Image(next(self._names), make_zeros(self._random.randint(3, 5) * MIB))
            self._run_command("disk", "create", disk.name, "--size", disk.get_size(),
                              done_code="already_exists")
            self.disks.append(disk)
            return
        # Rare actions are preferred, so that a short run has each of them.
        weights = [1 / (1 + self.counts[action.__name__]) for action in self.actions]
        (action,) = self._random.choices(self.actions, weights)
        disk = self._random.choice(self.disks)
        if self._random.random() < 0.7:
            self._write_disk(disk)
        self.counts[action.__name__] += action(disk)

    def verify_images(self) -> None:
        self.stop_vm()
        for image in self.disks + self.snapshots:
            self._verify_image(image)

    def start_outage(self) -> None:
        """Call it before a target stops that is later forced."""
        self.stop_vm()
        for image in self.disks + self.snapshots:
            image.watches["outage"] = list(image.saved)

    def apply_rollback(self) -> None:
        """The model drops each image whose entry has changed since start_outage()."""
        self.disks = [disk for disk in self.disks if "outage" in disk.watches]
        self.snapshots = [
            snapshot for disk in self.disks for snapshot in self._list_snapshots(disk)
            if "outage" in snapshot.watches
        ]
        for image in self.disks + self.snapshots:
            image.set_content(image.watches.pop("outage"))
            image.is_write_through = False

    def stop_vm(self) -> None:
        if self._vm and self._run_request(Connection.flush_disk):
            self._vm.disk.saved = list(self._vm.disk.current)
        self._detach_vm()

    def delete_unknown_names(self, names: list[str]) -> None:
        """Deletes those of `names` that the model lacks, and requires that `names` has the rest."""
        known_names = {image.name for image in self.disks + self.snapshots}
        assert known_names <= set(names), f"{known_names - set(names)} are not listed"
        for name in sorted(set(names) - known_names, key=lambda name: "@" not in name):
            kind = "snapshot" if "@" in name else "disk"
            self._run_command(kind, "delete", name, done_code="not_found")

    def _try_command(self, *arguments: Argument, stdin: Path = Path("/dev/null")) -> str:
        """Returns the output. Raises CalledProcessError. The VM writes meanwhile."""
        command = [str(argument) for argument in [FENCEVOL, *arguments]]
        command += ["--timeout", ATTEMPT_TIMEOUT]
        command += [] if "--socket" in command else ["--config", str(self._cluster.config_path)]
        is_export = "export" in command
        start_time = time.monotonic()
        with (
            stdin.open("rb") as input_file,
            open(self._stream_path if is_export else "/dev/null", "wb") as stream_file,
            subprocess.Popen(command, stdin=input_file, stderr=subprocess.PIPE, text=True,
                             stdout=stream_file if is_export else subprocess.PIPE) as process,
            contextlib.ExitStack() as cleanup,
        ):
            cleanup.callback(process.kill)
            if self._random.random() < FAULT_PROBABILITY:
                host = self._vm.host if self._vm else self._cluster.hosts[0]
                self._faults.start_fault(host, self._random.random() * self._command_duration)
            while process.poll() is None:
                assert time.monotonic() < start_time + DEFAULT_TIMEOUT, f"{command} has not ended"
                if self._vm and "--socket" not in command:
                    self._send_random_request(self._vm.disk)
                time.sleep(0.005)
            output, errors = process.communicate()
        self._command_duration = min(0.5, time.monotonic() - start_time)
        print(f"{time.strftime('%T')} {' '.join(map(str, arguments))}: {errors.strip()[-300:]}")
        assert process.returncode >= 0 and not CRASH_PATTERN.search(errors), f"{command}: {errors}"
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command, output, errors)
        return output or ""

    def _run_command(
        self, *arguments: Argument, done_code: str = "", stdin: Path = Path("/dev/null")
    ) -> str:
        """`done_code` is the error that the command gets once it has taken effect."""
        deadline = time.monotonic() + DEFAULT_TIMEOUT
        for attempt in itertools.count():
            try:
                return self._try_command(*arguments, *["--json"] * bool(done_code), stdin=stdin)
            except subprocess.CalledProcessError as error:
                code = json.loads(error.output)["error"]["code"] if done_code else None
                if attempt > 0 and code == done_code:
                    break
                assert time.monotonic() < deadline, f"{arguments}: {error.stderr}{error.output}"
                time.sleep(0.2)
        return ""

    def _run_request(self, send_request: Callable[[Connection], object]) -> bool:
        """As QEMU does, it reconnects and repeats the request. Ends a VM that has become stale."""
        assert self._vm is not None
        vm: Vm = self._vm

        def try_request() -> str | None:
            try:
                vm.connection = vm.connection or Connection(vm.host, f"/{vm.token}/{vm.disk.name}")
                send_request(vm.connection)
                return "success"
            except nbd.Error as error:
                vm.connection = None
                wait_until(
                    lambda: self._faults.count_disturbances(vm.host) > vm.disturbance_count,
                    f"{vm.host.name} has a cause for {error} of {vm.disk.name}",
                )
                rows = self._list_attachments(vm.host)
                states = [row["state"] for row in rows if row["token"] == vm.token]
                return "stale" if states == ["stale"] else None

        if wait_until(try_request, f"{vm.disk.name} has resumed or is stale") == "stale":
            self.counts["stale_vm"] += 1
            self._detach_vm()
        return self._vm is not None

    def _attach_disk(self, disk: Image, *options: str) -> Vm:
        host = self._random.choice(self._cluster.hosts)
        disturbance_count = self._faults.count_disturbances(host)
        command: list[Argument] = ["attach", "--socket", host.socket_path, *options, disk.name]
        output = self._try_command(*command) if "--from" in options else self._run_command(*command)
        return Vm(disk, host, output.strip(), disturbance_count)

    def _detach_vm(self) -> None:
        """Also ends the tokens of the commands whose outcome was unknown."""
        vm, self._vm = self._vm, None
        if vm is None:
            return
        vm.disk.current = list(vm.disk.saved)
        if vm.connection:
            with contextlib.suppress(nbd.Error):
                vm.connection.close_connection()
        for host in self._cluster.hosts:
            for row in self._list_attachments(host):
                if row["disk"] == vm.disk.name:
                    self._detach_token(host, row["token"])

    def _list_attachments(self, host: Node) -> Any:
        return json.loads(self._run_command("attachments", "--socket", host.socket_path, "--json"))

    def _detach_token(self, host: Node, token: str) -> None:
        self._run_command("detach", "--socket", host.socket_path, token, done_code="not_found")

    def _close_disk(self, disk: Image) -> None:
        if self._vm and self._vm.disk is disk:
            self.stop_vm()

    def _send_random_request(self, disk: Image) -> None:
        kind = self._random.choice(["write"] * 6 + ["trim", "zero", "flush"])
        if kind == "flush":
            if self._run_request(Connection.flush_disk):
                disk.saved = list(disk.current)
            return
        boundary = self._random.randrange(1, disk.get_size() // MIB) * BLOCKS_PER_EXTENT
        start = boundary + self._random.randint(-4, 2)
        blocks = range(start, start + self._random.randint(1, 4))
        if kind == "trim" and self._random.random() < 0.2:
            blocks = range(boundary - BLOCKS_PER_EXTENT, boundary)
        value, is_fua = next(self._values) if kind == "write" else 0, self._random.random() < 0.1
        disk.start_write(blocks, value)
        if self._run_request(lambda client: client.modify_blocks(kind, blocks, value, is_fua)):
            disk.finish_write(blocks, value, is_fua)
            self.counts["request"] += 1

    def _verify_image(self, image: Image) -> None:
        """Requires that no VM has it."""

        def try_verification() -> bool:
            with contextlib.suppress(nbd.Error):
                connection = Connection(self._random.choice(self._cluster.hosts), image.name)
                image.set_content(connection.verify_content(image.saved))
                connection.close_connection()
                return True
            return False

        wait_until(try_verification, f"{image.name} has been read")
        self.counts["comparison"] += 1

    def _list_snapshots(self, disk: Image) -> list[Image]:
        return [image for image in self.snapshots if image.name.startswith(f"{disk.name}@")]

    def _draw_snapshot(self, disk: Image) -> Image | None:
        snapshots = self._list_snapshots(disk)
        return self._random.choice(snapshots) if snapshots else None

    # Each action returns whether it has had an effect.

    def _write_disk(self, disk: Image) -> bool:
        if not self._vm or self._vm.disk is not disk:
            self.stop_vm()
            self._vm = self._attach_disk(disk, "--force")
        self._run_request(lambda client: client.verify_content(disk.current))
        for _ in range(self._random.choice([1, 5, 30])):
            if self._vm:
                self._send_random_request(disk)
        return self._vm is not None

    def _migrate_vm(self, _disk: Image) -> bool:
        if not (source := self._vm):
            return False
        try:
            successor = self._attach_disk(source.disk, "--from", source.token)
            self._try_command("handover", "--socket", successor.host.socket_path, successor.token)
        except subprocess.CalledProcessError:
            self._detach_vm()
            return False
        self._vm = successor
        if source.connection:
            with contextlib.suppress(nbd.Error):
                source.connection.close_connection()
        self._detach_token(source.host, source.token)
        return self._write_disk(source.disk)

    def _create_snapshot(self, disk: Image) -> bool:
        if len(self.snapshots) >= MAX_SNAPSHOT_COUNT:
            return False
        name, vm = f"{disk.name}@{next(self._names)}", self._vm
        disk.watches.update(current=list(disk.current), saved=list(disk.saved))
        self._run_command("snapshot", "create", name, done_code="already_exists")
        # A VM that still runs has lost no write.
        is_running = vm and self._vm is vm and self._run_request(Connection.flush_disk)
        current, saved = disk.watches.pop("current"), disk.watches.pop("saved")
        snapshot = Image(name, current if is_running else saved, ancestors=list(disk.ancestors))
        self.snapshots.append(snapshot)
        disk.ancestors.append(snapshot)
        disk.has_had_layers = True
        self._verify_image(snapshot)
        return True

    def _delete_snapshot(self, disk: Image) -> bool:
        if snapshot := self._draw_snapshot(disk):
            self._verify_image(snapshot)
            self._run_command("snapshot", "delete", snapshot.name, done_code="not_found")
            self.snapshots.remove(snapshot)
        return snapshot is not None

    def _clone_snapshot(self, disk: Image) -> bool:
        if len(self.disks) >= MAX_DISK_COUNT or not (snapshot := self._draw_snapshot(disk)):
            return False
        clone = Image(next(self._names), snapshot.saved, has_had_layers=True)
        options = ["--full"] if self._random.random() < 0.3 else []
        self._run_command("disk", "clone", snapshot.name, clone.name, *options,
                          done_code="already_exists")
        self.disks.append(clone)
        self._verify_image(clone)
        return True

    def _roll_back_disk(self, disk: Image) -> bool:
        if snapshot := self._draw_snapshot(disk):
            self._close_disk(disk)
            self._run_command("snapshot", "rollback", snapshot.name)
            disk.set_content(snapshot.saved)
            disk.ancestors = [*snapshot.ancestors, snapshot]
            disk.watches.clear()
        return snapshot is not None

    def _import_streams(self, disk: Image) -> bool:
        """A full stream, and if possible an incremental one, become a temporary disk."""
        if not (snapshot := self._draw_snapshot(disk)):
            return False
        name = next(self._names)
        options: list[str] = []
        bases = [image for image in snapshot.ancestors if image in self.snapshots]
        copies = []
        for source in [*bases[-1:], snapshot]:
            self._run_command("snapshot", "export", source.name, "--quiet", *options)
            self._run_command("snapshot", "import", name, "--quiet", done_code="already_exists",
                              stdin=self._stream_path)
            options = ["--since", source.name.split("@")[1]]
            copies.append(Image(f"{name}@{options[1]}", source.saved))
        self.snapshots += copies
        self.disks.append(Image(name, snapshot.saved))
        return self._delete_disk(self.disks[-1])

    def _move_disk(self, disk: Image) -> bool:
        """It is refused while the destination is degraded, so it is not repeated."""
        while self._delete_snapshot(disk):
            pass
        pair = json.loads(self._run_command("disk", "info", disk.name, "--json"))["pair"]
        disk.watches.clear()
        with contextlib.suppress(subprocess.CalledProcessError):
            self._try_command("disk", "move", disk.name, "--pair", 1 - pair)
            return True
        return False

    def _grow_disk(self, disk: Image) -> bool:
        size = disk.get_size() + self._random.choice([BLOCK_SIZE, MIB])
        self._close_disk(disk)
        self._run_command("disk", "resize", disk.name, "--size", size)
        disk.set_content(disk.saved + make_zeros(size - disk.get_size()))
        disk.watches.clear()
        return True

    def _shrink_disk(self, disk: Image) -> bool:
        size = (disk.get_size() // MIB - 1) * MIB + self._random.choice([0, 2 * BLOCK_SIZE])
        if disk.has_had_layers or size < 2 * MIB:
            return False
        self._close_disk(disk)
        self._run_command("disk", "resize", disk.name, "--size", size, "--shrink")
        disk.set_content(disk.saved[:size // BLOCK_SIZE])
        return self._grow_disk(disk)

    def _set_limits(self, disk: Image) -> bool:
        limit = self._random.choice([0, 500])
        self._run_command("disk", "set", disk.name, "--iops-limit", limit)
        description = json.loads(self._run_command("disk", "info", disk.name, "--json"))
        assert (description["iops_limit"] or 0) == limit
        return True

    def _set_write_through(self, disk: Image) -> bool:
        self._close_disk(disk)
        disk.is_write_through = not disk.is_write_through
        option = "--write-through" if disk.is_write_through else "--write-back"
        self._run_command("disk", "set", disk.name, option)
        return True

    def _repair_metadata(self, _disk: Image) -> bool:
        """No block is damaged, so it must change no image. It fails in a degraded pair."""
        with contextlib.suppress(subprocess.CalledProcessError):
            self._try_command("check", "--repair")
            return True
        return False

    def _delete_disk(self, disk: Image) -> bool:
        while self._delete_snapshot(disk):
            pass
        self._close_disk(disk)
        self._verify_image(disk)
        self._run_command("disk", "delete", disk.name, done_code="not_found")
        self.disks.remove(disk)
        return True
