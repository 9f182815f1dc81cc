"""Cinder's volume driver. A volume is a single-writer disk with the volume's name."""

import contextlib
import os
import tempfile
import threading
from collections.abc import Iterator
from typing import Any

from cinder import coordination, exception
from cinder.image import accelerator, image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_concurrency import processutils
from oslo_config import cfg
from oslo_log import log

from fencevol_openstack import VOLUME_TYPE
from fencevol_openstack.command import CommandError
from fencevol_openstack.disks import TRANSIENT_CODES, Disks, log_cleanup_error

GIB = 2**30
LOG = log.getLogger(__name__)
OPTIONS = [
    cfg.StrOpt(
        "fencevol_config",
        default="/etc/fencevol/cluster.toml",
        help="The cluster's configuration. Cinder must be able to read it and its key file.",
    ),
    cfg.IntOpt(
        "fencevol_retry_timeout",
        default=600,
        min=0,
        help="Seconds for which a command is repeated during an outage, or for a busy disk.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)
# The option of `disk set` for each key of a QoS specification.
LIMIT_OPTIONS = {"total_iops_sec": "iops_limit", "total_bytes_sec": "bandwidth_limit"}
LIMIT_KEYS = [
    key + suffix for key in LIMIT_OPTIONS for suffix in ("", "_per_gb", "_per_gb_min", "_max")
]
MIN_BANDWIDTH_LIMIT = 65536
CLONE_LOCK_PREFIX = "fencevol-clone-"


def read_qos_values(volume_type_id: str) -> dict[str, int]:
    """With the consumer `both`, QEMU applies the keys that fencevol does not know."""
    qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    if not qos or qos["consumer"] == "front-end":
        return {}
    values = {}
    for key, value in qos["specs"].items():
        if key in LIMIT_KEYS and value.isascii() and value.isdigit():
            values[key] = int(value)
        elif key in LIMIT_KEYS or qos["consumer"] == "back-end":
            raise exception.InvalidQoSSpecs(
                reason=f"fencevol cannot apply {key}={value!r}; expected one of "
                f"{', '.join(LIMIT_KEYS)} with a whole number"
            )
    return values


def compute_limits(volume_type_id: str | None, size_gib: int) -> dict[str, int]:
    """Returns the options of `disk set`. The keys have the meaning that Cinder's front end has."""
    values = read_qos_values(volume_type_id) if volume_type_id else {}
    limits = {}
    for key, option in LIMIT_OPTIONS.items():
        limits[option] = values.get(key, 0)
        if f"{key}_per_gb" in values:
            limit = max(values[f"{key}_per_gb"] * size_gib, values.get(f"{key}_per_gb_min", 0))
            limits[option] = min(limit, values.get(f"{key}_max", limit))
    if 0 < limits["bandwidth_limit"] < MIN_BANDWIDTH_LIMIT:
        raise exception.InvalidQoSSpecs(
            reason=f"total_bytes_sec is {limits['bandwidth_limit']}; "
            f"expected at least {MIN_BANDWIDTH_LIMIT}"
        )
    return limits


def get_volume_lock(volume_id: str) -> Any:
    """Orders a volume's clones, and the replacements of its disk, which move its snapshots."""
    return coordination.COORDINATOR.get_lock(CLONE_LOCK_PREFIX + volume_id)


def convert_raw_file(raw_path: str, image_meta: Any) -> str:
    """Returns the path of the image. Cinder's conversion would probe the tenant's data."""
    path, disk_format = raw_path, image_meta["disk_format"]
    if disk_format != "raw":
        path = f"{raw_path}.converted"
        output_format = image_utils.fixup_disk_format(disk_format)
        options = ["-c"] if output_format == "qcow2" and cfg.CONF.image_compress_on_upload else []
        processutils.execute(
            "qemu-img", "convert", "-f", "raw", "-O", output_format, *options, raw_path, path
        )
    if image_meta.get("container_format") == "compressed":
        accelerator.ImageAccel(path, path).compress_img(run_as_root=False)
    return path


@contextlib.contextmanager
def create_raw_file() -> Iterator[str]:
    """`disk export` stages its output beside the file, so the file gets its own directory."""
    os.makedirs(cfg.CONF.image_conversion_dir, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=cfg.CONF.image_conversion_dir) as directory:
        yield os.path.join(directory, "volume.raw")


class FencevolDriver(driver.VolumeDriver):  # type: ignore[misc]
    VERSION = "1.0.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self.disks = Disks(
            self.configuration.fencevol_config, self.configuration.fencevol_retry_timeout
        )
        self.cleanup_thread = threading.Thread()

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def check_for_setup_error(self) -> None:
        try:
            self.disks.measure_capacity()
        except CommandError as error:
            # Cinder would give the back end up, although the cluster may only be starting later.
            if error.code not in TRANSIENT_CODES:
                raise

    def _finish_operations(self) -> None:
        with log_cleanup_error():
            Disks(self.disks.config_path, retry_timeout=0).finish_all_operations()

    def _update_volume_stats(self) -> None:
        """Cinder calls this at its start, and then every minute."""
        if not self.cleanup_thread.is_alive():
            self.cleanup_thread = threading.Thread(target=self._finish_operations, daemon=True)
            self.cleanup_thread.start()
        try:
            total_bytes, free_bytes = self.disks.measure_capacity()
        except CommandError as error:
            LOG.error("Reporting no capacity: %s", error)
            total_bytes = free_bytes = 0
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "fencevol",
            "vendor_name": "fencevol",
            "driver_version": self.VERSION,
            "storage_protocol": VOLUME_TYPE,
            "backend_state": "up" if total_bytes else "down",
            "total_capacity_gb": round(total_bytes / GIB, 2),
            "free_capacity_gb": round(free_bytes / GIB, 2),
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": volume_utils.get_max_over_subscription_ratio(
                self.configuration.max_over_subscription_ratio, supports_auto=True
            ),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "QoS_support": True,
            "online_extend_support": True,
            "multiattach": False,
            "shared_targets": False,
        }

    @contextlib.contextmanager
    def _configure_disk(self, volume: Any, size_gib: int) -> Iterator[None]:
        """Validates the volume's type before the body, and sets the size and limits after it."""
        if volume.encryption_key_id:
            raise exception.InvalidVolumeType(reason="fencevol has no encrypted volumes")
        limits = compute_limits(volume.volume_type_id, size_gib)
        yield
        self.disks.set_limits(volume.name, limits)
        self.disks.run_command("disk resize", volume.name, size=size_gib * GIB)

    def create_volume(self, volume: Any) -> None:
        with self._configure_disk(volume, volume.size):
            size = volume.size * GIB
            self.disks.run_command("disk create", volume.name, size=size, if_not_exists=True)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        with self._configure_disk(volume, volume.size), get_volume_lock(snapshot.volume_id):
            source = self.disks.find_snapshot(snapshot.volume_name, snapshot.name)
            self.disks.clone_snapshot(source, volume.name)

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        # Cinder's image cache clones a volume without a lock of its own.
        with self._configure_disk(volume, volume.size), get_volume_lock(src_vref.id):
            self.disks.clone_disk(src_vref.name, volume.name, src_vref.attach_status == "attached")

    @classmethod
    def clean_volume_file_locks(cls, volume_id: str) -> None:
        coordination.synchronized_remove(CLONE_LOCK_PREFIX + volume_id)

    def extend_volume(self, volume: Any, new_size: int) -> None:
        with self._configure_disk(volume, new_size):
            pass

    def delete_volume(self, volume: Any) -> None:
        # Cinder deletes a migration's destination if its request to Nova has failed, although the
        # swap may run. Once the guest has closed that disk, it may be the only current one.
        is_swap_running = volume.is_migration_target() and len(volume.volume_attachment) > 0
        try:
            self.disks.delete_volume(volume.name, waits_if_busy=not is_swap_running)
        except CommandError as error:
            if error.code == "busy":
                LOG.warning("Cannot delete %s: %s", volume.name, error)
                raise exception.VolumeIsBusy(volume_name=volume.name) from error
            raise

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        self.disks.set_limits(volume.name, compute_limits(new_type["id"], volume.size))
        return True

    def create_snapshot(self, snapshot: Any) -> None:
        with get_volume_lock(snapshot.volume_id):
            self.disks.create_snapshot(f"{snapshot.volume_name}@{snapshot.name}")

    def delete_snapshot(self, snapshot: Any) -> None:
        try:
            with get_volume_lock(snapshot.volume_id):
                self.disks.delete_snapshot(snapshot.volume_name, snapshot.name)
        except CommandError as error:
            if error.code == "busy":
                LOG.warning("Cannot delete %s: %s", snapshot.name, error)
                raise exception.SnapshotIsBusy(snapshot_name=snapshot.name) from error
            raise

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        return False  # A rollback is atomic.

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        with self._configure_disk(volume, volume.size), get_volume_lock(volume.id):
            self.disks.revert_volume(volume.name, snapshot.name, volume.size * GIB)

    def copy_image_to_volume(
        self, context: Any, volume: Any, image_service: Any, image_id: str
    ) -> None:
        with self._configure_disk(volume, volume.size), create_raw_file() as path:
            block_size = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(
                context, image_service, image_id, path, block_size, size=volume.size,
                run_as_root=False,
            )
            with get_volume_lock(volume.id):
                self.disks.replace_content(volume.name, path, volume.size * GIB)

    def copy_volume_to_image(
        self, context: Any, volume: Any, image_service: Any, image_meta: Any
    ) -> None:
        image_id, disk_format = image_meta["id"], image_meta["disk_format"]
        image_utils.check_image_conversion_disable(disk_format, "raw", image_id, upload=True)
        with create_raw_file() as raw_path:
            self.disks.export_content(volume.name, raw_path)
            path = convert_raw_file(raw_path, image_meta)
            # With these arguments, Cinder uploads the file as it is.
            volume_utils.upload_volume(
                context, image_service, {**image_meta, "container_format": "bare"}, path, volume,
                volume_format=disk_format, run_as_root=False,
            )

    def initialize_connection(self, volume: Any, connector: Any, **options: Any) -> dict[str, Any]:
        """Attaches nothing: a token belongs to one run of a VM, which Cinder does not see."""
        # Cinder does not tell a driver when a QoS specification changes.
        self.disks.set_limits(volume.name, compute_limits(volume.volume_type_id, volume.size))
        data = {"name": volume.name, "volume_id": volume.id, "discard": True}
        return {"driver_volume_type": VOLUME_TYPE, "data": data}

    def terminate_connection(self, volume: Any, connector: Any, **options: Any) -> None:
        """Nova has already detached the disk."""

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """Every host exports every disk."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Every host exports every disk."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """Every host exports every disk."""
