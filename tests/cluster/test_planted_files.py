"""K962: no command writes through a name that another user can create first."""

import os
import shutil

import pytest

from harness import FENCEVOL, run_command, run_failing_command

NOBODY_USER_ID = 65534


@pytest.mark.parametrize("create_link", [os.link, os.symlink])
def test_key_generate_ignores_a_planted_partial_file(tmp_path, create_link):
    foreign_path = tmp_path / "foreign"
    foreign_path.write_text("unchanged")
    create_link(foreign_path, tmp_path / "new.key.partial")
    run_command(FENCEVOL, "key", "generate", tmp_path / "new.key")
    assert foreign_path.read_text() == "unchanged"
    assert len(bytes.fromhex((tmp_path / "new.key").read_text())) == 32


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_cluster_up_writes_nothing_in_a_foreign_runtime_directory(cluster):
    runtime_root = cluster.get_runtime_directory(cluster.hosts[0]).parent
    cluster.stop_cluster()
    shutil.rmtree(runtime_root)
    runtime_root.mkdir()
    protected_path = cluster.scratch_directory / "protected"
    protected_path.write_text("unchanged")
    (runtime_root / ".config_path.partial").symlink_to(protected_path)
    os.chown(runtime_root, NOBODY_USER_ID, NOBODY_USER_ID)
    message = run_failing_command(FENCEVOL, "cluster", "up", "--dir", cluster.directory)
    assert f"{runtime_root} belongs to user {NOBODY_USER_ID}" in message
    assert protected_path.read_text() == "unchanged"
    assert os.listdir(runtime_root) == [".config_path.partial"]
    shutil.rmtree(runtime_root)
