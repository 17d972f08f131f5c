"""Scenarios with long messages of payments, in which requests meet their own retries and reversals."""

import asyncio
from asyncio import sleep

from cards import CARDS
from cluster import until
from process_scenarios import SHARED, strike
from record import *
from scenarios import scenario
from spare_scenarios import SPARES
from trial import Trial


def burst(trial: Trial, with_conflicts: bool) -> list[Request]:
    """Authorizations of a few accounts, which so reach their limits and caps. Other requests come between them."""
    random, probe = trial.random, trial.probe
    accounts = random.choice([HOT_ACCOUNTS[:1], HOT_ACCOUNTS, CARDS, range(1, ACCOUNTS + 3)])
    others, requests = random.choice([0.02, 0.1, 0.5]), []
    for _ in range(random.choice([20, 200, 900])):
        request = Request(AUTHORIZE, random.choice(accounts), probe.new_id(), random.randint(1, 600))
        if requests and random.random() < others:
            earlier = random.choice(requests[-random.choice([1, 8, 900]) :])
            payment = earlier if earlier.kind == AUTHORIZE else request
            conflicts = [[payment._replace(amount=payment.amount + 1)]] * with_conflicts
            requests += random.choice([
                [earlier], [request, request], [probe.choose()], [Request(READ, request.account)],
                [request._replace(kind=CREDIT, amount=9_000)],
                [Request(REVERSE, payment.account, payment.id), payment],
                [Request(REVERSE, request.account, request.id), request], *conflicts])
        else:
            requests.append(request)
    return requests


async def send_bursts(trial: Trial, with_conflicts: bool) -> None:
    """Two nodes get the same burst at once."""
    while True:
        requests = burst(trial, with_conflicts)
        for connection in [each for each in trial.probe.connections.values() if len(each.unanswered) < 2_000][:2]:
            connection.send(requests)
        await sleep(0.25)


@scenario("2x1", "2x2", extras=SHARED, spares=1, **SPARES, crash_after=600, hung_after=5_000)
async def bursts_meet_their_retries(trial: Trial) -> None:
    """IDs conflict only before the faults, as no retry could settle the doubt about a request that lost its ID."""

    async def are_settled() -> bool:
        return not any(request.kind == AUTHORIZE and sent < ended
                       for connection in trial.probe.connections.values() for request, sent in connection.unanswered.values())

    await trial.expect_everybody()
    sender = asyncio.create_task(send_bursts(trial, with_conflicts=True))
    await sleep(8)
    sender.cancel()
    ended = now()
    await until("the conflicts are answered", are_settled)
    sender = asyncio.create_task(send_bursts(trial, with_conflicts=False))
    await strike(trial, 8)
    await trial.expect_everybody()
    sender.cancel()
    await trial.upkeep.back_up("2x1")
