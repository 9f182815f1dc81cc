"""The package with Debian's Cinder and Nova, and Linux guests. tests/openstack/run runs this."""

import json
import re
import time
from pathlib import Path

import pytest

from cloud import OPERATION_TIMEOUT, POLL_INTERVAL, Cloud, Server, build_guest_image
from harness import GIB, MIB, create_cluster, run_command, wait_until
from services import COMPUTE_NAMES, LOG_DIRECTORY, LOGIN, Services, run_setup


@pytest.fixture(scope="session")
def cloud():
    with create_cluster() as cluster:
        services = Services(cluster)
        services.start_all()
        cloud = Cloud(services)
        flavor = {"id": "small", "name": "small", "ram": 256, "vcpus": 1, "disk": 1}
        cloud.call_nova("POST", "flavors", flavor=flavor)
        for name in ("fencevol", "second"):
            volume_type = {"name": name, "extra_specs": {"volume_backend_name": name}}
            cloud.call_cinder("POST", "types", volume_type=volume_type)
        wait_until(lambda: len(list_pools(cloud)) == 2, "both back ends have reported")
        yield cloud
        services.check_processes()
        cluster.run_cli("check")


@pytest.fixture(scope="session")
def guest_image(cloud, tmp_path_factory):
    raw_path = build_guest_image(tmp_path_factory.mktemp("guest"))
    path = raw_path.with_suffix(".qcow2")
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, path)
    return cloud.upload_image(path, "qcow2")


@pytest.fixture
def root_volume(cloud, guest_image):
    return cloud.create_volume(source_volid=cloud.create_volume(imageRef=guest_image))


@pytest.fixture
def server(cloud, root_volume):
    """A guest that has booted from a clone."""
    mapping = {"boot_index": 0, "source_type": "volume", "destination_type": "volume"}
    server = Server(cloud, block_device_mapping_v2=[{**mapping, "uuid": root_volume}])
    yield server
    delete_server(cloud, server)


@pytest.fixture
def local_server(cloud, guest_image):
    """A guest that has started without a volume, and so without a token."""
    server = Server(cloud, imageRef=guest_image)
    yield server
    delete_server(cloud, server)


def delete_server(cloud, server):
    print(re.sub(r"(@ verified .*\n)+", r"\1", server.read_console()))  # For a failure's report.
    cloud.delete_resource("compute", server.path)
    assert [list_tokens(cloud, name) for name in COMPUTE_NAMES] == [[], []]


def list_pools(cloud):
    return cloud.call_cinder("GET", "scheduler-stats/get_pools?detail=True")["pools"]


def list_tokens(cloud, node_name):
    host = cloud.cluster.hosts[COMPUTE_NAMES.index(node_name)]
    return json.loads(cloud.cluster.run_cli("attachments", "--json", "--host", host.name))


def get_disk_info(cloud, volume_id):
    return json.loads(cloud.cluster.run_cli("disk", "info", "--json", f"volume-{volume_id}"))


def get_host(cloud, server):
    return cloud.cluster.hosts[COMPUTE_NAMES.index(server.get_node_name())]


def start_host(cloud, host):
    host.start_process()
    cloud.services.share_socket(host.socket_path)


def get_migration_status(cloud, volume_id):
    return cloud.call_cinder("GET", f"volumes/{volume_id}")["volume"]["migration_status"]


def wait_for_deletion(cloud, name):
    wait_until(lambda: name not in cloud.cluster.run_cli("disk", "list"), f"{name} is deleted")


def plug_volume(cloud, server):
    volume_id = cloud.create_volume()
    server.wait_for_writes("local")
    server.attach_volume(volume_id)
    server.wait_for_writes(volume_id)
    return volume_id


def run_qemu_io(cloud, volume_id, command):
    uri = cloud.cluster.hosts[0].get_uri(f"volume-{volume_id}")
    run_command("qemu-io", "-f", "raw", "-c", command, uri)


def run_openstack(*arguments):
    login = [f"--os-{name.replace('_', '-')}={value}" for name, value in LOGIN.items()]
    run_command("openstack", *login, *arguments)


def verify_disks(cloud, server, *volume_ids):
    """Returns the write numbers. Exactly these volumes must be attached, and only on one node."""
    numbers = [server.wait_for_writes(volume_id) for volume_id in volume_ids]
    entries = list_tokens(cloud, server.get_node_name())
    assert {(entry["alias"], entry["disk"], entry["state"]) for entry in entries} == {
        (server.domain_name, f"volume-{volume_id}", "owner") for volume_id in volume_ids
    }
    assert list_tokens(cloud, server.get_other_node_name()) == []
    return numbers


def verify_new_boot(cloud, server, volume_ids, numbers):
    """The guest must find each write that it had verified before. Returns the new numbers."""
    new_numbers = verify_disks(cloud, server, *volume_ids)
    for volume_id, number in zip(volume_ids, numbers):
        assert server.list_reports("found", volume_id)[-1][0] >= number
    return new_numbers


def test_scheduler_knows_the_capacity(cloud):
    capacity = cloud.cluster.get_status()["targets"][0]["data_capacity_bytes"]
    capabilities = list_pools(cloud)[0]["capabilities"]
    assert capabilities["total_capacity_gb"] == pytest.approx(capacity / GIB, abs=0.01)
    assert 0 < capabilities["free_capacity_gb"] <= capabilities["total_capacity_gb"]


def test_guest_migrates_while_it_writes(cloud, server, root_volume):
    verify_disks(cloud, server, root_volume)
    assert get_disk_info(cloud, root_volume)["layer_count"] > 1
    for _ in range(4):
        server.migrate_live()
        verify_disks(cloud, server, root_volume)
        assert server.list_reports("found", root_volume) == []  # The guest has not rebooted.


def test_guest_keeps_its_writes_across_stops(cloud, server, root_volume):
    numbers = verify_disks(cloud, server, root_volume)
    server.run_action("reboot", type="HARD")
    numbers = verify_new_boot(cloud, server, [root_volume], numbers)
    server.run_action("os-stop", "SHUTOFF")
    assert list_tokens(cloud, server.get_node_name()) == []
    server.run_action("os-start")
    numbers = verify_new_boot(cloud, server, [root_volume], numbers)
    flavor = {"id": "larger", "name": "larger", "ram": 320, "vcpus": 1, "disk": 1}
    cloud.call_nova("POST", "flavors", flavor=flavor)
    # A resize to another node needs ssh.
    other_node_name = server.get_other_node_name()
    cloud.update_compute_service(other_node_name, status="disabled")
    server.run_action("resize", "VERIFY_RESIZE", flavorRef="larger")
    cloud.update_compute_service(other_node_name, status="enabled")
    server.run_action("confirmResize")
    numbers = verify_new_boot(cloud, server, [root_volume], numbers)
    server.run_action("shelve", "SHELVED_OFFLOADED")
    server.run_action("unshelve")
    verify_new_boot(cloud, server, [root_volume], numbers)


@pytest.mark.parametrize("operation", ["migrate", "suspend", "soft-reboot", "rescue"])
def test_first_volume_of_a_running_guest_is_hot_plugged(cloud, local_server, operation):
    server, volume_ids = local_server, [cloud.create_volume(), cloud.create_volume()]
    server.wait_for_writes("local")
    for volume_id in volume_ids:
        server.attach_volume(volume_id)
    numbers = verify_disks(cloud, server, *volume_ids)
    if operation == "migrate":
        server.migrate_live()
    elif operation == "suspend":
        server.run_action("suspend", "SUSPENDED")
        assert list_tokens(cloud, server.get_node_name()) == []
        server.run_action("resume")
    elif operation == "soft-reboot":
        server.run_action("reboot", type="SOFT")
        log = (LOG_DIRECTORY / f"{server.get_node_name()}.log").read_text()
        assert f"{server.path.partition('/')[2]}] Instance soft rebooted successfully" in log
        verify_new_boot(cloud, server, volume_ids, numbers)
    else:
        server.run_action("rescue", "RESCUE")
        server.run_action("unrescue")
        verify_new_boot(cloud, server, volume_ids, numbers)
    numbers = verify_disks(cloud, server, *volume_ids)
    server.detach_volume(volume_ids[0])
    verify_disks(cloud, server, volume_ids[1])
    server.attach_volume(volume_ids[0])
    verify_new_boot(cloud, server, volume_ids, numbers[:1])


def test_attached_volumes_grow(cloud, server, root_volume):
    volume_ids = [root_volume, cloud.create_volume()]
    server.wait_for_writes(root_volume)
    server.attach_volume(volume_ids[1])
    for volume_id in volume_ids:
        server.wait_for_writes(volume_id)
        cloud.run_volume_action(volume_id, "os-extend", new_size=3)
        wait_until(
            lambda: server.list_reports("verified", volume_id)[-1][1] * 512 == 3 * GIB,
            "the guest sees 3 GiB",
        )
    verify_disks(cloud, server, *volume_ids)
    server.migrate_live()
    verify_disks(cloud, server, *volume_ids)


def test_attached_volume_is_cloned(cloud, server, root_volume):
    [number] = verify_disks(cloud, server, root_volume)
    snapshot_id = cloud.create_snapshot(root_volume)
    clone_ids = [
        cloud.create_volume(source_volid=root_volume),
        cloud.create_volume(size=2, snapshot_id=snapshot_id),
    ]
    for clone_id in clone_ids:
        server.attach_volume(clone_id)
    verify_new_boot(cloud, server, [*clone_ids, root_volume], [number, number])


def test_read_only_volume_migrates(cloud, server, root_volume):
    volume_id = cloud.create_volume()
    cloud.run_volume_action(volume_id, "os-update_readonly_flag", readonly=True)
    server.wait_for_writes(root_volume)
    server.attach_volume(volume_id)
    wait_until(lambda: server.list_reports("found", volume_id), "the guest has read the volume")
    server.migrate_live()
    server.wait_for_writes(root_volume)
    [attachment] = get_disk_info(cloud, volume_id)["attachments"]
    assert attachment["state"] == "read_only"


def test_volume_of_another_client_is_not_plugged(cloud, server, root_volume):
    volume_id = cloud.create_volume()
    options = ["--host", "host-0"]
    token = cloud.cluster.run_cli("attach", *options, f"volume-{volume_id}").strip()
    server.wait_for_writes(root_volume)
    path = f"{server.path}/os-volume_attachments"
    cloud.call_nova("POST", path, volumeAttachment={"volumeId": volume_id})
    cloud.wait_for_volume(volume_id)
    [attachment] = get_disk_info(cloud, volume_id)["attachments"]
    assert (attachment["token"], attachment["state"]) == (token, "owner")
    cloud.cluster.run_cli("detach", *options, token)
    verify_disks(cloud, server, root_volume)


def test_attached_volume_moves_to_another_back_end(cloud, server, root_volume):
    volume_id = cloud.create_volume()
    server.wait_for_writes(root_volume)
    server.attach_volume(volume_id)
    server.wait_for_writes(volume_id)
    cloud.run_volume_action(volume_id, "os-retype", new_type="second", migration_policy="on-demand")
    volume = cloud.wait_for_volume(volume_id, "in-use", volume_type="second")
    server.wait_for_writes(volume_id)
    server.run_action("reboot", type="SOFT")
    server.wait_for_writes(root_volume)
    assert get_disk_info(cloud, volume["os-vol-mig-status-attr:name_id"])["attachments"]


def test_guest_survives_a_crash_of_its_host_process(cloud, local_server):
    volume_id = cloud.create_volume()
    local_server.wait_for_writes("local")
    local_server.attach_volume(volume_id)
    verify_disks(cloud, local_server, volume_id)
    host = get_host(cloud, local_server)
    host.kill_process()
    start_host(cloud, host)
    verify_disks(cloud, local_server, volume_id)


def start_retype(cloud, server):
    """Attaches a volume, and returns its id once its move to the other back end is requested."""
    volume_id = plug_volume(cloud, server)
    cloud.run_volume_action(volume_id, "os-retype", new_type="second", migration_policy="on-demand")
    return volume_id


def verify_retype(cloud, server, volume_id):
    volume = cloud.wait_for_volume(volume_id, "in-use", volume_type="second")
    number = server.wait_for_writes(volume_id)
    server.run_action("reboot", type="HARD")
    server.wait_for_writes(volume_id)
    assert server.list_reports("found", volume_id)[-1][0] >= number
    [entry] = list_tokens(cloud, server.get_node_name())
    assert entry["disk"] == f"volume-{volume['os-vol-mig-status-attr:name_id']}"
    wait_for_deletion(cloud, volume_id)  # The old disk has the volume's id.


def test_retype_survives_an_outage_of_the_host_after_the_pivot(cloud, local_server):
    host = get_host(cloud, local_server)
    with cloud.services.hold_detaches() as is_detach_held:
        volume_id = start_retype(cloud, local_server)
        wait_until(is_detach_held, "Nova detaches the old disk", OPERATION_TIMEOUT)
        host.stop_process()
    wait_until(lambda: get_migration_status(cloud, volume_id) != "migrating", "the swap has ended")
    start_host(cloud, host)
    verify_retype(cloud, local_server, volume_id)


@pytest.mark.parametrize("service", ["cinder-api", "cinder-volume"])
def test_retype_survives_an_outage_of_cinder_after_the_pivot(cloud, local_server, service):
    log_path = LOG_DIRECTORY / f"{local_server.get_node_name()}.log"
    with cloud.services.hold_detaches() as is_detach_held:
        volume_id = start_retype(cloud, local_server)
        wait_until(is_detach_held, "Nova detaches the old disk", OPERATION_TIMEOUT)
        cloud.services.kill_process(service)
        offset = len(log_path.read_bytes())
    wait_until(
        lambda: re.search(b"Failed to swap|waits for Cinder", log_path.read_bytes()[offset:]),
        "a call to Cinder has failed",
        OPERATION_TIMEOUT,
    )
    cloud.services.restart_process(service)
    verify_retype(cloud, local_server, volume_id)


def verify_refusal(cloud, server, action, **options):
    """Waits for the action's last log line, because a rollback resets the task state twice."""
    body = {action: options or None}
    response = cloud.send_request("compute", "POST", f"{server.path}/action", json=body)
    request_id = response.headers["x-openstack-request-id"]
    pattern = rf"{request_id}.*(Exception during message|Reboot failed but).*may have been swapped"

    def is_refused():
        time.sleep(POLL_INTERVAL)
        logs = [(LOG_DIRECTORY / f"{name}.log").read_text() for name in COMPUTE_NAMES]
        if not any(re.search(pattern, log) for log in logs):
            return False
        return not cloud.call_nova("GET", server.path)["server"]["OS-EXT-STS:task_state"]

    wait_until(is_refused, f"{action} is refused", OPERATION_TIMEOUT)


def start_slow_pivot(cloud, server, volume_id):
    """Returns during the pivot. It waits for the guest's requests, which the rate limit delays."""
    path = Path("/srv", server.get_node_name(), "run/libvirt/qemu", f"{server.domain_name}.xml")
    cloud.cluster.run_cli("disk", "set", f"volume-{volume_id}", "--iops-limit=2")
    cloud.run_volume_action(volume_id, "os-retype", new_type="second", migration_policy="on-demand")
    deadline = time.monotonic() + OPERATION_TIMEOUT
    while "ready='pivot'" not in path.read_text():
        assert time.monotonic() < deadline, f"{path} shows no pivot"
        time.sleep(0.001)


def find_destination_id(cloud, volume_id):
    volumes = cloud.call_cinder("GET", "volumes/detail?all_tenants=1")["volumes"]
    [volume] = [volume for volume in volumes if volume["migration_status"] == f"target:{volume_id}"]
    return volume["id"]


def repair_swap(cloud, server, volume_id, keeps_old_volume):
    """Follows the guide, and starts the instance."""
    options = {"new_volume": find_destination_id(cloud, volume_id), "error": keeps_old_volume}
    cloud.run_volume_action(volume_id, "os-migrate_volume_completion", **options)
    cloud.call_nova("POST", f"{server.path}/action", **{"os-resetState": {"state": "active"}})
    server.run_action("os-stop", "SHUTOFF")
    if not keeps_old_volume:
        path = f"attachments?volume_id={volume_id}"
        for attachment in cloud.call_cinder("GET", path)["attachments"]:
            cloud.call_cinder("DELETE", f"attachments/{attachment['id']}")
    connector_path = Path("/tmp/connector.json")
    connector_path.write_text(json.dumps({"host": server.get_node_name()}))
    arguments = [server.path.partition("/")[2], volume_id, connector_path]
    run_setup("nova-manage", "volume_attachment", "refresh", *arguments)
    server.run_action("os-start")
    server.wait_for_writes(volume_id)


def test_crash_of_nova_after_the_pivot_reverts_nothing(cloud, local_server):
    server = local_server
    with cloud.services.hold_detaches() as is_detach_held:
        volume_id = start_retype(cloud, server)
        wait_until(is_detach_held, "Nova detaches the old disk", OPERATION_TIMEOUT)
        cloud.services.restart_compute_service(server.get_node_name())
    number = server.wait_for_writes(volume_id)
    verify_refusal(cloud, server, "reboot", type="HARD")
    verify_refusal(cloud, server, "reboot", type="SOFT")
    verify_refusal(cloud, server, "os-migrateLive", host=None, block_migration="auto")
    server.wait_for_writes(volume_id)
    assert all(found == 0 or found >= number for [found] in server.list_reports("found", volume_id))
    [entry] = list_tokens(cloud, server.get_node_name())
    assert entry["disk"] != f"volume-{volume_id}"
    verify_refusal(cloud, server, "migrate")
    server.wait_for_status("ACTIVE")
    verify_refusal(cloud, server, "shelve")
    server.wait_for_status("SHELVED")


def test_retype_survives_a_crash_of_libvirtd_during_the_pivot(cloud, local_server):
    server, node_name = local_server, local_server.get_node_name()
    volume_id = plug_volume(cloud, server)
    log_path = LOG_DIRECTORY / f"{node_name}.log"
    offset = len(log_path.read_bytes())
    start_slow_pivot(cloud, server, volume_id)
    cloud.services.kill_libvirt_process(node_name, "libvirtd.pid")
    try:
        wait_until(
            lambda: re.search(b"Failed to swap|waits for libvirt", log_path.read_bytes()[offset:]),
            "a call to libvirt has failed",
            OPERATION_TIMEOUT,
        )
    finally:
        cloud.services.start_libvirtd(node_name)
    cloud.wait_for_volume(volume_id, "in-use", volume_type="second")
    assert server.domain_name in cloud.services.run_on_node(
        node_name, "virsh", "list", "--persistent"
    )
    verify_retype(cloud, server, volume_id)


def test_crash_of_nova_during_the_pivot_reverts_nothing(cloud, server, root_volume, guest_image):
    """The domain is transient, so nothing of it remains after its stop."""
    node_name = server.get_node_name()
    server.wait_for_writes(root_volume)
    start_slow_pivot(cloud, server, root_volume)
    cloud.services.restart_compute_service(node_name)
    number = server.wait_for_writes(root_volume)
    server.run_action("os-stop", "SHUTOFF")
    verify_refusal(cloud, server, "os-start")
    verify_refusal(cloud, server, "shelve")
    verify_refusal(cloud, server, "reboot", type="HARD")
    cloud.run_volume_action(root_volume, "os-reset_status", status="in-use")  # For Nova's API.
    verify_refusal(cloud, server, "rebuild", imageRef=guest_image)
    cloud.update_compute_service(node_name, forced_down=True)
    try:
        verify_refusal(cloud, server, "evacuate", host=server.get_other_node_name())
    finally:
        cloud.update_compute_service(node_name, forced_down=False)
    assert [list_tokens(cloud, name) for name in COMPUTE_NAMES] == [[], []]
    repair_swap(cloud, server, root_volume, keeps_old_volume=False)
    assert server.list_reports("found", root_volume)[-1][0] >= number


def test_crash_of_qemu_during_the_pivot_keeps_both_disks(cloud, local_server):
    server, node_name = local_server, local_server.get_node_name()
    volume_id = plug_volume(cloud, server)
    start_slow_pivot(cloud, server, volume_id)
    cloud.services.kill_libvirt_process(node_name, f"libvirt/qemu/{server.domain_name}.pid")
    server.run_action("os-stop", "SHUTOFF")  # It waits for the end of the swap.
    cloud.run_volume_action(volume_id, "os-reset_status", status="in-use")  # For Nova's API.
    verify_refusal(cloud, server, "rescue")
    verify_refusal(cloud, server, "reboot", type="HARD")
    assert get_disk_info(cloud, find_destination_id(cloud, volume_id))["attachments"] == []
    repair_swap(cloud, server, volume_id, keeps_old_volume=True)


def test_deletion_of_an_instance_survives_an_outage_of_the_host(cloud, guest_image):
    mapping = {"source_type": "blank", "destination_type": "volume", "volume_size": 1}
    mapping |= {"volume_type": "fencevol", "delete_on_termination": True}
    root = {"source_type": "image", "destination_type": "local", "boot_index": 0}
    mappings = [{**root, "uuid": guest_image}, mapping]
    server = Server(cloud, imageRef=guest_image, block_device_mapping_v2=mappings)
    [entry] = list_tokens(cloud, server.get_node_name())
    volume_id = plug_volume(cloud, server)
    host = get_host(cloud, server)
    host.stop_process()
    cloud.delete_resource("compute", server.path)
    start_host(cloud, host)
    wait_for_deletion(cloud, entry["disk"])
    cloud.wait_for_volume(volume_id)
    cloud.delete_resource("volumev3", f"volumes/{volume_id}")
    wait_for_deletion(cloud, volume_id)


@pytest.mark.parametrize("restarts_nova", [False, True])
def test_unplug_survives_an_outage_of_the_host(cloud, local_server, restarts_nova):
    volume_ids = [plug_volume(cloud, local_server) for _ in range(2)]
    [number, _] = verify_disks(cloud, local_server, *volume_ids)
    host, node_name = get_host(cloud, local_server), local_server.get_node_name()
    with cloud.services.hold_detaches() as is_detach_held:
        cloud.call_nova("DELETE", f"{local_server.path}/os-volume_attachments/{volume_ids[0]}")
        wait_until(is_detach_held, "Nova detaches the disk", OPERATION_TIMEOUT)
        host.stop_process()
    cloud.wait_for_volume(volume_ids[0])
    if restarts_nova:
        cloud.services.restart_compute_service(node_name)
    start_host(cloud, host)
    wait_until(lambda: len(list_tokens(cloud, node_name)) == 1, "the disk is detached")
    verify_disks(cloud, local_server, volume_ids[1])
    local_server.attach_volume(volume_ids[0])
    verify_new_boot(cloud, local_server, volume_ids, [number])


def test_limits_of_the_manual_reach_the_disk(cloud):
    run_openstack("volume", "type", "create", "--property=volume_backend_name=fencevol", "limited")
    run_openstack(
        "volume", "qos", "create", "--consumer=back-end", "--property=total_iops_sec=2000",
        "--property=total_bytes_sec_per_gb=1000000", "limits",
    )
    run_openstack("volume", "qos", "associate", "limits", "limited")
    volume_id = cloud.create_volume(size=2, volume_type="limited")
    info = get_disk_info(cloud, volume_id)
    assert (info["iops_limit"], info["bandwidth_limit"]) == (2000, 2000000)
    cloud.run_volume_action(volume_id, "os-retype", new_type="fencevol")
    cloud.wait_for_volume(volume_id, volume_type="fencevol")
    info = get_disk_info(cloud, volume_id)
    assert (info["iops_limit"], info["bandwidth_limit"]) == (None, None)


def test_volumes_of_one_image_share_its_data(cloud, guest_image):
    volume_ids = [cloud.create_volume(size=2, imageRef=guest_image) for _ in range(40)]
    disks = json.loads(cloud.cluster.run_cli("disk", "list", "--usage", "--json"))
    sizes = {disk["name"]: (disk["size"], disk["stored_bytes"]) for disk in disks}
    assert {sizes[f"volume-{volume_id}"] for volume_id in volume_ids[1:]} == {(2 * GIB, 0)}


@pytest.mark.parametrize("size_gib, data_size", [(1, 16 * MIB), (1024, GIB // 2)])
def test_volume_passes_every_operation(cloud, server, root_volume, size_gib, data_size):
    """Appends the durations, from each request until its final status, to durations.txt."""

    def measure_duration(name, function, *arguments, **options):
        start_time = time.monotonic()
        result = function(*arguments, **options)
        with (LOG_DIRECTORY / "durations.txt").open("a") as file:
            print(f"{size_gib} GiB: {name}: {time.monotonic() - start_time:.2f} s", file=file)
        return result

    def run_action(action, status="available", **options):
        cloud.run_volume_action(volume_id, action, **options)
        cloud.wait_for_volume(volume_id, status)

    server.wait_for_writes(root_volume)
    volume_id = measure_duration("create", cloud.create_volume, size_gib)
    # The guest writes only below 128 MiB.
    run_qemu_io(cloud, volume_id, f"write -P 1 128M {data_size}")
    snapshot_id = measure_duration("snapshot", cloud.create_snapshot, volume_id)
    run_qemu_io(cloud, volume_id, "write -P 2 128M 1M")
    measure_duration("revert", run_action, "revert", snapshot_id=snapshot_id)
    create_copy = cloud.create_volume
    copy_ids = [
        measure_duration("clone a snapshot", create_copy, size_gib, snapshot_id=snapshot_id),
        measure_duration("clone a volume", create_copy, size_gib, source_volid=volume_id),
    ]
    image_id = measure_duration("volume to image", cloud.export_volume, volume_id, "qcow2")
    for name in ("image to volume", "cached image to volume"):
        copy_ids.append(measure_duration(name, create_copy, size_gib, imageRef=image_id))
    measure_duration("extend", run_action, "os-extend", new_size=size_gib + 1)
    measure_duration("attach", server.attach_volume, volume_id)
    server.wait_for_writes(volume_id)

    def extend_attached_volume():
        run_action("os-extend", "in-use", new_size=size_gib + 2)
        while server.list_reports("verified", volume_id)[-1][1] * 512 != (size_gib + 2) * GIB:
            assert not server.list_reports("failed", volume_id)
            time.sleep(0.1)

    measure_duration("extend while attached", extend_attached_volume)
    measure_duration("live migration", server.migrate_live)
    verify_disks(cloud, server, root_volume, volume_id)
    measure_duration("detach", server.detach_volume, volume_id)
    for copy_id in [volume_id, *copy_ids]:
        run_qemu_io(cloud, copy_id, f"read -P 1 128M {data_size}")
    for copy_id in copy_ids:
        cloud.delete_resource("volumev3", f"volumes/{copy_id}")
    delete = cloud.delete_resource
    measure_duration("delete a snapshot", delete, "volumev3", f"snapshots/{snapshot_id}")
    measure_duration("delete", delete, "volumev3", f"volumes/{volume_id}")
    assert volume_id not in cloud.cluster.run_cli("disk", "list")


def test_evacuation_succeeds_only_after_a_fence(cloud, server, root_volume):
    """The last test, because Nova does not use the source node again before its restart."""
    verify_disks(cloud, server, root_volume)
    source, destination = server.get_node_name(), server.get_other_node_name()
    host = cloud.cluster.hosts[COMPUTE_NAMES.index(source)]
    cloud.update_compute_service(source, forced_down=True)
    server.run_action("evacuate", "ERROR", host=destination)
    [number] = verify_disks(cloud, server, root_volume)  # The guest still runs on the source.
    cloud.cluster.run_cli("snapshot", "create", f"volume-{root_volume}@commit")
    host.pause_process()
    server.run_action("evacuate", "ACTIVE", host=destination)
    host.resume_process()
    assert server.get_node_name() == destination
    wait_until(lambda: list_tokens(cloud, source)[0]["state"] == "stale", "the source is stale")
    cloud.services.run_on_node(source, "virsh", "destroy", server.domain_name)
    verify_new_boot(cloud, server, [root_volume], [number])
