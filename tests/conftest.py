"""Fixtures and hooks that the suites share."""

import ctypes
import errno
import itertools
import os
import re
import socket
import time
import zlib

import pytest

from harness import create_cluster
from network import Network

# Patterns of the reasons for which a test may be skipped. Any other skip is a failure.
ALLOWED_SKIPS = ["this machine does not create /dev/loop", "unknown filesystem type"]
if os.geteuid() != 0:
    ALLOWED_SKIPS.append("needs root")
if extra_pattern := os.environ.get("FENCEVOL_ALLOWED_SKIPS"):
    ALLOWED_SKIPS.append(extra_pattern)


def pytest_configure():
    """Renames this process, so that its plain clients use the write-back cache, as tokens do."""
    name = b"fencevol-test\0"
    command_line = ctypes.c_void_p.in_dll(ctypes.CDLL(None), "program_invocation_name")
    ctypes.memmove(command_line, name, len(name))


def reject_unlisted_skip(report):
    if report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        if not re.search("|".join(ALLOWED_SKIPS), reason):
            report.outcome = "failed"
            report.longrepr = f"{reason}; neither ALLOWED_SKIPS nor FENCEVOL_ALLOWED_SKIPS matches"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    reject_unlisted_skip((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    reject_unlisted_skip((yield).get_result())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Orders the tests for `--dist=loadgroup`, which starts consecutive tests at the same time.

    The tests of one file need the same resource, such as disk bandwidth, so each suite is shuffled,
    in the same way in every run. One worker runs all tests that wait for `fixed_addresses`.
    """
    if not config.getoption("loadgroup", default=False):
        return
    suites = list(dict.fromkeys(item.path.parent for item in items))
    items.sort(key=lambda item: (suites.index(item.path.parent), zlib.crc32(item.nodeid.encode())))
    for item in items:
        if "fixed_addresses" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group("fixed_addresses"))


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
