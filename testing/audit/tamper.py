"""Shows that the checks can fail, by planting each kind of fault in a real record that passed."""

from dataclasses import replace

import promises as check
from cards import CARDS
from api_promises import API_CHECKS
from purchase_promises import PURCHASE_CHECKS
from record import *
from upkeep_promises import UPKEEP_CHECKS


def late_expiries(record, payment):
    """A shard is silent for 20 s, in which a hold runs out. A read then still finds the hold."""
    start, slot = payment.request.made(), payment.position[0]
    hold = Request(PLACE_HOLD, 1, payment.request.id, 10, (1_000).to_bytes(4, "little"))
    placed = Attempt(hold, payment.node, start, start, OK, (slot, 0), OPENING_BALANCE - 10, None)

    def serving(seconds, *downtimes):
        times = range(start + 20 * SECOND, start + (20 + seconds) * SECOND, 5 * MILLISECOND)
        reads = [placed._replace(request=Request(READ, 1), sent=at, answered=at, position=(slot + at - start, 0)) for at in times]
        return replace(record, attempts=[placed, *reads], downtimes=list(downtimes))

    outage, replay = Downtime(0, start + SECOND, start + 19 * SECOND), check.one_order_explains_every_answer
    if any(replay(serving(5, outage))):
        raise AssertionError("a hold may not wait even after an outage")
    yield "a late expiry without an outage", replay, serving(1)
    yield "a late expiry after another shard's outage", replay, serving(1, outage._replace(shard=1))
    yield "an expiry that waits for longer than an outage allows", replay, serving(12, outage)


def forgeries(record):
    """Yields what was planted, the check that must object, and the forged record."""
    probed = [each for each in record.attempts if each.node and each.outcome == OK]
    payments = [each for each in probed if each.request.kind == AUTHORIZE]
    payment = min(payments, key=lambda each: each.position)
    request, name = payment.request, payment.request.name()
    read = next(each for each in reversed(probed) if each.request == Request(READ, 1))
    profile = next(each for each in probed if each.request.kind == READ_PROFILE)
    others = [each for each in record.attempts if each.request.name() != name]
    silence, copy = record.silences[0], record.replicas[0]
    late = {"sent": read.sent, "answered": read.answered}

    def adding(*attempts, to=record.attempts):
        return replace(record, attempts=[*to, *attempts])

    yield "two requests in one position", check.positions_are_unique, adding(
        read._replace(position=payment.position))
    yield "a retry applied again", check.retries_get_the_first_answer, adding(
        payment._replace(position=(2**60, 0)))
    yield "another amount taken for a retry", check.retries_get_the_first_answer, adding(
        payment._replace(request=request._replace(amount=1)))
    yield "a read from the past", check.order_follows_real_time, adding(
        read._replace(position=payment.position))
    yield "a read from the past of its own shard, blamed on the clocks", check.order_follows_real_time, replace(
        adding(read._replace(position=payment.position)), clock_faults=[ClockFault(0, 2**63, 2**63)])
    # As if another shard had placed the last read before the first payment.
    overtaker = adding(read._replace(position=(payment.position[0] - 1, 1 << 32)), to=[payment])
    gap = read.sent - payment.answered
    for planted, faults in [
        ("sound clocks", []),
        ("too small a skew", [ClockFault(0, 2**63, gap - 1)]),
        ("a fault that had ended", [ClockFault(0, read.sent - 1, gap)]),
        ("a fault that had not begun", [ClockFault(payment.answered + 1, 2**63, gap)]),
    ]:
        yield f"an overtaking across shards, with {planted}", check.order_follows_real_time, replace(overtaker, clock_faults=faults)
    slot, place = read.position
    moved = adding(read._replace(position=(slot + 1, place + 2**32)), to=[read])
    for planted, splits in [("another shard", []), ("a child before its split", [Split(0, 1, slot + 1)]),
                            ("a move after the split", [Split(0, 1, slot - 1)]), ("another parent's child", [Split(2, 1, slot)])]:
        yield planted, check.positions_tell_the_shard, replace(moved, shards=3, splits=splits)
    loaded, elsewhere = read._replace(node=None, api=LOAD), Trouble(1, [read.node], 0, 2**63)
    for planted, attempts in [("a refusal by another shard", [read, loaded, read._replace(outcome=UNAVAILABLE)]),
                              ("a wait for another shard", [read, loaded, loaded._replace(outcome=UNKNOWN)]),
                              ("a trouble without load", [read])]:
        yield planted, check.trouble_stays_in_its_shard, replace(record, attempts=attempts, troubles=[elsewhere])
    yield "a refusal that a retry shows to have landed", check.order_follows_real_time, adding(
        payment._replace(outcome=UNAVAILABLE), payment._replace(**late), to=others)
    yield "a refusal that moved money", check.one_order_explains_every_answer, adding(
        payment._replace(outcome=UNAVAILABLE), to=others)
    yield "a lost approval", check.one_order_explains_every_answer, adding(read._replace(
        request=Request(CREDIT, 1, 1, 5), position=(2**60, 0)))
    yield "a wrong decline", check.one_order_explains_every_answer, adding(
        payment._replace(outcome=INSUFFICIENT_FUNDS), to=others)
    yield "a wrong profile", check.one_order_explains_every_answer, adding(
        profile._replace(payload=bytes(PROFILE_BYTES)))
    yield "an overdraft", check.no_balance_is_below_its_limit, adding(
        payment._replace(balance=LIMIT - 1))
    for outcome in (TOO_OLD, ID_CONFLICT, INVALID):
        yield f"refusal {outcome} without cause", check.refusals_have_their_reasons, adding(
            payment._replace(outcome=outcome))
    yield "an amount of 0 approved", check.refusals_have_their_reasons, adding(
        payment._replace(request=request._replace(amount=0)))
    hour = 3_600 * SECOND
    early = payment._replace(request=request._replace(id=request.id + (hour // MILLISECOND << 80)))
    for planted, leaps in [("right clocks", []), ("too small a leap", [Leap(0, 2**63, hour // 2)]),
                           ("a leap that had ended", [Leap(0, early.sent - 1, hour)])]:
        yield f"an ID from the future, with {planted}", check.refusals_have_their_reasons, replace(adding(early), leaps=leaps)
    yield from late_expiries(record, payment)
    yield "a doubt for ever", check.every_doubt_is_settled, adding(
        payment._replace(outcome=UNKNOWN), to=others)
    yield "a doubt that outlived its ID", check.every_doubt_is_settled, adding(
        payment._replace(outcome=UNKNOWN), payment._replace(outcome=TOO_OLD, sent=2**63, answered=2**63), to=others)
    yield "a request lost with its datagram", check.lost_datagrams_cost_no_answer, replace(
        adding(payment._replace(node=None, api=LOAD, outcome=UNKNOWN)), is_harmless=True)
    yield "a stale node that answers", check.nodes_that_cannot_know_stay_silent, adding(
        read._replace(node=silence.nodes[0], sent=silence.start, answered=silence.end))
    yield "a silence that nobody tested", check.nodes_that_cannot_know_stay_silent, adding(to=[])
    yield "a diverged replica", check.replicas_end_alike, replace(
        record, replicas=[*record.replicas, {**copy, "digest": "other"}])
    yield "an incident", check.nothing_else_went_wrong, replace(record, incidents=["planted"])


def unnoticed(record):
    """Yields a complaint for each forgery that passes, and for each check that has none."""
    untried = set(check.CHECKS) - {*API_CHECKS, *UPKEEP_CHECKS, *PURCHASE_CHECKS, check.restored_clusters_keep_every_promise, check.ledger_time_is_true}
    for planted, objector, forged in forgeries(record):
        untried.discard(objector)
        if not any(objector(forged)):
            yield f"{objector.__name__} did not notice {planted}"
    for objector in untried:
        yield f"{objector.__name__} was never shown to fail"


def card_forgeries(record):
    """Yields what was planted, a real answer, and what it is replaced by. The replay must object."""

    def find(kind, outcome=OK, node=True):
        return next(each for each in reversed(record.attempts)
                    if (each.request.kind, each.outcome, bool(each.node)) == (kind, outcome, node))

    for node in (True, False):
        capture = find(CAPTURE, node=node)
        yield "a capture of another amount", capture, capture._replace(payload=b"\xff\xff")
    excess = find(CAPTURE, EXCEEDS_HOLD)
    yield "a capture beyond its hold", excess, excess._replace(outcome=OK)
    yield "a lost hold", capture, capture._replace(outcome=UNKNOWN_HOLD, payload=b"")
    frozen = find(AUTHORIZE_UP_TO, FROZEN)
    yield "a lost freeze", frozen, frozen._replace(outcome=INSUFFICIENT_FUNDS)
    statement = next(each for each in record.attempts if each.request.kind == READ_STATEMENT
                     and each.node and each.outcome == OK and each.moved())
    yield "a hold that is not listed", statement, statement._replace(payload=statement.payload[:-40])
    requests = [each.request for each in record.attempts]
    touched = {each.hold() for each in requests if each.kind in ON_A_HOLD}
    touched |= {each.id for each in requests if each.kind == REVERSE}
    loaded = [each for each in record.attempts
              if not each.node and each.is_decided() and each.request.account in CARDS]

    def is_watched(hold, offset):
        """An expiry shows only if the account is used just before it, and just after."""
        start = hold.request.expires() + offset * MILLISECOND
        return any(start < each.sent and each.answered < start + 30 * MILLISECOND
                   for each in loaded if each.request.account == hold.request.account)

    hold = next(each for each in loaded if each.outcome == OK and each.request.kind == PLACE_HOLD
                and each.request.id not in touched and each.request.detail() == 100
                and is_watched(each, -40) and is_watched(each, 10))
    for planted, lifetime in [("a hold that expired early", 180), ("a hold that expired late", 20)]:
        request = hold.request._replace(payload=lifetime.to_bytes(4, "little"))
        yield planted, hold, hold._replace(request=request)


def unnoticed_in_cards(record):
    # Statements are left out, as they would give away a forged lifetime before its time shows.
    cards = [each for each in record.attempts
             if each.request.account in CARDS and each.request.kind != READ_STATEMENT]
    for planted, real, forged in card_forgeries(record):
        others = [each for each in cards if each.position != real.position]
        if not any(check.one_order_explains_every_answer(replace(record, attempts=[*others, forged]))):
            yield f"the replay did not notice {planted}"
