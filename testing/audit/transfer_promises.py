"""The promises of docs/gateways/transfers.md, checked against what clients sent and got back.

The feed only proposes an order. Each of its records must be a request that was sent, decided as a model of the accounts decides it, and
each answer and read must agree with that model at its position.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from record import (
    AUTHORIZE,
    CREDIT,
    FREEZE,
    LARGEST,
    OK,
    OPEN,
    OUTCOMES,
    OVERLOADED,
    READ,
    UNAVAILABLE,
    UNFREEZE,
    Attempt,
    Request,
)

CLOSE, SET_CURRENCY, TRANSFER, IN_TRANSIT = 25, 26, 33, 128
KINDS = {AUTHORIZE: "authorize", CREDIT: "credit", OPEN: "open", FREEZE: "freeze", UNFREEZE: "unfreeze",
         CLOSE: "close_account", SET_CURRENCY: "set_currency", TRANSFER: "transfer"}
CODES = OUTCOMES | {"wrong_currency": 19, "account_closed": 20, "unknown_payee": 28, "payee_closed": 29,
                    "payee_has_other_currency": 30, "payee_overflow": 31}
STEPS = DEBIT, DELIVERY, END = "transfer", "transfer_in", "transfer_end"

Position = tuple[int, int]


class Change(NamedTuple):
    position: Position
    kind: str
    account: int
    id: int
    outcome: str
    amount: int
    moved: int
    balance: int
    counterparty: int | None

    @classmethod
    def of(cls, row: dict[str, Any]) -> "Change":
        """Takes a record of the feed or a row of the archive."""
        name = int(row["id"], 16) if isinstance(row["id"], str) else int.from_bytes(row["id"])
        other = row.get("counterparty")
        return cls((int(row["slot"]), int(row["place"])), row["kind"], int(row["account"]), name, row["outcome"],
                   int(row["amount"]), int(row["posted_change"]), int(row["balance"]), None if other is None else int(other))


@dataclass
class History:
    """A cluster's record. That of a restored one begins with its forebear's, up to the moment."""

    attempts: list[Attempt] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)

    def up_to(self, slot: int) -> "History":
        changes = [each for each in self.changes if each.position[0] <= slot]
        ended = {each.id for each in changes if each.kind != DELIVERY and (each.kind, each.outcome) != (DEBIT, "ok")}
        begun = {each.id for each in changes}

        def is_kept(each: Attempt) -> bool:
            return bool(each.is_decided() and each.position[0] <= slot if each.request.kind == READ else each.request.id in begun)

        # An answer that came after the moment may be given otherwise by the restored cluster.
        kept = filter(is_kept, self.attempts)
        return History([each if each.request.kind == READ or each.request.id in ended else each._replace(outcome=0) for each in kept], changes)

    def in_transit(self) -> set[int]:
        debited = {each.id for each in self.changes if (each.kind, each.outcome) == (DEBIT, "ok")}
        return debited - {each.id for each in self.changes if each.kind == END}

    def steps(self) -> dict[int, list[Change]]:
        steps = defaultdict(list)
        for change in self.changes:
            steps[change.id].append(change)
        return dict(steps)


@dataclass
class Account:
    balance: int
    limit: int
    currency: int = 0
    frozen: bool = False
    closed: bool = False

    def pays(self, amount: int) -> str:
        return "account_closed" if self.closed else "frozen" if self.frozen else "insufficient_funds" if self.balance - amount < self.limit else "ok"


def verdict(payer: Account, payee: Account | None, amount: int) -> set[str]:
    """The documents give these declines no order."""
    if not payee:
        return {"unknown_payee"}
    reasons = {"payee_closed": payee.closed, "payee_has_other_currency": payee.currency != payer.currency,
               "payee_overflow": payee.balance + amount > LARGEST}
    return {reason for reason, applies in reasons.items() if applies} or {"ok"}


def decisions_follow_the_model(history: History) -> Iterator[str]:
    requests = {each.request.id: each.request for each in history.attempts}
    accounts: dict[int, Account] = {}
    payers: dict[int, Account] = {}
    for change in history.changes:
        if not (request := requests.get(change.id)):
            yield f"nobody sent {change}"
            continue
        account, amount, is_ok = accounts.get(change.account), request.amount, change.outcome == "ok"
        sides = (request.detail(), request.account) if change.kind == DELIVERY else (request.account, request.detail())
        if change.account != sides[0] or KINDS[request.kind] != (DEBIT if change.kind in STEPS else change.kind):
            yield f"{change} is not {request}"
        if change.kind in STEPS and (change.counterparty, change.amount) != (sides[1], amount):
            yield f"{change} is not {request}"
        allowed, moved = {change.outcome}, 0
        if change.kind == DELIVERY and change.id in payers:
            allowed, moved = verdict(payers[change.id], account, amount), amount * is_ok
        elif change.kind == "open":
            allowed, moved = {"account_exists" if account else "ok"}, amount * is_ok
            account = accounts.setdefault(change.account, Account(0, int.from_bytes(request.payload, "little", signed=True)))
        elif not account:
            allowed = {"unknown_account"}
        elif change.kind in (DEBIT, "authorize"):
            allowed, moved = {account.pays(amount)}, -amount * is_ok
            payers[change.id] = replace(account)
        elif change.kind == END:
            moved = amount * (not is_ok)
        elif change.kind == "credit":
            allowed, moved = {"overflow" if account.balance + amount > LARGEST else "ok"}, amount * is_ok
        elif is_ok:
            account.frozen = {"freeze": True, "unfreeze": False}.get(change.kind, account.frozen)
            account.closed |= request.kind == CLOSE
            account.currency = amount if request.kind == SET_CURRENCY else account.currency
        if account:
            account.balance += moved
        if change.outcome not in allowed or (change.moved, change.balance) != (moved, account.balance if account else 0):
            yield f"{change} should be {allowed}, move {moved} and leave {account}"


def each_step_comes_once_and_in_order(history: History) -> Iterator[str]:
    for earlier, later in zip(history.changes, history.changes[1:], strict=False):
        if earlier.position >= later.position:
            yield f"{later} follows {earlier}"
    for steps in history.steps().values():
        if (steps[0].kind, steps[0].outcome) != (DEBIT, "ok"):
            if len(steps) > 1 or steps[0].kind in (DELIVERY, END):
                yield f"one request has the records {steps}"
        elif tuple(each.kind for each in steps) != STEPS:
            yield f"a transfer has the records {steps}"
        elif not steps[0].position[0] < steps[1].position[0] < steps[2].position[0] or steps[1].outcome != steps[2].outcome:
            yield f"a transfer's slots or verdicts are wrong in {steps}"


def money_is_conserved(history: History) -> Iterator[str]:
    """After each record, what transfers have taken out of the balances is just what is in transit."""
    taken, owed, debts = 0, 0, {}
    for change in (each for each in history.changes if each.kind in STEPS):
        taken -= change.moved
        if (change.kind, change.outcome) == (DEBIT, "ok"):
            debts[change.id] = change.amount
            owed += change.amount
        elif change.kind == DELIVERY and change.outcome == "ok" or change.kind == END and change.outcome != "ok":
            owed -= debts.pop(change.id, 0)
        if taken != owed:
            yield f"at {change}, the balances lack {taken} and {owed} is in transit"
            return


def answers_are_the_decisions(history: History) -> Iterator[str]:
    steps = history.steps()
    may_be_applied = {each.request.id for each in history.attempts if not each.is_refused()}
    for attempt in (each for each in history.attempts if each.request.kind != READ):
        changes = steps.get(attempt.request.id, [])
        if attempt.is_refused():
            if attempt.outcome not in (UNAVAILABLE, OVERLOADED) or changes and attempt.request.id not in may_be_applied:
                yield f"{attempt} was refused, and has the records {changes}"
        elif attempt.outcome == IN_TRANSIT and attempt.request.kind == TRANSFER and [each.outcome for each in changes[:1]] != ["ok"]:
            yield f"{attempt} was in transit, and has the records {changes}"
        elif attempt.is_decided():
            change = changes and changes[0 if attempt.outcome == OK else -1]
            if not change or attempt.answer() != (CODES[changes[-1].outcome], change.position, change.balance):
                yield f"{attempt} has the records {changes}"


def reads_see_the_balance(history: History) -> Iterator[str]:
    balances: dict[int, list[Change]] = defaultdict(list)
    for change in history.changes:
        balances[change.account].append(change)
    for read in (each for each in history.attempts if each.request.kind == READ and each.is_decided()):
        changes = balances[read.request.account]
        before = bisect_right(changes, read.position, key=lambda change: change.position)
        if read.balance != (changes[before - 1].balance if before else 0):
            yield f"{read} follows {changes[before - 1 : before]}"


def what_was_answered_is_seen(history: History) -> Iterator[str]:
    """A request that is first sent after an answer comes behind the money that it moved, on the payee's account too."""
    steps = history.steps()
    first_sent: dict[int, int] = {}
    for attempt in history.attempts:
        first_sent[attempt.request.id] = min(attempt.sent, first_sent.get(attempt.request.id, attempt.sent))
    events = []
    for attempt in (each for each in history.attempts if each.is_decided()):
        request = attempt.request
        events.append((attempt.sent if request.kind == READ else first_sent[request.id], False, request.account, attempt.position))
        events.append((attempt.answered, True, request.account, attempt.position))
        events += [(attempt.answered, True, each.account, each.position) for each in steps.get(request.id, []) if each.moved]
    latest: dict[int, Position] = {}
    for _, is_answer, account, position in sorted(events):
        if is_answer:
            latest[account] = max(position, latest.get(account, position))
        elif position < latest.get(account, position):
            yield f"a request to account {account} got {position}, though it was sent after the answer for {latest[account]}"


def answers_sum_to_the_last_reads(history: History) -> Iterator[str]:
    """This needs no feed. Every request has been retried until it was decided."""
    sums: dict[int, int] = defaultdict(int)
    approved: set[Request] = {each.request for each in history.attempts if each.outcome == OK}
    for request in approved:
        sums[request.account] += {OPEN: 1, CREDIT: 1, AUTHORIZE: -1, TRANSFER: -1}.get(request.kind, 0) * request.amount
        if request.kind == TRANSFER:
            sums[request.detail()] += request.amount
    last = {each.request.account: each.balance for each in history.attempts if each.request.kind == READ and each.is_decided()}
    for account, total in sums.items():
        if last.get(account) != total:
            yield f"the answers for account {account} sum to {total}, and it has {last.get(account)}"


Check = Callable[[History], Iterator[str]]
CHECKS: list[Check] = [decisions_follow_the_model, each_step_comes_once_and_in_order, money_is_conserved, answers_are_the_decisions,
                       reads_see_the_balance, what_was_answered_is_seen, answers_sum_to_the_last_reads]


def forgeries(history: History) -> Iterator[tuple[Check, History]]:
    """Each check must notice its forgery of a sound history."""
    attempts, changes = history.attempts, history.changes
    paid = next(each for each in attempts if each.request.kind == TRANSFER and each.outcome == OK)
    debit, delivery, _ = history.steps()[paid.request.id]
    stale = Attempt(Request(READ, delivery.account), None, paid.answered + 1, paid.answered + 2, OK, debit.position, -1 - LARGEST)
    yield decisions_follow_the_model, History(attempts, [each for each in changes if each != delivery])
    yield each_step_comes_once_and_in_order, History(attempts, [*changes, delivery._replace(position=(LARGEST, 0))])
    yield money_is_conserved, History(attempts, [each for each in changes if each != debit])
    yield answers_are_the_decisions, History([*attempts, paid._replace(outcome=CODES["unknown_payee"])], changes)
    yield reads_see_the_balance, History([*attempts, stale], changes)
    yield what_was_answered_is_seen, History([*attempts, stale], changes)
    yield answers_sum_to_the_last_reads, History([each for each in attempts if each.request != paid.request], changes)
