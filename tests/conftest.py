"""Fixtures that the suites share."""

import errno
import itertools
import socket
import time

import pytest

from harness import create_cluster
from network import Network


@pytest.fixture
def unstarted_cluster(request):
    if "fixed_addresses" in request.fixturenames:
        request.getfixturevalue("fixed_addresses")  # The lock must outlive the nodes.
    with create_cluster() as cluster:
        yield cluster


@pytest.fixture
def fixed_addresses():
    """Excludes the other tests that use the addresses of the clusters in cluster/fixtures/.

    The lock is the name of an abstract socket. Like the addresses, it is shared by all checkouts
    and users of the network namespace.
    """
    with socket.socket(socket.AF_UNIX) as lock:
        while True:
            try:
                lock.bind("\0fencevol-test-fixed-addresses")
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                time.sleep(0.1)
        yield


@pytest.fixture
def target_links(unstarted_cluster):
    """Proxies for the links between the targets."""
    links = list(itertools.permutations(["target-0", "target-1"]))
    network = Network(links, unstarted_cluster.config_path)
    yield network
    network.stop_proxies()
