import os

import pytest
from clients import Curl, Line
from processes import Cluster


def pytest_xdist_auto_num_workers():
    """Each worker keeps a cluster or two on their schedule."""
    return len(os.sched_getaffinity(0)) // 8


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
