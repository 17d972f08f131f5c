"""Calling a cluster with the Python package, on a machine that may be busy. A test file imports the fixtures."""

import secrets

import pytest
from clockwork import Client, Endpoints, Options, new_id
from processes import TIMEOUT

# The client then outlasts any stall, so no test has to retry.
PATIENT = Options(timeout=TIMEOUT)


def endpoints_of(cluster, holder="issuer"):
    return Endpoints.from_cluster_file(cluster.folder / "cluster.toml", holder)


def connect(cluster, holder="issuer"):
    return Client.connect(endpoints_of(cluster, holder), PATIENT)


def open_card(client, balance):
    card = secrets.randbits(64)
    assert client.open(card, new_id(), balance)
    return card


@pytest.fixture
def client(cluster):
    with connect(cluster) as client:
        yield client


@pytest.fixture
def card(client):
    return open_card(client, 10_000)
