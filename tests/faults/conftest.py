"""Fixtures and options of the fault tests. They use the harness of tests/cluster."""

import shutil
from pathlib import Path

import pytest

from harness import create_cluster
from scenario import HOST_COUNT, create_scenario


def pytest_addoption(parser):
    parser.addoption("--seeds", default="1:4", help="FIRST:COUNT for test_random_faults")
    parser.addoption("--operator-seeds", default="1:1", help="FIRST:COUNT for the random operator")
    parser.addoption("--fault-duration", type=float, default=25, help="seconds for each seed")
    parser.addoption("--save-failures", type=Path, help="directory for their logs and histories")


def pytest_generate_tests(metafunc):
    for name in ("seed", "operator_seed"):
        if name in metafunc.fixturenames:
            first_seed, count = map(int, metafunc.config.getoption(f"{name}s").split(":"))
            metafunc.parametrize(name, range(first_seed, first_seed + count))


@pytest.fixture
def unstarted_scenario(request):
    """Its parameter is the number of hosts."""
    host_count = getattr(request, "param", HOST_COUNT)
    with create_cluster() as cluster, create_scenario(cluster, host_count) as scenario:
        yield scenario
        print("\n".join(scenario.timeline))


@pytest.fixture
def scenario(unstarted_scenario):
    """A cluster under load."""
    unstarted_scenario.start_cluster()
    unstarted_scenario.start_load()
    return unstarted_scenario


@pytest.fixture
def proxied_scenario(unstarted_scenario):
    """A cluster under load whose links can be cut."""
    unstarted_scenario.start_cluster(has_proxies=True)
    unstarted_scenario.start_load()
    return unstarted_scenario


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    scenario = (item.funcargs or {}).get("unstarted_scenario")
    if not report.failed or scenario is None or report.when == "teardown":
        return
    report.sections.append(("faults", "\n".join(scenario.timeline)))
    report.sections.append(("logs", scenario.cluster.format_log_tails()))
    if directory := item.config.getoption("save_failures"):
        shutil.rmtree(directory / item.name, ignore_errors=True)
        scenario.save_evidence(directory / item.name)
        shutil.copytree(scenario.load.directory, directory / item.name / "history")
