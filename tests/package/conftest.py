"""Fixtures of the package tests. The package is unpacked into a temporary directory."""

from xml.etree import ElementTree

import pytest

from harness import REPOSITORY, run_command
from libvirt_daemon import run_libvirt_daemon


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
def cluster(request, unstarted_cluster):
    """The optional parameter is the number of pairs."""
    pair_count = getattr(request, "param", 1)
    unstarted_cluster.start_cluster(pair_count=pair_count, settings=["idle_fence_timeout=1h"])
    return unstarted_cluster


@pytest.fixture
def daemons(cluster, prefix):
    with (
        run_libvirt_daemon(cluster, cluster.hosts[0], prefix) as first,
        run_libvirt_daemon(cluster, cluster.hosts[1], prefix) as second,
    ):
        yield first, second


@pytest.fixture
def domain(prefix):
    root = ElementTree.parse(prefix / "share/fencevol/domain.xml").getroot()
    root.set("type", "qemu")
    root.find("memory").set("unit", "MiB")
    root.find("memory").text = "16"
    root.find("vcpu").text = "1"
    return root
