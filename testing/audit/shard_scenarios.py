"""Scenarios about what shards share, which is one order, and what they must not share, which is their failures."""

import contextlib
from asyncio import sleep

import feed
from cluster import Stuck
from promises import overtakings
from record import *
from scenarios import PATIENT, all_but, replica, scenario, shard
from trial import CALL_SECONDS
from upkeep_scenarios import UPKEEP

# Longer than the load tool waits for an answer.
TROUBLE_SECONDS = CALL_SECONDS + 1


@contextlib.asynccontextmanager
async def trouble_in(trial, number):
    """Yields the shard's nodes. No other shard may change its epoch, or miss a request."""
    cluster, nodes = trial.cluster, shard(trial, number)
    await trial.expect_everybody()
    await cluster.wait_for_log("load", "sending requests")
    before, start = await cluster.epochs(), now()
    yield nodes
    await trial.expect_everybody()
    trial.record.troubles.append(Trouble(number, all_but(trial, nodes) + cluster.routers, start, now()))
    after = await cluster.epochs()
    if any(before[other] != after[other] for other in range(len(before)) if other != number):
        raise Stuck(f"trouble in shard {number} changed the epochs from {before} to {after}")


@scenario("2x3", **PATIENT)
async def one_shard_fails(trial):
    """Shard 0 has the first of the clocks that the others follow."""
    async with trouble_in(trial, 0) as nodes:
        await trial.kill(*nodes)
        await sleep(TROUBLE_SECONDS)
        trial.start(*nodes)
    async with trouble_in(trial, 1) as nodes:
        await trial.pause(TROUBLE_SECONDS, *nodes)
    async with trouble_in(trial, 2) as nodes:
        await trial.fault(f"partition s2 {','.join(['s0,s1,arbiter', *trial.cluster.routers])}")
        await sleep(TROUBLE_SECONDS)
        await trial.fault("clear")
    async with trouble_in(trial, 0):
        await trial.fault("disk s0 hang-sync")
        await sleep(TROUBLE_SECONDS)
        await trial.fault("clear")
    async with trouble_in(trial, 0) as nodes:
        for _ in range(TROUBLE_SECONDS * 25):
            await trial.pause(0.03, nodes[0])
            await sleep(0.01)


@scenario("2x3", routers=2, **PATIENT)
async def one_shard_fails_behind_routers(trial):
    await one_shard_fails(trial)


async def set_shards_apart(trial, micros):
    """Each shard is ahead in its turn, and so each clock is also set back."""
    for ahead, behind in ["01", "10"]:
        await trial.fault(f"clock s{behind} --skew-micros=-{micros // 2}")
        await trial.fault(f"clock s{ahead} --skew-micros {micros // 2}")
        await sleep(3)
    await trial.fault("clear")


@scenario("2x2", **PATIENT)
async def shards_within_the_default_bound(trial):
    await set_shards_apart(trial, 400)


@scenario("2x2", routers=2, skew_bound_micros=50_000, **PATIENT)
async def shards_within_a_wide_bound(trial):
    """The skew is far more than a request takes, so only the wait before an answer keeps the order."""
    await set_shards_apart(trial, 46_000)


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def shards_beyond_the_bound(trial):
    """Nothing but the order across shards may suffer. That it does shows that the two scenarios above could fail."""
    async with trial.clocks_apart(200 * MILLISECOND):
        await set_shards_apart(trial, 200_000)
    if not any(overtakings(trial.record, [each for each in trial.record.attempts if each.is_decided()], [])):
        raise Stuck("no request overtook another, so the skew had no effect")


@scenario("2x2", **PATIENT)
async def shards_restart_by_the_clock_of_the_voters(trial):
    """Lone survivors start alone and together. No clock is wrong."""
    await trial.expect_everybody()
    await trial.kill(*replica(trial, 1))
    await trial.expect_service()
    for victims in [["r0s0"], ["r0s1"], ["r0s0", "r0s1", "arbiter"]] * 2:
        await trial.kill(*victims)
        await sleep(trial.random.uniform(0.2, 1.2))
        trial.start(*victims)
        await trial.expect_service()
        await sleep(1)
    trial.start(*replica(trial, 1))


@contextlib.asynccontextmanager
async def payments_only_in(trial, number):
    probe = trial.probe
    accounts = sorted({each.request.account for each in trial.record.attempts
                       if each.is_decided() and each.shard() == number and each.request.account in range(1, WITNESSES.stop)})
    probe.choose = lambda: probe.payment(trial.random.choice(accounts))
    trial.step(f"payments only in shard {number}")
    await sleep(1)
    yield
    del probe.choose


async def read_and_back_up(trial, *shapes):
    await trial.upkeep.wait_for_readers()
    trial.record.readings.append(await feed.read_until_now(trial.cluster, "a reader beside an idle shard"))
    await trial.upkeep.back_up(*shapes)


@scenario("2x2", extras=UPKEEP, routers=2, **PATIENT)
async def one_shard_is_idle(trial):
    """Its holds still expire. Neither after a cold start nor with its clock behind may it use a slot that a reader has passed."""
    await sleep(3)
    await trial.background.finish(trial.record)
    async with payments_only_in(trial, 0):
        await read_and_back_up(trial, "2x3")
        await trial.kill(*shard(trial, 1))
        trial.start(*shard(trial, 1))
        await trial.expect_everybody_in_status()
        await read_and_back_up(trial)
    async with trial.clocks_apart(400 * MILLISECOND):
        async with payments_only_in(trial, 1):
            await trial.fault("clock s0 --skew-micros=-400000")
            await read_and_back_up(trial, "2x1")
        await trial.expect_service()
        await trial.fault("clear")
