"""Scenarios with routers on their own. A router keeps nothing, and its refusals must have had no effect."""

import contextlib
import signal
from asyncio import sleep

import api_scenarios
import scenarios
from card_scenarios import again
from cluster import Stuck
from record import *
from scenarios import JUMPY, PATIENT, scenario

again("routers", scenarios.pauses, "2x2", routers=2, **JUMPY)
again("routers", scenarios.everything_dies, "2x2", routers=2, **PATIENT)
again("routers", scenarios.partitions, "2x2", routers=2, **PATIENT)
again("routers", scenarios.broken_timing, "2x2", routers=2, extras="cards relay")
again("routers", api_scenarios.apis_through_an_outage, "2x2", routers=2, **api_scenarios.APIS, **PATIENT)


@contextlib.asynccontextmanager
async def unnoticed(trial, why):
    """What is done inside must cost the load tool no answer, and no shard its epoch."""
    await trial.expect_everybody()
    epochs = await trial.cluster.epochs()
    async with trial.calm(why):
        yield
    if await trial.cluster.epochs() != epochs:
        raise Stuck(f"an epoch changed during {why}")


@scenario("2x2", routers=3, **PATIENT)
async def routers_die(trial):
    routers = trial.cluster.routers
    for victims in [*([router] for router in routers), routers[:2]]:
        async with unnoticed(trial, f"the death of {victims}"):
            await trial.kill(*victims)
            await sleep(2.5)
            trial.start(*victims)
    await trial.kill(*routers)
    await trial.expect_service(*trial.cluster.nodes)
    trial.start(*routers)


@scenario("2x2", routers=2, **PATIENT)
async def routers_freeze(trial):
    """In the end one wakes in a later epoch, with batches for a process that is gone."""
    for router in trial.cluster.routers:
        async with unnoticed(trial, f"pauses of {router}"):
            for seconds in (0.04, 0.04, 0.3, 3):
                await trial.pause(seconds, router)
                await sleep(0.2)
    trial.freeze("router0")
    await trial.kill("r0s0", "r0s1")
    trial.start("r0s0", "r0s1")
    await trial.expect_service("router1")
    await sleep(1)
    trial.wake("router0")


@scenario("2x2", routers=2, **PATIENT)
async def routers_drain(trial):
    cluster = trial.cluster
    async with unnoticed(trial, "drains of routers"):
        cluster.signal(signal.SIGTERM, ["router0"])
        await cluster.wait_for_end(["router0"])
        if not (await cluster.try_to("drain router1 --seconds 5")).returncode:
            raise Stuck("`drain` took the last router")
        trial.start("router0")
        await trial.expect_service("router0")
        await cluster.run("drain router1 --seconds 20")
        await cluster.wait_for_end(["router1"])
        trial.start("router1")
        await trial.expect_service("router1")
        await cluster.run("restart routers --seconds 20")


@scenario("2x2", "3x1", routers=2, **PATIENT)
async def routers_lose_a_path(trial):
    """Another replica, or the standby, still leads to the shard."""
    for sides in ["router0 r0", "--one-way r0 router0", "--one-way router1 r1", "router0 s0", "--one-way s0 router1"]:
        async with unnoticed(trial, f"the partition {sides}"):
            await trial.fault(f"partition {sides}")
            await sleep(2.5)
            await trial.fault("clear")


@scenario("2x2", routers=2, extras="cards")
async def routers_are_cut_off(trial):
    """Requests land but their answers are lost, or they arrive long after the router has given up on them.

    With the default timeouts it gives up within a quarter of a second.
    """
    for faults in [
        ["partition --one-way r0,r1 routers"],
        ["partition --one-way s0 routers"],
        ["partition --one-way r0 router0", "partition --one-way router0 r1"],
        ["partition --one-way routers s1"],
        ["network routers --delay-micros 400000 --jitter-micros 300000 --duplicate-percent 30"],
        ["pause routers --millis 800"],
        ["network routers --loss-percent 60 --duplicate-percent 30 --reorder-percent 30"],
    ]:
        for fault in faults:
            await trial.fault(fault)
        await sleep(1.2)
        await trial.fault("clear")
        await trial.expect_everybody()
    outcomes = {each.outcome for each in trial.record.attempts if each.node in trial.cluster.routers}
    if not {UNKNOWN, UNAVAILABLE} <= outcomes:
        raise Stuck("the routers never both refused a request and gave one up, so this shows nothing")


@scenario("2x2", "3x2", routers=3, extras="cards")
async def routers_random_faults(trial):
    random, processes = trial.random, trial.cluster.nodes + trial.cluster.routers
    for _ in range(20):
        victims = [random.choice(trial.cluster.routers), *random.sample(trial.cluster.nodes, random.choice([0, 1, 2]))]
        seconds = random.uniform(0.02, 0.4)
        if random.random() < 0.5:
            await trial.kill(*victims)
            await sleep(seconds)
            trial.start(*victims)
        else:
            await trial.pause(seconds, *victims)
        sides = [random.choice(trial.cluster.routers), random.choice(trial.cluster.nodes)]
        random.shuffle(sides)
        order = random.choice(["clear {},{}", "partition {} {}", "partition --one-way {} {}"])
        await trial.fault(order.format(*sides), may_fail=True)
        await sleep(random.uniform(0, 0.6))
    for process in processes:
        await trial.fault(f"clear {process}", may_fail=True)
