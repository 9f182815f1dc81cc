"""Nova's libvirt driver with fencevol volumes: `compute_driver = fencevol.FencevolDriver`.

A volume's export name is /DOMAIN/DISK, and libvirt-hook attaches it at each start, restore and
migration. libvirt has no hook for a hot-plug, so this module attaches the disk itself. The domain
may have started without a token, and an alias admits no older process, so the live XML then has
/TOKEN/DISK. Every XML from which a domain starts has the alias.
"""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lxml import etree
from nova.compute.task_states import SHELVING_OFFLOADING
from nova.exception import InstanceFaultRollback, InstanceNotFound, InvalidBDM
from nova.utils import spawn_n
from nova.virt.driver import block_device_info_get_mapping
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_concurrency import processutils
from oslo_log import log

from fencevol_openstack import VOLUME_TYPE, swap_completion
from fencevol_openstack.domain_attachments import SOCKET_PATH, DomainAttachments

LOG = log.getLogger(__name__)


def is_fencevol_volume(connection_info: Any) -> bool:
    return bool(connection_info.get("driver_volume_type") == VOLUME_TYPE)


def replace_tokens(xml: str, alias: str) -> str:
    """Returns the domain's XML with `alias` in place of the token in each export name."""
    domain = etree.fromstring(xml)
    for source in domain.xpath("devices/disk/source[host/@socket=$path]", path=SOCKET_PATH):
        if match := re.fullmatch("/[0-9a-f]{16}/(.*)", source.attrib["name"]):
            source.set("name", f"/{alias}/{match[1]}")
    return str(etree.tostring(domain, encoding="unicode"))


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


class UnrecordedSwap(InvalidBDM):  # type: ignore[misc]
    msg_fmt = (
        "Device %(device)s has been swapped to disk %(name)s, but Nova has recorded another "
        "volume, so this action would revert its data. See 'Outages' in fencevol's OpenStack guide"
    )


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
        DomainAttachments.get_shared(self.host, instance.name, instance.uuid).release_disks()

    def extend_volume(self, connection_info: Any, instance: Any, requested_size: int) -> int:
        guest = self.host.get_guest(instance)
        for disk in guest.get_all_disks() if guest.is_active() else []:
            if (disk.source_name or "").endswith("/" + connection_info["data"]["name"]):
                options = [f"--connect={self.host._uri}", f"--resized-to={requested_size}"]
                processutils.execute("fencevol-grow", *options, "--", guest.name, disk.target_dev)
        return requested_size


config.LibvirtConfigGuestDisk.format_dom = format_disk
driver.VOLUME_DRIVERS[VOLUME_TYPE] = f"{__name__}.VolumeDriver"
swap_completion.wrap_cinder_calls()


class FencevolDriver(driver.LibvirtDriver):  # type: ignore[misc]
    def init_host(self, host: str) -> None:
        """Continues the detaches that the previous process was retrying."""
        super().init_host(host)
        for guest in self._host.list_guests(only_running=False):
            attachments = DomainAttachments.get_shared(self._host, guest.name, guest.uuid)
            if attachments.token_path.exists() or Path(SOCKET_PATH).exists():
                spawn_n(attachments.release_disks)

    def _get_volume_config(self, instance: Any, connection_info: Any, disk_info: Any) -> Any:
        disk = super()._get_volume_config(instance, connection_info, disk_info)
        if is_fencevol_volume(connection_info):
            data = connection_info["data"]
            disk.source_name = f"/{data.get('hot_plug_token', instance.name)}/{data['name']}"
        return disk

    def _check_recorded_volumes(self, instance: Any, block_device_info: Any) -> None:
        """Refuses to revert a disk if nova-compute has crashed between a pivot and its record."""
        try:
            guest = self._host.get_guest(instance)
        except InstanceNotFound:
            return
        recorded_names = {
            mapping["mount_device"].rpartition("/")[2]: info["data"].get("name")
            for mapping in block_device_info_get_mapping(block_device_info)
            if (info := mapping["connection_info"])
        }
        for disk in guest.get_all_disks():
            if disk.source_protocol == "nbd" and disk.target_dev in recorded_names:
                name = disk.source_name.split("/", 2)[-1]
                if name not in recorded_names.values():
                    raise UnrecordedSwap(device=disk.target_dev, name=name)

    def destroy(
        self, context: Any, instance: Any, network_info: Any, block_device_info: Any = None,
        *arguments: Any, **options: Any,
    ) -> None:
        if instance.task_state == SHELVING_OFFLOADING:
            self._check_recorded_volumes(instance, block_device_info)
        super().destroy(context, instance, network_info, block_device_info, *arguments, **options)

    def migrate_disk_and_power_off(
        self, context: Any, instance: Any, dest: str, flavor: Any, network_info: Any,
        block_device_info: Any = None, *arguments: Any, **options: Any,
    ) -> Any:
        try:
            self._check_recorded_volumes(instance, block_device_info)
        except UnrecordedSwap as error:
            raise InstanceFaultRollback(error) from error
        return super().migrate_disk_and_power_off(
            context, instance, dest, flavor, network_info, block_device_info, *arguments, **options
        )

    def _hard_reboot(
        self, context: Any, instance: Any, network_info: Any, block_device_info: Any = None,
        accel_info: Any = None,
    ) -> None:
        self._check_recorded_volumes(instance, block_device_info)
        super()._hard_reboot(context, instance, network_info, block_device_info, accel_info)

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
        if is_fencevol_volume(old_connection_info) or is_fencevol_volume(new_connection_info):
            swap_completion.PIVOTED_CONTEXTS.add(context)

    def _swap_volume(self, guest: Any, disk_dev: str, *arguments: Any) -> None:
        """After a failure Nova keeps the old volume, so nothing may fail after the pivot."""

        def get_export_name() -> str | None:
            disk = guest.get_disk(disk_dev)
            return str(disk.source_name) if disk.source_protocol == "nbd" else None

        old_name = get_export_name()
        try:
            super()._swap_volume(guest, disk_dev, *arguments)
        except Exception:
            if get_export_name() == old_name:
                raise
            LOG.exception("Disk %s of %s has pivoted despite this error", disk_dev, guest.name)
            self._update_definition(guest, is_from_live_xml=True)

    @contextlib.contextmanager
    def _prepare_hot_plug(self, connection_info: Any, instance: Any) -> Iterator[Any]:
        """Yields a copy of `connection_info`, because Nova stores the original beyond this run."""
        guest = self._host.get_guest(instance)
        attachments = DomainAttachments.get_shared(self._host, guest.name, guest.uuid)
        with attachments.lock, contextlib.ExitStack() as stack:
            if is_fencevol_volume(connection_info) and guest.is_active():
                stack.callback(attachments.release_disks)
                data = connection_info["data"]
                is_read_only = data.get("access_mode") == "ro"
                token = attachments.attach_disk(guest, data["name"], is_read_only)
                connection_info = {**connection_info, "data": {**data, "hot_plug_token": token}}
            yield connection_info
        self._update_definition(guest, is_from_live_xml=False)

    def _update_definition(self, guest: Any, is_from_live_xml: bool) -> None:
        """Only a soft reboot starts this definition. If that fails, Nova writes a new one."""
        try:
            xml = guest.get_xml_desc(dump_inactive=not is_from_live_xml, dump_sensitive=True)
            if is_from_live_xml or SOCKET_PATH in xml:
                self._host.write_instance_config(replace_tokens(xml, guest.name))
        except Exception:
            LOG.exception("Cannot update the definition of %s", guest.name)
