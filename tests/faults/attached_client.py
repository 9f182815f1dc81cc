"""A recording client that takes its disk over with the attachment commands."""

import json
import re
import subprocess
from typing import Any

from client import Client, RequestError
from harness import FENCEVOL
from history import DISCONNECTED, NOT_APPLIED, REFUSED, Request

# A command that a stop or fence has interrupted can be repeated.
CONNECTION_ERROR_PATTERN = re.compile(
    "cannot connect|connection|broken pipe|stopping, or has just been fenced", re.IGNORECASE
)


class AttachedClient(Client):
    token = ""

    def attach_by_force(self) -> str:
        return self._attach_disk("force_attach", REFUSED, "--force")

    def attach_as_successor(self, owner_token: str) -> str:
        """A refusal is ordinary, because another client may have replaced that owner."""
        return self._attach_disk("attach_from", NOT_APPLIED, "--from", owner_token)

    def hand_over_disk(self) -> str:
        return self._record_call(
            Request("handover", 0), lambda: self._run_command(REFUSED, "handover", self.token)
        )

    def detach_disk(self) -> None:
        """Is for a stale client, so it has no effect on the history."""
        if self.token:
            run_fencevol("detach", "--socket", self.hosts[self.host], self.token)

    def _get_export_name(self) -> str:
        return f"/{self.token}/{self.disk}"

    def _describe_error(self, error: Any) -> str:
        # A host that has lost its runtime directory does not know the token.
        return REFUSED if "no export named" in str(error) else super()._describe_error(error)

    def _attach_disk(self, kind: str, refusal_result: str, *options: str) -> str:
        def request_token() -> None:
            self.token = self._run_command(refusal_result, "attach", *options, self.disk)

        return self._record_call(Request(kind, 0), request_token)

    def _run_command(self, refusal_result: str, *arguments: str) -> str:
        result = run_fencevol(*arguments, "--socket", self.hosts[self.host])
        if result.returncode != 0:
            is_disconnected = CONNECTION_ERROR_PATTERN.search(result.stderr)
            raise RequestError(DISCONNECTED if is_disconnected else refusal_result)
        return result.stdout.strip()


def run_fencevol(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(FENCEVOL), *arguments], capture_output=True, text=True)


def find_owner_token(config_path: str, disk: str) -> str | None:
    options = ["--config", config_path, "--json", "--timeout", "2s"]
    result = run_fencevol("disk", "info", disk, *options)
    attachments = json.loads(result.stdout).get("attachments", []) if result.returncode == 0 else []
    return next((entry["token"] for entry in attachments if entry["state"] == "owner"), None)
