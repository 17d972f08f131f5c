"""Scenarios in which one caller sends a burst that is costly to serve. Nobody else may pay for it."""

import asyncio
import struct

from cluster import Stuck, until
from record import *
from scenarios import PATIENT, scenario
from wire import Connection

# Outside the record.
ACCOUNT, LONGEST_PROFILE = 777_777, 4_096
# IDs with these low 64 bits all collide under XXH3 without a secret.
COLLIDING = 0xDB979083E96DD4DE
WRONG_PROFILE_SIZE = 8
MESSAGE_BYTES, REQUEST_BYTES = 64_000, 39


async def ask(connection, requests):
    """Returns the outcomes, once each request has one."""
    step, outcomes = MESSAGE_BYTES // (REQUEST_BYTES + len(requests[0].payload)), []
    answers = connection.answers()

    async def listen():
        while len(outcomes) < len(requests) and (attempt := await anext(answers, None)):
            outcomes.append(attempt.outcome)

    async def are_answered():
        return listener.done()

    listener = asyncio.create_task(listen())
    for first in range(0, len(requests), step):
        connection.send(requests[first : first + step])
        await asyncio.sleep(0)
    await until("the burst is answered", are_answered)
    if len(outcomes) < len(requests):
        raise Stuck("a caller that reads its answers was hung up on")
    return outcomes


@scenario("2x1", "2x2", log_bytes="64MiB", **PATIENT)
async def costly_bursts(trial):
    cluster, new_id = trial.cluster, trial.probe.new_id
    await trial.expect_everybody()
    caller = await Connection.dial(cluster, "r0s0", cluster.credentials("issuer"))
    opening = Request(OPEN, ACCOUNT, new_id(), 10**9, struct.pack("<q", 0) + bytes(PROFILE_BYTES))
    if await ask(caller, [opening]) != [OK]:
        raise Stuck("the burst's account was not opened")
    epoch, first = (await cluster.status())["epoch"], len(trial.record.attempts)
    for expected, requests in [
        (OK, [Request(AUTHORIZE, ACCOUNT, new_id() >> 64 << 64 | COLLIDING, 1) for _ in range(100_000)]),
        (OK, [Request(READ_PROFILE, ACCOUNT)] * 65_536),
        (INVALID, [Request(AUTHORIZE, ACCOUNT, new_id(), 1, bytes(LONGEST_PROFILE))] * 20_000),
        (WRONG_PROFILE_SIZE, [Request(WRITE_PROFILE, ACCOUNT, new_id(), 0, bytes(LONGEST_PROFILE)) for _ in range(20_000)]),
    ]:
        trial.step(f"burst of {len(requests)} requests of kind {requests[0].kind}")
        if expected not in await ask(caller, requests):
            raise Stuck(f"no request of kind {requests[0].kind} got outcome {expected}")
        await trial.expect_service()
    if (await cluster.status())["epoch"] != epoch:
        raise Stuck("a burst got a node evicted")
    if refused := [each for each in trial.record.attempts[first:] if each.outcome in (UNAVAILABLE, OVERLOADED)]:
        raise Stuck(f"{len(refused)} requests of another caller were refused, such as {refused[0]}")
