"""Root runs a command on the files of a node that has a user of its own."""

import os

import pytest

from harness import run_command
from store_files import get_store_path

SERVICE_USER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_grows_the_store_of_the_service_user(cluster):
    target = cluster.targets[0]
    directories = [cluster.scratch_directory, cluster.get_runtime_directory(target).parent]
    cluster.stop_cluster()
    cluster.replace_config_text('"64M"', '"96M"')
    run_command("chown", "-R", SERVICE_USER_ID, *directories)
    try:
        assert "has 96M" in cluster.run_cli("target", "grow", target.name)
        assert get_store_path(target).stat().st_uid == SERVICE_USER_ID
        assert run_command("find", *directories, "-uid", 0).stdout == ""
    finally:
        run_command("chown", "-R", 0, *directories)
