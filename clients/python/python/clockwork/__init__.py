"""The client of Clockwork, a replicated ledger that authorizes card payments.

    endpoints = clockwork.Endpoints.from_cluster_file("cluster.toml")
    with clockwork.Client.connect(endpoints) as client:
        decision = client.authorize(1001, clockwork.new_id(), 1250)

A request returns a `Decision`, approved or declined, or raises `Refused` or `Unknown`. `AsyncClient` has the same
methods for asyncio.
"""

from ._archive import Archive, Coverage, History, Page, Transaction
from ._asyncio import AsyncClient
from ._batches import Undecided
from ._blocking import Client
from ._cards import CardKey
from ._connect import Endpoints, Options
from ._ids import new_id
from ._native import ArchiveError, ConnectError, Error
from ._replies import Applied, Card, Decision, Hold, Outcome, Position, Posting, Refused, Statement, Unknown

__all__ = [
    "Applied",
    "Archive",
    "ArchiveError",
    "AsyncClient",
    "Card",
    "CardKey",
    "Client",
    "ConnectError",
    "Coverage",
    "Decision",
    "Endpoints",
    "Error",
    "History",
    "Hold",
    "Options",
    "Outcome",
    "Page",
    "Position",
    "Posting",
    "Refused",
    "Statement",
    "Transaction",
    "Undecided",
    "Unknown",
    "new_id",
]
