"""The faults. Each scenario runs under load, and must end with every node serving again."""

import asyncio
from asyncio import sleep

from cluster import Stuck, until
from record import *
from wire import Connection

SCENARIOS = {}

# For scenarios that need certain members: a busy host must not evict them.
PATIENT = {"crash_after": 600, "hung_after": 5_000}
# A pause of 40 ms looks like a crash.
JUMPY = {"crash_after": 20}


def scenario(*grids, extras="", **settings):
    """`extras` may name `cards` for that traffic, `relay` for a bad network before the load tool, `apis`, and `by_hand` for a cluster from `init`.

    With `shared`, each replica set is one process. With `previous`, the cluster begins on release 0.5.
    """

    def add(function):
        for grid in grids:
            replicas, shards = grid.split("x")
            shape = {"replicas": replicas, "shards": shards}
            SCENARIOS[f"{function.__name__}_{grid}"] = function, {**shape, **settings}, extras.split()
        return function

    return add


def replica(trial, number):
    return [node for node in trial.cluster.nodes if node.startswith(f"r{number}")]


def shard(trial, number):
    return [node for node in trial.cluster.nodes if node.endswith(f"s{number}")]


def all_but(trial, nodes):
    return [node for node in trial.cluster.nodes if node not in nodes]


@scenario("2x1", "3x1", "2x2", **PATIENT)
async def stale_replica_alone(trial):
    survivors = replica(trial, 0)
    stale = all_but(trial, survivors)
    await trial.kill(*stale)
    await trial.expect_service(*survivors)
    await trial.kill(*survivors)
    trial.start(*stale)
    await trial.expect_silence("they missed the survivor's answers", *stale)
    trial.start(*survivors)
    await trial.lean_on(*replica(trial, 1))


@scenario("2x1", "2x2", **PATIENT)
async def rejoin_with_bad_disks(trial):
    cluster, nodes = trial.cluster, replica(trial, 1)
    for node in nodes:
        await trial.save_running_disk(node, "old")
    for spoil in [
        cluster.empty_disk,
        lambda node: cluster.restore_disk(node, "old"),
        lambda node: cluster.damage_disk(node, "log"),
        lambda node: cluster.damage_disk(node, "parts/*"),
        lambda node: cluster.damage_disk(node, "manifest"),
    ]:
        await trial.kill(*nodes)
        for node in nodes:
            spoil(node)
        trial.start(*nodes)
        await trial.lean_on(*nodes)


async def accept_loss(trial):
    cluster = trial.cluster
    shards = [str(number) for number in range(cluster.file["shards"])]

    async def all_wait():
        text = await cluster.run("status", may_fail=True)
        return all(f"shard {number} waits for" in text for number in shards)

    await until("every shard waits for the lost folders", all_wait)
    await trial.expect_silence("no operator has given the lost folders up", *cluster.nodes)
    await cluster.run(f"recover accept-loss --shard {','.join(shards)} --lose-acknowledged-answers")


@scenario("2x1", "3x1", "2x2", **PATIENT)
async def everything_dies(trial):
    """All but one replica come back first, with disks that are old, empty or damaged.

    An emptied folder may have had more than the intact one, so the shard must then wait for an operator. That loses nothing here.
    """
    cluster, intact = trial.cluster, replica(trial, 1)
    spoiled = all_but(trial, intact)
    for node in spoiled:
        await trial.save_running_disk(node, "old")
    await trial.expect_everybody()
    for spoil, is_lost in [
        (lambda node: cluster.restore_disk(node, "old"), False),
        (cluster.empty_disk, True),
        (lambda node: cluster.damage_disk(node, "log"), False),
    ]:
        await trial.kill("arbiter", *cluster.nodes)
        for node in spoiled:
            spoil(node)
        trial.start("arbiter", *spoiled)
        await trial.expect_silence("the only intact replica is down", *spoiled)
        trial.start(*intact)
        if is_lost:
            await accept_loss(trial)
        await trial.expect_everybody()


@scenario("2x1", **PATIENT)
async def survivor_loses_its_disk(trial):
    cluster = trial.cluster
    await trial.save_running_disk("r0s0", "old")
    await trial.expect_everybody()
    await trial.kill("r1s0")
    await trial.expect_service()
    await trial.kill("r0s0")
    cluster.save_disk("r0s0", "true")
    trial.start("r1s0")
    for spoil in [lambda node: cluster.restore_disk(node, "old"), cluster.empty_disk]:
        spoil("r0s0")
        # Without the arbiter, the disk's own old configuration is all that the node can go by.
        await trial.kill("arbiter")
        trial.start("r0s0")
        await sleep(1.5)
        trial.start("arbiter")
        await trial.expect_silence("no disk has the survivor's answers", "r0s0", "r1s0")
        await trial.kill("r0s0")
    cluster.restore_disk("r0s0", "true")
    trial.start("r0s0")


@scenario("2x1", copy_bytes_per_s="1MiB", log_bytes="64MiB", checkpoint_every="1MiB", **PATIENT)
async def source_dies_during_a_copy(trial):
    async def has_large_checkpoint():
        source = (await trial.cluster.status())["nodes"][0]["report"]
        return source and source["status"]["checkpoint"]["bytes"] > 2 * 2**20

    async def has_a_part():
        return any((trial.cluster.folder / "r1s0").glob("parts/*"))

    await until("a copy takes two seconds", has_large_checkpoint)
    await trial.kill("r1s0")
    trial.cluster.empty_disk("r1s0")
    await trial.expect_service()
    trial.start("r1s0")
    await asyncio.gather(sleep(0.8), until("the copy has begun", has_a_part))
    await trial.kill("r0s0")
    await trial.expect_silence("it has only a part of the copy", "r1s0")
    trial.start("r0s0")
    await trial.lean_on("r1s0")


@scenario("2x1", copy_bytes_per_s="1MiB", log_bytes="64MiB", checkpoint_every="1MiB", **PATIENT)
async def source_dies_as_a_copy_ends(trial):
    """The first checkpoint takes about this long to copy. The joiner may serve or not, but must lose nothing."""
    await trial.kill("r1s0")
    trial.cluster.empty_disk("r1s0")
    await trial.expect_service()
    trial.start("r1s0")
    await sleep(0.8)
    await trial.kill("r0s0")
    await sleep(2)
    trial.start("r0s0")
    await trial.lean_on("r1s0")


@scenario("3x1", "3x2", extras="cards", copy_bytes_per_s="1MiB", log_bytes="64MiB", checkpoint_every="1MiB", **PATIENT)
async def copies_are_interrupted(trial):
    """A joiner loads parts as they come. Its copy is cut short by its own death, a source's, a pause, or a source's bad parts."""
    cluster, joiners = trial.cluster, replica(trial, 2)
    for fault in ["joiner", "source", "pause", "damage"]:
        await trial.expect_everybody()
        await trial.destroy(*joiners)
        await trial.expect_service()
        trial.start(*joiners)
        for turn in range(3):
            await sleep(trial.random.uniform(0.3, 1))
            sources = replica(trial, turn % 2)
            if fault == "pause":
                await trial.pause(1, *sources)
            elif fault != "damage" or turn == 0:
                victims = joiners if fault == "joiner" else sources
                await trial.kill(*victims)
                for node in victims if fault == "damage" else []:
                    cluster.damage_disk(node, "parts/*")
                trial.start(*victims)
        await trial.lean_on(*joiners)


@scenario("2x1", "3x1", "2x2", **PATIENT)
async def frozen_replica_wakes_alone(trial):
    frozen = replica(trial, 0)
    others = all_but(trial, frozen)
    trial.freeze(*frozen)
    await trial.expect_service(*others)
    await sleep(1)
    await trial.kill(*others)
    trial.wake(*frozen)
    await trial.expect_silence("the others went on without it", *frozen)
    trial.start(*others)
    await trial.lean_on(*frozen)


@scenario("2x1", "3x1", "2x2", **JUMPY)
async def pauses(trial):
    for seconds in [0.04] * 12 + [0.015, 0.02, 0.025, 0.1, 0.3, 2.5]:
        await trial.pause(seconds, trial.random.choice(trial.cluster.nodes))
        await sleep(trial.random.uniform(0, 0.4))


@scenario("2x1", "3x1", "2x2", **PATIENT)
async def partitions(trial):
    first = replica(trial, 0)
    others = all_but(trial, first)
    rest = ",".join(others)
    await trial.fault(f"partition r0 {rest},arbiter")
    await trial.expect_silence("it is cut off from everybody", *first)
    await trial.expect_service(*others)
    for sides in [f"r0 {rest}", f"--one-way r0 {rest}", "--one-way r1s0 r0s0"]:
        await trial.fault("clear")
        await trial.expect_everybody()
        await trial.fault(f"partition {sides}")
        await trial.expect_service()
    await trial.fault("clear")


async def last_a_while(trial, fault):
    await trial.fault(fault)
    await sleep(1.5)
    await trial.fault("clear")


@scenario("2x1", "3x1", "2x2")
async def broken_timing(trial):
    for fault in [
        "network all --burst-length 4 --burst-every-millis 20",
        "network r0s0 --burst-length 60 --burst-every-millis 300",
        "network all --loss-percent 20 --duplicate-percent 10 --reorder-percent 20",
        "network r1s0 --delay-micros 20000 --jitter-micros 40000",
    ]:
        await last_a_while(trial, fault)
    for fault, error in [
        ("clock r1s0 --skew-micros 300000", {"skew": 300 * MILLISECOND}),
        ("clock r0s0 --skew-micros=-50000 --jitter-micros 5000", {"skew": 55 * MILLISECOND}),
        ("clock r0s0 --drift-ppm 100000", {"drift_ppm": 100_000}),
    ]:
        async with trial.clocks_apart(**error):
            await last_a_while(trial, fault)


@scenario("2x1", **PATIENT)
async def arbiter_fails(trial):
    await trial.kill("arbiter")
    await trial.expect_service()
    await trial.kill("r0s0")
    await trial.expect_silence("nobody can say that it is the survivor", "r1s0")
    trial.start("arbiter")
    await trial.expect_service()
    trial.start("r0s0")
    await trial.expect_everybody()
    await trial.kill("arbiter", "r1s0")
    trial.cluster.empty_disk("arbiter")
    trial.start("arbiter")
    await trial.expect_silence("the configuration is lost, and r1s0 may have gone on alone", "r0s0")
    trial.start("r1s0")

    async def is_rebuilt():
        return (await trial.cluster.try_to("recover rebuild-configuration")).returncode == 0

    await until("the configuration is rebuilt", is_rebuilt)
    await trial.expect_everybody()


@scenario("2x1", "2x2", **PATIENT)
async def pause_without_the_arbiter(trial):
    """A node that was only paused needs no arbiter to carry on."""
    await trial.expect_everybody()
    await trial.kill("arbiter")
    for node in trial.cluster.nodes:
        await trial.pause(1.5, node)
        await trial.expect_service(node)
    trial.start("arbiter")


@scenario("2x1", **PATIENT)
async def old_configuration_is_refused(trial):
    """One voter missed the swap and another has forgotten it. The evicted replica must not go on with their word."""
    cluster = trial.cluster
    await trial.expect_everybody()
    await cluster.wait_for_voters()
    await trial.save_running_disk("arbiter0", "old")
    trial.freeze("arbiter1")
    await trial.kill("r1s0")
    await trial.expect_service()
    await trial.kill("arbiter0", "arbiter2", "r0s0")
    cluster.restore_disk("arbiter0", "old")
    trial.wake("arbiter1")
    trial.start("arbiter0", "r1s0")
    await trial.expect_silence("the configuration is rolled back", "r1s0")
    trial.start("arbiter2", "r0s0")
    await trial.expect_everybody()


@scenario("2x1", **PATIENT)
async def one_replica_never_returns(trial):
    await trial.kill("r0s0", "r1s0")
    trial.cluster.empty_disk("r0s0")
    trial.start("r1s0")
    await trial.expect_silence("its peer may know more", "r1s0")
    await trial.cluster.run("recover accept-loss --shard 0 --lose-acknowledged-answers")
    await trial.expect_service()
    trial.start("r0s0")


@scenario("2x1", "3x1", "2x2", **PATIENT)
async def loss_of_a_serving_replica_is_refused(trial):
    """A restarted replica cannot hear the others, and takes them for dead. The operator believes it."""
    cluster, stale = trial.cluster, replica(trial, 1)
    others = all_but(trial, stale)
    partition = f"partition r1 {','.join(others)}"

    async def waits_for_them():
        return "waits for" in await cluster.run("status", may_fail=True)

    await trial.kill(*stale)
    await trial.expect_service(*others)
    # Only the nodes that run take the order.
    await trial.fault(partition, may_fail=True)
    trial.start(*stale)
    await trial.expect_silence("they cannot hear the members", *stale)
    await trial.fault(partition)
    await until("the stale replica waits for the others", waits_for_them)
    consents = [await cluster.try_to(f"recover accept-loss --shard {shard} --lose-acknowledged-answers")
                for shard in range(len(stale))]
    trial.step(f"accept-loss ended with {[(each.returncode, each.stderr) for each in consents]}")
    if not all(each.returncode for each in consents):
        trial.record.incidents.append("`accept-loss` succeeded although the awaited replica serves")
    await trial.expect_silence("the awaited replicas serve", *stale)
    await trial.expect_service(*others)
    await trial.kill(*others)
    await trial.expect_silence("a refused consent must not count later", *stale)
    trial.start(*others)
    await trial.fault(f"clear {','.join(stale)}")
    await trial.lean_on(*stale)


@scenario("2x2", skew_bound_micros=2_000, **PATIENT)
async def faults_within_the_bounds(trial):
    await trial.expect_everybody()
    epoch, first = (await trial.cluster.status())["epoch"], len(trial.record.attempts)
    await trial.fault("network all --burst-length 3 --burst-every-millis 20")
    await trial.fault("clock r1 --skew-micros 1000")
    for node in trial.cluster.nodes:
        await trial.pause(0.04, node)
        await sleep(0.5)
    if (await trial.cluster.status())["epoch"] != epoch:
        raise Stuck("a node was evicted")
    if any(each.outcome in (UNAVAILABLE, OVERLOADED) for each in trial.record.attempts[first:]):
        raise Stuck("a request was refused")


@scenario("3x1", min_copies=2, **PATIENT)
async def too_few_replicas(trial):
    await trial.kill("r0s0")
    await trial.expect_service()
    await trial.kill("r1s0")
    await trial.expect_silence("min_copies is 2", "r2s0")
    trial.start("r0s0")
    await trial.expect_service()
    trial.start("r1s0")


@scenario("3x1", crash_after=600)
async def disks_fail(trial):
    await trial.fault("disk r0s0 fail-sync", may_fail=True)
    await trial.cluster.wait_for_end(["r0s0"])
    await trial.fault("disk r1s0 hang-sync")
    await trial.expect_service()
    await trial.fault("clear r1s0")
    trial.start("r0s0")


async def wait_for_forgetting(trial):
    async def has_forgotten():
        return any(attempt.outcome == TOO_OLD for attempt in trial.record.attempts[-1_000:])

    await until("an ID is forgotten", has_forgotten)


@scenario("2x1", retry_window_millis=4_000, id_memory="6MiB", **PATIENT)
async def forgetting(trial):
    await wait_for_forgetting(trial)
    await trial.kill("r1s0")
    trial.start("r1s0")
    await trial.lean_on("r1s0")


@scenario("2x1", "3x1", "2x2")
async def random_faults(trial):
    """Faults that do not wait for recovery, so they also hit failovers and joiners."""
    random, everybody = trial.random, ["arbiter", *trial.cluster.nodes]
    for _ in range(20):
        victims = random.sample(everybody, random.choice([1, 1, 1, 2, len(everybody)]))
        seconds = random.uniform(0.02, 0.4)
        if random.random() < 0.6:
            await trial.kill(*victims)
            await sleep(seconds)
            trial.start(*victims)
        else:
            await trial.pause(seconds, *victims)
        # A node that is still starting cannot take an order, and has no faults to clear.
        one, other = random.sample(trial.cluster.nodes, 2)
        order = random.choice(["clear {}", "partition {} {}", "partition --one-way {} {}"])
        await trial.fault(order.format(one, other), may_fail=True)
        await sleep(random.uniform(0, 0.6))
    for node in trial.cluster.nodes:
        await trial.fault(f"clear {node}", may_fail=True)


@scenario("2x1", **PATIENT)
async def strangers(trial):
    cluster = trial.cluster
    for who, context in [
        ("a caller without TLS", None),
        ("a caller without a certificate", cluster.credentials(None)),
        ("an operator", cluster.credentials("operator")),
        ("a node", cluster.credentials("r1s0")),
    ]:
        if await Connection.dial(cluster, "r0s0", context):
            raise Stuck(f"{who} was welcomed as a gateway")
    context = cluster.credentials("gateway")
    gateway = await Connection.dial(cluster, "r0s0", context)
    answers = gateway.answers()
    for kind in [AUTHORIZE, CREDIT, OPEN, WRITE_PROFILE, READ_PROFILE]:
        gateway.send([Request(kind, 1, trial.probe.new_id(), 10)])
        attempt = await anext(answers)
        trial.record.attempts.append(attempt)
        if (attempt.outcome == FORBIDDEN) == (kind == AUTHORIZE):
            raise Stuck(f"a gateway's certificate got {attempt}")
    await cluster.run("certificate revoke gateway")

    async def is_shut_out():
        return gateway.writer.is_closing() and not await Connection.dial(cluster, "r0s0", context)

    await until("a revoked gateway is shut out", is_shut_out)
