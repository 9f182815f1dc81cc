"""A copy whose source changes, and a recipe that is aimed at data in use, fail and lose nothing."""

import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor

from clients import open_disk
from harness import BIN_DIRECTORY, FENCEVOL, MIB, run_command, run_failing_command, wait_until
from loop_device import attach_loop_device
from manual import find_manual_commands


def test_export_of_a_disk_that_is_written_fails(shared_cluster, host, disk, tmp_path):
    # The delay follows the first read of the disk, so writes complete before the second.
    export = ["strace", "-f", "-o", os.devnull, "--inject=pwrite64:delay_exit=2s:when=1", FENCEVOL]
    export += ["--config", shared_cluster.config_path, "disk", "export", disk, tmp_path / "copy"]
    counter = itertools.count()

    def run_during_writes(function, *arguments):
        result = executor.submit(function, *arguments)
        while not result.done():
            handle.pwrite(next(counter).to_bytes(8, "little"), 0)
        return result.result()

    with open_disk(host, disk) as handle, ThreadPoolExecutor(1) as executor:
        handle.pwrite(b"data", 8)
        assert "changed" in run_during_writes(run_failing_command, *export)
        assert os.listdir(tmp_path) == []
        run_during_writes(run_command, *export, "--allow-changes")
        assert os.listdir(tmp_path) == ["copy"]


def test_import_of_a_file_that_is_written_fails(cluster, tmp_path):
    def list_disks():
        return json.loads(cluster.run_cli("disk", "list", "--json"))

    path, host = tmp_path / "image", cluster.hosts[1]
    path.write_bytes(b"first part")
    host.pause_process()
    with ThreadPoolExecutor(1) as executor:
        arguments = ["disk", "import", "vm-1", path, "--host", host.name]
        message = executor.submit(cluster.run_failing_cli, *arguments)
        wait_until(list_disks, "the import has created its disk")
        with path.open("ab") as file:
            file.write(b"second part")
        host.resume_process()
    assert "changed" in message.result()
    assert list_disks() == []


def test_device_in_use_is_neither_imported_nor_erased(shared_cluster, tmp_path):
    (erase_command,) = find_manual_commands("blkdiscard").values()
    backing_file = tmp_path / "device"
    backing_file.write_bytes(b"\xff" * (4 * MIB))
    with attach_loop_device(backing_file) as device:
        erase = ["env", f"device={device}", "sh", "-c", erase_command]
        # A mounted file system and a running target claim their device in the same way.
        with open(os.open(device, os.O_RDONLY | os.O_EXCL)):
            assert "busy" in run_failing_command(*erase)
            assert "busy" in shared_cluster.run_failing_cli("disk", "import", "in use", device)
        assert device.read_bytes().count(0) == 0
        run_command("mkfs.ext4", device)
        run_command(*erase)
        assert not any(device.read_bytes())


def test_repeated_key_recipe_keeps_the_configuration(tmp_path):
    (recipe,) = find_manual_commands("key generate cluster.key >").values()
    (tmp_path / "example").write_text("min_copies = 1\n")
    recipe = recipe.replace("/usr/share/fencevol/cluster.toml", "example")
    command = ["env", "-C", tmp_path, f"PATH={BIN_DIRECTORY}:/usr/bin:/bin", "sh", "-c", recipe]
    run_command(*command)
    text = (tmp_path / "cluster.toml").read_text()
    run_failing_command(*command)
    assert "cluster_id" in text and (tmp_path / "cluster.toml").read_text() == text
