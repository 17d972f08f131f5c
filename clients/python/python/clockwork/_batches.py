"""Many authorizations in one call."""

from __future__ import annotations

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal
from uuid import UUID

from . import _checks as check
from ._replies import Decision, Refused, Unknown, decision_of

if TYPE_CHECKING:
    from ._native import _Reply
    from ._requests import Call

# An account, an ID and an amount.
Payment = tuple[int, UUID, int]

MOST_PAYMENTS = 1_000


@dataclass(frozen=True, slots=True)
class Undecided:
    """A payment of a batch that has no decision. It is false, so that it is never taken for an approval."""

    error: Refused | Unknown
    """What `authorize` would have raised."""

    @property
    def ok(self) -> Literal[False]:
        return False

    def __bool__(self) -> Literal[False]:
        return False


def calls_of(payments: Iterable[Payment]) -> list[Call]:
    """Checks them all, so that a mistake in one sends none."""
    calls: list[Call] = []
    try:
        for account, id, amount in itertools.islice(payments, MOST_PAYMENTS + 1):
            check.id("id", id)
            calls.append(("authorize", check.account(account), id, (check.amount(amount),)))
    except (TypeError, ValueError) as error:
        error.add_note(f"in the payment at index {len(calls)}; nothing was sent")
        raise
    if len(calls) > MOST_PAYMENTS:
        raise ValueError(f"a batch has at most {MOST_PAYMENTS} payments; nothing was sent")
    return calls


def result_of(call: Call, reply: _Reply) -> Decision | Undecided:
    try:
        return decision_of(call, reply)
    except (Refused, Unknown) as error:
        return Undecided(error)
