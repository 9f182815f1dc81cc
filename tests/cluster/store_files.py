"""What the tests of the targets' store files share."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from clients import run_qemu_io
from harness import FENCEVOL, KIB, Cluster, Node, run_command, wait_until
from loop_device import attach_loop_device

SEGMENT_SIZE = 256 * KIB  # In a store of the harness's default size.


def get_store_path(target: Node) -> Path:
    return target.directory / "data" / "store"


def write_bytes_at(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def find_block_offset(path: Path, block: bytes) -> int:
    """Returns the first aligned offset of `block`.

    A batch header ends with a random byte of the store's nonce, so an unaligned search for a block
    of equal bytes can match one byte early.
    """
    content = path.read_bytes()
    for offset in range(0, len(content), len(block)):
        if content.startswith(block, offset):
            return offset
    raise AssertionError(f"{path} has no block that starts with {block[:16].hex()}")


def create_sparse_file(path: Path, size: int) -> Path:
    with path.open("wb") as file:
        file.truncate(size)
    return path


def erase_runtime_directory(cluster: Cluster, node: Node) -> None:
    shutil.rmtree(cluster.get_runtime_directory(node))


def create_written_disk(cluster: Cluster) -> str:
    disk = cluster.create_disk()
    run_qemu_io(cluster.hosts[0], disk, "write -P 7 0 8M", "flush")
    return disk


def assert_written_disk_is_intact(cluster: Cluster, disk: str) -> None:
    """Waits until the cluster is redundant, and reads through a host that has cached nothing."""
    cluster.run_cli("wait", "--timeout", "100s")
    run_qemu_io(cluster.hosts[1], disk, "read -P 7 0 8M")
    cluster.run_cli("check")
    cluster.run_cli("scrub")


def stop_second_target(cluster: Cluster) -> None:
    """Leaves target-0 as the only in-sync target."""
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])


def wait_for_reason(cluster: Cluster, target: Node, text: str) -> None:
    wait_until(
        lambda: text in cluster.get_node_status(target)["waiting_reason"],
        f"the reason of {target.name} contains '{text}'",
    )


def start_refusing_target(cluster: Cluster, target: Node) -> str:
    """Starts a target that must exit instead of joining, and returns its new log lines."""
    log_size = len(target.read_log())
    run_command(FENCEVOL, "cluster", "start", "--dir", cluster.directory, target.name, check=False)
    wait_until(
        lambda: not target.get_pid() or cluster.get_node_status(target)["state"] == "in_sync",
        f"{target.name} has exited or joined",
    )
    assert target.get_pid() is None, f"{target.name} has accepted its store"
    return target.read_log()[log_size:]


@contextlib.contextmanager
def mount_image(cluster: Cluster, image: Path, directory: Path) -> Iterator[None]:
    """On exit, kills target-1, which may have files open in `directory`."""
    directory.mkdir(exist_ok=True)
    with attach_loop_device(image) as device:
        result = run_command("mount", device, directory, check=False)
        if result.returncode != 0:
            pytest.skip(result.stderr)
        try:
            yield
        finally:
            if cluster.targets and cluster.targets[1].get_pid():
                cluster.targets[1].kill_process()
            run_command("umount", "--lazy", directory)
