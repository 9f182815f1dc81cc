"""The Cinder driver with Debian's Cinder as a library, on a real cluster of two pairs.

Only the database's QoS specifications and Glance are replaced. test_services.py has the services.
"""

import contextlib
import gzip
import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from cinder import context, coordination, exception, objects
from oslo_config import cfg

from harness import (
    BIN_DIRECTORY, DEFAULT_TIMEOUT, FENCEVOL, GIB, KIB, MIB, create_cluster, run_command,
    wait_until,
)

objects.register_all()  # Cinder's other modules use the classes during their import.

from cinder.volume import configuration, volume_types  # noqa: E402

from fencevol_openstack import disks  # noqa: E402
from fencevol_openstack.cinder import FencevolDriver  # noqa: E402
from fencevol_openstack.command import CommandError, ignore_error, run_fencevol  # noqa: E402

CONTEXT = context.RequestContext("user", "project", is_admin=False)
# Runs the command, and replaces every other answer of a change with an error.
LOSSY_COMMAND = f"""#!/bin/sh
case "$1 $2" in *" info" | *" list" | "snapshot export") exec {FENCEVOL} "$@" ;; esac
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
    defaults |= {"attach_status": "detached", "glance_metadata": {}, "migration_status": None}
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


def list_disk_names(cluster, volume):
    names = [disk["name"] for disk in json.loads(cluster.run_cli("disk", "list", "--json"))]
    return [name for name in names if volume.id in name]


def read_pattern(cluster, volume):
    """Returns the byte at 1 MiB."""
    uri = cluster.hosts[0].get_uri(volume.name)
    output = run_command("qemu-io", "-rf", "raw", "-c", "read -v 1M 1", uri).stdout
    return int(output.split()[1], 16)


def read_snapshot_pattern(cluster, driver, snapshot):
    clone = make_volume()
    driver.create_volume_from_snapshot(clone, snapshot)
    pattern = read_pattern(cluster, clone)
    driver.delete_volume(clone)
    return pattern


def reimage_volume(cluster, driver, volume):
    driver.copy_image_to_volume(CONTEXT, volume, create_image(cluster, "raw"), "image")


def run_periodic_task(driver):
    statistics = driver.get_volume_stats(refresh=True)
    driver.cleanup_thread.join()
    return statistics


@contextlib.contextmanager
def intercept_commands(run_intercepted):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(disks, "run_fencevol", run_intercepted)
        yield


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
        assert (tmp_path / "fencevol.calls").read_text().count("disk import") == 2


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
    cluster.run_cli("snapshot", "create", f"{name}@backup")
    driver.disks.retry_timeout = 0
    with pytest.raises(exception.VolumeIsBusy):
        driver.delete_volume(volume)
    with pytest.raises(CommandError, match="busy"):
        driver.copy_image_to_volume(CONTEXT, volume, create_image(cluster, "raw"), "image")
    cluster.run_cli("detach", token)
    assert list_disk_names(cluster, volume) == [name]
    assert len(list_snapshots(cluster, volume)) == 1
    driver.disks.retry_timeout = 600
    run_qemu_io(cluster, volume, "read -P 1 1M 4K")
    driver.delete_volume(volume)
    assert volume.id not in cluster.run_cli("disk", "list")


@pytest.mark.parametrize("is_swap_running", [True, False])
def test_deletion_does_not_wait_for_the_guest_of_a_running_swap(cluster, driver, is_swap_running):
    attachments = [objects.VolumeAttachment()] if is_swap_running else []
    volume = create_volume(driver, migration_status=f"target:{uuid.uuid4()}")
    volume.volume_attachment = objects.VolumeAttachmentList(objects=attachments)
    token = cluster.run_cli("attach", volume.name).strip()

    def stop_guest_if_busy(*arguments, **options):
        try:
            return run_fencevol(*arguments, **options)
        except CommandError as error:
            if error.code == "busy":
                cluster.try_cli("detach", token)
            raise

    with intercept_commands(stop_guest_if_busy), contextlib.suppress(exception.VolumeIsBusy):
        driver.delete_volume(volume)
    assert (volume.name in list_disk_names(cluster, volume)) == is_swap_running


def test_reimage_keeps_the_snapshots(cluster, driver):
    volume = create_volume(driver)
    run_qemu_io(cluster, volume, "write -P 1 1M 4K", "write -P 1 8M 4K")
    snapshot = create_snapshot(driver, volume)
    for _ in range(2):
        reimage_volume(cluster, driver, volume)
        run_qemu_io(cluster, volume, "read -P 7 1M 4K", "read -P 0 8M 4K")
        assert read_snapshot_pattern(cluster, driver, snapshot) == 1
        driver.revert_to_snapshot(CONTEXT, volume, snapshot)
        assert read_pattern(cluster, volume) == 1
    driver.delete_snapshot(snapshot)
    assert list_disk_names(cluster, volume) == [volume.name]
    run_qemu_io(cluster, volume, "read -P 1 8M 4K")


def test_backup_snapshots_block_no_reimage_or_deletion(cluster, driver):
    volume = create_volume(driver)
    cluster.run_cli("snapshot", "create", f"{volume.name}@monday")
    reimage_volume(cluster, driver, volume)
    assert read_pattern(cluster, volume) == 7
    cluster.run_cli("snapshot", "create", f"{volume.name}@tuesday")
    driver.delete_volume(volume)
    assert list_disk_names(cluster, volume) == []


def test_deletion_outlasts_a_running_backup(cluster, driver):
    volume = create_volume(driver)
    cluster.run_cli("snapshot", "create", f"{volume.name}@monday")
    reader = nbd.NBD()
    reader.connect_uri(cluster.hosts[0].get_uri(f"{volume.name}@monday"))

    def end_backup_if_busy(*arguments, **options):
        try:
            return run_fencevol(*arguments, **options)
        except CommandError as error:
            if error.code == "busy" and not reader.aio_is_closed():
                reader.shutdown()
            raise

    with intercept_commands(end_backup_if_busy):
        driver.delete_volume(volume)
    assert reader.aio_is_closed()
    wait_until(
        lambda: run_periodic_task(driver) and not list_disk_names(cluster, volume),
        "the volume's disks are deleted",
    )


@pytest.mark.parametrize("operation", ["snapshot", "clone", "upload", "delete"])
def test_operation_waits_for_a_migration(cluster, driver, operation):
    volume = create_volume(driver, attach_status="attached")
    image = create_image(cluster, "raw")
    source = cluster.run_cli("attach", "--host=host-0", volume.name).strip()
    successor = cluster.run_cli("attach", "--host=host-1", f"--from={source}", volume.name).strip()
    detaches = [("--host=host-0", "--migrated", source), ("--host=host-1", successor)]

    def detach_if_busy(*arguments, **options):
        try:
            return run_fencevol(*arguments, **options)
        except CommandError as error:
            if error.code == "busy" and detaches:
                cluster.run_cli("detach", *detaches.pop(0))
            raise

    with intercept_commands(detach_if_busy):
        if operation == "snapshot":
            create_snapshot(driver, volume)
        elif operation == "clone":
            clone_volume(driver, volume)
        elif operation == "upload":
            driver.copy_volume_to_image(CONTEXT, volume, image, image.metadata)
        else:
            driver.delete_volume(volume)
    assert len(detaches) < 2


@pytest.mark.parametrize("operation", ["reimage", "revert", "delete_snapshot", "delete"])
def test_operation_survives_an_outage_after_each_change(cluster, driver, operation):
    """The outage outlasts the retries, so it also leaves each state that a crash of Cinder can."""
    image = create_image(cluster, "raw")
    for change_count in itertools.count(1):
        volume = create_volume(driver)
        run_qemu_io(cluster, volume, "write -P 1 1M 4K")
        snapshot = create_snapshot(driver, volume)  # For a deletion, that of a backup.
        if operation != "reimage":
            driver.disks.replace_content(volume.name, str(image.path), GIB)
        changes = []

        def run_until_outage(command, *arguments, **options):
            if len(changes) == change_count:
                raise CommandError("injected", "the cluster does not answer")
            if not command.endswith((" info", " list")):
                changes.append(command)
            return run_fencevol(command, *arguments, **options)

        run_operation, expected_patterns = {
            "reimage": (lambda: driver.copy_image_to_volume(CONTEXT, volume, image, ""), [1, 7]),
            "revert": (lambda: driver.revert_to_snapshot(CONTEXT, volume, snapshot), [7, 1]),
            "delete_snapshot": (lambda: driver.delete_snapshot(snapshot), [7]),
            "delete": (lambda: driver.delete_volume(volume), [7, None]),
        }[operation]
        with intercept_commands(run_until_outage), ignore_error("injected"):
            run_operation()
            expected_patterns = expected_patterns[-1:]
        run_periodic_task(driver)
        if names := list_disk_names(cluster, volume):
            assert read_pattern(cluster, volume) in expected_patterns, names
            assert get_disk_info(cluster, volume)["size"] == GIB
        else:
            assert None in expected_patterns
        if operation in ("reimage", "revert"):
            assert read_snapshot_pattern(cluster, driver, snapshot) == 1
        driver.delete_volume(volume)
        assert list_disk_names(cluster, volume) == []
        if len(changes) < change_count:
            break


@contextlib.contextmanager
def start_blocked_import(cluster, name, path):
    """Yields a `disk import` once it has created its temporary disk. It then waits for its host."""
    names = cluster.run_cli("disk", "list")
    options = [f"--config={cluster.config_path}", "--host=host-1", "--quiet", "--immutable"]
    cluster.hosts[1].pause_process()
    with subprocess.Popen([FENCEVOL, "disk", "import", *options, name, path]) as process:
        try:
            wait_until(lambda: cluster.run_cli("disk", "list") != names, "the import has begun")
            yield process
        finally:
            cluster.hosts[1].resume_process()


def test_reimage_ignores_the_copy_of_an_earlier_attempt(cluster, driver):
    volume, old_image = create_volume(driver), create_image(cluster, "raw")
    run_command("qemu-io", "-f", "raw", "-c", "write -P 1 1M 4K", old_image.path)
    imported_names = []

    def complete_earlier_import(command, *arguments, **options):
        if command == "disk import":
            imported_names.append(arguments[0])
            if len(imported_names) == 1:
                raise CommandError("injected", "Cinder has crashed")
            run_fencevol(command, imported_names[0], str(old_image.path), **options)
        return run_fencevol(command, *arguments, **options)

    with intercept_commands(complete_earlier_import):
        with pytest.raises(CommandError, match="injected"):
            driver.copy_image_to_volume(CONTEXT, volume, old_image, "image")
        reimage_volume(cluster, driver, volume)
    assert read_pattern(cluster, volume) == 7
    assert list_disk_names(cluster, volume) == [volume.name]


def test_deletion_finds_the_disks_of_killed_imports(cluster, driver):
    volume, image = create_volume(driver), create_image(cluster, "raw")
    names = cluster.run_cli("disk", "list")
    cluster.run_cli("disk", "create", "--size=1M", f"{volume.name}.import")  # Of release 0.3.0.
    other_volume = make_volume()
    with start_blocked_import(cluster, other_volume.name, image.path) as process:
        process.kill()
    driver.delete_volume(other_volume)
    driver.delete_volume(volume)
    assert set(cluster.run_cli("disk", "list").split()) < set(names.split())


def test_command_ends_with_its_service(tmp_path, monkeypatch):
    pid_path = tmp_path / "pid"
    (tmp_path / "fencevol").write_text(f"#!/bin/sh\necho $$ >{pid_path}\nexec sleep 600\n")
    (tmp_path / "fencevol").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    script = "from fencevol_openstack.command import run_fencevol; run_fencevol('disk rename')"
    with subprocess.Popen([sys.executable, "-c", script]) as service:
        pid = wait_until(lambda: pid_path.exists() and pid_path.read_text(), "the command runs")
        descriptor = os.pidfd_open(int(pid))
        service.kill()
    has_ended = select.select([descriptor], [], [], DEFAULT_TIMEOUT)[0]
    if not has_ended:
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    os.close(descriptor)
    assert has_ended


@pytest.mark.parametrize(
    "disk_format, container_format", [("qcow2", "bare"), ("raw", "compressed")]
)
def test_upload_does_not_interpret_the_data(cluster, driver, disk_format, container_format):
    volume, image = create_volume(driver), create_image(cluster, "qcow2")
    cluster.run_cli("disk", "resize", volume.name, "--size=8M", "--shrink")
    run_qemu_io(cluster, volume, f"write -s {image.path} 0 512K", "write -P 3 7M 4K")
    image.metadata |= {"disk_format": disk_format, "container_format": container_format}
    driver.copy_volume_to_image(CONTEXT, volume, image, image.metadata)
    if container_format == "compressed":
        image.path.write_bytes(gzip.decompress(image.path.read_bytes()))
    uri = cluster.hosts[0].get_uri(volume.name)
    run_command("qemu-img", "compare", "-f", disk_format, "-F", "raw", image.path, uri)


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
    statistics = run_periodic_task(driver)
    assert statistics["total_capacity_gb"] == pytest.approx(total_bytes / GIB, abs=0.01)


def test_stopped_cluster_has_no_capacity_and_fails_no_start(driver, unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1)
    unstarted_cluster.kill_nodes()
    driver = create_driver(unstarted_cluster.config_path)
    driver.check_for_setup_error()
    statistics = run_periodic_task(driver)
    assert (statistics["backend_state"], statistics["free_capacity_gb"]) == ("down", 0)


def test_missing_configuration_fails_the_start(driver, tmp_path):
    with pytest.raises(CommandError, match="missing.toml"):
        create_driver(tmp_path / "missing.toml").check_for_setup_error()
