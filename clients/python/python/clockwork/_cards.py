"""The secret that keeps card numbers out of the ledger. `card_key.rs` in the Rust client explains it."""

from __future__ import annotations

import hmac
from collections.abc import Generator, Iterable, Sequence
from dataclasses import replace
from os import PathLike
from typing import TYPE_CHECKING, Self, TypeVar
from uuid import UUID

from ._batches import Undecided
from ._ids import new_id
from ._native import read_card_key
from ._replies import Card, Decision, Outcome, Refused, Unknown

if TYPE_CHECKING:
    from ._requests import Call

_T = TypeVar("_T")
# A call that takes several round trips. It yields the requests of each, and is given their results.
Rounds = Generator[Sequence["Call"], Sequence[Decision | Undecided], _T]

_KEY_BYTES = 32
_FIRST_FINGERPRINT = 0x63617264_206B6579_C10CC4AD_4E9F1A00
_DEMAND_FOR_PROOF = _FIRST_FINGERPRINT - 1
# As `UpgradeState` in the Rust client.
_NEVER_MIGRATED = 2


class CardKey:
    """Turns a card's number into the ID by which the ledger knows it, as an edge with the same key does."""

    def __init__(self, path: str | PathLike[str]) -> None:
        """Reads a file that `clockwork card new-key` wrote."""
        self._keys = [bytes.fromhex(line) for line in read_card_key(path).split()]
        if {len(key) for key in self._keys} != {_KEY_BYTES}:
            raise ValueError("a card key is 64 hexadecimal digits, from `clockwork card new-key`")

    def card_id(self, number: str) -> bytes:
        """The card's ID, if the key has never been changed. Its `hex()` is what HTTP and the command line use."""
        only, *others = self._card_ids(number)
        if others:
            raise ValueError("the key has been changed, so only the ledger knows a card's ID; use client.find_card")
        return KeyedId(only, CardSearch(self, number))

    def _card_ids(self, number: str) -> list[bytes]:
        if not (number.isascii() and number.isdigit()):
            raise ValueError("a card's number must be digits alone")
        return [hmac.digest(key, str(int(number)).encode(), "sha256")[:16] for key in self._keys]

    def _fingerprints(self) -> list[int]:
        return [int.from_bytes(hmac.digest(key, b"clockwork card key", "sha256")[:8]) for key in self._keys]


class KeyedId(bytes):
    """A card's ID that remembers its key, so that a client can compare that with the ledger's. A copy is plain bytes."""

    search: CardSearch

    def __new__(cls, id: bytes, search: CardSearch) -> Self:
        it = super().__new__(cls, id)
        it.search = search
        return it

    def __reduce__(self) -> tuple[type[bytes], tuple[bytes]]:
        return bytes, (bytes(self),)


class OfCard(list["Call"]):
    """A round whose request names its card. If that is blocked, the ledger declines a new request, and answers a retry."""

    def __init__(self, call: Call, card: bytes | None, blocked: bool) -> None:
        super().__init__([call])
        self.card, self.blocked = card, blocked


class CardSearch:
    """Finds, links or pays with one card, under every key of a file."""

    def __init__(self, key: CardKey, number: str) -> None:
        self._ids, self._fingerprints = key._card_ids(number), key._fingerprints()
        # One more than the file has is enough to show that it lacks some.
        self._places = range(_FIRST_FINGERPRINT, _FIRST_FINGERPRINT + len(self._ids) + 1)

    def find(self, method: str) -> Rounds[Decision]:
        """The read of the card's link."""
        reads = list(map(_decision, (yield _reads_of([*map(int.from_bytes, self._ids), *self._places]))))
        found, known, own = self._among(reads), _accounts(reads[len(self._ids) :]), set(self._fingerprints)
        if not (known <= own or (found.ok and known & own)):
            raise Refused(method, None, Outcome.WRONG_CARD_KEY)
        if not (known or found.ok):
            yield from self._check_proof(method, None)
        return found

    def pay(self, method: str, id: UUID, *arguments: object) -> Rounds[Decision]:
        """Sends a payment to the card's account."""
        name = f"{method}_by_card"
        try:
            found = yield from self.find(name)
        except (Refused, Unknown) as error:
            raise _as_refusal(name, id, error) from error
        if found.card is None:
            # Nothing remembers the payment, so this is no decision: a retry may find the card linked.
            raise Refused(name, id, found.outcome)
        account = found.card.account
        [result] = yield OfCard((method, account, id, arguments), found.card_id, found.card.blocked)
        if isinstance(result, Undecided) and isinstance(result.error, Unknown):
            result.error.account = account
        decision = _decision(result)
        return replace(decision, card=Card(account, decision.outcome == Outcome.CARD_BLOCKED))

    def link(self, id: UUID, account: int) -> Rounds[Decision]:
        """Has the ledger know every key of the file, and then links the card."""
        while True:
            reads = _without_effect("link_card", id, (yield _reads_of(self._places)))
            if not (known := _accounts(reads)) <= set(self._fingerprints):
                raise Refused("link_card", id, Outcome.WRONG_CARD_KEY)
            if not known:
                yield from self._check_proof("link_card", id)
            if not (new := [it for it in self._fingerprints if it not in known]):
                break
            vacancy = next(place for place, read in zip(self._places, reads) if not read.card)
            # Whoever took the place first, the next reading shows it.
            [linked] = _without_effect("link_card", id, (yield [("link_card", new[0], new_id(), (vacancy,))]))
            if linked.outcome not in (Outcome.OK, Outcome.CARD_EXISTS):
                raise Refused("link_card", id, linked.outcome)
        card = self._among(_without_effect("link_card", id, (yield _reads_of(map(int.from_bytes, self._ids))))).card_id
        assert card is not None
        [result] = yield [("link_card", account, id, (int.from_bytes(card),))]
        return _decision(result)

    def change(self, method: str, id: UUID, card: int) -> Rounds[Decision]:
        """Blocks or unblocks the card. Only a file with every key of the ledger's may call it unknown."""
        [decision] = map(_decision, (yield [(method, 0, id, (card,))]))
        if decision.outcome == Outcome.UNKNOWN_CARD:
            known = _accounts(_without_effect(method, id, (yield _reads_of(self._places))))
            if not known <= set(self._fingerprints):
                raise Refused(method, id, Outcome.WRONG_CARD_KEY)
            if not known:
                yield from self._check_proof(method, id)
        return decision

    def _check_proof(self, method: str, id: UUID | None) -> Rounds[None]:
        """For a ledger without a fingerprint. If it may have cards from release 0.1, the file must find this one."""
        ask_for_mark: Call = ("read_upgrade_state", 0, None, (_DEMAND_FOR_PROOF,))
        mark, *reads = _without_effect(method, id, (yield [ask_for_mark, *_reads_of(map(int.from_bytes, self._ids))]))
        if (mark.card.blocked if mark.card else mark.balance != _NEVER_MIGRATED) and not _accounts(reads):
            raise Refused(method, id, Outcome.WRONG_CARD_KEY)

    def _among(self, reads: Sequence[Decision]) -> Decision:
        """As `FoundCard::among` in the Rust client."""
        found = [replace(read, card_id=KeyedId(id, self)) for id, read in zip(self._ids, reads)]
        if not (links := [(read, read.card) for read in found if read.card]):
            return found[-1]
        oldest, card = links[0]
        if len(_accounts(found)) > 1:
            return replace(oldest, card=card._replace(blocked=True))
        return next((read for read, card in links if card.blocked), oldest)


def _reads_of(cards: Iterable[int]) -> list[Call]:
    return [("read_card", 0, None, (card,)) for card in cards]


def _accounts(reads: Iterable[Decision]) -> set[int]:
    return {read.card.account for read in reads if read.card}


def _decision(result: Decision | Undecided) -> Decision:
    if isinstance(result, Undecided):
        raise result.error
    return result


def _without_effect(method: str, id: UUID | None, results: Iterable[Decision | Undecided]) -> list[Decision]:
    """For a call that has changed no card so far, and so is not in doubt."""
    try:
        return list(map(_decision, results))
    except (Refused, Unknown) as error:
        raise _as_refusal(method, id, error) from error


def _as_refusal(method: str, id: UUID | None, error: Refused | Unknown) -> Refused:
    return Refused(method, id, error.outcome if isinstance(error, Refused) else Outcome.UNAVAILABLE)
