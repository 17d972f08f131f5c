"""Forgeries of the feed, a backup, a restored cluster, a drain, an import and readiness, in a real record that passed."""

from dataclasses import replace

import promises as check
import upkeep_promises as upkeep
from record import *


def feed_forgeries(record):
    """Yields what was planted, the check that must object, and the forged record."""
    whole = record.readings[0]

    def with_first(kind, *edits):
        """The first approved record of this kind is replaced by one for each edit."""
        at = next(at for at, each in enumerate(whole.changes) if (each.kind, each.outcome) == (kind, OK))
        forged = [whole.changes[at]._replace(**edit) for edit in edits]
        return whole._replace(changes=whole.changes[:at] + forged + whole.changes[at + 1 :])

    last = max(upkeep.changing(record))
    equals, adds_up = upkeep.feed_equals_the_record, upkeep.feed_adds_up
    for planted, objector, reading in [
        ("a gap", equals, with_first(AUTHORIZE)),
        ("a repeat", equals, with_first(AUTHORIZE, {}, {})),
        ("another outcome", equals, with_first(AUTHORIZE, {"outcome": FROZEN})),
        ("another ID", equals, with_first(CREDIT, {"id": 1})),
        ("time going back", equals, with_first(CREDIT, {"time": 0})),
        ("time going back within a shard", equals, whole._replace(
            changes=[each._replace(time=each.time + SECOND * (each.account == 1)) for each in whole.changes])),
        ("time running ahead", upkeep.ledger_time_is_not_ahead, whole._replace(
            changes=[each._replace(time=each.time + MOST_LEAD + SECOND) for each in whole.changes])),
        *((f"a time that is {seconds} s off", check.ledger_time_is_true, whole._replace(
            changes=[each._replace(time=each.time + seconds * SECOND) for each in whole.changes])) for seconds in (1, -6)),
        ("an early end", equals, whole._replace(changes=[each for each in whole.changes if each.position < last])),
        ("a change that was never committed", equals, whole._replace(
            changes=[*whole.changes, whole.changes[-1]._replace(kind=CREDIT, position=(2**60, 0))])),
        ("a hold that is settled", adds_up, with_first(PLACE_HOLD, {"posted_change": -1})),
        ("a capture that is not", adds_up, with_first(CAPTURE, {"posted_change": 0})),
        ("a capture of another hold", adds_up, with_first(CAPTURE, {"hold": 1})),
        ("a reversal of another amount", adds_up, with_first(REVERSE, {"amount": 1})),
        ("a missing expiry", adds_up, with_first(EXPIRE_HOLD)),
        ("an early expiry", adds_up, with_first(EXPIRE_HOLD, {"time": 0})),
        ("a missing opening", adds_up, whole._replace(changes=whole.changes[ACCOUNTS:])),
    ]:
        yield planted, objector, replace(record, readings=[reading])
    yield "a reader without an expiry", upkeep.readers_agree, replace(record, readings=[whole, with_first(EXPIRE_HOLD)])


def restore_forgeries(record):
    backup, answers, restored = record.restorations[0]
    answered = max(each.position[0] for each in record.attempts if each.is_decided() and each.answered < backup.began)
    yield "a backup from before an answer", upkeep.backups_have_all_that_was_answered, replace(
        record, backups=[backup._replace(slot=answered - 1)])
    read = next(each for each in answers if each.request == Request(READ_STATEMENT, 1) and each.is_decided())
    yield "a position that the old cluster may have given", upkeep.restored_positions_are_old_or_far_ahead, replace(
        record, restorations=[Restoration(backup, [read._replace(position=(backup.slot + 1, 0))], restored)])
    # One account is enough, and much faster.
    attempts = [each for each in restored.attempts if each.request.account == 1]
    retry = next(each for each in answers if each.request.account == 1 and each.is_decided() and each.position[0] <= backup.slot)
    payments = [each for each in record.attempts if each.request[:2] == (AUTHORIZE, 1) and each.outcome == OK]
    last = max(each.position for each in payments if each.position[0] <= backup.slot)
    lost = min((each for each in payments if each.position[0] > backup.slot), key=lambda each: each.position)

    def having(attempts):
        return replace(record, restorations=[Restoration(backup, answers, replace(restored, attempts=attempts, readings=[]))])

    keeps = check.restored_clusters_keep_every_promise
    if any(keeps(having(attempts))):
        raise AssertionError("one account of a restored cluster does not pass by itself")
    yield "a remembered ID applied again", keeps, having([*attempts, retry._replace(position=(2**60, 0))])
    yield "a restored balance that is off by one", keeps, having(
        [each._replace(balance=each.balance + 1) if each == read else each for each in attempts])
    yield "a restore with more than its slot", keeps, having([each for each in attempts if each.position != last])
    yield "a restore with less than its slot", keeps, having(
        [*(each for each in attempts if each.request.name() != lost.request.name()), lost])


def other_forgeries(record):
    calm, silence = record.calms[0], record.silences[0]
    loaded = next(each for each in record.attempts if each.api == LOAD and calm.start <= each.sent <= calm.end)
    for outcome in (UNKNOWN, UNAVAILABLE):
        yield f"outcome {outcome} in a drain", upkeep.drains_cost_no_answer, replace(record, attempts=[loaded._replace(outcome=outcome)])
    yield "a drain without load", upkeep.drains_cost_no_answer, replace(record, attempts=[])
    account = next(iter(record.imported))
    attempts = [each for each in record.attempts if each.request.account == account]
    opening = next(each for each in attempts if each.request.kind == OPEN and each.outcome == OK)
    others, one_row = [each for each in attempts if each != opening], replace(record, imported={account: None})
    payload = opening.request.payload
    for planted, objector, forged in [
        ("a row that was skipped", upkeep.every_row_is_opened_once, []),
        ("a row opened twice", upkeep.every_row_is_opened_once, [opening, opening._replace(position=(2**60, 0))]),
        ("another row's profile", check.one_order_explains_every_answer,
         [opening._replace(request=opening.request._replace(payload=payload[:8] + bytes(PROFILE_BYTES)))]),
    ]:
        yield planted, objector, replace(one_row, attempts=others + forged)
    for planted, polls in [
        ("a waiting node that is ready", [Poll(silence.nodes[0], "/readyz", silence.end, silence.end, 200), *record.polls]),
        ("a waiting node that is unhealthy", [each._replace(status=503) if each.path == "/healthz" else each for each in record.polls]),
        ("a serving node that is not ready", [*record.polls, Poll("r0s0", "/readyz", now(), now(), 503)]),
    ]:
        yield planted, upkeep.only_nodes_that_serve_are_ready, replace(record, polls=polls)


def unnoticed(record):
    untried = {*upkeep.UPKEEP_CHECKS, check.restored_clusters_keep_every_promise, check.ledger_time_is_true}
    for forgeries in (feed_forgeries, restore_forgeries, other_forgeries):
        for planted, objector, forged in forgeries(record):
            untried.discard(objector)
            if not any(objector(forged)):
                yield f"{objector.__name__} did not notice {planted}"
    for objector in untried:
        yield f"{objector.__name__} was never shown to fail"
