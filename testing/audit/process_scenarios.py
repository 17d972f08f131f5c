"""Scenarios in which the nodes of a replica set share a process, and so fail together."""

import asyncio
import contextlib
import signal
from asyncio import sleep
from collections.abc import AsyncIterator

import scenarios
import spare_scenarios
from card_scenarios import again
from cluster import until
from scenarios import JUMPY, PATIENT, replica, scenario
from spare_scenarios import REPLACING, SPARES, go_on_without
from trial import Trial
from upkeep_scenarios import UPKEEP, upkeep_two_operators

SHARED = f"{UPKEEP} shared"

again("shared", scenarios.stale_replica_alone, "2x2", extras="cards shared", **PATIENT)
again("shared", scenarios.frozen_replica_wakes_alone, "2x2", extras="cards shared", **PATIENT)
again("shared", scenarios.everything_dies, "2x2", extras=SHARED, **PATIENT)
again("shared", scenarios.partitions, "2x2", extras=SHARED, **PATIENT)
again("shared", scenarios.pauses, "2x3", extras=SHARED, **JUMPY)
again("shared", spare_scenarios.spares_outlive_the_survivor, "2x2", extras="cards shared", spares=1, **SPARES, **PATIENT)
again("shared", upkeep_two_operators, "2x2", extras=SHARED, **PATIENT)


def processes(trial: Trial) -> list[list[str]]:
    """The names in each process that may have a copy of a shard."""
    cluster = trial.cluster
    return [replica(trial, number) for number in range(cluster.file["replicas"])] + [[spare] for spare in cluster.spares]


@contextlib.asynccontextmanager
async def members_apart(trial: Trial) -> AsyncIterator[None]:
    """Meanwhile `status` must never show two members of one shard in one process."""

    async def watch() -> None:
        while True:
            for shard in (await trial.cluster.status())["shards"]:
                members = {*shard["members"], *shard["witnesses"]}
                if any(len(members.intersection(names)) > 1 for names in processes(trial)):
                    trial.record.incidents.append(f"one process has two members of {shard}")
                    return
            await sleep(0.2)

    watcher = asyncio.create_task(watch())
    yield
    watcher.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await watcher


async def strike(trial: Trial, count: int) -> None:
    """Kills and pauses of whole processes, which do not wait for recovery. No disk is lost."""
    random, everybody = trial.random, [["arbiter"], *processes(trial)]
    for _ in range(count):
        victims = [name for names in random.sample(everybody, random.choice([1, 1, 1, 2, len(everybody)])) for name in names]
        seconds = random.choice([0.04, 0.1, 0.3, 1.1, 1.5])
        if random.random() < 0.6:
            await trial.kill(*victims)
            await sleep(seconds)
            trial.start(*victims)
        else:
            await trial.pause(seconds, *victims)
        await sleep(random.uniform(0, 1.5))


@scenario("2x3", "3x2", extras=SHARED, spares=2, **{**SPARES, "replace_after_millis": 1_000})
async def shared_random_faults(trial: Trial) -> None:
    """Some last long enough for a replacement, which leaves a spare in a process with replicas."""
    async with members_apart(trial):
        await strike(trial, 14)
        await trial.expect_everybody()
    await trial.upkeep.back_up("2x2")


@scenario("2x2", extras="cards shared", spares=1, **REPLACING, **PATIENT)
async def shared_spare_beside_a_replica(trial: Trial) -> None:
    """One node of a process is replaced, and returns as a spare. It must never be the witness of its neighbour's shard."""
    first, second = replica(trial, 0), replica(trial, 1)

    async def has_replaced_one() -> bool:
        return any(node["name"] == "spare0" and node["state"] == "serving" for node in (await trial.cluster.status())["nodes"])

    async with members_apart(trial):
        await trial.expect_everybody()
        await trial.destroy(*second)
        await until("the spare has replaced a node", has_replaced_one)
        trial.start(*second)
        await trial.expect_everybody()
        await trial.kill("spare0", *first)
        await sleep(4)
        trial.start("spare0", *first)
        await trial.expect_everybody()
        trial.freeze(*first)
        await trial.expect_service(*second)
        await go_on_without(trial, *second, waking=first)


@scenario("2x3", extras=SHARED, spares=1, **SPARES, **PATIENT)
async def shared_drains(trial: Trial) -> None:
    """Each process drains by a signal, and comes back as one for each node, or as one again."""
    cluster = trial.cluster
    await trial.expect_everybody()
    async with members_apart(trial), trial.calm("drains of whole processes"):
        for number, shares_processes in [(0, True), (1, False), (0, True), (1, True)]:
            nodes = replica(trial, number)
            # A second signal would end a process at once.
            has_one_process = len({node["pid"] for node in (await cluster.status())["nodes"] if node["name"] in nodes}) == 1
            cluster.signal(signal.SIGTERM, nodes[:1] if has_one_process else nodes)
            await cluster.wait_for_end(nodes)
            cluster.shares_processes = shares_processes
            trial.start(*nodes)
            await trial.expect_everybody()
        await trial.upkeep.must("restart --seconds 30")
