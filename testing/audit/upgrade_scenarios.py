"""A cluster's life under one load: release 0.5, an upgrade with going back, shared processes, a split and a restore."""

import asyncio
import json
import signal

from cluster import Stuck, until
from process_scenarios import members_apart, strike
from record import Split
from scenarios import replica, scenario
from spare_scenarios import SPARES
from trial import Trial
from upkeep_scenarios import UPKEEP


async def install(trial: Trial, program: str, *names: str) -> None:
    """Each process drains, and starts again as the program."""
    cluster = trial.cluster
    cluster.binary = program
    for name in names:
        cluster.signal(signal.SIGTERM, [name])
        await cluster.wait_for_end([name])
        trial.start(name)
        await trial.expect_everybody()
        await cluster.wait_for_voters()


async def split(trial: Trial, shard: int) -> None:
    """Faults only delay it, and the command goes on with the same split when it is run again."""
    command = f"shard split --shard {shard} --json --seconds 20"
    first = asyncio.create_task(trial.cluster.try_to(command))
    await trial.pause(0.3, *replica(trial, 0))
    if (done := await first).returncode:
        done = await trial.cluster.try_to(command)
    if done.returncode:
        raise Stuck(f"the split failed: {done.stderr}")
    for each in json.loads(done.stdout.splitlines()[-1])["splits"]:
        trial.record.splits.append(Split(each["parent"], each["child"], int(each["slot"])))


@scenario("2x2", extras=f"{UPKEEP} by_hand previous", spares=3, crash_after=200, hung_after=5_000, feed_bytes="1GiB", **SPARES)
async def upgrade_split_and_restore(trial: Trial) -> None:
    cluster, upkeep, old = trial.cluster, trial.upkeep, trial.cluster.binary
    everybody = [*cluster.voters, *trial.machines()]

    async def is_finalized() -> bool:
        return await upkeep.order("upgrade --finalize")

    await trial.expect_everybody()
    await install(trial, trial.binary, *replica(trial, 0), "spare0")
    for nodes, program in [(replica(trial, 0), trial.binary), (replica(trial, 1), old)]:
        await trial.kill(*nodes)
        await trial.expect_service()
        cluster.binary = program
        trial.start(*nodes)
        await trial.expect_everybody()
    cluster.binary = trial.binary
    # Each release reads what the other wrote just before a kill of everything.
    for program in [trial.binary, old, trial.binary]:
        await trial.expect_everybody()
        await trial.kill(*everybody)
        cluster.binary = program
        trial.start(*everybody)
    await trial.expect_everybody()
    for reader in upkeep.readers:
        reader.restart()
    await until("the upgrade is finalized", is_finalized)
    await trial.kill(*trial.machines())
    cluster.shares_processes = True
    trial.start(*trial.machines())
    async with members_apart(trial):
        await strike(trial, 4)
        await trial.expect_everybody()
        await split(trial, 0)
        await strike(trial, 5)
        await trial.expect_everybody()
    await upkeep.back_up("2x2")
