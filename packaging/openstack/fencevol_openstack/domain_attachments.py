"""The attachments of Nova's domains.

Only libvirt-hook knows why a run has ended, so only it detaches a recorded token. This module
detaches what a running domain no longer uses, and retries in the background during an outage.
"""

import contextlib
import importlib
import json
import threading
import time
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from lxml import etree
from nova.privsep import path as privileged_path
from nova.utils import spawn_n
from oslo_log import log

from fencevol_openstack.command import ignore_error, run_fencevol

# mypy would take an `import libvirt` for the directory packaging/libvirt.
libvirt: Any = importlib.import_module("libvirt")

# The source of a migration writes the destination's XML, so all hypervisors need the same path.
SOCKET_PATH = "/run/fencevol/nbd/nbd.sock"
# Where libvirt-hook finds the tokens of a run.
METADATA_NAMESPACE = "urn:fencevol:libvirt"
TOKEN_DIRECTORY = Path("/run/libvirt/fencevol")
# The background retries do not delay Nova's operations for longer than this.
COMMAND_TIMEOUT = "10s"
RETRY_INTERVAL = 1.0
LOG = log.getLogger(__name__)


class DomainAttachments:
    """The attachments of one instance's domain on this node."""

    _instances: "WeakValueDictionary[str, DomainAttachments]" = WeakValueDictionary()

    def __init__(self, host: Any, alias: str, uuid: str) -> None:
        self.host = host
        self.alias = alias
        self.uuid = uuid
        self.token_path = TOKEN_DIRECTORY / f"{uuid}.json"
        # From a hot-plug's attach until the domain uses the disk.
        self.lock = threading.RLock()
        self.is_retrying = False

    @classmethod
    def get_shared(cls, host: Any, alias: str, uuid: str) -> "DomainAttachments":
        return cls._instances.setdefault(uuid, cls(host, alias, uuid))

    def attach_disk(self, guest: Any, disk_name: str, is_read_only: bool) -> str:
        """Returns the domain's token, which is created if it has none."""
        self._detach_unused_disks()  # An earlier attachment of this disk may be stale or ending.
        owner = {"token" if self._list_entries() else "alias": self.alias}
        result = run_fencevol(
            "attach", disk_name, socket=SOCKET_PATH, read_only=is_read_only, **owner
        )
        self._store_token(guest, result["token"])
        return str(result["token"])

    def release_disks(self) -> None:
        """Never fails, because the guest has already stopped using those disks."""
        with self.lock:
            if self.is_retrying:
                return
            try:
                self._detach_unused_disks()
            except Exception as error:
                LOG.warning("Detaching unused disks of %s in the background: %s", self.alias, error)
                self.is_retrying = True
                spawn_n(self._retry_release)

    def _retry_release(self) -> None:
        while True:
            time.sleep(RETRY_INTERVAL)
            with self.lock, contextlib.suppress(Exception):
                self._detach_unused_disks()
                self.is_retrying = False
                LOG.info("Domain %s has no unused disk left", self.alias)
                return

    def _detach_unused_disks(self) -> None:
        # In this order: libvirt answers only after a running hook has recorded its token.
        entries = self._list_entries()
        used_disks = self._list_used_disks()
        recorded_token = self._load_tokens().get(SOCKET_PATH)
        for entry in entries:
            if entry["token"] != recorded_token and not used_disks:
                arguments = [entry["token"]]  # A hot-plug has failed before _store_token().
            elif used_disks is not None and entry["disk"] and entry["disk"] not in used_disks:
                arguments = [entry["token"], entry["disk"]]
            else:
                continue
            with ignore_error("not_found"):
                run_fencevol("detach", *arguments, socket=SOCKET_PATH, timeout=COMMAND_TIMEOUT)

    def _list_entries(self) -> list[Any]:
        listing = run_fencevol("attachments", socket=SOCKET_PATH, timeout=COMMAND_TIMEOUT)
        return [entry for entry in listing if entry["alias"] == self.alias]

    def _list_used_disks(self) -> set[str] | None:
        """Includes the destination of a running copy. Returns None if the domain is not running."""
        try:
            xml = self.host.get_connection().lookupByUUIDString(self.uuid).XMLDesc()
        except libvirt.libvirtError as error:
            if error.get_error_code() == libvirt.VIR_ERR_NO_DOMAIN:
                return None
            raise
        domain = etree.fromstring(xml)
        if domain.get("id", "-1") == "-1":
            return None
        names = domain.xpath("devices/disk//source[host/@socket=$path]/@name", path=SOCKET_PATH)
        return {name.split("/", 2)[-1] for name in names}

    def _load_tokens(self) -> dict[str, str]:
        try:
            return dict(json.loads(self.token_path.read_text()))
        except FileNotFoundError:
            return {}

    def _store_token(self, guest: Any, token: str) -> None:
        """Records the token as libvirt-hook does at a start. It fails if the domain has stopped."""
        recorded_tokens = self._load_tokens()
        tokens = {**recorded_tokens, SOCKET_PATH: token}
        run = etree.Element("run", alias=self.alias)
        for socket_path, socket_token in tokens.items():
            etree.SubElement(run, "host", socket=socket_path, token=socket_token)
        guest._domain.setMetadata(
            libvirt.VIR_DOMAIN_METADATA_ELEMENT,
            etree.tostring(run, encoding="unicode"),
            "fencevol",
            METADATA_NAMESPACE,
            libvirt.VIR_DOMAIN_AFFECT_LIVE,
        )
        if tokens != recorded_tokens:
            privileged_path.makedirs(str(TOKEN_DIRECTORY))
            privileged_path.writefile(str(self.token_path), "w", json.dumps(tokens))
