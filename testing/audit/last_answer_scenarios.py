"""Scenarios in which a fault follows an answer at once, before any later entry can have recorded its result."""

import asyncio

import feed
from cluster import until
from process_scenarios import SHARED, strike
from record import HOT_ACCOUNTS, Backup, now
from restores import ask_all
from scenarios import replica, scenario
from spare_scenarios import SPARES
from trial import Trial


async def pay(trial: Trial, node: str) -> None:
    payments = [trial.probe.payment(account) for account in HOT_ACCOUNTS]
    for attempt in await ask_all(trial.cluster, node, payments):
        trial.probe.note(attempt)


async def look(trial: Trial, *shapes: str) -> None:
    """No request comes between the fault and these, so they alone must bring the last answers out."""
    reading, _ = await asyncio.gather(feed.read_until_now(trial.cluster, f"a reader at {now()}"), trial.upkeep.back_up(*shapes))
    trial.record.readings.append(reading)


@scenario("2x2", "3x1", extras=SHARED, spares=2, **SPARES, crash_after=200, hung_after=5_000)
async def last_answers_outlive_faults(trial: Trial) -> None:
    cluster, probe, random = trial.cluster, trial.probe, trial.random
    everybody = ["arbiter", *trial.machines()]

    async def is_serving() -> bool:
        return (await cluster.status())["serving"]

    await trial.expect_everybody()
    await trial.background.finish(trial.record)
    probe.sender.cancel()
    for turn, fault in enumerate(["none", "everything", "answerer", "others", "witnessed"] * 2):
        await trial.expect_everybody_in_status()
        await trial.upkeep.wait_for_whole_feeds()
        answerer = replica(trial, random.randrange(cluster.file["replicas"]))
        others = [node for node in cluster.nodes if node not in answerer]
        if fault == "witnessed":
            trial.freeze(*others)
        await pay(trial, answerer[0])
        victims = {"none": [], "everything": everybody, "others": others}.get(fault, answerer)
        await trial.kill_if_running(*victims)
        if fault == "everything":
            trial.start(*victims)
            await trial.expect_everybody_in_status()
            victims = []
        for name in victims:
            cluster.empty_disk(name)
        trial.wake(*(others if fault == "witnessed" else []))
        if victims:
            await until("every shard serves", is_serving)
        await look(trial, *["2x1"] * (turn == 9))
        trial.start(*victims)
    probe.sender = asyncio.create_task(probe.send_for_ever())


@scenario("2x2", extras=SHARED, spares=1, **SPARES, log_bytes="64MiB")
async def last_answers_reach_the_continuous_backup(trial: Trial) -> None:
    """Two moments are restored: one amid the faults, and that of the last answer before every process was killed."""
    cluster, record, place = trial.cluster, trial.record, trial.cluster.folder / "continuous"
    everybody = ["arbiter", *trial.machines()]

    def last_slot() -> int:
        return max(each.position[0] for each in record.attempts if each.is_decided())

    async def cut(slot: int) -> None:
        backup = Backup(f"cut-{slot}", 0, slot)

        async def is_cut() -> bool:
            return await trial.upkeep.order(f"backup --cut {place} --at-slot {slot} --to {cluster.folder / backup.label}")

        await until(f"the follower has slot {slot}", is_cut)
        trial.upkeep.wanted_restores.append((backup, ["2x1"]))

    async def has_begun() -> bool:
        return (await cluster.try_to(f"backup --verify {place}")).returncode == 0

    follower = cluster.launch("follower", f"backup --to {place} --follow")
    await until("the backup has a moment", has_begun)
    await strike(trial, 5)
    amid = last_slot()
    follower.kill()
    cluster.launch("follower", f"backup --to {place} --follow")
    await strike(trial, 4)
    await trial.expect_everybody()
    await trial.background.finish(record)
    trial.probe.sender.cancel()
    await pay(trial, "r0s0")
    await trial.kill(*everybody)
    trial.start(*everybody)
    await cut(last_slot())
    await cut(amid)
    trial.probe.sender = asyncio.create_task(trial.probe.send_for_ever())
