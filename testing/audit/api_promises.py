"""What the three APIs promise beyond the ledger's own promises."""

from collections import defaultdict
from itertools import permutations

from cluster import EDGES
from record import *

# A call ends after 2 s. The rest is for a busy machine.
LONGEST_CALL = 5 * SECOND
HTTP_STATUSES = {UNKNOWN: 504, UNAVAILABLE: 503, OVERLOADED: 429, ID_CONFLICT: 409, TOO_OLD: 409,
                 INVALID: 409, FORBIDDEN: 403, ARCHIVE_BEHIND: 503}
ISO_CODES = {OK: "00", OVERFLOW: "13", EXCEEDS_HOLD: "13", UNKNOWN_ACCOUNT: "14", NOTHING_TO_REVERSE: "25",
             UNKNOWN_HOLD: "25", INSUFFICIENT_FUNDS: "51", OVER_PAYMENT_CAP: "61", OVER_DAILY_CAP: "61",
             FROZEN: "62", TOO_MANY_HOLDS: "65", UNKNOWN: "68", UNAVAILABLE: "91", OVERLOADED: "91",
             INVALID: "12", TOO_OLD: "12", FORBIDDEN: "58", ID_CONFLICT: "94",
             IN_ARREARS: "51", CARD_BLOCKED: "62", ARCHIVE_BEHIND: "91"}
NAMES = {outcome: name for name, outcome in OUTCOMES.items()}


def through_apis(record):
    return (attempt for attempt in record.attempts if attempt.api in APIS)


def documented_wording(attempt):
    outcome = attempt.outcome
    if attempt.api == RUST:
        return (attempt.kind_of_answer(),)
    if attempt.api == HTTP:
        return HTTP_STATUSES.get(outcome, 200), attempt.kind_of_answer(), NAMES.get(outcome)
    is_partial = attempt.request.kind in (AUTHORIZE_UP_TO, PLACE_HOLD_UP_TO) and attempt.moved() < attempt.request.amount
    other = "05" if attempt.is_decided() else None
    return "10" if outcome == OK and is_partial else ISO_CODES.get(outcome, other), attempt.is_decided()


def apis_word_their_answers_as_documented(record):
    """A caller acts on the status, the class or the response code. A broken connection has none."""
    for attempt in through_apis(record):
        if (attempt.wording or attempt.outcome != UNKNOWN) and attempt.wording != documented_wording(attempt):
            yield f"{attempt} should say {documented_wording(attempt)}"


def the_client_ends_calls_by_their_deadline(record):
    for attempt in through_apis(record):
        if attempt.api == RUST and not 0 < attempt.took <= LONGEST_CALL:
            yield f"{attempt}"


def within(attempts, window):
    return [each for each in attempts
            if each.api in APIS and window.start <= each.sent and each.answered <= window.end]


def apis_that_served(attempts, window):
    return {attempt.api for attempt in within(attempts, window) if attempt.is_decided()}


def every_api_serves_when_it_must(record):
    machines = defaultdict(list)
    for attempt in through_apis(record):
        machines[attempt.machine].append(attempt)
    for window in record.services:
        for machine, attempts in machines.items():
            for api in set(APIS) - apis_that_served(attempts, window):
                yield f"{api} decided nothing for '{machine}' in {window}"


def no_api_decides_in_an_outage(record):
    """An edge keeps nothing, so it cannot answer even a retry by itself."""
    for window in record.outages:
        asked = {each.api for each in through_apis(record) if window.start <= each.sent <= window.end}
        for api in set(APIS) - asked:
            yield f"{api} was not asked in {window}"
        for api in apis_that_served(record.attempts, window):
            yield f"{api} decided although {window.why}"


def retries_crossed_every_pair_of_apis(record):
    """Without this, a record could pass because its APIs never met. ISO 8583 has requests of its own, which cross edges."""
    firsts, crossings = {}, set()
    for attempt in sorted(through_apis(record), key=lambda each: each.answered):
        if attempt.is_decided() and not attempt.request.is_read():
            way = attempt.node if attempt.api == ISO else attempt.api
            crossings.add((firsts.setdefault(attempt.request.name(), way), way))
    for first, second in {*permutations((RUST, HTTP)), *permutations(EDGES)} - crossings if record.apis else ():
        yield f"nothing that {first} decided was retried through {second}"


API_CHECKS = [
    apis_word_their_answers_as_documented,
    the_client_ends_calls_by_their_deadline,
    every_api_serves_when_it_must,
    no_api_decides_in_an_outage,
    retries_crossed_every_pair_of_apis,
]
