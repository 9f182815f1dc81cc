"""A client of the services' HTTP APIs, and the image of the guest."""

import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import MIB, REPOSITORY, run_command, wait_until
from services import COMPUTE_NAMES, ENDPOINTS, Services

# Only a hang reaches this timeout.
OPERATION_TIMEOUT = 120.0
POLL_INTERVAL = 0.1
API_VERSIONS = {"compute": "compute 2.87", "volumev3": "volume 3.68"}
KERNEL_DIRECTORY = REPOSITORY / "build/guest"


def build_guest_image(directory: Path) -> Path:
    """Returns a raw image that boots Linux with guest-init."""
    root = directory / "root"
    shutil.copytree(KERNEL_DIRECTORY / "root", root)
    (root / "bin").mkdir()
    shutil.copy("/bin/busybox", root / "bin")
    shutil.copy(Path(__file__).with_name("guest-init"), root / "init")
    command = "find . | cpio --quiet --create --format=newc >../initrd"
    subprocess.run(command, shell=True, cwd=root, check=True)
    config_path = directory / "syslinux.cfg"
    config_path.write_text("DEFAULT vmlinuz initrd=initrd console=ttyS0 quiet no_timer_check\n")
    image_path = directory / "guest.raw"
    run_command("mkfs.vfat", "-C", image_path, 32 * MIB // 1024)
    files = [KERNEL_DIRECTORY / "vmlinuz", directory / "initrd", config_path]
    run_command("mcopy", "-i", image_path, *files, "::")
    run_command("syslinux", image_path)
    return image_path


class Cloud:
    def __init__(self, services: Services) -> None:
        self.services = services
        self.cluster = services.cluster
        self.session = services.session

    def send_request(self, service: str, method: str, path: str, **options: Any) -> Any:
        headers = options.pop("headers", {})
        url = ENDPOINTS[service]
        if service in API_VERSIONS:
            headers["OpenStack-API-Version"] = API_VERSIONS[service]
        if service == "volumev3":
            url += f"/{self.session.get_project_id()}"
        return self.session.request(f"{url}/{path}", method, headers=headers, **options)

    def call_cinder(self, method: str, path: str, **body: Any) -> Any:
        response = self.send_request("volumev3", method, path, json=body or None)
        return response.json() if response.content else None

    def call_nova(self, method: str, path: str, **body: Any) -> Any:
        response = self.send_request("compute", method, path, json=body or None)
        return response.json() if response.content else None

    def update_compute_service(self, node_name: str, **fields: Any) -> None:
        [service] = self.call_nova("GET", f"os-services?host={node_name}")["services"]
        self.call_nova("PUT", f"os-services/{service['id']}", **fields)

    def wait_for_resource(self, service: str, path: str, **expected: Any) -> Any:
        """Returns the resource once it has the `expected` fields. With none, it must disappear."""
        deadline = time.monotonic() + OPERATION_TIMEOUT
        while True:
            response = self.send_request(service, "GET", path, raise_exc=False)
            if response.status_code == 404 and not expected:
                return None
            resource = response.json()
            resource = next(iter(resource.values())) if len(resource) == 1 else resource
            if expected and expected.items() <= resource.items():
                return resource
            is_idle = not resource.get("OS-EXT-STS:task_state")
            has_failed = is_idle and resource["status"].lower().startswith("error")
            assert not has_failed and time.monotonic() < deadline, f"{expected} != {resource}"
            time.sleep(POLL_INTERVAL)

    def wait_for_volume(self, volume_id: str, status: str = "available", **expected: Any) -> Any:
        return self.wait_for_resource("volumev3", f"volumes/{volume_id}", status=status, **expected)

    def create_volume(self, size: int = 1, volume_type: str = "fencevol", **options: Any) -> str:
        volume = {"size": size, "volume_type": volume_type, **options}
        volume_id = self.call_cinder("POST", "volumes", volume=volume)["volume"]["id"]
        return str(self.wait_for_volume(volume_id)["id"])

    def create_snapshot(self, volume_id: str) -> str:
        snapshot = self.call_cinder("POST", "snapshots", snapshot={"volume_id": volume_id})
        path = f"snapshots/{snapshot['snapshot']['id']}"
        return str(self.wait_for_resource("volumev3", path, status="available")["id"])

    def delete_resource(self, service: str, path: str) -> None:
        self.send_request(service, "DELETE", path)
        self.wait_for_resource(service, path)

    def run_volume_action(self, volume_id: str, action: str, **options: Any) -> Any:
        return self.call_cinder("POST", f"volumes/{volume_id}/action", **{action: options})

    def upload_image(self, path: Path, disk_format: str) -> str:
        image = {"name": path.name, "disk_format": disk_format, "container_format": "bare"}
        image_id = self.send_request("image", "POST", "v2/images", json=image).json()["id"]
        headers = {"Content-Type": "application/octet-stream"}
        with path.open("rb") as file:
            file_path = f"v2/images/{image_id}/file"
            self.send_request("image", "PUT", file_path, data=file, headers=headers)
        return str(image_id)

    def export_volume(self, volume_id: str, disk_format: str) -> str:
        """Returns the id of the new image."""
        action = "os-volume_upload_image"
        result = self.run_volume_action(volume_id, action, image_name="x", disk_format=disk_format)
        image_id = result[action]["image_id"]
        self.wait_for_resource("image", f"v2/images/{image_id}", status="active")
        self.wait_for_volume(volume_id)
        return str(image_id)


class Server:
    """An instance of the guest. A disk is a volume's id, or `local`."""

    def __init__(self, cloud: Cloud, **options: Any) -> None:
        self.cloud = cloud
        server = {"name": "$(x) <é>", "flavorRef": "small", "networks": "none", **options}
        self.path = "servers/" + cloud.call_nova("POST", "servers", server=server)["server"]["id"]
        self.domain_name = self.wait_for_status("ACTIVE")["OS-EXT-SRV-ATTR:instance_name"]

    def wait_for_status(self, status: str) -> Any:
        expected = {"status": status, "OS-EXT-STS:task_state": None}
        return self.cloud.wait_for_resource("compute", self.path, **expected)

    def run_action(self, action: str, status: str = "ACTIVE", **options: Any) -> None:
        self.cloud.call_nova("POST", f"{self.path}/action", **{action: options or None})
        self.wait_for_status(status)

    def get_node_name(self) -> str:
        return str(self.cloud.call_nova("GET", self.path)["server"]["OS-EXT-SRV-ATTR:host"])

    def get_other_node_name(self) -> str:
        return COMPUTE_NAMES[1 - COMPUTE_NAMES.index(self.get_node_name())]

    def migrate_live(self) -> None:
        destination = self.get_other_node_name()
        self.run_action("os-migrateLive", host=destination, block_migration="auto")
        assert self.get_node_name() == destination

    def attach_volume(self, volume_id: str) -> None:
        path = f"{self.path}/os-volume_attachments"
        self.cloud.call_nova("POST", path, volumeAttachment={"volumeId": volume_id})
        self.cloud.wait_for_volume(volume_id, "in-use")

    def detach_volume(self, volume_id: str) -> None:
        self.cloud.call_nova("DELETE", f"{self.path}/os-volume_attachments/{volume_id}")
        self.cloud.wait_for_volume(volume_id)

    def read_console(self) -> str:
        instance_id = self.path.partition("/")[2]
        path = Path("/srv", self.get_node_name(), "var/lib/nova/instances", instance_id)
        return (path / "console.log").read_text(errors="replace")

    def list_reports(self, kind: str, disk: str) -> list[list[int]]:
        """Returns the numbers of the console's lines `@ KIND SERIAL NUMBER...`."""
        lines = re.findall(rf"^@ {kind} {disk[:20]}([ \d]*)\n", self.read_console(), re.MULTILINE)
        return [[int(word) for word in line.split()] for line in lines]

    def wait_for_writes(self, disk: str) -> int:
        """Returns the number of a write after a whole cycle of the ring. An error ends the load."""
        report_count = len(self.list_reports("verified", disk)) + 17

        def poll_write_number() -> int | None:
            time.sleep(POLL_INTERVAL)
            reports = self.list_reports("verified", disk)
            return reports[-1][0] if len(reports) >= report_count else None

        return wait_until(poll_write_number, f"the guest has verified {disk}", OPERATION_TIMEOUT)
