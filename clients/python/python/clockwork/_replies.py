"""The three ways in which a request ends: a `Decision`, `Refused` or `Unknown`."""

from __future__ import annotations

import enum
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any, NamedTuple
from uuid import UUID

from ._native import Error

if TYPE_CHECKING:
    from ._native import _Reply, _Statement
    from ._requests import Call

_UNKNOWN_CODE = 0
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


class Outcome(enum.Enum):
    """Why a request was approved, declined or refused. The value is its stable code, as in docs/gateways/gateways.md."""

    OK = 1
    INSUFFICIENT_FUNDS = 2
    UNKNOWN_ACCOUNT = 3
    ALREADY_REVERSED = 4
    NOTHING_TO_REVERSE = 5
    OVERFLOW = 6
    ACCOUNT_EXISTS = 7
    WRONG_PROFILE_SIZE = 8
    LEDGER_FULL = 9
    FROZEN = 10
    OVER_PAYMENT_CAP = 11
    OVER_DAILY_CAP = 12
    UNKNOWN_HOLD = 13
    EXCEEDS_HOLD = 14
    TOO_MANY_HOLDS = 15
    ALREADY_EXPIRED = 16
    BALANCE_BELOW_LIMIT = 17
    IN_ARREARS = 18
    WRONG_CURRENCY = 19
    ACCOUNT_CLOSED = 20
    UNKNOWN_CARD = 21
    CARD_EXISTS = 22
    CARD_BLOCKED = 23
    ALREADY_POSTED = 24
    POSTED_OTHERWISE = 25
    OVERTAKEN = 26
    ALREADY_RESOLVED = 27
    UNKNOWN_PAYEE = 28
    PAYEE_CLOSED = 29
    PAYEE_HAS_OTHER_CURRENCY = 30
    PAYEE_OVERFLOW = 31
    VERDICT_LOST = 32

    UNAVAILABLE = 64
    OVERLOADED = 65
    TOO_OLD = 66
    ID_CONFLICT = 67
    INVALID = 68
    FORBIDDEN = 69
    ARCHIVE_BEHIND = 70
    NO_CURRENCY = 74
    OTHER_CURRENCY = 80
    NO_ACCOUNT = 81
    AFTER_ROW = 82
    RECORD_FULL = 83
    BEFORE_UPGRADE = 84
    MAY_BE_CAPTURED = 85
    OUT_OF_RANGE = 86
    NO_PURCHASE_ID = 87
    UNREADABLE = 88
    RESOLVED = 89
    WRONG_CARD_KEY = 90
    ARCHIVE_DAMAGED = 91
    NO_SUCH_HOLD = 92

    IN_TRANSIT = 128

    @classmethod
    def _missing_(cls, value: object) -> Outcome | None:
        # A newer cluster's decline is still a decline, and must not be lost in a ValueError.
        if not isinstance(value, int):
            return None
        outcome = object.__new__(cls)
        outcome._name_, outcome._value_ = f"OUTCOME_{value}", value
        cls._value2member_map_[value] = outcome
        return outcome

    def __str__(self) -> str:
        return self.name.lower()


# Looking a member up in its class takes several times as long.
_OK = Outcome.OK
_OUTCOMES = {outcome.value: outcome for outcome in Outcome}


class Position(NamedTuple):
    """A place in the one total order of requests. Positions compare in that order."""

    slot: int
    place: int


@dataclass(frozen=True, slots=True)
class Hold:
    """An open hold, named by the ID of the request that placed it."""

    id: UUID
    remaining: int
    captured: int
    expires: datetime


@dataclass(frozen=True, slots=True)
class Statement:
    """An account's balances and controls. A summary counts the open holds, but leaves `holds` empty."""

    available: int
    posted: int
    """The available balance and all that is held, less any arrears."""
    limit: int
    payment_cap: int | None
    daily_cap: int | None
    spent_today: int
    """What counts against the daily cap. Zero if there is none."""
    day_starts: timedelta
    """How long after midnight UTC the account's day starts."""
    frozen: bool
    open_holds: int
    holds: tuple[Hold, ...]
    arrears: int
    """What has been posted or held beyond the limit. Nothing is approved until credits have repaid it."""
    pending_refunds: int
    """Refunds that have not cleared. They are in neither balance."""
    currency: int | None
    closed: bool


class Posting(NamedTuple):
    """Where the money for a request that cannot be declined came from."""

    from_hold: int
    """How much of a hold it used or gave back. Zero if none was found."""
    to_arrears: int


class Applied(NamedTuple):
    """What an event added to the posted balance, to the money that is held, and to the arrears."""

    posted_change: int
    held_change: int
    arrears_change: int


class Card(NamedTuple):
    """What the ledger has about a card."""

    account: int
    blocked: bool


@dataclass(frozen=True, slots=True)
class Decision:
    """What the ledger decided, for good. It is true only if it is `ok`. A retry gets an equal one."""

    outcome: Outcome
    balance: int
    """The available balance just after the request."""
    position: Position
    node: int = field(compare=False)
    """The node that answered, counting by replica and then by shard, or 1,024 more than the number of the router."""
    amount: int | None = None
    """What a partial approval, an event's request, a request about a hold, or the reversal of either has moved."""
    statement: Statement | None = None
    """What `read_summary` or `read_statement` found."""
    profile: bytes | None = field(default=None, repr=False)
    """What `read_profile` found."""
    posting: Posting | None = None
    """What `post`, `post_part` or `force_hold` did."""
    card: Card | None = None
    """What `read_card` or `find_card` found. For a payment by card, its account and whether a block declined it."""
    card_id: bytes | None = None
    """From `find_card`: the ID under which the card is linked, or else the one to link it under."""
    applied: Applied | None = None
    """What `event` did."""

    @property
    def ok(self) -> bool:
        """Whether it was carried out, rather than declined."""
        return self.outcome is _OK

    def __bool__(self) -> bool:
        return self.ok


_ADVICE = {
    Outcome.UNAVAILABLE: "no node took it in time; try later",
    Outcome.OVERLOADED: "there is no room for more requests just now; slow down",
    Outcome.TOO_OLD: "the ledger has forgotten IDs this old; if the ID is new, check this machine's clock",
    Outcome.ID_CONFLICT: "this ID was used for a different request; make a new one for each",
    Outcome.INVALID: "the ledger cannot use it; check that this machine's clock is not ahead",
    Outcome.FORBIDDEN: "the certificate's role does not allow it; connect with an issuer's",
    Outcome.NO_CURRENCY: "the account has no currency; give it one with set_currency",
    Outcome.UNKNOWN_CARD: "the card is linked to no account",
    Outcome.WRONG_CARD_KEY: "the file lacks a key under which the cluster's cards are linked; use its current copy. "
    "After a migration from 0.1, first prove the key by linking a card that is linked already",
}


class Refused(Error):
    """This call had no effect. That says nothing about earlier calls with the same ID."""

    def __init__(self, method: str, id: UUID | None, outcome: Outcome) -> None:
        super().__init__(method, id, outcome)
        self.method, self.id, self.outcome = method, id, outcome

    def __str__(self) -> str:
        advice = _ADVICE.get(self.outcome, "see docs/gateways/gateways.md")
        return f"{self.method} was refused as {self.outcome}: {advice}"


class Unknown(Error):
    """The request may have been applied, or may still be. Retry with the same ID, or reverse."""

    account: int | None = None
    """For a payment by card: the account on which to reverse it."""

    def __init__(self, method: str, id: UUID | None) -> None:
        super().__init__(method, id)
        self.method, self.id = method, id

    def __str__(self) -> str:
        if self.id is None:
            return f"{self.method} had no answer in time; try again"
        return f"{self.method} had no answer in time, and may yet be applied; retry with the same ID, {self.id.hex}"


class _Unfrozen:
    """Laid out like a `Decision`, whose own constructor takes over a microsecond to get round being frozen."""

    __slots__ = Decision.__slots__


def _plain_decision(outcome: Outcome, balance: int, position: Position, node: int) -> Decision:
    it: Any = _Unfrozen()
    it.outcome, it.balance, it.position, it.node = outcome, balance, position, node
    it.amount = it.statement = it.profile = it.posting = it.card = it.card_id = it.applied = None
    it.__class__ = Decision
    decision: Decision = it
    return decision


def decision_of(call: Call, reply: _Reply) -> Decision:
    """The decision in the Rust client's reply. Raises if there is none."""
    (method, _, id, _), (code, answer) = call, reply
    if answer is None:
        raise Unknown(method, id) if code == _UNKNOWN_CODE else Refused(method, id, Outcome(code))
    balance, position, node, decided = answer
    outcome, position = _OUTCOMES.get(code) or Outcome(code), tuple.__new__(Position, position)
    if method == "read_profile":
        profile = decided["payload"] if decided else b""
        return Decision(outcome, balance, position, node, profile=profile if outcome is _OK else None)
    if decided is None:
        return _plain_decision(outcome, balance, position, node)
    head = outcome, balance, position, node
    if method == "event" and (applied := decided["applied"]):
        return Decision(*head, amount=applied[0] or None, applied=Applied(*applied[1:]))
    if statement := decided["statement"]:
        return Decision(*head, statement=_statement_of(balance, statement))
    if card := decided["card"]:
        return Decision(*head, card=Card(*card))
    posting = decided["posting"]
    return Decision(*head, amount=decided["amount"], posting=Posting(*posting) if posting else None)


def _statement_of(available: int, fields: _Statement) -> Statement:
    holds = (
        Hold(UUID(int=id), remaining, captured, _UNIX_EPOCH + timedelta(milliseconds=expires))
        for id, remaining, captured, expires in fields["holds"]
    )
    return Statement(
        available=available,
        posted=fields["posted"],
        limit=fields["limit"],
        payment_cap=fields["payment_cap"],
        daily_cap=fields["daily_cap"],
        spent_today=fields["spent_today"],
        day_starts=timedelta(seconds=fields["day_starts"]),
        frozen=fields["frozen"],
        open_holds=fields["open_holds"],
        holds=tuple(holds),
        arrears=fields["arrears"],
        pending_refunds=fields["pending_refunds"],
        currency=fields["currency"],
        closed=fields["closed"],
    )
