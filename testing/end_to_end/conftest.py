import os
import time

import pytest
from clients import Curl, Line
from launcher import times
from processes import Cluster


def pytest_xdist_auto_num_workers():
    """Each worker keeps a cluster or two on their schedule."""
    return len(os.sched_getaffinity(0)) // 8


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """Records each test's time, with that of its fixtures and of all processes that run meanwhile."""
    times.adopt_orphans()
    times.record("end-to-end", item.nodeid)
    item.has_failed, start, cpu_before = False, time.monotonic(), times.cpu_seconds(os.getpid())
    outcome = yield
    times.record("end-to-end", item.nodeid, not item.has_failed, time.monotonic() - start, times.cpu_seconds(os.getpid()) - cpu_before)
    return outcome


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    item.has_failed |= report.failed
    return report


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """For the tests that break nothing. It is slow to evict, since the machine may be busy."""
    with Cluster(tmp_path_factory.mktemp("cluster"), crash_after=5000, spares=1) as cluster:
        yield cluster


@pytest.fixture
def curl(cluster):
    return Curl(cluster.http)


@pytest.fixture
def line(cluster):
    return Line(cluster.iso8583)


@pytest.fixture
def card(curl):
    return curl.open(10_000)
