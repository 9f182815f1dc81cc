"""Fixtures of the package tests. The package is unpacked into a temporary directory."""

import pytest

from harness import REPOSITORY, run_command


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
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster(settings=["idle_fence_timeout=1h"])
    return unstarted_cluster
