"""What the feed, backups, drains, imports and readiness promise."""

from collections import Counter
from itertools import pairwise

from account import Account
from record import *

# A restored cluster begins this far after both its backup and the slots of Unix time.
RESTORED_SLOTS, UNIX_SLOTS = 2**40, 2**48
# A node's report is a tenth of a second old, and it takes `crash_after` to miss its peers. The rest is for a busy machine.
TIME_TO_NOTICE = 1_500 * MILLISECOND


def changing(record):
    """The first answer to each request that is not a read, by position."""
    firsts = {}
    for attempt in sorted(record.attempts, key=lambda each: each.answered):
        if attempt.is_decided() and not attempt.request.is_read():
            firsts.setdefault(attempt.position, attempt)
    return firsts


def is_first_opening(change):
    """The load tool opens its accounts before it records anything."""
    return change.kind == OPEN and 1 <= change.account <= ACCOUNTS


def feed_equals_the_record(record):
    firsts = changing(record) if record.readings else {}
    for reader, asked, changes in record.readings:
        for before, change in pairwise(changes):
            if change.position <= before.position:
                yield f"{reader} got {change} after {before}"
        # Each shard has its own ledger time, and an account takes its time along to another shard.
        latest = {}
        for change in changes:
            for key in ("shard", change.shard()), ("account", change.account):
                if change.time < latest.get(key, change).time:
                    yield f"{reader} got {change} after {latest[key]}"
                latest[key] = change
        missing = {position for position, attempt in firsts.items() if attempt.answered < asked}
        for change in changes:
            missing.discard(change.position)
            if attempt := firsts.get(change.position):
                answered = *attempt.request[:3], attempt.outcome, attempt.balance
                if (change.kind, change.account, change.id, change.outcome, change.balance) != answered:
                    yield f"{reader} got {change} for {attempt}"
            elif change.kind != EXPIRE_HOLD and not is_first_opening(change):
                yield f"{reader} got {change}, which answers nothing"
        for position in sorted(missing):
            yield f"{reader} never got {firsts[position]}"


def ledger_time_is_not_ahead(record):
    firsts = changing(record) if record.readings else {}
    for change in record.readings[0].changes if record.readings else []:
        if (attempt := firsts.get(change.position)) and change.time > attempt.answered + MOST_LEAD:
            yield f"{change} is {(change.time - attempt.answered) / SECOND:.3f} s ahead of its answer"


def readers_agree(record):
    for reader, _, changes in record.readings[1:]:
        for change, other in zip(changes, record.readings[0].changes):
            if change != other:
                yield f"{reader} got {change}, and the first reader {other}"
                break


def expire(account, change):
    """Applies an expiry. Returns the amount and the hold that it must have, or None if it is not due."""
    hold = account.holds.get(change.id)
    if not hold or hold.expires > change.time or change.position[1] >= 0:
        return None
    # The others that are due have records of their own.
    others = {id: other for id, other in account.holds.items() if id != change.id}
    account.holds = {change.id: hold}
    account.pass_time(change.time, change.position)
    account.holds = others
    return hold.remaining, change.id


def decide(account, change, attempt):
    """Likewise for a request. None if it is not decided so at that time, or an expiry is missing before it."""
    request, balance, holds = attempt.request, account.balance, len(account.holds)
    account.pass_time(change.time, change.position)
    if len(account.holds) != holds or not account.explains(attempt):
        return None
    account.remember(attempt)
    if request.kind in (REVERSE, CLOSE_HOLD):
        amount = account.balance - balance
    else:
        amount = request.amount - (request.amount >> 63 << 64)
    if request.kind in (PLACE_HOLD, PLACE_HOLD_UP_TO):
        return amount, request.id
    return amount, request.hold() if request.kind in ON_A_HOLD else None


def feed_adds_up(record):
    """Replays the feed at the ledger times that it gives, so every sum and every expiry must be exact."""
    firsts, accounts = changing(record) if record.readings else {}, {}
    for change in record.readings[0].changes if record.readings else []:
        is_new = change.account not in accounts
        account = accounts[change.account] = Account(change.account) if is_new else accounts[change.account]
        available, posted = (0, 0) if is_new else (account.balance, account.balance + account.held())
        if change.kind == EXPIRE_HOLD:
            named = expire(account, change)
        elif change.position in firsts:
            named = decide(account, change, firsts[change.position])
        else:
            named = OPENING_BALANCE, None
        sums = account.balance - available, account.balance + account.held() - posted, account.balance
        if (change.amount, change.hold) != named or (change.available_change, change.posted_change, change.balance) != sums:
            yield f"{change} should have the amount and hold {named}, and the changes and balance {sums}"


def backups_have_all_that_was_answered(record):
    for backup in record.backups:
        for attempt in record.attempts:
            if attempt.is_decided() and attempt.answered < backup.began and attempt.position[0] > backup.slot:
                yield f"{attempt} is beyond {backup}"


def restored_positions_are_old_or_far_ahead(record):
    for backup, answers, _ in record.restorations:
        old = {(each.request.name(), each.position) for each in record.attempts if each.position[0] <= backup.slot}
        for attempt in filter(Attempt.is_decided, answers):
            is_new = attempt.position[0] >= max(backup.slot, UNIX_SLOTS) + RESTORED_SLOTS
            if not is_new and (attempt.request.name(), attempt.position) not in old:
                yield f"{attempt} after {backup}"


def drains_cost_no_answer(record):
    for window in record.calms:
        attempts = [each for each in record.attempts if each.api == LOAD and window.start <= each.sent <= window.end]
        if not attempts:
            yield f"nothing was asked in {window}"
        yield from (f"{attempt} during {window.why}" for attempt in attempts if not attempt.is_decided())


def every_row_is_opened_once(record):
    """The replay then holds its balance, limit and profile against the last reads."""
    opened = Counter(each.request.account for each in changing(record).values()
                     if each.request.kind == OPEN and each.outcome == OK) if record.imported else {}
    return (f"{account} was opened {opened[account]} times" for account in record.imported if opened[account] != 1)


def only_nodes_that_serve_are_ready(record):
    """One that waits for others is not ready, but it is healthy: a restart would not help."""
    for window in record.silences if record.polls else []:
        for node in window.nodes:
            polls = [each for each in record.polls if each.node == node and window.start <= each.sent and each.answered <= window.end]
            late = {each.status for each in polls if each.path == "/readyz" and each.sent > window.start + TIME_TO_NOTICE}
            if late - {503}:
                yield f"{node} said {late} to /readyz although {window.why}"
            if not any(each.path == "/healthz" and each.status == 200 for each in polls):
                yield f"{node} was never healthy in {window}"
    last = {each.node: each.status for each in record.polls if each.path == "/readyz"}
    yield from (f"{copy['name']} was not ready at the end" for copy in record.replicas if last and last.get(copy["name"]) != 200)


UPKEEP_CHECKS = [
    feed_equals_the_record,
    ledger_time_is_not_ahead,
    readers_agree,
    feed_adds_up,
    backups_have_all_that_was_answered,
    restored_positions_are_old_or_far_ahead,
    drains_cost_no_answer,
    every_row_is_opened_once,
    only_nodes_that_serve_are_ready,
]
