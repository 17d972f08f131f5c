"""The promises. Each check takes a record and yields what breaks it."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from account import Account
from record import *

# The probe and the load tool each tie their own clock to Unix time.
CLOCK_ERROR = 2 * MILLISECOND
# How late an expiry may be, by docs/load.md, and how early, which is this audit's own demand.
LEDGER_LAG, LEDGER_LEAD = 5 * SECOND, 250 * MILLISECOND
MEMORIES = "approved", "reversed"


def decided(record):
    return filter(Attempt.is_decided, record.attempts)


def identity(attempt):
    """Equal for the attempts of one request. Each read stands alone."""
    return attempt if attempt.request.is_read() else attempt.request.name()


def positions_are_unique(record):
    owners = {}
    for attempt in decided(record):
        owner = owners.setdefault(attempt.position, attempt)
        if identity(owner) != identity(attempt):
            yield f"{attempt} shares its position with {owner}"


def retries_get_the_first_answer(record):
    firsts = {}
    for attempt in decided(record):
        first = firsts.setdefault(identity(attempt), attempt)
        if first.answer() != attempt.answer() or first.request.kind != attempt.request.kind:
            yield f"{attempt} differs from {first}"
        elif attempt.request.kind != REVERSE and first.request != attempt.request:
            yield f"{attempt} was taken for a retry of {first}"


def first_sendings(record):
    """A refused attempt does not count as a sending, so one that took effect is caught too."""
    first_sent = {}
    for attempt in record.attempts:
        if not attempt.is_refused():
            key = identity(attempt)
            first_sent[key] = min(first_sent.get(key, attempt), attempt, key=lambda each: each.sent)
    return first_sent


def order_follows_real_time(record):
    first_sent = first_sendings(record)
    positions = {identity(attempt): attempt.position for attempt in decided(record)}
    for by_load_tool in (False, True):
        answers = [each for each in decided(record) if (each.node is None) == by_load_tool]
        answers.sort(key=lambda each: each.answered)
        times = [each.answered for each in answers]
        highest = list(accumulate((each.position for each in answers), max))
        for key, position in positions.items():
            first = first_sent[key]
            error = 0 if (first.node is None) == by_load_tool else CLOCK_ERROR
            earlier = bisect_left(times, first.sent - error)
            if earlier and highest[earlier - 1] >= position:
                yield f"{first} got {position}, but {highest[earlier - 1]} was answered before"


def one_order_explains_every_answer(record):
    """An effect that is lost, doubled or never acknowledged spoils the next balance.

    All accounts share one ledger time, so once any hold is seen to have expired, every hold that
    ends no later must be gone in all later positions.
    """
    sent, firsts = first_sendings(record), {}
    for attempt in sorted(decided(record), key=lambda each: each.answered):
        contents = attempt.payload if attempt.request.is_read() else b""
        firsts.setdefault((attempt.position, attempt.request.account, contents), attempt)
    accounts, time = {}, 0
    for (_, number, _), attempt in sorted(firsts.items()):
        before = accounts[number] if number in accounts else [Account(number)]
        time = max(time, sent[identity(attempt)].sent - LEDGER_LAG)
        after = {}
        for account in before:
            for successor in account.successors(attempt, time, attempt.answered + LEDGER_LEAD):
                after.setdefault(successor.future(), successor)
        if after:
            before[0].remember(attempt)
            time = min(account.time for account in after.values())
        elif before:
            state = {key: value for key, value in vars(before[0]).items() if key not in MEMORIES}
            yield f"{attempt} cannot follow {state} at a ledger time of {time} or later"
        accounts[number] = list(after.values())


def no_balance_is_below_its_limit(record):
    return (f"{attempt}" for attempt in decided(record) if attempt.balance < LIMIT)


def is_invalid(attempt):
    request = attempt.request
    if request.kind in (AUTHORIZE, CREDIT) and not 0 < request.amount <= LARGEST:
        return True
    return not request.is_read() and request.made() > attempt.answered + 60 * SECOND


def refusals_have_their_reasons(record):
    winners = {attempt.request.name(): attempt.request for attempt in decided(record)}
    for attempt in record.attempts:
        request, outcome = attempt.request, attempt.outcome
        if is_invalid(attempt) and attempt.is_decided():
            yield f"{attempt} is invalid"
        elif outcome == INVALID and not is_invalid(attempt):
            yield f"{attempt} is valid"
        elif outcome == TOO_OLD and attempt.answered < request.made() + record.retry_window:
            yield f"{attempt} is within the retry window"
        elif outcome == ID_CONFLICT and winners.get(request.name(), request) == request:
            yield f"{attempt} conflicts with nothing"


def every_doubt_is_settled(record):
    settled = set(map(identity, decided(record)))
    for attempt in record.attempts:
        if attempt.is_decided() or attempt.is_refused() or attempt.request.is_read():
            continue
        if identity(attempt) not in settled and not is_invalid(attempt):
            yield f"{attempt}"


def lost_datagrams_cost_no_answer(record):
    for attempt in record.attempts if record.is_harmless else []:
        if attempt.node is None and not attempt.is_decided():
            yield f"{attempt}"


def nodes_that_cannot_know_stay_silent(record):
    for window in record.silences:
        attempts = list(filter(window.holds, record.attempts))
        if {attempt.node for attempt in attempts} != set(window.nodes):
            yield f"not every node was asked in {window}"
        for attempt in filter(window.saw_decided, attempts):
            yield f"{attempt} was decided although {window.why}"


def copies_end_alike(record):
    firsts = {}
    for copy in record.copies:
        first = firsts.setdefault(copy["name"].split("s")[1], copy)
        if (first["slot"], first["digest"]) != (copy["slot"], copy["digest"]):
            yield f"{copy['name']} differs from {first['name']}"


def nothing_else_went_wrong(record):
    yield from record.incidents


CHECKS = [
    positions_are_unique,
    retries_get_the_first_answer,
    order_follows_real_time,
    one_order_explains_every_answer,
    no_balance_is_below_its_limit,
    refusals_have_their_reasons,
    every_doubt_is_settled,
    lost_datagrams_cost_no_answer,
    nodes_that_cannot_know_stay_silent,
    copies_end_alike,
    nothing_else_went_wrong,
]
