"""Scenarios with holds and controls in their traffic: about those, datagrams, voters, undoing and overload."""

import asyncio
from asyncio import sleep

import scenarios
from cluster import Stuck
from record import *
from scenarios import JUMPY, PATIENT, all_but, replica, scenario
from wire import Connection


def again(prefix, told, *grids, **options):
    """Tells one of the first scenarios with other traffic."""

    async def retold(trial):
        await told(trial)

    retold.__name__ = f"{prefix}_{told.__name__}"
    scenario(*grids, **options)(retold)


again("cards", scenarios.rejoin_with_bad_disks, "2x2", extras="cards", **PATIENT)
again("cards", scenarios.everything_dies, "2x1", extras="cards", **PATIENT)
again("cards", scenarios.partitions, "3x1", extras="cards", **PATIENT)
again("cards", scenarios.broken_timing, "2x2", extras="cards")
again("datagrams", scenarios.pauses, "2x1", extras="cards relay", **JUMPY)
again("datagrams", scenarios.random_faults, "2x2", "3x1", extras="cards relay")


@scenario("2x2", extras="cards relay", **PATIENT)
async def datagrams_mistreated(trial):
    trial.record.is_harmless = True
    await sleep(12)
    await trial.expect_at_the_routers("datagrams_received", "datagrams_dropped", "retransmissions", "fallbacks")


@scenario("2x1", "3x1", "2x2", extras="cards", **PATIENT)
async def applied_and_then_cut_off(trial):
    """One replica applies what the others never get, is left out, and must serve alone afterwards."""
    for number in (0, 1, 0):
        ahead = replica(trial, number)
        rest = ",".join(all_but(trial, ahead))
        await trial.fault(f"partition --one-way r{number} {rest},arbiter")
        await trial.expect_service(*all_but(trial, ahead))
        await trial.fault("clear")
        await trial.lean_on(*ahead)


@scenario("2x1", "3x1", "2x2", extras="cards", crash_after=100, hung_after=100)
async def applied_and_never_synced(trial):
    """Every replica applies what one disk never gets. That node, or its peers, then die."""
    for _ in range(6):
        await trial.expect_everybody()
        slow = trial.random.choice(trial.cluster.nodes)
        victims = trial.random.choice([[slow], all_but(trial, [slow]), trial.cluster.nodes, []])
        await trial.fault(f"disk {slow} hang-sync")
        await sleep(trial.random.uniform(0, 0.12))
        await trial.kill(*victims)
        trial.start(*victims)
        await trial.fault(f"clear {slow}", may_fail=slow in victims)


@scenario("2x1", "2x2", extras="cards", sequencer_bytes="256KiB", **PATIENT)
async def flood(trial):
    """One gateway sends far beyond its share, through a failover. The others must still be served."""
    cluster, refused = trial.cluster, 0
    flooder = await Connection.dial(cluster, "r0s0", cluster.credentials("issuer"))

    async def listen():
        nonlocal refused
        async for attempt in flooder.answers():
            refused += attempt.outcome == OVERLOADED
            trial.probe.note(attempt)

    listener = asyncio.create_task(listen())
    for burst in range(6):
        payments = [trial.probe.payment(trial.random.randint(1, ACCOUNTS)) for _ in range(15_000)]
        if burst == 3:
            await trial.kill(*replica(trial, 1))
        for first in range(0, len(payments), 1_500):
            flooder.send(payments[first : first + 1_500])
        await trial.expect_service("r0s0")
    trial.start(*replica(trial, 1))
    await trial.lean_on(*replica(trial, 1))
    await listener
    if flooder.close() or not refused:
        raise Stuck(f"the flooder had {len(flooder.unanswered)} unanswered and {refused} refused")


@scenario("3x1", "3x2", extras="cards by_hand", **PATIENT)
async def voters_any_two_die(trial):
    """Each replica in turn is left alone. Two voters die in the same moment, and once lose their disks too."""
    for number in range(3):
        await trial.expect_everybody()
        survivors = replica(trial, number)
        await trial.cluster.wait_for_voters()
        victims = [*trial.random.sample(trial.cluster.voters, 2), *all_but(trial, survivors)]
        await trial.kill(*victims)
        await trial.expect_service(*survivors)
        await sleep(0.5)
        if number == 1:
            for node in victims:
                trial.cluster.empty_disk(node)
        trial.start(*victims)


@scenario("3x1", extras="cards by_hand", **PATIENT)
async def voters_lose_their_majority(trial):
    await trial.expect_everybody()
    await trial.cluster.wait_for_voters()
    most = trial.cluster.voters[2:]
    await trial.kill(*most)
    await trial.expect_service()
    await trial.kill("r0s0")
    await trial.expect_silence("two voters of five cannot name survivors", "r1s0", "r2s0")
    trial.start(*most)
    await trial.expect_service()
    trial.start("r0s0")


@scenario("3x1", extras="cards by_hand", **PATIENT)
async def voters_wake_in_the_past(trial):
    """Two frozen voters and a frozen replica wake beside a voter with an old disk. Together they are a majority that knows nothing."""
    cluster = trial.cluster
    await trial.expect_everybody()
    await cluster.wait_for_voters()
    frozen, old, others = cluster.voters[:2], cluster.voters[2], ["r1s0", "r2s0", *cluster.voters[3:]]
    await trial.save_running_disk(old, "old")
    trial.freeze(*frozen, "r0s0")
    await trial.expect_service("r1s0", "r2s0")
    await trial.kill(old, *others)
    cluster.restore_disk(old, "old")
    trial.start(old)
    trial.wake(*frozen, "r0s0")
    await trial.expect_silence("the others went on without them", "r0s0")
    trial.start(*others)
    await trial.lean_on("r0s0")


@scenario("3x1", extras="cards by_hand", **PATIENT)
async def voters_survivor_returns_late(trial):
    """Holds must expire after an outage, also when only one replica and the voters can tell the time."""
    await trial.expect_everybody()
    await trial.kill("r1s0", "r2s0")
    await trial.expect_service("r0s0")
    await trial.kill("r0s0", "arbiter")
    await sleep(8)
    trial.start("r0s0", "arbiter")
    await trial.expect_service("r0s0")
    await sleep(3)
    trial.start("r1s0", "r2s0")


@scenario("3x1", extras="cards by_hand", **JUMPY)
async def voters_random_faults(trial):
    random = trial.random
    for _ in range(20):
        victims = random.sample(trial.cluster.nodes, random.choice([1, 2, 2]))
        victims += random.sample(trial.cluster.voters, random.choice([0, 1, 2]))
        if random.random() < 0.5:
            await trial.kill(*victims)
            await sleep(random.uniform(0.02, 0.4))
            trial.start(*victims)
        else:
            await trial.pause(random.uniform(0.02, 0.4), *victims)
        await sleep(random.uniform(0, 0.6))


@scenario("3x1", extras="cards")
async def partition_races_the_swap(trial):
    """Two replicas lose the third, and then the arbiter too: before their swap, after it, or before its reply.

    Nobody can tell which side wins, so service is demanded only once it is healed.
    """
    for milliseconds in range(0, 100, 8):
        await trial.expect_everybody()
        await trial.fault("partition r0,r1 r2")
        await sleep(milliseconds / 1_000)
        await trial.fault("partition r0,r1 r2,arbiter")
        await sleep(1)
        await trial.fault("clear")


async def answer_a_swap_late(trial, seconds):
    """The arbiter freezes between the survivor's seal and its proposal, which so waits in a socket."""
    await trial.expect_everybody()
    with open(trial.cluster.folder / "r2s0.log") as log:
        log.read()
        trial.freeze("r0s0", "r1s0")
        deadline = now() + 10 * SECOND
        # It spins, as the proposal follows within some tens of milliseconds.
        while "sealed epoch" not in log.read():
            if now() > deadline:
                raise Stuck("the survivor never sealed")
        trial.freeze("arbiter")
        await trial.kill("r0s0", "r1s0")
        await sleep(seconds)
        if "adopted epoch" in log.read():
            raise Stuck("the arbiter was frozen too late for this scenario to show anything")
    trial.wake("arbiter")
    await trial.expect_service("r2s0")
    await sleep(2)
    trial.start("r0s0", "r1s0")


@scenario("3x1", extras="cards", **PATIENT)
async def swap_answered_late(trial):
    """Holds must have expired, though the epoch was proposed before the outage."""
    await answer_a_swap_late(trial, 10)


@scenario("3x1", id_memory="256MiB", **PATIENT)
async def swap_answered_after_a_minute(trial):
    """New IDs must not be taken for the future's."""
    await answer_a_swap_late(trial, 65)
