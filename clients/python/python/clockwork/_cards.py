"""The secret that keeps card numbers out of the ledger. `card_key.rs` in the Rust client explains it."""

import hmac
from collections.abc import Sequence
from dataclasses import replace
from os import PathLike
from pathlib import Path

from ._replies import Decision, Outcome, Refused

_KEY_BYTES = 32
_FIRST_FINGERPRINT = 0x63617264_206B6579_C10CC4AD_4E9F1A00


class CardKey:
    """Turns a card's number into the ID by which the ledger knows it, as an edge with the same key does."""

    def __init__(self, path: str | PathLike[str]) -> None:
        """Reads a file that `clockwork card new-key` wrote."""
        self._keys = [bytes.fromhex(line) for line in Path(path).read_text().split()]
        if {len(key) for key in self._keys} != {_KEY_BYTES}:
            raise ValueError("a card key is 64 hexadecimal digits, from `clockwork card new-key`")

    def card_id(self, number: str) -> bytes:
        """The card's ID, if the key has never been changed. Its `hex()` is what HTTP and the command line use."""
        only, *others = self._card_ids(number)
        if others:
            raise ValueError("the key has been changed, so only the ledger knows a card's ID; use client.find_card")
        return only

    def _card_ids(self, number: str) -> list[bytes]:
        if not (number.isascii() and number.isdigit()):
            raise ValueError("a card's number must be digits alone")
        return [hmac.digest(key, str(int(number)).encode(), "sha256")[:16] for key in self._keys]


class CardSearch:
    """The reads that find a card: one under each key, and then the ledger's fingerprints of the keys in use."""

    def __init__(self, key: CardKey, number: str) -> None:
        self._ids = key._card_ids(number)
        self._fingerprints = {int.from_bytes(hmac.digest(it, b"clockwork card key", "sha256")[:8]) for it in key._keys}
        self.cards = [*map(int.from_bytes, self._ids), *(_FIRST_FINGERPRINT + n for n in range(len(self._ids) + 1))]

    def result(self, reads: Sequence[Decision]) -> Decision:
        """The read of the card's link. If it has several, a block on any counts."""
        found = [replace(read, card_id=id) for id, read in zip(self._ids, reads)]
        best = max(reversed(found), key=lambda read: (read.ok, bool(read.card and read.card.blocked)))
        known = {read.card.account for read in reads[len(self._ids) :] if read.card}
        if not (known <= self._fingerprints or (best.ok and known & self._fingerprints)):
            raise Refused("find_card", None, Outcome.WRONG_CARD_KEY)
        return best
