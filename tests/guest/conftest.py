"""Fixtures of the guest tests. They use the harness of tests/cluster."""

import pytest

from guest import GuestGroup


@pytest.fixture
def cluster(unstarted_cluster):
    """Three hosts. Emulation can occupy every core, and that must not get a host fenced."""
    settings = ["lease_timeout=3s", "fence_timeout=8s", "idle_fence_timeout=2min"]
    unstarted_cluster.start_cluster(host_count=3, store_size="384M", settings=settings)
    return unstarted_cluster


@pytest.fixture
def directory(unstarted_cluster):
    return unstarted_cluster.scratch_directory


@pytest.fixture
def guests(directory):
    group = GuestGroup(directory)
    yield group
    for guest in group.guests:
        guest.kill_process()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and report.when == "call":
        for guest in item.funcargs["guests"].guests:
            report.sections.append((guest.log_path.name, guest.read_log()[-3000:]))
        report.sections.append(("logs", item.funcargs["unstarted_cluster"].format_log_tails()))
