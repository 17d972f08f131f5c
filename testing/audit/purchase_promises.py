"""What is promised of late requests, lookups, cards and clearing files. The replay judges the arrears, by debtor.py."""

from collections import defaultdict

from debtor import SUMMARY
from record import *


def purchases(record):
    return [attempt for attempt in record.attempts if attempt.request.account in DEBTORS and not attempt.request.is_read()]


def firsts(record):
    """The earliest answer to each request that was decided."""
    decided = sorted(filter(Attempt.is_decided, purchases(record)), key=lambda each: -each.answered)
    return {attempt.request.name(): attempt for attempt in decided}


def late_requests_are_settled(record):
    """The archive began with the cluster and has no gap, so nothing is too old for it, and a retry gets the whole first answer."""
    first = firsts(record)
    for attempt in purchases(record):
        answer = first.get(attempt.request.name())
        if not answer or attempt.outcome == TOO_OLD:
            yield f"{attempt} was not settled"
        elif attempt.is_decided() and attempt.api == answer.api and attempt.payload != answer.payload:
            yield f"{attempt} differs from {answer}"


def lookups_give_the_first_answer(record):
    first = firsts(record)
    for name, found in record.lookups.items():
        # ISO 8583 tells no balance to a blocked card.
        length = 2 if found[0] == CARD_BLOCKED or first[name].balance is None else 3
        if found[:length] != first[name].answer()[:length]:
            yield f"the archive has {found} for {first[name]}"


def blocked_cards_pay_nothing(record):
    """A payment that was in flight during the block may go either way."""
    blocks, sent = {block.card: block for block in record.blocks}, {}
    for attempt in purchases(record):
        if not attempt.is_refused():
            sent[attempt.request.name()] = min(attempt.sent, sent.get(attempt.request.name(), attempt.sent))
    for attempt in record.attempts:
        block = blocks.get(record.cards.get(attempt.request.name()))
        if attempt.balance is None and not (block and block.sent < attempt.answered):
            yield f"{attempt} gave no balance, although it showed no blocked card"
    for name, attempt in firsts(record).items():
        block = blocks.get(record.cards.get(name))
        if attempt.outcome == CARD_BLOCKED and not (block and block.sent < attempt.answered):
            yield f"{attempt} showed no blocked card"
        elif block and block.answered < sent[name] and attempt.outcome not in (CARD_BLOCKED, ALREADY_REVERSED):
            yield f"{attempt} came after {block}"


def card_numbers_stay_out_of_files(record):
    yield from record.leaks


def every_row_is_posted_once(record):
    """The rows' amounts are random, so one that is lost or doubled shows in its account's last summary."""
    posted = defaultdict(lambda: OPENING_BALANCE)
    for account, amount in record.cleared:
        posted[account] += amount
    last = {each.request.account: each for each in record.attempts if each.request.account in CLEARED and each.is_decided()}
    for account, due in posted.items():
        read = last.get(account)
        if not read or (read.balance, read.payload) != (max(due, LIMIT), SUMMARY.pack(due, max(0, LIMIT - due), 0)):
            yield f"account {account} should have {due} posted, but gave {read}"


def purchases_met_every_case(record):
    """Without this, a record could pass because nothing in it was late, or in arrears."""
    first, seen = firsts(record), set()
    for attempt in filter(Attempt.is_decided, purchases(record)):
        request = attempt.request
        is_late = attempt.sent > request.made() + record.retry_window
        is_retry = attempt.sent > first[request.name()].answered
        cases = {
            "a late retry": is_late and is_retry,
            "a late reversal": is_late and not is_retry and (request.kind, attempt.outcome) == (REVERSE, OK),
            "a decline for arrears": attempt.outcome == IN_ARREARS,
            "an approval by card": attempt.outcome == OK and request.name() in record.cards,
            "a blocked card": attempt.outcome == CARD_BLOCKED or not record.blocks,
        }
        seen |= {case for case, is_met in cases.items() if is_met}
    yield from (f"the record lacks {case}" for case in (cases if first else []) if case not in seen)


PURCHASE_CHECKS = [
    late_requests_are_settled,
    lookups_give_the_first_answer,
    blocked_cards_pay_nothing,
    card_numbers_stay_out_of_files,
    every_row_is_posted_once,
    purchases_met_every_case,
]
