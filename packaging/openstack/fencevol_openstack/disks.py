"""Operations on a cluster's disks. Each can be repeated after an error or an interruption.

Each disk's name shows its volume, and so what remains to be done after a crash:

    VOLUME                        the volume's content
    incomplete-import-ID-NAME     a running or failed copy to the disk NAME
    VOLUME.cinder-new-ID          the complete content for the replacement ID
    VOLUME.cinder-former-ID       the disk that ID has replaced, which keeps its snapshots
    VOLUME.cinder-deleted-ID      a disk to delete, with its snapshots

The rename of VOLUME is the point of no return of a replacement or a deletion.
"""

import contextlib
import re
import struct
import subprocess
import time
import uuid
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import Any

from oslo_log import log

from fencevol_openstack.command import CommandError, ignore_error, run_fencevol

TRANSIENT_CODES = {
    "connection_closed",
    "connection_refused",
    "connection_replaced",
    "outdated",
    "stale",
    "timeout",
    "unavailable",
}
# For a disk that a migration, an ended command or a pending detach still has open.
BUSY_CODES = TRANSIENT_CODES | {"busy"}
RETRY_INTERVAL = 0.5
LOG = log.getLogger(__name__)
# Release 0.3.0 gave new content the suffix `.import`.
NAME_PATTERN = re.compile(
    r"(?P<incomplete>incomplete-import-[0-9a-f]{16}-)?(?P<volume>.+?)"
    r"(\.cinder-(?P<role>new|former|deleted)-(?P<id>[0-9a-f]{32})|(?P<legacy>\.import))?"
)
# The snapshots that Cinder does not know. Its own are named `snapshot-UUID`.
INTERNAL_PREFIX = "cinder-internal-"
CLONE_PREFIX = f"{INTERNAL_PREFIX}clone-"
EXPORT_PREFIX = f"{INTERNAL_PREFIX}export-"
# A chain has at most 32 layers. A clone of a longer chain than this is a full copy, which leaves
# the other layers to the snapshots of both disks.
MAX_SHARED_LAYER_COUNT = 16
STREAM_SIGNATURE = b"fencevol stream 1\n"
FRAME_HEADER = struct.Struct("<IQ")
END_RECORD = b"\x03"


@dataclass
class VolumeDisk:
    name: str
    volume_name: str
    role: str  # current, incomplete, new, former or deleted.
    attempt_id: str | None


def parse_disk_name(name: str) -> VolumeDisk:
    match = NAME_PATTERN.fullmatch(name)
    assert match is not None
    role = "incomplete" if match["incomplete"] or match["legacy"] else match["role"] or "current"
    return VolumeDisk(name, match["volume"], role, match["id"])


def make_disk_name(volume_name: str, role: str, attempt_id: str | None = None) -> str:
    return f"{volume_name}.cinder-{role}-{attempt_id or uuid.uuid4().hex}"


@contextlib.contextmanager
def log_cleanup_error() -> Iterator[None]:
    """For a step that a later operation repeats, and that must not fail this one."""
    try:
        yield
    except CommandError as error:
        LOG.warning("Postponing a cleanup: %s", error)


class Disks:
    def __init__(self, config_path: str, retry_timeout: float) -> None:
        self.config_path = config_path
        self.retry_timeout = retry_timeout

    def run_command(
        self,
        command: str,
        *arguments: str,
        retried_codes: Collection[str] = TRANSIENT_CODES,
        **options: str | int | bool,
    ) -> Any:
        deadline = time.monotonic() + self.retry_timeout
        while True:
            try:
                return run_fencevol(command, *arguments, config=self.config_path, **options)
            except CommandError as error:
                if error.code not in retried_codes or time.monotonic() >= deadline:
                    raise
            time.sleep(RETRY_INTERVAL)

    def measure_capacity(self) -> tuple[int, int]:
        """Returns the total and free bytes. A pair that takes no new disks has no free bytes."""
        status = self.run_command("status", retried_codes=())
        total_bytes = free_bytes = 0
        for pair in status["pairs"]:
            targets = [
                target
                for target in status["targets"]
                if target["name"] in pair["targets"] and target["state"] == "in_sync"
            ]
            capacity = min((target["data_capacity_bytes"] for target in targets), default=0)
            total_bytes += capacity
            if targets and pair["quorum"] and not pair.get("is_closed"):
                free_bytes += max(0, capacity - max(target["live_bytes"] for target in targets))
        return total_bytes, free_bytes

    def set_limits(self, name: str, limits: dict[str, int]) -> None:
        self.run_command("disk set", name, retried_codes=TRANSIENT_CODES, **limits)

    def delete_volume(self, name: str, waits_if_busy: bool = True) -> None:
        """Raises `busy` only while the volume still has its content and its name."""
        disks = self._delete_temporary_disks(name, BUSY_CODES)
        for disk in sorted(disks, key=lambda disk: disk.role == "current"):
            self._mark_as_deleted(disk, BUSY_CODES if waits_if_busy else TRANSIENT_CODES)
        with log_cleanup_error():
            self._finish_operations(name)

    def finish_all_operations(self) -> None:
        disks = self._list_disks()
        for name in {disk.volume_name for disk in disks if disk.role in ("new", "deleted")}:
            with log_cleanup_error():
                self._finish_operations(name)

    def create_snapshot(self, snapshot: str) -> None:
        self.run_command("snapshot create", snapshot, retried_codes=BUSY_CODES, if_not_exists=True)

    def find_snapshot(self, name: str, snapshot_name: str) -> str:
        """Returns its full name, which is valid until the volume's next replacement."""

        def iterate_disk_names() -> Iterator[str]:
            yield name  # Unlike the list of disks, this needs only the volume's pair.
            yield from (disk.name for disk in self._list_disks(name) if disk.role == "former")

        for disk_name in iterate_disk_names():
            with ignore_error("not_found"):
                self.run_command("disk info", f"{disk_name}@{snapshot_name}")
                return f"{disk_name}@{snapshot_name}"
        raise CommandError("not_found", f"volume '{name}' has no snapshot '{snapshot_name}'")

    def delete_snapshot(self, name: str, snapshot_name: str) -> None:
        with ignore_error("not_found"):
            snapshot = self.find_snapshot(name, snapshot_name)
            self.run_command("snapshot delete", snapshot, if_exists=True)
            if snapshot == f"{name}@{snapshot_name}":
                return
        self._delete_unneeded_disks(name)

    def revert_volume(self, name: str, snapshot_name: str, size: int) -> None:
        snapshot = self.find_snapshot(name, snapshot_name)
        if snapshot == f"{name}@{snapshot_name}":
            self.run_command("snapshot rollback", snapshot, retried_codes=BUSY_CODES)
        else:
            with self._replace_disk(name, size) as new_name:
                self.clone_snapshot(snapshot, new_name)

    def clone_snapshot(self, snapshot: str, name: str) -> bool:
        """Returns whether the clone shares the snapshot's data. An existing `name` is kept."""
        is_shared = self.run_command("disk info", snapshot)["layer_count"] <= MAX_SHARED_LAYER_COUNT
        # A clone or a copy gets its name only when it is complete.
        with ignore_error("already_exists"):
            self.run_command("disk clone", snapshot, name, full=not is_shared)
        if not is_shared:
            self._delete_unneeded_disks(name)
        return bool(is_shared)

    def clone_disk(self, source: str, name: str, is_source_attached: bool) -> None:
        """Calls with one `source` must not overlap.

        Each snapshot with a clone adds a layer to `source`. So a detached source keeps the last
        one, and all clones until its next change use that.
        """
        bases = self._list_snapshots(source, CLONE_PREFIX)
        snapshot = f"{source}@{CLONE_PREFIX}{name}"
        self.create_snapshot(snapshot)
        obsolete_snapshots = {*bases, snapshot}
        try:
            if bases and bases[-1] != snapshot and self._is_unchanged(snapshot, bases[-1]):
                snapshot = bases[-1]
            if self.clone_snapshot(snapshot, name) and not is_source_attached:
                obsolete_snapshots.remove(snapshot)
        finally:
            with log_cleanup_error():
                self._delete_snapshots(obsolete_snapshots)

    def replace_content(self, name: str, raw_path: str, size: int) -> None:
        """Gives the volume the content of the file and `size` bytes, or leaves it as it is."""
        with self._replace_disk(name, size) as new_name:
            with ignore_error("already_exists"):  # The answer to an earlier attempt was lost.
                self.run_command(
                    "disk import", new_name, raw_path, raw=True, immutable=True, quiet=True
                )

    def export_content(self, name: str, raw_path: str) -> None:
        """Writes the content of one instant, also of an attached disk.

        Cinder runs one upload of a volume at a time, so any other export's snapshot is obsolete.
        """
        snapshot = f"{name}@{EXPORT_PREFIX}{uuid.uuid4().hex}"
        self.create_snapshot(snapshot)
        try:
            self.run_command("disk export", snapshot, raw_path, overwrite=True, quiet=True)
        finally:
            with log_cleanup_error():
                self._delete_snapshots(self._list_snapshots(name, EXPORT_PREFIX))

    @contextlib.contextmanager
    def _replace_disk(self, name: str, size: int) -> Iterator[str]:
        """Yields the name of a disk that the body must create, and that then becomes the volume."""
        attempt_id = uuid.uuid4().hex
        new_name = make_disk_name(name, "new", attempt_id)
        with ignore_error("busy"):
            self._delete_temporary_disks(name, TRANSIENT_CODES)
        try:
            yield new_name
            self.run_command("disk resize", new_name, size=size)
            former_name = make_disk_name(name, "former", attempt_id)
            # After a lost answer, the volume has no disk, or already has the new one.
            with ignore_error("not_found"), ignore_error("already_exists"):
                self.run_command("disk rename", name, former_name, retried_codes=BUSY_CODES)
            with ignore_error("not_found"):  # A lost answer, or another thread has done it.
                self.run_command("disk rename", new_name, name)
        finally:
            self._delete_unneeded_disks(name)

    def _list_disks(self, name: str | None = None) -> list[VolumeDisk]:
        disks = [parse_disk_name(entry["name"]) for entry in self.run_command("disk list")]
        return [disk for disk in disks if name in (None, disk.volume_name)]

    def _finish_operations(self, name: str) -> list[VolumeDisk]:
        """Continues the volume's operations past their point of no return, and returns its disks.

        It needs no lock, because each step is atomic, and no name with an ID is used twice.
        """
        disks = self._list_disks(name)
        committed_ids = {disk.attempt_id for disk in disks if disk.role == "former"}
        for index, disk in enumerate(disks):
            if disk.role == "new" and disk.attempt_id in committed_ids:
                with ignore_error("not_found"):
                    self.run_command("disk rename", disk.name, name)
                disks[index] = parse_disk_name(name)
            elif disk.role == "deleted":
                with log_cleanup_error(), ignore_error("not_found"):
                    self._delete_snapshots(self._list_snapshots(disk.name, ""), TRANSIENT_CODES)
                    self.run_command("disk delete", disk.name, if_exists=True)
        return [disk for disk in disks if disk.role != "deleted"]

    def _delete_temporary_disks(self, name: str, codes: Collection[str]) -> list[VolumeDisk]:
        """Returns the volume's other disks. No copy to this volume may be running."""
        disks = self._finish_operations(name)
        names = [disk.name for disk in disks if disk.role in ("incomplete", "new")]
        if names:
            self.run_command("disk delete", *names, retried_codes=codes, if_exists=True)
        return [disk for disk in disks if disk.name not in names]

    def _delete_unneeded_disks(self, name: str) -> None:
        """Deletes the temporary disks, and the former ones that have only internal snapshots."""
        with log_cleanup_error():
            for disk in self._delete_temporary_disks(name, BUSY_CODES):
                if disk.role == "former" and all(
                    snapshot.startswith(f"{disk.name}@{INTERNAL_PREFIX}")
                    for snapshot in self._list_snapshots(disk.name, "")
                ):
                    self._mark_as_deleted(disk)
                    self._finish_operations(name)

    def _mark_as_deleted(self, disk: VolumeDisk, codes: Collection[str] = BUSY_CODES) -> None:
        deleted_name = make_disk_name(disk.volume_name, "deleted")
        with ignore_error("not_found"), ignore_error("already_exists"):  # A lost answer.
            self.run_command("disk rename", disk.name, deleted_name, retried_codes=codes)

    def _list_snapshots(self, name: str, prefix: str) -> list[str]:
        """Returns their full names, from the oldest."""
        snapshots = self.run_command("snapshot list", name, no_usage=True)
        names = [snapshot["name"] for snapshot in snapshots]
        return [f"{name}@{suffix}" for suffix in names if suffix.startswith(prefix)]

    def _delete_snapshots(
        self, snapshots: Collection[str], codes: Collection[str] = BUSY_CODES
    ) -> None:
        # The host closes a snapshot shortly after the exit of the command that has read it.
        if snapshots:
            self.run_command("snapshot delete", *snapshots, retried_codes=codes, if_exists=True)

    def _is_unchanged(self, snapshot: str, base: str) -> bool:
        """Tests whether the stream of the difference has only its header and its end.

        The export fails, which gives False, if a rollback has abandoned `base`.
        """
        options = [f"--config={self.config_path}", f"--since={base.rpartition('@')[2]}", "--quiet"]
        command = ["fencevol", "snapshot", "export", *options, "--", snapshot]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as export:
            assert export.stdout is not None
            start = export.stdout.read(4096)
            export.kill()
        frames = start.removeprefix(STREAM_SIGNATURE)
        if frames == start or len(frames) < FRAME_HEADER.size:
            return False
        header_size, _ = FRAME_HEADER.unpack_from(frames)
        return frames[2 * FRAME_HEADER.size + header_size:] == END_RECORD
