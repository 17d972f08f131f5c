"""Every request, written once for both clients."""

import copy
from abc import ABC, abstractmethod
from collections.abc import Sequence
from datetime import timedelta
from typing import Generic, Literal, Self, TypeVar
from uuid import UUID

from . import _checks as check
from ._cards import CardKey, CardSearch, KeyedId, OfCard, Rounds
from ._native import Gateway, Pending, Terms
from ._replies import Decision

# A `Decision`, or a coroutine that returns one.
Result = TypeVar("Result")

# A checked call of a method of the Rust client: its name, the account, the ID and the other arguments.
Call = tuple[str, int, UUID | None, tuple[object, ...]]


class Requests(ABC, Generic[Result]):
    """Money is in minor units. The same `id` on the same account is a retry, and is applied at most once."""

    def __init__(self, gateway: Gateway, timeout: float) -> None:
        self._gateway, self._timeout = gateway, check.seconds("timeout", timeout)
        self._annotations = check.annotations(None, "", "", "", None, None, False)
        self._terms = Terms(self._timeout, self._annotations)

    def with_annotations(
        self,
        *,
        currency: int | None = None,
        retrieval_number: str | None = None,
        merchant: str | None = None,
        merchant_name: str | None = None,
        category: int | None = None,
        card: bytes | None = None,
        card_blocked: bool | None = None,
    ) -> Self:
        """A client on the same connections, whose requests carry this currency and reference to the feed.

        `currency` is a number from ISO 4217. `open` gives it to the account, and payments in another are declined.
        `merchant_name` is for the cardholder, in any script, and is cut at 120 bytes.
        `card` and `card_blocked` are for a card's requests other than `authorize_by_card` and `place_hold_by_card`: pass on what
        `find_card` said, so that the record names the card, and the ledger declines a blocked one's new payments but answers retries.
        What is not given stays as this client has it.
        """
        other = copy.copy(self)
        code, own_number, own_merchant, own_name, own_category, own_card, is_blocked = self._annotations
        other._annotations = check.annotations(
            (code or None) if currency is None else currency,
            own_number if retrieval_number is None else retrieval_number,
            own_merchant if merchant is None else merchant,
            own_name if merchant_name is None else merchant_name,
            own_category if category is None else category,
            own_card if card is None else check.card(card),
            is_blocked if card_blocked is None else card_blocked,
        )
        other._terms = Terms(other._timeout, other._annotations)
        return other

    def with_timeout(self, timeout: float) -> Self:
        """A client on the same connections, whose requests are tried for this many seconds."""
        other = copy.copy(self)
        other._timeout = check.seconds("timeout", timeout)
        other._terms = Terms(other._timeout, other._annotations)
        return other

    def authorize(self, account: int, id: UUID, amount: int) -> Result:
        """Debits `amount` if the balance stays at or above the limit."""
        return self._change("authorize", account, id, check.amount(amount))

    def authorize_by_card(self, key: CardKey, number: str, id: UUID, amount: int) -> Result:
        """Like `authorize` on the card's account, but a blocked card is declined. An unknown one raises `Refused`.

        The account, which `reverse` needs, is in the decision's `card`, or in the `account` of an `Unknown`.
        """
        check.id("id", id)
        return self._ask_in_rounds(CardSearch(key, number).pay("authorize", id, check.amount(amount)))

    def place_hold_by_card(self, key: CardKey, number: str, id: UUID, amount: int, lifetime: timedelta) -> Result:
        """Like `authorize_by_card`, for `place_hold`."""
        check.id("id", id)
        terms = check.amount(amount), check.lifetime(lifetime)
        return self._ask_in_rounds(CardSearch(key, number).pay("place_hold", id, *terms))

    def authorize_up_to(self, account: int, id: UUID, amount: int) -> Result:
        """Debits as much of `amount` as the funds and the caps allow. The decision's `amount` says how much."""
        return self._change("authorize_up_to", account, id, check.amount(amount))

    def reverse(self, account: int, id: UUID) -> Result:
        """Gives back the authorization, hold, increase or capture with this `id`, or has it declined if it is late."""
        return self._change("reverse", account, id)

    def reverse_part(self, account: int, id: UUID, *, leaving: int) -> Result:
        """Gives back all but `leaving` of the debit with this `id`."""
        return self._change("reverse_part", account, id, check.money("leaving", leaving, least=1))

    def verify(self, account: int, id: UUID) -> Result:
        """Tells whether a payment would be declined whatever its amount."""
        return self._change("verify", account, id)

    def place_hold(self, account: int, id: UUID, amount: int, lifetime: timedelta) -> Result:
        """Sets `amount` aside until `lifetime` after the time in `id`, which from now on names the hold."""
        return self._change("place_hold", account, id, check.amount(amount), check.lifetime(lifetime))

    def place_hold_up_to(self, account: int, id: UUID, amount: int, lifetime: timedelta) -> Result:
        """Like `place_hold`, for as much of `amount` as the funds and the caps allow."""
        return self._change("place_hold_up_to", account, id, check.amount(amount), check.lifetime(lifetime))

    def increase_hold(self, account: int, id: UUID, amount: int, *, hold: UUID) -> Result:
        """Adds `amount` to an open hold, which expires when it would have."""
        return self._change("increase_hold", account, id, check.id("hold", hold), check.amount(amount))

    def capture(self, account: int, id: UUID, amount: int, *, hold: UUID) -> Result:
        """Turns `amount` of an open hold into a debit. The rest stays held."""
        return self._change("capture", account, id, check.id("hold", hold), check.amount(amount))

    def release(self, account: int, id: UUID, amount: int, *, hold: UUID) -> Result:
        """Gives `amount` of an open hold back."""
        return self._change("release", account, id, check.id("hold", hold), check.amount(amount))

    def reduce_hold(self, account: int, id: UUID, total: int, *, hold: UUID) -> Result:
        """Gives back as much as brings an open hold, with its captures, down to `total`."""
        return self._change("reduce_hold", account, id, check.id("hold", hold), check.money("total", total, least=0))

    def close_hold(self, account: int, id: UUID, *, hold: UUID) -> Result:
        """Gives back all that is left of an open hold."""
        return self._change("close_hold", account, id, check.id("hold", hold))

    def force_hold(self, account: int, id: UUID, amount: int, lifetime: timedelta) -> Result:
        """Like `place_hold`, whatever the funds and the controls, for a payment that the network has approved."""
        return self._change("force_hold", account, id, check.amount(amount), check.lifetime(lifetime))

    def post(self, account: int, id: UUID, amount: int, *, hold: UUID | None = None) -> Result:
        """Debits money that has already moved, and ends its hold. What the funds do not cover becomes arrears."""
        return self._change("post", account, id, check.amount(amount), check.id_if_any("hold", hold))

    def post_part(self, account: int, id: UUID, amount: int, *, hold: UUID) -> Result:
        """Like `post`, but the rest of the hold stays held."""
        return self._change("post_part", account, id, check.amount(amount), check.id("hold", hold))

    def authorize_refund(self, account: int, id: UUID, amount: int, lifetime: timedelta) -> Result:
        """Notes a refund that cannot be spent until it is posted. `id` names it, and `close_hold` cancels it."""
        return self._change("authorize_refund", account, id, check.amount(amount), check.lifetime(lifetime))

    def event(
        self,
        account: int,
        purchase: UUID,
        step: str,
        kind: Literal["request", "advice", "reversal", "row"],
        amount: int,
        *,
        fee: int = 0,
        refund: bool = False,
        partial: bool = False,
        keep_hold: bool = False,
        digest: str = "",
    ) -> Result:
        """Adds a message or a clearing row to a purchase, where it counts once. See docs/gateways/http.md for the arguments.

        The client must have a currency from `with_annotations`. Rows, and a refund's presentments, need an issuer.
        """
        if not self._annotations[0]:
            raise ValueError("an event needs a currency; use client.with_annotations(currency=...)")
        money = check.money("amount", amount), check.money("fee", fee)
        flags = check.flag("refund", refund), check.flag("partial", partial), check.flag("keep_hold", keep_hold)
        return self._change("event", account, purchase, step, kind, *money, *flags, digest)

    def find_card(self, key: CardKey, number: str) -> Result:
        """Like `read_card`, by the card's number, and gives its `card_id` too. A wrong key raises `Refused`."""
        return self._ask_in_rounds(CardSearch(key, number).find("find_card"))

    def read_card(self, card: bytes) -> Result:
        """Reads a card's account, and whether it is blocked, into the decision's `card`. See `CardKey`."""
        if isinstance(card, KeyedId):
            return self._ask_in_rounds(card.search.find("read_card"))
        return self._ask(("read_card", 0, None, (check.card(card),)))

    def balance(self, account: int) -> Result:
        """Reads the available balance, which reflects every request that was answered before this call."""
        return self._read("balance", account)

    def read_summary(self, account: int) -> Result:
        """Reads both balances, the limit and the controls, into the decision's `statement`."""
        return self._read("read_summary", account)

    # The rest need an issuer's certificate.

    def open(self, account: int, id: UUID, balance: int, *, limit: int = 0, profile: bytes = b"") -> Result:
        """Opens an account whose available balance never goes below `limit`."""
        balance, limit = check.money("balance", balance), check.money("limit", limit)
        if balance < limit:
            raise ValueError(f"balance {balance} is below limit {limit}; the limit of an overdraft is negative")
        return self._change("open", account, id, balance, limit, check.profile(profile))

    def credit(self, account: int, id: UUID, amount: int) -> Result:
        """Adds `amount`."""
        return self._change("credit", account, id, check.amount(amount))

    def transfer(self, account: int, id: UUID, amount: int, *, to: int) -> Result:
        """Moves `amount` to another account of the same currency: both sides or neither. It cannot be reversed."""
        if check.account(to, "to") == check.account(account):
            raise ValueError("`to` is the payer; a transfer needs two accounts")
        return self._change("transfer", account, id, to, check.amount(amount))

    def post_refund(self, account: int, id: UUID, amount: int, *, pending: UUID | None = None) -> Result:
        """Credits a refund that has cleared, and ends the pending one."""
        return self._change("post_refund", account, id, check.amount(amount), check.id_if_any("pending", pending))

    def set_currency(self, account: int, id: UUID, currency: int) -> Result:
        """Gives a currency, by its number in ISO 4217, to an account that has none."""
        return self._change("set_currency", account, id, check.currency(currency))

    def close_account(self, account: int, id: UUID) -> Result:
        """Has new payments declined for good. Postings, credits and reversals go on."""
        return self._change("close_account", account, id)

    def link_card(self, card: bytes, id: UUID, account: int) -> Result:
        """Gives a new card to an account, for good. Whether the account exists is not checked."""
        if isinstance(card, KeyedId):
            check.id("id", id)
            return self._ask_in_rounds(card.search.link(id, check.account(account)))
        return self._change("link_card", account, id, check.card(card))

    def block_card(self, card: bytes, id: UUID) -> Result:
        """Has edges decline new payments with the card."""
        return self._change_card("block_card", card, id)

    def unblock_card(self, card: bytes, id: UUID) -> Result:
        """Ends a block."""
        return self._change_card("unblock_card", card, id)

    def _change_card(self, method: str, card: bytes, id: UUID) -> Result:
        if isinstance(card, KeyedId):
            check.id("id", id)
            return self._ask_in_rounds(card.search.change(method, id, check.card(card)))
        return self._change(method, 0, id, check.card(card))

    def freeze(self, account: int, id: UUID) -> Result:
        """Has authorizations, holds and increases declined. Everything else goes on."""
        return self._change("freeze", account, id)

    def unfreeze(self, account: int, id: UUID) -> Result:
        """Ends a freeze."""
        return self._change("unfreeze", account, id)

    def set_payment_cap(self, account: int, id: UUID, cap: int | None) -> Result:
        """Sets the most that one authorization or hold may come to, or removes it."""
        return self._change("set_payment_cap", account, id, check.cap(cap))

    def set_daily_cap(self, account: int, id: UUID, cap: int | None, *, day_starts: timedelta = timedelta()) -> Result:
        """Sets the most that may be approved in a day, or removes it. `day_starts` counts from midnight UTC."""
        return self._change("set_daily_cap", account, id, check.cap(cap), check.day_starts(day_starts))

    def set_limit(self, account: int, id: UUID, limit: int) -> Result:
        """Changes the limit, unless the available balance is below the new one."""
        return self._change("set_limit", account, id, check.money("limit", limit))

    def read_statement(self, account: int) -> Result:
        """Like `read_summary`, with every open hold."""
        return self._read("read_statement", account)

    def write_profile(self, account: int, id: UUID, profile: bytes) -> Result:
        """Replaces the profile. All profiles have the size of the first."""
        return self._change("write_profile", account, id, check.profile(profile))

    def read_profile(self, account: int) -> Result:
        """Reads the balance, and the decision's `profile`."""
        return self._read("read_profile", account)

    def _change(self, method: str, account: int, id: UUID, *arguments: object) -> Result:
        check.id("id", id)
        return self._ask((method, check.account(account), id, arguments))

    def _read(self, method: str, account: int) -> Result:
        return self._ask((method, check.account(account), None, ()))

    def _send(self, call: Call, gateway: Gateway | None = None) -> Pending:
        method, account, id, arguments = call
        return (gateway or self._gateway).send(method, account, 0 if id is None else id.int, arguments, self._terms)

    def _send_all(self, calls: Sequence[Call]) -> list[Pending]:
        """Sends all or none, even if another thread closes the client meanwhile."""
        gateway = self._gateway.kept_open()
        sender = self.with_annotations(card=calls.card, card_blocked=calls.blocked or None) if isinstance(calls, OfCard) else self
        return [sender._send(call, gateway) for call in calls]

    @abstractmethod
    def _ask(self, call: Call) -> Result:
        """Sends the call, and waits for its reply."""

    @abstractmethod
    def _ask_in_rounds(self, rounds: Rounds[Decision]) -> Result:
        """Sends each round's calls at once, until the rounds have ended."""
