"""Lookups in the archive that `clockwork archive` writes. They need no cluster."""

from __future__ import annotations

import os
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING
from uuid import UUID

from . import _checks, _native
from ._replies import Outcome, Position

if TYPE_CHECKING:
    from ._native import _Record

_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)
_MICROSECOND = timedelta(microseconds=1)


@dataclass(frozen=True, slots=True)
class Transaction:
    """One change to an account. The fields are those of a record in docs/gateways/feed.md."""

    id: UUID
    kind: str
    outcome: Outcome
    time: datetime
    wall: datetime
    position: Position
    amount: int
    available_change: int
    posted_change: int
    arrears_change: int
    balance: int
    hold: UUID | None
    currency: int | None
    category: int | None
    retrieval_number: str | None
    merchant: str | None
    author: str | None
    on_behalf_of: str | None
    counterparty: int | None = None
    merchant_name: str | None = None
    card: bytes | None = None
    """The ID of the card that paid, as in a decision's `card_id`."""


@dataclass(frozen=True, slots=True)
class Coverage:
    """The time of which the archive had every change when it was read."""

    since: datetime | None
    """It may lack earlier changes. `None` unless it began late or has a gap."""
    through: datetime


@dataclass(frozen=True, slots=True)
class History:
    """All that the archive has under one account and ID."""

    first: Transaction | None
    """The request's own decision. `None` only says that there was none within `coverage`."""
    reversals: tuple[Transaction, ...]
    coverage: Coverage
    reversed: bool = False
    """Whether a reversal has given it back in full, so that none of its money stands."""


@dataclass(frozen=True, slots=True)
class Page:
    """Some of an account's transactions, newest first. There may be none, although another page follows."""

    transactions: tuple[Transaction, ...]
    next: str | None
    """Give this as `before` to get the next page. The last page has `None`."""
    coverage: Coverage


class Archive:
    """A folder, or `s3://BUCKET/PREFIX` with the usual `AWS_` variables.

    Its methods block without holding the GIL, and raise `ArchiveError` if it cannot be read. Threads can share one.
    """

    def __init__(self, place: str | os.PathLike[str]) -> None:
        self._native = _native.Archive(os.fspath(place))

    def authorization(self, account: int, id: UUID) -> History:
        """What became of the authorization, or of any other request, with this ID."""
        first, reversals, is_reversed, times = self._native.history(_checks.account(account), _checks.id("id", id))
        return History(_transaction(first) if first else None, tuple(map(_transaction, reversals)), _coverage(*times), is_reversed)

    def accounts_with(self, id: UUID) -> tuple[int, ...]:
        """The accounts that have a request with this ID, for `authorization`. There is usually one at most."""
        return tuple(self._native.accounts_with(_checks.id("id", id)))

    def transactions(
        self,
        account: int,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        before: str | None = None,
        through: Position | None = None,
        limit: int = 100,
    ) -> Page:
        """At most `limit` changes, declines included, from `since` until just before `until`.

        With a decision's position as `through`, it waits up to 3 s for the archive to have that, and then raises `ArchiveError`.
        """
        if through is not None and not isinstance(through, Position):
            raise TypeError("through must be the position of a decision")
        slot = None if through is None else through.slot
        within, limit = (_nanos("since", since), _nanos("until", until)), _checks.integer("limit", limit, 1, 1000)
        records, next, times = self._native.transactions(_checks.account(account), within, before, slot, limit)
        return Page(tuple(map(_transaction, records)), next, _coverage(*times))


def _nanos(name: str, time: datetime | None) -> int | None:
    if time is None:
        return None
    if not isinstance(time, datetime) or time.tzinfo is None:
        raise TypeError(f"{name} must be a datetime with a time zone")
    return min(max((time - _UNIX_EPOCH) // _MICROSECOND * 1000, 0), 2**64 - 1)


def _time(nanos: int) -> datetime:
    return _UNIX_EPOCH + nanos // 1000 * _MICROSECOND


def _coverage(since: int | None, through: int) -> Coverage:
    return Coverage(None if since is None else _time(since), _time(through))


def _transaction(record: _Record) -> Transaction:
    return Transaction(
        id=UUID(int=record["id"]),
        kind=record["kind"],
        outcome=Outcome(record["outcome"]),
        time=_time(record["time"]),
        wall=_time(record["wall"]),
        position=Position(*record["position"]),
        amount=record["amount"],
        available_change=record["available_change"],
        posted_change=record["posted_change"],
        arrears_change=record["arrears_change"],
        balance=record["balance"],
        hold=None if record["hold"] is None else UUID(int=record["hold"]),
        currency=record["currency"],
        category=record["category"],
        retrieval_number=record["retrieval_number"] or None,
        merchant=record["merchant"] or None,
        author=record["author"] or None,
        on_behalf_of=record["on_behalf_of"] or None,
        counterparty=record["counterparty"],
        merchant_name=record["merchant_name"] or None,
        card=None if record["card"] is None else record["card"].to_bytes(16),
    )
