"""The promises. Each check takes a record and yields what breaks it."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from account import Account
from api_promises import API_CHECKS
from debtor import Debtor
from purchase_promises import PURCHASE_CHECKS
from record import *
from upkeep_promises import UPKEEP_CHECKS, changing

# The probe and the load tool each tie their own clock to Unix time.
CLOCK_ERROR = 2 * MILLISECOND
# How late an expiry may be, except after an outage, by docs/concepts/guarantees.md.
LEDGER_LAG = 5 * SECOND
# A shard that decides nothing for this long is not serving.
OUTAGE = SECOND
GATEWAY_KINDS = {AUTHORIZE, REDUCE_HOLD, *range(READ, READ_SUMMARY + 1)}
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
    firsts, amounts = {}, {}
    for attempt in decided(record):
        first = firsts.setdefault(identity(attempt), attempt)
        if attempt.tells_amount() and amounts.setdefault(identity(attempt), attempt.moved()) != attempt.moved():
            yield f"{attempt} moved another amount than {first}"
        length = 2 if None in (first.balance, attempt.balance) else 3
        if first.answer()[:length] != attempt.answer()[:length] or first.request.kind != attempt.request.kind:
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


def error_between(record, one, other):
    """How far apart two times must be, for the clocks that gave them to show which came first."""
    if one == other:
        return 0
    machines = record.clock_errors[one[0]] + record.clock_errors[other[0]] if one[0] != other[0] else 0
    return machines + CLOCK_ERROR * (one[1] + other[1])


def overtakings(record, answered_attempts, faults):
    """Holds each clock's answers against the earliest moment at which a request can have been sent.

    A request that was sent during one of `faults` may overtake what was answered during it, up to its skew before.
    """
    positions = {identity(attempt): attempt.position for attempt in answered_attempts}
    sendings = [(identity(each), each.clock(), each.sent) for each in record.attempts if not each.is_refused()]
    answers = defaultdict(list)
    for attempt in answered_attempts:
        answers[attempt.clock()].append((attempt.answered, attempt.position))
    clocks = {clock for _, clock, _ in sendings}
    for clock, answered in answers.items():
        times, seen = zip(*sorted(answered))
        highest, earliest = list(accumulate(seen, max)), {}
        errors = {other: error_between(record, clock, other) for other in clocks}
        for key, other, sent in sendings:
            earliest[key] = min(earliest.get(key, sent), sent - errors[other])
        for key, position in positions.items():
            sent = earliest[key]
            excused = [max(start, sent - skew) for start, end, skew in faults if start <= sent <= end]
            earlier = bisect_left(times, min([sent, *excused]))
            if earlier and highest[earlier - 1] >= position:
                yield f"{key} got {position}, but {clock} had {highest[earlier - 1]} before {sent}"


def order_follows_real_time(record):
    """Only a pair of requests on different shards is ever excused, and only by clocks that were out of bounds."""
    yield from overtakings(record, list(decided(record)), record.clock_faults)
    for shard in {attempt.shard() for attempt in decided(record)} if record.clock_faults else []:
        yield from overtakings(record, [each for each in decided(record) if each.shard() == shard], [])


def positions_tell_the_shard(record):
    """An account has one shard, which its places name. Only a split moves it, from the parent to the child, at its slot."""
    if not record.shards:
        return
    latest = {}
    for attempt in sorted(decided(record), key=lambda each: each.position):
        before = latest.get(attempt.request.account, attempt)
        shards = {before.shard()}
        for parent, child, slot in record.splits:
            if parent in shards and before.position[0] <= slot < attempt.position[0]:
                shards.add(child)
        born = [split.child for split in record.splits if split.slot < attempt.position[0]]
        if attempt.shard() not in shards or attempt.shard() not in (*range(record.shards), *born):
            yield f"{attempt} is not in its account's shard"
        latest[attempt.request.account] = attempt


def trouble_stays_in_its_shard(record):
    """The load tool gives up after 2 s, so in a longer trouble this also shows that the others did not wait for its end."""
    shards = {attempt.request.account: attempt.shard() for attempt in decided(record)} if record.troubles else {}
    for trouble in record.troubles:
        attempts = [each for each in record.attempts if trouble.start <= each.sent <= trouble.end
                    and shards.get(each.request.account, trouble.shard) != trouble.shard
                    and (each.api == LOAD or each.node in trouble.others)]
        if {attempt.node for attempt in attempts} != {None, *trouble.others}:
            yield f"not everybody was asked in {trouble}"
        yield from (f"{attempt} during {trouble}" for attempt in attempts if attempt.is_miss())


def gaps_in_ledger_time(record, shard):
    """Yields from when to when the shard's ledger time may be further behind, and by how much.

    That is the length of an outage which half of its machines shared, until it has served for half as long.
    """
    downtimes = [each for each in record.downtimes if each.shard == shard]
    answers = sorted((each.answered, each.sent) for each in decided(record) if each.shard() == shard) if downtimes else []
    start = gap = served = last_sent = 0
    for (before, sent), (after, _) in pairwise(answers):
        # A recorder can read an answer late, so only the sending shows that the shard still served.
        last_sent = max(last_sent, sent)
        if after - before >= OUTAGE and any(last_sent < each.end and each.start < after for each in downtimes):
            if gap:
                yield start, last_sent, gap
            start, gap, served = last_sent, gap + after - last_sent, served if gap else 0
        elif after - before < OUTAGE:
            served += after - before
        if gap and (served > gap // 2 or after == answers[-1][0]):
            yield start, after, gap
            gap = 0


def ledger_time_is_true(record):
    """The feed dates each change. A restored cluster, whose record names no shards, may begin behind."""
    if not record.shards or not record.readings:
        return
    sent, firsts = first_sendings(record), changing(record)
    lead = record.ledger_lead + max((fault.skew for fault in record.clock_faults), default=0)
    gaps = {shard: list(gaps_in_ledger_time(record, shard)) for shard in {each.shard() for each in firsts.values()}}
    for change in record.readings[0].changes:
        if attempt := firsts.get(change.position):
            asked = sent[identity(attempt)].sent
            behind = max((gap for start, end, gap in gaps[attempt.shard()] if start <= asked <= end), default=0)
            if not asked - LEDGER_LAG - behind <= change.time <= attempt.answered + lead:
                yield f"{change} is {(change.time - asked) / SECOND:+.3f} s from its request"


def one_order_explains_every_answer(record):
    """An effect that is lost, doubled or never acknowledged spoils the next balance.

    A shard's accounts share one ledger time, so once any hold is seen to have expired, every hold of that
    shard that ends no later must be gone in all later positions.
    """
    sent, firsts = first_sendings(record), {}
    # The record has no answers for a clearing file's rows, so `every_row_is_posted_once` judges those accounts.
    replayed = (attempt for attempt in decided(record) if attempt.request.account not in CLEARED)
    for attempt in sorted(replayed, key=lambda each: (not each.tells_amount(), each.answered)):
        contents = attempt.payload if attempt.request.is_read() else b""
        firsts.setdefault((attempt.position, attempt.request.account, contents), attempt)
    accounts, times = {}, defaultdict(int)
    gaps = {shard: list(gaps_in_ledger_time(record, shard)) for shard in {each.shard() for each in firsts.values()}}
    for (_, number, _), attempt in sorted(firsts.items()):
        before = accounts[number] if number in accounts else [Debtor() if number in DEBTORS else Account(number)]
        shard, asked = attempt.shard(), sent[identity(attempt)].sent
        behind = max((gap for start, end, gap in gaps[shard] if start <= asked <= end), default=0)
        time = times[shard] = max(times[shard], asked - LEDGER_LAG - behind)
        after = {}
        for account in before:
            for successor in account.successors(attempt, time, attempt.answered + record.ledger_lead):
                after.setdefault(successor.future(), successor)
        if after:
            before[0].remember(attempt)
            times[shard] = min(account.time for account in after.values())
        elif before:
            state = {key: value for key, value in vars(before[0]).items() if key not in MEMORIES}
            yield f"{attempt} cannot follow {state} at a ledger time of {time} or later"
        accounts[number] = list(after.values())


def no_balance_is_below_its_limit(record):
    return (f"{attempt}" for attempt in decided(record) if attempt.balance is not None and attempt.balance < LIMIT)


def is_invalid(attempt, lead=0):
    request = attempt.request
    if request.kind in (AUTHORIZE, CREDIT) and not 0 < request.amount <= LARGEST:
        return True
    return not request.is_read() and request.made() > attempt.answered + lead + 60 * SECOND


def admitted_by_a_leap(record):
    """An ID may be a minute beyond what most wall clocks show. Once it is decided, a retry may get that answer."""
    return {identity(attempt) for leap in record.leaps for attempt in decided(record)
            if attempt.sent <= leap.end and leap.start <= attempt.answered and not is_invalid(attempt, leap.lead)}


def refusals_have_their_reasons(record):
    admitted = admitted_by_a_leap(record)
    winners = {attempt.request.name(): attempt.request for attempt in decided(record)}
    for attempt in record.attempts:
        request, outcome = attempt.request, attempt.outcome
        is_forbidden = attempt.as_gateway and request.kind not in GATEWAY_KINDS
        if attempt.is_decided() and is_forbidden or outcome == FORBIDDEN and attempt.api != WIRE and not is_forbidden:
            yield f"{attempt} does not go by its role"
        elif is_invalid(attempt) and attempt.is_decided() and identity(attempt) not in admitted:
            yield f"{attempt} is invalid"
        elif outcome == INVALID and not is_invalid(attempt):
            yield f"{attempt} is valid"
        elif outcome == TOO_OLD and attempt.answered < request.made() + record.retry_window:
            yield f"{attempt} is within the retry window"
        elif outcome == ID_CONFLICT and winners.get(request.name(), request) == request:
            yield f"{attempt} conflicts with nothing"


def every_doubt_is_settled(record):
    """An ID that had left the retry window before it was sent has no better answer to get than `too_old`."""
    settled = set(map(identity, decided(record)))
    forgotten = {identity(each) for each in record.attempts if each.outcome == TOO_OLD}
    for attempt in record.attempts:
        if attempt.request.made() + record.retry_window < attempt.sent and identity(attempt) in forgotten:
            continue
        if attempt.is_decided() or attempt.is_refused() or attempt.request.is_read():
            continue
        if identity(attempt) not in settled and not is_invalid(attempt):
            yield f"{attempt}"


def lost_datagrams_cost_no_answer(record):
    for attempt in record.attempts if record.is_harmless else []:
        if attempt.api == LOAD and not attempt.is_decided():
            yield f"{attempt}"


def nodes_that_cannot_know_stay_silent(record):
    for window in record.silences:
        attempts = list(filter(window.holds, record.attempts))
        if {attempt.node for attempt in attempts} != set(window.nodes):
            yield f"not every node was asked in {window}"
        for attempt in filter(window.saw_decided, attempts):
            yield f"{attempt} was decided although {window.why}"


def replicas_end_alike(record):
    firsts = {}
    for copy in record.replicas:
        first = firsts.setdefault(copy["shard"], copy)
        if (first["slot"], first["digest"]) != (copy["slot"], copy["digest"]):
            yield f"{copy['name']} differs from {first['name']}"


def restored_clusters_keep_every_promise(record):
    """Each is judged as if it were the old cluster, gone on from the backup's slot.

    So its balances are exactly those of that slot, what it inherited is never applied again, and the rest is applied once.
    """
    for restoration in record.restorations:
        for check in CHECKS:
            for why in check(restoration.record):
                yield f"after {restoration.backup}, {check.__name__}: {why}"


def nothing_else_went_wrong(record):
    yield from record.incidents


CHECKS = [
    positions_are_unique,
    retries_get_the_first_answer,
    order_follows_real_time,
    positions_tell_the_shard,
    trouble_stays_in_its_shard,
    ledger_time_is_true,
    one_order_explains_every_answer,
    no_balance_is_below_its_limit,
    refusals_have_their_reasons,
    every_doubt_is_settled,
    lost_datagrams_cost_no_answer,
    nodes_that_cannot_know_stay_silent,
    *API_CHECKS,
    *UPKEEP_CHECKS,
    *PURCHASE_CHECKS,
    restored_clusters_keep_every_promise,
    replicas_end_alike,
    nothing_else_went_wrong,
]
