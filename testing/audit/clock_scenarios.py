"""Scenarios in which machines' own clocks go wrong. The feed shows each change's ledger time."""

import os
from asyncio import sleep
from pathlib import Path

from cluster import Stuck
from record import MOST_LEAD, SECOND, Leap, now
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


def faketime_library() -> str:
    """The machine's own, or the one that `cargo xtask tools` has put on the path."""
    for root in ["/", *os.get_exec_path()]:
        for library in Path(root).glob("usr/lib/*/faketime/libfaketimeMT.so.1"):
            return str(library)
    raise Stuck("libfaketime is missing")


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def clocks_leap_together(trial):
    """Every server's wall clock is an hour ahead for a while. The probe's IDs of that hour may then be decided."""
    cluster, everybody = trial.cluster, ["arbiter", *trial.cluster.nodes]
    offset, usual = cluster.folder / "offset", cluster.environment

    def set_clocks(seconds: int) -> None:
        (draft := offset.with_suffix(".draft")).write_text(f"+{seconds}\n")
        draft.replace(offset)

    set_clocks(0)
    await trial.kill(*everybody)
    cluster.environment = usual | {"LD_PRELOAD": faketime_library(), "FAKETIME_TIMESTAMP_FILE": str(offset),
                                   "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    trial.start(*everybody)
    cluster.environment = usual
    await trial.expect_everybody()
    start = now()
    set_clocks(3_600)
    await sleep(6)
    await trial.expect_service()
    set_clocks(0)
    # The library reads its file again within 2 s, and a reading of another machine's clock counts for 5 s.
    trial.record.leaps.append(Leap(start, now() + 7 * SECOND, 3_600 * SECOND))
    if not any(each.is_decided() and each.request.made() > each.answered + 60 * SECOND for each in trial.record.attempts):
        raise Stuck("no ID from the future was decided, so the leap had no effect")
    await sleep(9)
