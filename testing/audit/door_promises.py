"""What the three doors promise beyond the ledger's own promises."""

from collections import defaultdict
from itertools import permutations

from record import *

# A call ends after 2 s. The rest is for a busy machine.
LONGEST_CALL = 5 * SECOND
HTTP_STATUSES = {UNKNOWN: 504, UNAVAILABLE: 503, OVERLOADED: 429, ID_CONFLICT: 409, TOO_OLD: 409,
                 INVALID: 409, FORBIDDEN: 403}
ISO_CODES = {OK: "00", OVERFLOW: "13", EXCEEDS_HOLD: "13", UNKNOWN_ACCOUNT: "14", NOTHING_TO_REVERSE: "25",
             UNKNOWN_HOLD: "25", INSUFFICIENT_FUNDS: "51", OVER_PAYMENT_CAP: "61", OVER_DAILY_CAP: "61",
             FROZEN: "62", TOO_MANY_HOLDS: "65", UNKNOWN: "68", UNAVAILABLE: "91", OVERLOADED: "91",
             INVALID: "12", TOO_OLD: "12", FORBIDDEN: "58", ID_CONFLICT: "94"}
NAMES = {outcome: name for name, outcome in OUTCOMES.items()}


def through_doors(record):
    return (attempt for attempt in record.attempts if attempt.door in DOORS)


def documented_wording(attempt):
    outcome = attempt.outcome
    if attempt.door == RUST:
        return (attempt.kind_of_answer(),)
    if attempt.door == HTTP:
        return HTTP_STATUSES.get(outcome, 200), attempt.kind_of_answer(), NAMES.get(outcome)
    is_partial = attempt.request.kind in (AUTHORIZE_UP_TO, PLACE_HOLD_UP_TO) and attempt.moved() < attempt.request.amount
    other = "05" if attempt.is_decided() else None
    return "10" if outcome == OK and is_partial else ISO_CODES.get(outcome, other), attempt.is_decided()


def doors_word_their_answers_as_documented(record):
    """A caller acts on the status, the class or the response code. A broken connection has none."""
    for attempt in through_doors(record):
        if (attempt.wording or attempt.outcome != UNKNOWN) and attempt.wording != documented_wording(attempt):
            yield f"{attempt} should say {documented_wording(attempt)}"


def the_client_ends_calls_by_their_deadline(record):
    for attempt in through_doors(record):
        if attempt.door == RUST and not 0 < attempt.took <= LONGEST_CALL:
            yield f"{attempt}"


def within(attempts, window):
    return [each for each in attempts
            if each.door in DOORS and window.start <= each.sent and each.answered <= window.end]


def doors_that_served(attempts, window):
    return {attempt.door for attempt in within(attempts, window) if attempt.is_decided()}


def every_door_serves_when_it_must(record):
    machines = defaultdict(list)
    for attempt in through_doors(record):
        machines[attempt.machine].append(attempt)
    for window in record.services:
        for machine, attempts in machines.items():
            for door in set(DOORS) - doors_that_served(attempts, window):
                yield f"{door} decided nothing for '{machine}' in {window}"


def no_door_decides_in_an_outage(record):
    """An edge keeps nothing, so it cannot answer even a retry by itself."""
    for window in record.outages:
        asked = {each.door for each in through_doors(record) if window.start <= each.sent <= window.end}
        for door in set(DOORS) - asked:
            yield f"{door} was not asked in {window}"
        for door in doors_that_served(record.attempts, window):
            yield f"{door} decided although {window.why}"


def retries_crossed_every_pair_of_doors(record):
    """Without this, a record could pass because its doors never met."""
    firsts, crossings = {}, set()
    for attempt in sorted(through_doors(record), key=lambda each: each.answered):
        if attempt.is_decided() and not attempt.request.is_read():
            crossings.add((firsts.setdefault(attempt.request.name(), attempt.door), attempt.door))
    for first, second in set(permutations(record.doors, 2)) - crossings:
        yield f"nothing that {first} decided was retried through {second}"


DOOR_CHECKS = [
    doors_word_their_answers_as_documented,
    the_client_ends_calls_by_their_deadline,
    every_door_serves_when_it_must,
    no_door_decides_in_an_outage,
    retries_crossed_every_pair_of_doors,
]
