"""Scenarios in which a copy of the feed is stale or corrupt, and does not know it."""

import asyncio

import feed
from cluster import until
from scenarios import PATIENT, all_but, replica, scenario
from upkeep_scenarios import UPKEEP, replace_disks


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def feed_end_is_asked_of_an_evicted_replica(trial):
    """It wakes, still cut off, while a reader is dialling it."""
    for number in range(2):
        stale = replica(trial, number)
        others = all_but(trial, stale)
        await trial.expect_everybody()
        await trial.fault(f"partition r{number} {','.join(others)},arbiter")
        trial.freeze(*stale)
        await trial.expect_service(*others)
        reader = asyncio.create_task(feed.read_until_now(trial.cluster, f"a reader beside the evicted {stale}"))
        await asyncio.sleep(0.5)
        trial.wake(*stale)
        trial.record.readings.append(await reader)
        await trial.fault("clear")


async def corrupt_oldest_file(trial, node):
    """Flips one bit of a closed file, which the readers have passed."""
    folder = trial.cluster.folder / node / "feed"

    async def has_closed_file():
        return len(list(folder.iterdir())) > 1

    await until(f"{node} has closed a file of its feed", has_closed_file)
    await trial.upkeep.wait_for_readers()
    with open(min(folder.iterdir()), "r+b") as file:
        file.seek(100_000)
        byte = file.read(1)[0]
        file.seek(100_000)
        file.write(bytes([byte ^ 1]))


@scenario("2x1", extras=UPKEEP, feed_bytes="64MiB", **PATIENT)
async def feed_is_scrubbed(trial):
    """No command asks for the repair. Then the repaired copy is the only one."""

    async def is_repaired():
        report = (await trial.cluster.status())["nodes"][1]["report"]
        return report and report["status"]["counters"]["corruption_found"] and not report["status"]["feed_has_gap"]

    await corrupt_oldest_file(trial, "r1s0")
    await until("r1s0 has found and repaired the damage", is_repaired)
    await replace_disks(trial, ["r0s0"])
    await trial.upkeep.read_from("r0s0")


@scenario("2x1", extras=UPKEEP, feed_bytes="64MiB", scrub_bytes_per_s="1KiB", **PATIENT)
async def feed_is_corrupt_on_every_replica(trial):
    trial.upkeep.has_lost_feed = True
    for node in trial.cluster.nodes:
        await corrupt_oldest_file(trial, node)
    for command in ("feed --reach", "wait --seconds 3"):
        await trial.upkeep.must_refuse(command, "every replica of the feed has a gap")
