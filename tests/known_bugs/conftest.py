"""Fixtures of the known bugs."""

import pytest

from scenario import create_scenario


@pytest.fixture
def scenario(unstarted_cluster):
    """An unstarted cluster of two hosts whose drives can be disturbed."""
    with create_scenario(unstarted_cluster, 2) as created_scenario:
        yield created_scenario
