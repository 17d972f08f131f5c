"""Scenarios in which one machine's own clocks go wrong. The feed shows each change's ledger time."""

from asyncio import sleep

from cluster import Stuck
from record import MOST_LEAD
from scenarios import PATIENT, all_but, replica, scenario
from upkeep_scenarios import UPKEEP

JUMP = f"--monotonic-jump-millis {8 * 86_400 * 1_000}"
DRIFT = "--monotonic-drift-ppm 500000"


async def break_clocks(trial, fault, seconds):
    trial.record.ledger_lead = MOST_LEAD
    async with trial.clocks_apart(MOST_LEAD):
        await trial.fault(f"clock r0 {fault}")
        await sleep(seconds)
    await trial.expect_service()


@scenario("2x1", "3x1", "2x2", extras=UPKEEP)
async def clocks_jump(trial):
    """In a settled epoch, and just after a rejoin."""
    others = all_but(trial, replica(trial, 0))
    await break_clocks(trial, JUMP, 1)
    await trial.expect_everybody()
    await trial.kill(*others)
    trial.start(*others)
    await trial.expect_everybody()
    await break_clocks(trial, f"{JUMP} --wall-follows", 1)
    await trial.expect_everybody()


@scenario("2x1", "3x1", extras=UPKEEP, **PATIENT)
async def clocks_of_a_survivor_go_wrong(trial):
    """The drift alone would gain 7 s."""
    others = all_but(trial, replica(trial, 0))
    await trial.expect_everybody()
    await trial.kill(*others)
    await trial.expect_service()
    await break_clocks(trial, f"{DRIFT} --wall-follows", 14)
    await break_clocks(trial, f"{JUMP} --wall-follows", 1)
    trial.start(*others)


@scenario("2x1", extras=UPKEEP, **PATIENT)
async def clocks_of_a_survivor_need_a_second(trial):
    await trial.expect_everybody()
    await trial.kill("r1s0")
    await trial.expect_service()
    await trial.kill("arbiter")
    await sleep(5)
    await trial.expect_silence("it has heard no second clock for 5 s", "r0s0")
    if (await trial.cluster.status())["serving"]:
        raise Stuck("`status` succeeded although the survivor has no second clock")
    await trial.fault(f"clock r0 {JUMP} --wall-follows")
    await trial.expect_silence("its own clocks are no second opinion", "r0s0")
    trial.start("arbiter")
    await trial.expect_service()
    trial.start("r1s0")
