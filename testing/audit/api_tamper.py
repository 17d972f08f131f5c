"""Forgeries of what came through each API, and from each machine, in a real record that passed."""

from dataclasses import replace

import api_promises as apis
import promises as check
from record import *

LATE = (2**60, 0)


def well_used_account(record, api):
    """A hot account that had each kind of request that is forged approved through this API."""
    approved = {(each.request.account, READ if each.request.is_read() else each.request.kind)
                for each in record.attempts if each.api == api and each.outcome == OK}
    kinds = AUTHORIZE, AUTHORIZE_UP_TO, CREDIT, READ
    return next(account for account in HOT_ACCOUNTS if all((account, kind) in approved for kind in kinds))


def ledger_forgeries(record, api):
    """Yields what was planted, the check that must object, and the attempts of the forged record."""
    # One account is enough for these checks, and much faster.
    account = well_used_account(record, api)
    attempts = [each for each in record.attempts if each.request.account == account]
    approved = [each for each in attempts if each.api == api and each.outcome == OK]
    payment = next(each for each in approved if each.request.kind == AUTHORIZE)
    read = next(each for each in reversed(approved) if each.request.is_read())
    partial = next(each for each in approved if each.request.kind == AUTHORIZE_UP_TO)
    others = [each for each in attempts if each.request.name() != payment.request.name()]
    credit = next(each for each in approved if each.request.kind == CREDIT)
    for planted, objector, forged in [
        ("a shared position", check.positions_are_unique, read._replace(position=payment.position)),
        ("a retry applied again", check.retries_get_the_first_answer, payment._replace(position=LATE)),
        ("a retry of another amount", check.retries_get_the_first_answer, partial._replace(payload=b"\xff\xff")),
        ("a read from the past", check.order_follows_real_time, read._replace(position=payment.position)),
        ("a wrong balance", check.one_order_explains_every_answer, read._replace(position=LATE, balance=2**40)),
        ("an overdraft", check.no_balance_is_below_its_limit, payment._replace(balance=LIMIT - 1)),
        ("a gateway's credit", check.refusals_have_their_reasons, credit._replace(as_gateway=True)),
        ("a payment forbidden", check.refusals_have_their_reasons, payment._replace(outcome=FORBIDDEN)),
        ("a decline worded as an approval", apis.apis_word_their_answers_as_documented,
         payment._replace(outcome=UNAVAILABLE)),
    ]:
        yield planted, objector, [*attempts, forged]
    yield "a refusal that moved money", check.one_order_explains_every_answer, [
        *others, payment._replace(outcome=UNAVAILABLE)]
    yield "a doubt for ever", check.every_doubt_is_settled, [*others, payment._replace(outcome=UNKNOWN)]
    without = [each for each in record.attempts if each.api in APIS and each.api != api]
    yield "an API that never served", apis.every_api_serves_when_it_must, without
    yield "an API that met no other", apis.retries_crossed_every_pair_of_apis, without
    outage = record.outages[0]
    yield "an answer in an outage", apis.no_api_decides_in_an_outage, [
        *apis.through_apis(record), payment._replace(sent=outage.start, answered=outage.end)]
    if api == RUST:
        yield "a call without end", apis.the_client_ends_calls_by_their_deadline, [
            payment._replace(took=6 * SECOND)]
        yield "a call that nobody timed", apis.the_client_ends_calls_by_their_deadline, [payment._replace(took=0)]


def clock_forgeries(record):
    """Yields a read that follows an answer on another machine, and whether the clocks can tell that it does."""
    reads = {each.machine: each for each in apis.through_apis(record) if each.is_decided() and each.request.is_read()}
    for machine, earlier in reads.items():
        for other in reads.keys() - {machine}:
            error = check.error_between(record, earlier.clock(), reads[other].clock())
            for gap in (error, error + 1):
                sent = earlier.answered + gap
                stale = reads[other]._replace(sent=sent, answered=sent + SECOND, position=(1, 0))
                yield [earlier, stale], gap > error


def unnoticed(record):
    untried = set(apis.API_CHECKS)
    for api in APIS:
        for planted, objector, attempts in ledger_forgeries(record, api):
            untried.discard(objector)
            if not any(objector(replace(record, attempts=attempts))):
                yield f"{objector.__name__} did not notice {planted} through {api}"
    for attempts, is_provable in clock_forgeries(record):
        if any(check.order_follows_real_time(replace(record, attempts=attempts))) != is_provable:
            yield f"two machines' clocks were not compared just beyond their error: {attempts}"
    for objector in untried:
        yield f"{objector.__name__} was never shown to fail"
