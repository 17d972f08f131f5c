"""Calling a cluster with the Python package, on a machine that may be busy."""

import secrets

from clockwork import Client, Endpoints, Options, new_id
from processes import PATIENCE

# The client then outlasts any stall, so no test has to retry.
PATIENT = Options(timeout=PATIENCE)


def endpoints_of(cluster, holder="issuer"):
    return Endpoints.from_cluster_file(cluster.folder / "cluster.toml", holder)


def connect(cluster, holder="issuer"):
    return Client.connect(endpoints_of(cluster, holder), PATIENT)


def open_card(client, balance):
    card = secrets.randbits(64)
    assert client.open(card, new_id(), balance)
    return card
