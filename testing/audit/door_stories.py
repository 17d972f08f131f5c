"""Stories with the Rust client, HTTP and ISO 8583 in their traffic, in which edges fail too."""

from asyncio import sleep

import stories
from card_stories import again
from cluster import EDGES
from stories import JUMPY, PATIENT, replica, story

DOORS = {"extras": "cards doors", "id_memory": "512MiB", "log_bytes": "32MiB"}

again("doors", stories.pauses, "2x1", **DOORS, **JUMPY)
again("doors", stories.partitions, "2x2", **DOORS, **PATIENT)
again("doors", stories.broken_timing, "3x1", **DOORS)
again("doors", stories.frozen_replica_wakes_alone, "2x1", **DOORS, **PATIENT)
again("doors", stories.arbiter_fails, "2x1", **DOORS, **PATIENT)


@story("2x1", "2x2", **DOORS, **PATIENT)
async def doors_through_an_outage(trial):
    """What was in flight when the last copy died must end as unknown, and be settled through any door."""
    stale, survivors = replica(trial, 1), replica(trial, 0)
    await trial.expect_doors()
    await trial.kill(*stale)
    await trial.expect_doors()
    await sleep(1)
    await trial.kill(*survivors)
    trial.start(*stale)
    await trial.expect_outage("only stale copies run")
    await trial.kill(EDGES[0], "arbiter")
    trial.start(EDGES[0], "arbiter", *survivors)
    await trial.expect_doors()
    await trial.lean_on(*stale)


@story("2x1", **DOORS, **PATIENT)
async def doors_lose_their_edges(trial):
    """Each edge dies, or freezes past its callers' patience, with calls that a stalled cluster has yet to answer."""
    for edge in EDGES:
        trial.freeze("r1s0")
        await sleep(0.2)
        await trial.kill(edge)
        trial.wake("r1s0")
        await trial.expect_doors()
        trial.start(edge)
        await sleep(1)
        await trial.pause(5, edge)
    await trial.kill(*EDGES)
    trial.start(*EDGES)


@story("2x1", "3x1", "2x2", **DOORS)
async def doors_random_blows(trial):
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


@story("2x1", **{**DOORS, "id_memory": "32MiB"}, retry_window_millis=4_000, **PATIENT)
async def doors_forgetting(trial):
    await stories.forgetting(trial)
    await sleep(5)
