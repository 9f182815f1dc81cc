"""Builds a guest's initramfs, and creates and checks file systems on fencevol disks."""

import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness import BIN_DIRECTORY, REPOSITORY, Argument, Node, run_command

SOURCE_DIRECTORY = Path(__file__).resolve().parent
TEST_PROGRAM_DIRECTORY = BIN_DIRECTORY.parent / "tests"
KERNEL_DIRECTORY = REPOSITORY / "build/guest"
KERNEL_PATH = KERNEL_DIRECTORY / "vmlinuz"


def find_program(name: str) -> Path:
    """Also searches the directories that only root has in PATH."""
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin:/sbin")
    assert path is not None, f"{name} is not installed; run scripts/install-packages test"
    return Path(path)


def build_initramfs(output_path: Path, programs: Sequence[Path]) -> Path:
    """Packs busybox, the modules, and `programs` in /sbin with their shared libraries."""
    run_command(SOURCE_DIRECTORY / "fetch-kernel", KERNEL_DIRECTORY, timeout=600)
    root = output_path.with_suffix(".root")
    shutil.copytree(KERNEL_DIRECTORY / "root", root)
    files = {"/init": SOURCE_DIRECTORY / "init", "/bin/busybox": find_program("busybox")}
    files |= {f"/sbin/{program.name}": program for program in programs}
    libraries = run_command("ldd", *files.values(), check=False).stdout
    files |= {path: Path(path) for path in re.findall(r"(/\S+) \(0x", libraries)}
    for guest_path, source_path in files.items():
        destination = root / guest_path.lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source_path, destination)
    for program in programs:  # The debug information would not fit into the guest's memory.
        run_command("strip", "--strip-debug", root / "sbin" / program.name)
    with output_path.open("wb") as output:
        command = "find . | cpio --quiet --create --format=newc --owner=0:0"
        subprocess.run(command, shell=True, cwd=root, stdout=output, check=True)
    shutil.rmtree(root)
    return output_path


def create_sparse_file(path: Path, size: int) -> Path:
    with path.open("wb") as file:
        file.truncate(size)
    return path


def upload_image(image_path: Path, host: Node, disk: str) -> None:
    """Copies the image to the new, empty `disk`."""
    options = ["-n", "--target-is-zero", "-f", "raw", "-O", "raw"]
    run_command("qemu-img", "convert", *options, image_path, host.get_uri(disk))


def download_image(host: Node, disk: str, image_path: Path) -> Path:
    run_command("qemu-img", "convert", "-f", "raw", "-O", "raw", host.get_uri(disk), image_path)
    return image_path


def run_system_program(name: str, *arguments: Argument) -> str:
    return run_command(find_program(name), *arguments).stdout
