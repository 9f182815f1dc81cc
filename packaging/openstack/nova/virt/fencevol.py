"""Nova's libvirt driver with fencevol volumes: `compute_driver = fencevol.FencevolDriver`.

A volume's export name is /DOMAIN/DISK, and libvirt-hook attaches it at each start, restore and
migration. libvirt has no hook for a hot-plug, so this module attaches the disk itself. The domain
may have started without a token, and an alias admits no older process, so the live XML then has
/TOKEN/DISK. Every XML from which a domain starts has the alias.
"""

import contextlib
import importlib
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lxml import etree
from nova.privsep import path as privileged_path
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_concurrency import processutils

from fencevol_openstack import VOLUME_TYPE
from fencevol_openstack.command import ignore_error, run_fencevol

# mypy would take an `import libvirt` for the directory packaging/libvirt.
libvirt: Any = importlib.import_module("libvirt")

# The source of a migration writes the destination's XML, so all hypervisors need the same path.
SOCKET_PATH = "/run/fencevol/nbd/nbd.sock"
# Where libvirt-hook finds the tokens of a run.
METADATA_NAMESPACE = "urn:fencevol:libvirt"
TOKEN_DIRECTORY = Path("/run/libvirt/fencevol")


def is_fencevol_volume(connection_info: Any) -> bool:
    return bool(connection_info.get("driver_volume_type") == VOLUME_TYPE)


def replace_tokens(xml: str, alias: str) -> str:
    """Returns the domain's XML with `alias` in place of the token in each export name."""
    domain = etree.fromstring(xml)
    for source in domain.xpath("devices/disk/source[host/@socket=$path]", path=SOCKET_PATH):
        if match := re.fullmatch("/[0-9a-f]{16}/(.*)", source.attrib["name"]):
            source.set("name", f"/{alias}/{match[1]}")
    return str(etree.tostring(domain, encoding="unicode"))


def attach_disk(alias: str, disk_name: str, is_read_only: bool) -> str:
    """Returns the token with `alias`, which is created if the domain has none."""
    listing = run_fencevol("attachments", socket=SOCKET_PATH)
    entries = [entry for entry in listing if entry["alias"] == alias]
    if any(entry["disk"] == disk_name for entry in entries):
        return str(entries[0]["token"])  # An earlier attempt was interrupted.
    owner = {"token" if entries else "alias": alias}
    result = run_fencevol("attach", disk_name, socket=SOCKET_PATH, read_only=is_read_only, **owner)
    return str(result["token"])


def detach_disk(alias: str, disk_name: str) -> None:
    with ignore_error("not_found"):  # libvirt-hook detaches the token when the domain stops.
        run_fencevol("detach", alias, disk_name, socket=SOCKET_PATH)


def store_token(guest: Any, token: str) -> None:
    """Records the token as libvirt-hook does at a start."""
    privileged_path.makedirs(str(TOKEN_DIRECTORY))
    token_path = TOKEN_DIRECTORY / f"{guest.uuid}.json"
    tokens = json.loads(token_path.read_text()) if token_path.exists() else {}
    if tokens.get(SOCKET_PATH) != token:
        tokens[SOCKET_PATH] = token
        privileged_path.writefile(str(token_path), "w", json.dumps(tokens))
    run = etree.Element("run", alias=guest.name)
    for socket_path, socket_token in tokens.items():
        etree.SubElement(run, "host", socket=socket_path, token=socket_token)
    guest._domain.setMetadata(
        libvirt.VIR_DOMAIN_METADATA_ELEMENT,
        etree.tostring(run, encoding="unicode"),
        "fencevol",
        METADATA_NAMESPACE,
        libvirt.VIR_DOMAIN_AFFECT_LIVE,
    )


def format_disk(disk: Any, format_dom: Any = config.LibvirtConfigGuestDisk.format_dom) -> Any:
    """Extends Nova's method `format_dom`, which knows no Unix sockets.

    A subclass would not suffice: for an unplug, Nova parses the disk's XML and formats it again.
    """
    if disk.source_protocol != "nbd" or any(disk.source_hosts):
        return format_dom(disk)
    disk.source_hosts = []
    element = format_dom(disk)
    etree.SubElement(element.find("source"), "host", transport="unix", socket=SOCKET_PATH)
    # The guest pauses during a restart of the host process, until resume-guests resumes it.
    element.find("driver").attrib.update({"error_policy": "stop", "rerror_policy": "stop"})
    return element


class VolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: Any, disk_info: Any) -> Any:
        """FencevolDriver adds the export name, which depends on the instance."""
        disk = super().get_config(connection_info, disk_info)
        disk.source_type = "network"
        disk.source_protocol = "nbd"
        return disk

    def disconnect_volume(self, connection_info: Any, instance: Any, force: bool = False) -> None:
        # libvirt-hook is still retrying a detach that must hand the disk over or permit a restore.
        with contextlib.suppress(FileNotFoundError):
            if (TOKEN_DIRECTORY / f"{instance.uuid}.detach").read_text():
                return
        detach_disk(instance.name, connection_info["data"]["name"])

    def extend_volume(self, connection_info: Any, instance: Any, requested_size: int) -> int:
        guest = self.host.get_guest(instance)
        for disk in guest.get_all_disks() if guest.is_active() else []:
            if (disk.source_name or "").endswith("/" + connection_info["data"]["name"]):
                options = [f"--connect={self.host._uri}", f"--resized-to={requested_size}"]
                processutils.execute("fencevol-grow", *options, "--", guest.name, disk.target_dev)
        return requested_size


config.LibvirtConfigGuestDisk.format_dom = format_disk
driver.VOLUME_DRIVERS[VOLUME_TYPE] = f"{__name__}.VolumeDriver"


class FencevolDriver(driver.LibvirtDriver):  # type: ignore[misc]
    def _get_volume_config(self, instance: Any, connection_info: Any, disk_info: Any) -> Any:
        disk = super()._get_volume_config(instance, connection_info, disk_info)
        if is_fencevol_volume(connection_info):
            data = connection_info["data"]
            disk.source_name = f"/{data.get('hot_plug_token', instance.name)}/{data['name']}"
        return disk

    def _get_existing_domain_xml(self, instance: Any, *arguments: Any, **options: Any) -> str:
        xml = super()._get_existing_domain_xml(instance, *arguments, **options)
        return replace_tokens(xml, instance.name)

    def attach_volume(
        self, context: Any, connection_info: Any, instance: Any, *arguments: Any, **options: Any
    ) -> None:
        with self._prepare_hot_plug(connection_info, instance) as plugged_info:
            super().attach_volume(context, plugged_info, instance, *arguments, **options)

    def swap_volume(
        self,
        context: Any,
        old_connection_info: Any,
        new_connection_info: Any,
        instance: Any,
        *arguments: Any,
    ) -> None:
        with self._prepare_hot_plug(new_connection_info, instance) as plugged_info:
            super().swap_volume(context, old_connection_info, plugged_info, instance, *arguments)

    @contextlib.contextmanager
    def _prepare_hot_plug(self, connection_info: Any, instance: Any) -> Iterator[Any]:
        """Yields a copy of `connection_info`, because Nova stores the original beyond this run."""
        guest = self._host.get_guest(instance)
        if is_fencevol_volume(connection_info) and guest.is_active():
            data = connection_info["data"]
            token = attach_disk(guest.name, data["name"], data.get("access_mode") == "ro")
            try:
                store_token(guest, token)
            except Exception:
                detach_disk(token, data["name"])
                raise
            connection_info = {**connection_info, "data": {**data, "hot_plug_token": token}}
        yield connection_info
        xml = guest.get_xml_desc(dump_inactive=True, dump_sensitive=True)
        if SOCKET_PATH in xml:
            self._host.write_instance_config(replace_tokens(xml, guest.name))
