"""Fixtures that the suites share."""

import pytest

from harness import create_cluster


@pytest.fixture
def unstarted_cluster():
    with create_cluster() as cluster:
        yield cluster
