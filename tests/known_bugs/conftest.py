"""Repeats the tests whose bug depends on timing, so that they are strict too."""

import pytest
from _pytest.runner import runtestprotocol

MAX_ATTEMPT_COUNT = 10


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    """Only an attempt that shows neither the bug nor any other failure is repeated."""
    if not any(mark.kwargs.get("is_repeated") for mark in item.iter_markers("xfail")):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for _ in range(MAX_ATTEMPT_COUNT):
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
        failures = [str(report.longrepr) for report in reports if report.failed]
        if len(failures) != 1 or not failures[0].startswith("[XPASS(strict)]"):
            break
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
