"""The block job of a volume swap: the copy of a running guest's disk, and the pivot to it."""

import contextlib
import time
from typing import Any

from lxml import etree
from nova.exception import HypervisorUnavailable, InternalError, VolumeRebaseFailed
from oslo_log import log

from fencevol_openstack import swap_marks
from fencevol_openstack.domain_attachments import libvirt

POLL_INTERVAL = 0.5
LOG = log.getLogger(__name__)


class DiskCopy:
    """`guest` is replaced after a restart of libvirtd, which invalidates its connection."""

    def __init__(self, host: Any, guest: Any, device: str) -> None:
        self.host = host
        self.guest = guest
        self.device = device
        self.uuid = guest.uuid
        self.may_have_pivoted = False
        self.domain_id, self.old_source, _ = self._read_state()

    def cancel_job(self) -> None:
        with contextlib.suppress(libvirt.libvirtError):
            self.guest.get_block_device(self.device).abort_job()

    def copy_and_pivot(self, destination: Any) -> None:
        """After an error, the old volume stays marked unless it is certainly the current one."""
        job = self.guest.get_block_device(self.device)
        job.copy(destination.to_xml(), reuse_ext=True)
        while not job.is_job_complete():
            time.sleep(POLL_INTERVAL)
        name = destination.source_path or destination.source_name.split("/", 2)[-1]
        try:
            swap_marks.set_mark(self.uuid, self.device, name)
            self.may_have_pivoted = True
            job.abort_job(pivot=True)
        except libvirt.libvirtError as error:
            LOG.warning("The pivot of %s of %s is unconfirmed: %s", self.device, self.uuid, error)
            if not self._wait_for_pivot():
                self.may_have_pivoted = False
                raise
        finally:
            if not self.may_have_pivoted:
                swap_marks.set_mark(self.uuid, self.device, None)

    def _wait_for_pivot(self) -> bool:
        """Returns whether the disk has pivoted, and raises an error if that cannot be known.

        libvirtd saves the request for a pivot only after it has sent it to QEMU. So after a restart
        it can take a completed pivot for a cancelled job, and still list the old source.
        """
        is_same_daemon = True
        while True:
            try:
                if not is_same_daemon:
                    self.guest = self.host.get_guest(self)
                domain_id, source, job_state = self._read_state()
                if domain_id != self.domain_id:
                    raise VolumeRebaseFailed(reason="the domain has stopped during the pivot")
                if source != self.old_source:
                    return True
                if is_same_daemon and job_state != "pivot":
                    return False
                if job_state is None:
                    raise VolumeRebaseFailed(reason="libvirtd has lost the result of the pivot")
                if job_state == "yes":
                    self.guest.get_block_device(self.device).abort_job(pivot=True)
            except (libvirt.libvirtError, HypervisorUnavailable, InternalError) as error:
                LOG.warning("A volume swap waits for libvirt: %s", error)
                is_same_daemon = False
            time.sleep(POLL_INTERVAL)

    def _read_state(self) -> tuple[str | None, list[str], str | None]:
        """Returns the run's id, the disk's source, and the job's `ready`, or None without a job."""
        domain = etree.fromstring(self.guest.get_xml_desc())
        [disk] = domain.xpath("devices/disk[target/@dev=$device]", device=self.device)
        mirror = disk.find("mirror")
        source = disk.xpath("source/@name | source/@dev | source/@file")
        return domain.get("id"), source, None if mirror is None else mirror.get("ready", "no")
