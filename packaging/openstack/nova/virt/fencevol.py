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
from nova.compute.task_states import SHELVING, SHELVING_OFFLOADING
from nova.exception import (
    InstanceFaultRollback, InstanceNotFound, MigrationPreCheckError, VolumeRebaseFailed,
)
from nova.utils import spawn_n
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_concurrency import processutils
from oslo_log import log
from oslo_utils import units

from fencevol_openstack import VOLUME_TYPE, swap_completion, swap_marks
from fencevol_openstack.disk_copy import DiskCopy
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
        swap_marks.check_connection_info(connection_info)
        disk = super()._get_volume_config(instance, connection_info, disk_info)
        if is_fencevol_volume(connection_info):
            data = connection_info["data"]
            disk.source_name = f"/{data.get('hot_plug_token', instance.name)}/{data['name']}"
        return disk

    # No XML is built from a marked volume. The following actions are refused even earlier, because
    # they stop the guest, start an existing definition, or replace the connection information.

    def destroy(self, context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
        if instance.task_state in (SHELVING, SHELVING_OFFLOADING):
            swap_marks.check_instance(instance.uuid)
        super().destroy(context, instance, *arguments, **options)

    def migrate_disk_and_power_off(
        self, context: Any, instance: Any, *arguments: Any, **options: Any
    ) -> Any:
        try:
            swap_marks.check_instance(instance.uuid)
        except swap_marks.UnrecordedSwap as error:
            raise InstanceFaultRollback(error) from error
        return super().migrate_disk_and_power_off(context, instance, *arguments, **options)

    def check_can_live_migrate_source(
        self, context: Any, instance: Any, *arguments: Any, **options: Any
    ) -> Any:
        try:
            swap_marks.check_instance(instance.uuid)
        except swap_marks.UnrecordedSwap as error:
            raise MigrationPreCheckError(reason=str(error)) from error
        return super().check_can_live_migrate_source(context, instance, *arguments, **options)

    def _soft_reboot(self, instance: Any) -> Any:
        swap_marks.check_instance(instance.uuid)
        return super()._soft_reboot(instance)

    def _hard_reboot(self, context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
        swap_marks.check_instance(instance.uuid)
        super()._hard_reboot(context, instance, *arguments, **options)

    def rescue(self, context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
        swap_marks.check_instance(instance.uuid)
        super().rescue(context, instance, *arguments, **options)

    def rebuild(self, context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
        """Nova calls this first, also for an evacuation, and then uses its own implementation."""
        swap_marks.check_instance(instance.uuid)
        super().rebuild(context, instance, *arguments, **options)

    def detach_volume(
        self, context: Any, connection_info: Any, instance: Any, *arguments: Any, **options: Any
    ) -> None:
        if not instance.locked:  # `nova-manage volume_attachment refresh` locks and detaches.
            swap_marks.check_connection_info(connection_info)
        super().detach_volume(context, connection_info, instance, *arguments, **options)

    def _clean_shutdown(self, *arguments: Any, **options: Any) -> Any:
        """An interrupted swap leaves the domain transient, so it vanishes at its shutdown."""
        with contextlib.suppress(InstanceNotFound):
            return super()._clean_shutdown(*arguments, **options)
        return True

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
        swap_marks.check_connection_info(old_connection_info)
        with self._prepare_hot_plug(new_connection_info, instance) as plugged_info:
            super().swap_volume(context, old_connection_info, plugged_info, instance, *arguments)
        if is_fencevol_volume(old_connection_info) or is_fencevol_volume(new_connection_info):
            swap_completion.PIVOTED_CONTEXTS.add(context)

    def _swap_volume(
        self, guest: Any, disk_dev: str, conf: Any, resize_to: int, hw_firmware_type: str | None
    ) -> None:
        """Nova's method would fail, and restore the old definition, also after the pivot."""
        if "nbd" not in (conf.source_protocol, guest.get_disk(disk_dev).source_protocol):
            super()._swap_volume(guest, disk_dev, conf, resize_to, hw_firmware_type)
            return
        copy = DiskCopy(self._host, guest, disk_dev)
        old_xml = guest.get_xml_desc(dump_inactive=True, dump_sensitive=True)
        copy.cancel_job()  # An earlier swap may have left one.
        try:
            if guest.has_persistent_configuration():  # libvirt copies only in a transient domain.
                guest.delete_configuration(self._check_uefi_support(hw_firmware_type))
            copy.copy_and_pivot(conf)
        except Exception as error:
            if not copy.may_have_pivoted:
                copy.cancel_job()
                self._host.write_instance_config(old_xml)
            raise VolumeRebaseFailed(reason=str(error)) from error
        try:
            if resize_to:
                copy.guest.get_block_device(disk_dev).resize(resize_to * units.Gi)
        except Exception:
            LOG.exception("Disk %s of %s has pivoted, but has not grown", disk_dev, guest.name)
        self._update_definition(copy.guest, is_from_live_xml=True)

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
