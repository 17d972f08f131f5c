"""Scenarios with the Rust client, HTTP and ISO 8583 in their traffic, in which edges fail too."""

from asyncio import sleep

import scenarios
from card_scenarios import again
from cluster import EDGES
from scenarios import JUMPY, PATIENT, replica, scenario

APIS = {"extras": "cards apis", "id_memory": "512MiB", "log_bytes": "32MiB"}

again("apis", scenarios.pauses, "2x1", **APIS, **JUMPY)
again("apis", scenarios.partitions, "2x2", **APIS, **PATIENT)
again("apis", scenarios.broken_timing, "3x1", **APIS)
again("apis", scenarios.frozen_replica_wakes_alone, "2x1", **APIS, **PATIENT)
again("apis", scenarios.arbiter_fails, "2x1", **APIS, **PATIENT)


@scenario("2x1", "2x2", **APIS, **PATIENT)
async def apis_through_an_outage(trial):
    """What was in flight when the last replica died must end as unknown, and be settled through any API."""
    stale, survivors = replica(trial, 1), replica(trial, 0)
    await trial.expect_apis()
    await trial.kill(*stale)
    await trial.expect_apis()
    await sleep(1)
    await trial.kill(*survivors)
    trial.start(*stale)
    await trial.expect_outage("only stale replicas run")
    await trial.kill(EDGES[0], "arbiter")
    trial.start(EDGES[0], "arbiter", *survivors)
    await trial.expect_apis()
    await trial.lean_on(*stale)


@scenario("2x1", **APIS, **PATIENT)
async def apis_lose_their_edges(trial):
    """Each edge dies, or freezes past its callers' patience, with calls that a stalled cluster has yet to answer."""
    for edge in EDGES:
        trial.freeze("r1s0")
        await sleep(0.2)
        await trial.kill(edge)
        trial.wake("r1s0")
        await trial.expect_apis()
        trial.start(edge)
        await sleep(1)
        await trial.pause(5, edge)
    await trial.kill(*EDGES)
    trial.start(*EDGES)


@scenario("2x1", "3x1", "2x2", **APIS)
async def apis_random_faults(trial):
    random, everybody = trial.random, ["arbiter", *EDGES, *trial.cluster.nodes]
    for _ in range(16):
        victims = random.sample(everybody, random.choice([1, 1, 2, 3, len(everybody)]))
        seconds = random.choice([0.04, 0.1, 0.3, 0.3, 2.2])
        if random.random() < 0.6:
            await trial.kill(*victims)
            await sleep(seconds)
            trial.start(*victims)
        else:
            await trial.pause(seconds, *victims)
        await sleep(random.uniform(0.1, 1))


@scenario("2x1", **{**APIS, "id_memory": "32MiB"}, retry_window_millis=4_000, **PATIENT)
async def apis_forgetting(trial):
    await scenarios.forgetting(trial)
    await sleep(5)
