"""Fixtures of the cluster tests. A failed test's report includes the end of each node's log."""

import faulthandler
import os
import sys
import threading

import pytest

from harness import Cluster, create_cluster

# libnbd's calls have no timeout of their own.
TEST_TIMEOUT = float(os.environ.get("FENCEVOL_TEST_TIMEOUT", 600))


@pytest.fixture
def cluster(unstarted_cluster):
    """A running cluster of two hosts that the test may damage."""
    unstarted_cluster.start_cluster()
    return unstarted_cluster


@pytest.fixture
def stores_in_memory(monkeypatch):
    """List it before the fixture of the cluster."""
    monkeypatch.setenv("FENCEVOL_TEST_DIRECTORY", "/dev/shm")


@pytest.fixture(scope="session")
def session_cluster():
    with create_cluster() as cluster:
        cluster.start_cluster(host_count=3, store_size="384M")
        yield cluster
        cluster.run_cli("check")
        cluster.stop_cluster()


@pytest.fixture
def shared_cluster(session_cluster):
    """A running cluster of three hosts. Other tests use it too, so every node must keep running."""
    yield session_cluster
    session_cluster.check_logs()
    assert [node.name for node in session_cluster.nodes if node.get_pid() is None] == []


@pytest.fixture
def host(shared_cluster):
    return shared_cluster.hosts[0]


@pytest.fixture
def disk(shared_cluster):
    """The name of a new disk of 64 MiB."""
    return shared_cluster.create_disk()


@pytest.fixture
def shared_disk(shared_cluster):
    """As `disk`, with the policy that lets several clients write."""
    return shared_cluster.create_disk(is_shared=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_call(item):
    """Kills the test's clusters at TEST_TIMEOUT, which ends every blocked client call."""
    clusters = get_clusters(item)

    def abort_test():
        faulthandler.dump_traceback(sys.__stderr__)
        for cluster in clusters:
            cluster.kill_nodes()

    timer = threading.Timer(TEST_TIMEOUT, abort_test)
    timer.start()
    yield
    timer.cancel()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for cluster in get_clusters(item):
            report.sections.append((f"logs of {cluster.directory}", cluster.format_log_tails()))


def get_clusters(item):
    return {value for value in (item.funcargs or {}).values() if isinstance(value, Cluster)}
