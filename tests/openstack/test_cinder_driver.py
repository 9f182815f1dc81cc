"""The Cinder driver with Debian's Cinder as a library, on a real cluster of two pairs.

Only the database's QoS specifications and Glance are replaced. test_services.py has the services.
"""

import json
import os
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cinder import context, coordination, exception, objects
from oslo_config import cfg

from harness import BIN_DIRECTORY, FENCEVOL, GIB, KIB, MIB, create_cluster, run_command

objects.register_all()  # Cinder's other modules use the classes during their import.

from cinder.volume import configuration, volume_types  # noqa: E402

from fencevol_openstack import disks  # noqa: E402
from fencevol_openstack.cinder import FencevolDriver  # noqa: E402
from fencevol_openstack.command import CommandError  # noqa: E402

CONTEXT = context.RequestContext("user", "project", is_admin=False)
# Runs the command, and replaces every other answer of a change with an error.
LOSSY_COMMAND = f"""#!/bin/sh
case "$1 $2" in "disk info" | "snapshot list" | "snapshot export") exec {FENCEVOL} "$@" ;; esac
echo "$1 $2" >>"$0.calls"
if rm "$0.lost" 2>/dev/null; then exec {FENCEVOL} "$@"; fi
{FENCEVOL} "$@" >/dev/null 2>&1
touch "$0.lost"
echo '{{"ok": false, "error": {{"code": "connection_closed", "message": "lost"}}}}'
exit 1
"""


class ImageService:
    def __init__(self, path, disk_format):
        self.path = path
        self.temp_images = None
        self.metadata = {"id": "image", "disk_format": disk_format, "container_format": "bare"}

    def show(self, context, image_id):
        return {**self.metadata, "size": self.path.stat().st_size}

    def download(self, context, image_id, output):
        output.write(self.path.read_bytes())

    def update(self, context, image_id, metadata, data, **options):
        with self.path.open("wb") as file:
            shutil.copyfileobj(data, file)


@pytest.fixture(scope="module")
def cluster():
    with create_cluster() as cluster:
        cluster.start_cluster(pair_count=2)
        (cluster.scratch_directory / "cinder.conf").touch()
        cfg.CONF([], default_config_files=[cluster.scratch_directory / "cinder.conf"])
        cfg.CONF.set_override("state_path", cluster.scratch_directory)
        coordination.COORDINATOR.start()
        yield cluster
        coordination.COORDINATOR.stop()
        cluster.run_cli("check")


@pytest.fixture
def qos_specs(monkeypatch):
    """The QoS specification of each volume type's id."""
    specs = {}
    monkeypatch.setattr(
        volume_types, "get_volume_type_qos_specs", lambda key: {"qos_specs": specs.get(key)}
    )
    return specs


@pytest.fixture
def driver(cluster, qos_specs, monkeypatch):
    monkeypatch.setenv("PATH", str(BIN_DIRECTORY), prepend=os.pathsep)
    return create_driver(cluster.config_path)


def create_driver(config_path):
    group = "fencevol"
    backend = configuration.Configuration(FencevolDriver.get_driver_options(), group)
    cfg.CONF.set_override("fencevol_config", config_path, group)
    return FencevolDriver(configuration=backend)


def make_volume(size=1, **fields):
    defaults = {"_name_id": None, "volume_type_id": None, "encryption_key_id": None}
    defaults |= {"attach_status": "detached", "glance_metadata": {}}
    defaults["volume_type"] = objects.VolumeType(extra_specs={})
    return objects.Volume(id=str(uuid.uuid4()), size=size, **{**defaults, **fields})


def create_volume(driver, size=1, **fields):
    volume = make_volume(size, **fields)
    driver.create_volume(volume)
    return volume


def create_snapshot(driver, volume):
    snapshot = objects.Snapshot(id=str(uuid.uuid4()), volume=volume, volume_id=volume.id)
    driver.create_snapshot(snapshot)
    return snapshot


def clone_volume(driver, source, size=1):
    clone = make_volume(size)
    driver.create_cloned_volume(clone, source)
    return clone


def run_qemu_io(cluster, volume, *commands):
    options = [word for command in commands for word in ("-c", command)]
    run_command("qemu-io", "-f", "raw", *options, cluster.hosts[0].get_uri(volume.name))


def get_disk_info(cluster, volume):
    return json.loads(cluster.run_cli("disk", "info", "--json", "--", volume.name))


def get_limits(cluster, volume):
    info = get_disk_info(cluster, volume)
    return info["iops_limit"], info["bandwidth_limit"]


def list_snapshots(cluster, volume):
    return json.loads(cluster.run_cli("snapshot", "list", "--json", volume.name))


def create_image(cluster, disk_format):
    path = cluster.scratch_directory / f"{uuid.uuid4()}.{disk_format}"
    run_command("qemu-img", "create", "-f", disk_format, path, 4 * MIB + 512)
    run_command("qemu-io", "-f", disk_format, "-c", "write -P 7 1M 64K", path)
    return ImageService(path, disk_format)


@pytest.mark.parametrize("loses_answers", [False, True])
def test_volume_passes_every_operation(cluster, driver, tmp_path, monkeypatch, loses_answers):
    if loses_answers:
        (tmp_path / "fencevol").write_text(LOSSY_COMMAND)
        (tmp_path / "fencevol").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        monkeypatch.setattr(disks, "RETRY_INTERVAL", 0)
    volume = create_volume(driver)
    image = create_image(cluster, "qcow2")
    driver.copy_image_to_volume(CONTEXT, volume, image, "image")
    snapshot = create_snapshot(driver, volume)
    run_qemu_io(cluster, volume, "write -P 8 1M 4K")
    snapshot_clone, volume_clone = make_volume(2), clone_volume(driver, volume, 3)
    driver.create_volume_from_snapshot(snapshot_clone, snapshot)
    driver.revert_to_snapshot(CONTEXT, volume, snapshot)
    driver.extend_volume(volume, 4)
    expected = [(volume, 4, 7), (snapshot_clone, 2, 7), (volume_clone, 3, 8)]
    for checked_volume, size, pattern in expected:
        assert get_disk_info(cluster, checked_volume)["size"] == size * GIB
        run_qemu_io(cluster, checked_volume, f"read -P {pattern} 1M 4K", "read -P 7 1028K 60K")
    driver.delete_snapshot(snapshot)
    driver.delete_volume(volume)
    image.path.unlink()
    driver.copy_volume_to_image(CONTEXT, volume_clone, image, image.metadata)
    run_command("qemu-io", "-f", "qcow2", "-c", "read -P 8 1M 4K", image.path)
    assert list_snapshots(cluster, volume_clone) == []
    for deleted_volume, _, _ in expected:
        driver.delete_volume(deleted_volume)
        assert deleted_volume.id not in cluster.run_cli("disk", "list")
    assert not os.listdir(cfg.CONF.image_conversion_dir)
    if loses_answers:
        assert (tmp_path / "fencevol.calls").read_text().count("disk rename") == 2


def test_concurrent_clones_of_an_unchanged_volume_share_one_layer(cluster, driver):
    source = create_volume(driver)
    run_qemu_io(cluster, source, "write -P 1 0 64K")
    with ThreadPoolExecutor(4) as pool:
        clones = list(pool.map(lambda _: clone_volume(driver, source), range(6)))
    [snapshot] = list_snapshots(cluster, source)
    assert snapshot["clones"] == sorted(clone.name for clone in clones)
    assert get_disk_info(cluster, source)["layer_count"] == 2


@pytest.mark.parametrize("change", ["write", "discard", "revert"])
def test_clone_has_the_latest_change_of_its_source(cluster, driver, change):
    source = create_volume(driver)
    snapshot = create_snapshot(driver, source)
    run_qemu_io(cluster, source, "write -P 1 0 1M")
    old_clone = clone_volume(driver, source)
    if change == "revert":
        driver.revert_to_snapshot(CONTEXT, source, snapshot)
    else:
        run_qemu_io(cluster, source, "discard 0 1M" if change == "discard" else "write -P 0 0 4K")
    run_qemu_io(cluster, clone_volume(driver, source), "read -P 0 0 4K")
    run_qemu_io(cluster, old_clone, "read -P 1 0 1M")
    assert len(list_snapshots(cluster, source)) == 2


def test_clones_of_a_busy_volume_leave_layers_for_snapshots(cluster, driver, monkeypatch):
    monkeypatch.setattr(disks, "MAX_SHARED_LAYER_COUNT", 2)
    source = create_volume(driver, attach_status="attached")
    for pattern in range(1, 5):
        run_qemu_io(cluster, source, f"write -P {pattern} 0 4K")
        clone = clone_volume(driver, source)
        run_qemu_io(cluster, clone, f"read -P {pattern} 0 4K")
    assert list_snapshots(cluster, source) == []
    assert [get_disk_info(cluster, volume)["layer_count"] for volume in (source, clone)] == [3, 1]


def test_open_volume_is_neither_deleted_nor_replaced(cluster, driver):
    volume = create_volume(driver)
    run_qemu_io(cluster, volume, "write -P 1 1M 4K")
    name = driver.initialize_connection(volume, {})["data"]["name"]
    token = cluster.run_cli("attach", name).strip()
    with pytest.raises(exception.VolumeIsBusy):
        driver.delete_volume(volume)
    with pytest.raises(CommandError, match="busy"):
        driver.copy_image_to_volume(CONTEXT, volume, create_image(cluster, "raw"), "image")
    cluster.run_cli("detach", token)
    run_qemu_io(cluster, volume, "read -P 1 1M 4K")
    driver.delete_volume(volume)
    assert volume.id not in cluster.run_cli("disk", "list")


def test_limits_follow_the_type_and_the_size(cluster, driver, qos_specs):
    type_id = str(uuid.uuid4())
    specs = {"total_iops_sec_per_gb": "100", "total_iops_sec_per_gb_min": "150"}
    specs |= {"total_iops_sec_max": "300", "total_bytes_sec": "65536"}
    qos_specs[type_id] = {"consumer": "back-end", "specs": specs}
    volume = create_volume(driver, volume_type_id=type_id)
    assert get_limits(cluster, volume) == (150, 64 * KIB)
    assert get_limits(cluster, clone_volume(driver, volume)) == (None, None)
    for size, iops_limit in [(2, 200), (4, 300)]:
        driver.extend_volume(volume, size)
        assert get_limits(cluster, volume) == (iops_limit, 64 * KIB)
    qos_specs[type_id] = {"consumer": "both", "specs": {"total_iops_sec": "7", "other": "x"}}
    driver.initialize_connection(volume, {})
    assert get_limits(cluster, volume) == (7, None)
    qos_specs["new"] = {"consumer": "front-end", "specs": specs}
    assert driver.retype(CONTEXT, volume, {"id": "new"}, {}, {})
    assert get_limits(cluster, volume) == (None, None)


@pytest.mark.parametrize(
    "specs",
    [{"total_iops_sec": "1 --shared"}, {"read_iops_sec": "1"}, {"total_bytes_sec": "65535"}],
)
def test_invalid_limit_creates_nothing(cluster, driver, qos_specs, specs):
    volume = make_volume(volume_type_id=str(uuid.uuid4()))
    qos_specs[volume.volume_type_id] = {"consumer": "back-end", "specs": specs}
    with pytest.raises(exception.InvalidQoSSpecs, match=next(iter(specs))):
        driver.create_volume(volume)
    assert volume.id not in cluster.run_cli("disk", "list")


def test_encrypted_volume_is_refused(driver):
    with pytest.raises(exception.InvalidVolumeType, match="encrypted"):
        create_volume(driver, encryption_key_id=str(uuid.uuid4()))


def test_volume_name_stays_text(cluster, driver):
    cfg.CONF.set_override("volume_name_template", "é --shared `x`;%s")
    try:
        volume = create_volume(driver)
        assert get_disk_info(cluster, clone_volume(driver, volume))["policy"] == "single-writer"
        driver.delete_volume(volume)
        assert volume.id not in cluster.run_cli("disk", "list")
    finally:
        cfg.CONF.clear_override("volume_name_template")


def test_capacity_counts_each_pair_once(cluster, driver):
    capacity = cluster.get_status()["targets"][0]["data_capacity_bytes"]
    total_bytes, free_bytes = driver.disks.measure_capacity()
    assert 0 < free_bytes <= total_bytes == 2 * capacity
    statistics = driver.get_volume_stats(refresh=True)
    assert statistics["total_capacity_gb"] == pytest.approx(total_bytes / GIB, abs=0.01)


def test_stopped_cluster_has_no_capacity_and_fails_no_start(driver, unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1)
    unstarted_cluster.kill_nodes()
    driver = create_driver(unstarted_cluster.config_path)
    driver.check_for_setup_error()
    statistics = driver.get_volume_stats(refresh=True)
    assert (statistics["backend_state"], statistics["free_capacity_gb"]) == ("down", 0)


def test_missing_configuration_fails_the_start(driver, tmp_path):
    with pytest.raises(CommandError, match="missing.toml"):
        create_driver(tmp_path / "missing.toml").check_for_setup_error()
