"""Fixtures of the package tests. The package is unpacked into a temporary directory."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from harness import REPOSITORY, create_cluster, run_command  # noqa: E402


@pytest.fixture(scope="session")
def package_path():
    paths = list(REPOSITORY.glob("build/package/fencevol_*.deb"))
    assert len(paths) == 1, f"expected one package, found {paths}; run `make package`"
    return paths[0]


@pytest.fixture(scope="session")
def prefix(package_path, tmp_path_factory):
    """The package's /usr."""
    root = tmp_path_factory.mktemp("package")
    run_command("dpkg-deb", "--extract", package_path, root)
    return root / "usr"


@pytest.fixture
def cluster():
    with create_cluster() as cluster:
        cluster.start_cluster(settings=["idle_fence_timeout=1h"])
        yield cluster
