"""Fixtures that the suites share."""

import fcntl

import pytest

from harness import create_cluster


@pytest.fixture
def unstarted_cluster():
    with create_cluster() as cluster:
        yield cluster


@pytest.fixture
def fixed_addresses():
    """Excludes the other tests that use the addresses of the clusters in cluster/fixtures/."""
    with open(__file__) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield
