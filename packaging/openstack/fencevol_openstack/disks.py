"""Operations on a cluster's disks. Each can be repeated after an error or an interruption."""

import struct
import subprocess
import time
from collections.abc import Collection
from typing import Any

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
RETRY_INTERVAL = 0.5
# The snapshots that Cinder does not know. Its own are named `snapshot-UUID`.
INTERNAL_PREFIX = "cinder-internal-"
CLONE_PREFIX = f"{INTERNAL_PREFIX}clone-"
# A chain has at most 32 layers. A clone of a longer chain than this is a full copy, which leaves
# the other layers to the snapshots of both disks.
MAX_SHARED_LAYER_COUNT = 16
STREAM_SIGNATURE = b"fencevol stream 1\n"
FRAME_HEADER = struct.Struct("<IQ")
END_RECORD = b"\x03"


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

    def delete_disk(self, name: str) -> None:
        with ignore_error("not_found"):
            self._delete_snapshots(self._list_snapshots(name, INTERNAL_PREFIX))
        self.run_command("disk delete", name, if_exists=True)

    def clone_snapshot(self, snapshot: str, name: str) -> bool:
        """Returns whether the clone shares the snapshot's data. An existing `name` is kept."""
        is_shared = self.run_command("disk info", snapshot)["layer_count"] <= MAX_SHARED_LAYER_COUNT
        # A clone or a copy gets its name only when it is complete.
        with ignore_error("already_exists"):
            self.run_command("disk clone", snapshot, name, full=not is_shared)
        return bool(is_shared)

    def clone_disk(self, source: str, name: str, is_source_attached: bool) -> None:
        """Calls with one `source` must not overlap.

        Each snapshot with a clone adds a layer to `source`. So a detached source keeps the last
        one, and all clones until its next change use that.
        """
        bases = self._list_snapshots(source, CLONE_PREFIX)
        snapshot = f"{source}@{CLONE_PREFIX}{name}"
        self.run_command("snapshot create", snapshot, if_not_exists=True)
        obsolete_snapshots = {*bases, snapshot}
        try:
            if bases and bases[-1] != snapshot and self._is_unchanged(snapshot, bases[-1]):
                snapshot = bases[-1]
            if self.clone_snapshot(snapshot, name) and not is_source_attached:
                obsolete_snapshots.remove(snapshot)
        finally:
            self._delete_snapshots(obsolete_snapshots)

    def replace_content(self, name: str, raw_path: str) -> None:
        """Gives the disk the content and size of the file, or leaves it as it is."""
        imported_name = f"{name}.import"
        self.delete_disk(imported_name)
        with ignore_error("already_exists"):  # The answer to an earlier attempt was lost.
            self.run_command(
                "disk import", imported_name, raw_path, raw=True, immutable=True, quiet=True
            )
        try:
            self.delete_disk(name)
        except CommandError:
            self.delete_disk(imported_name)
            raise
        with ignore_error("not_found"):  # The same. The caller's next command tests `name`.
            self.run_command("disk rename", imported_name, name)

    def export_content(self, name: str, raw_path: str, export_id: str) -> None:
        """Writes the content of one instant, also of an attached disk."""
        snapshot = f"{name}@{INTERNAL_PREFIX}export-{export_id}"
        self.run_command("snapshot create", snapshot, if_not_exists=True)
        try:
            self.run_command("disk export", snapshot, raw_path, overwrite=True, quiet=True)
        finally:
            self._delete_snapshots([snapshot])

    def _list_snapshots(self, name: str, prefix: str) -> list[str]:
        """Returns their full names, from the oldest."""
        snapshots = self.run_command("snapshot list", name, no_usage=True)
        names = [snapshot["name"] for snapshot in snapshots]
        return [f"{name}@{suffix}" for suffix in names if suffix.startswith(prefix)]

    def _delete_snapshots(self, snapshots: Collection[str]) -> None:
        # The host closes a snapshot shortly after the exit of the command that has read it.
        codes = TRANSIENT_CODES | {"busy"}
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
