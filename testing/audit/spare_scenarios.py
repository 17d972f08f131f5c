"""Scenarios with spares: false evictions before real failures, replacement, and spares in trouble.

The probe asks the spares too. A destroyed machine stays away until service has resumed without it.
"""

from asyncio import sleep

import shard_scenarios
from card_scenarios import again
from cluster import until
from scenarios import JUMPY, PATIENT, replica, scenario
from upkeep_scenarios import UPKEEP

# Nobody is given up for lost within a scenario, unless it says so.
SPARES = {"replace_after_millis": 600_000, "witness_bytes": "512MiB"}
REPLACING = {**SPARES, "replace_after_millis": 3_000}


def with_f_spares(*grids, more=0, **options):
    def add(function):
        for grid in grids:
            scenario(grid, spares=int(grid[0]) - 1 + more, **options)(function)
        return function

    return add


async def when_shard(trial, what, condition):
    """Returns the entry of shard 0 in `status`, once it serves and meets the condition."""
    seen = {}

    async def holds():
        seen.update((await trial.cluster.status())["shards"][0])
        return seen["serving"] and condition(seen)

    await until(what, holds)
    return seen


async def stand_in_for(trial, *nodes):
    """Waits until payments go on without these nodes, and returns the witnesses of shard 0."""
    await trial.expect_service(*(each for each in trial.machines() if each not in nodes))
    shard = await when_shard(trial, f"a witness stands in for {nodes}",
                             lambda shard: shard["witnesses"] and set(nodes).isdisjoint(shard["members"]))
    await sleep(0.5)
    return shard["witnesses"]


async def evict(trial, *nodes):
    trial.freeze(*nodes)
    return await stand_in_for(trial, *nodes)


async def go_on_without(trial, *destroyed, waking=()):
    await trial.destroy(*destroyed)
    trial.wake(*waking)
    await trial.expect_service()
    await sleep(0.5)
    trial.start(*destroyed)
    await trial.expect_everybody()


@with_f_spares("2x1", "2x2", extras="cards", **SPARES, **PATIENT)
async def spares_outlive_the_survivor(trial):
    """Only the witness has the latest answers, and only the evicted replica the older ones."""
    await trial.expect_everybody()
    for evicted, survivor in [(1, 0), (0, 1)]:
        await evict(trial, *replica(trial, evicted))
        await go_on_without(trial, *replica(trial, survivor), waking=replica(trial, evicted))


@with_f_spares("3x1", extras="cards", **SPARES, **PATIENT)
async def spares_outlive_any_two(trial):
    """Two replicas are evicted in turn. The survivor is then destroyed with each of the other four machines."""
    for turn in range(4):
        await trial.expect_everybody()
        first, second, survivor = trial.random.sample(trial.cluster.nodes, 3)
        [earlier] = await evict(trial, first)
        trial.freeze(second)
        later, = set(await stand_in_for(trial, first, second)) - {earlier}
        other = [first, second, earlier, later][turn]
        await go_on_without(trial, survivor, other, waking={first, second} - {other})


@with_f_spares("3x1", extras="cards", **SPARES, **PATIENT)
async def spares_lose_the_earlier_stretch(trial):
    """No log is left that reaches back to the first evicted replica. It needs a checkpoint from the second, which is no member."""
    await trial.expect_everybody()
    [earlier] = await evict(trial, "r2s0")
    await sleep(3)
    trial.freeze("r1s0")
    await stand_in_for(trial, "r2s0", "r1s0")
    await go_on_without(trial, "r0s0", earlier, waking=["r1s0", "r2s0"])


@with_f_spares("2x1", "3x1", more=1, **SPARES, crash_after=100)
async def spares_outlive_long_evictions(trial):
    """Replicas and witnesses are evicted in any order, and each time the logs go round. Then f machines are destroyed."""
    random, failures = trial.random, trial.cluster.file["replicas"] - 1
    for _ in range(2):
        await trial.expect_everybody()
        frozen, members = set(), set(trial.cluster.nodes)
        for _ in range(failures + 1):
            # One replica goes on, so that the others fall behind.
            replicas = members & set(trial.cluster.nodes)
            frozen.add(name := random.choice(sorted(members - replicas if len(replicas) == 1 else members)))
            trial.freeze(name)
            await stand_in_for(trial, *frozen)
            members = set((await trial.cluster.status())["shards"][0]["members"])
        victims = random.sample(sorted(members | frozen), failures)
        await go_on_without(trial, *victims, waking=frozen - set(victims))


async def pause_at_random(trial, names, count):
    """Pauses that overlap, and do not wait for recovery. Returns who is still frozen."""
    random, frozen = trial.random, set()
    for _ in range(count):
        chosen = set(random.sample(names, random.choice([0, 1, 1, 1, 2])))
        trial.wake(*frozen - chosen)
        trial.freeze(*(frozen := chosen))
        await sleep(random.choice([0.03, 0.04, 0.06, 0.1, 0.2, 0.4]))
    return frozen


async def evictions_then_destruction(trial):
    random, failures = trial.random, trial.cluster.file["replicas"] - 1
    for _ in range(5):
        await trial.expect_everybody()
        # The feed is read afterwards, so docs/gateways/feed.md asks for this before a second disk is destroyed.
        if {"upkeep", "purchases"} & set(trial.extras):
            await trial.cluster.run("wait --seconds 30")
        frozen = await pause_at_random(trial, trial.machines(), random.randint(4, 14))
        # Mostly those that were running, as they have the latest answers.
        victims = sorted(trial.machines(), key=lambda name: random.random() + (name in frozen) / 2)[:failures]
        await go_on_without(trial, *victims, waking=frozen - set(victims))


for prefix, grid, options in [
    ("spares", "2x2", {"spares": 1}),
    ("spares", "3x1", {"spares": 2}),
    ("spares_extra", "3x2", {"spares": 3}),
    ("spares_feed", "2x1", {"spares": 1, "extras": UPKEEP}),
    ("spares_by_hand", "2x1", {"spares": 1, "extras": "by_hand"}),
    ("spares_small", "2x1", {"spares": 2, "witness_bytes": "2MiB"}),
]:
    again(prefix, evictions_then_destruction, grid, **{**SPARES, **JUMPY, **options})


@with_f_spares("2x1", "3x1", **SPARES, hung_after=200)
async def spares_outlive_cuts_and_bad_disks(trial):
    """Cuts, losses and slow or hung disks pile up, and end only when f machines have been destroyed."""
    random, failures = trial.random, trial.cluster.file["replicas"] - 1
    for _ in range(4):
        await trial.expect_everybody()
        for _ in range(random.randint(2, 7)):
            order = random.choice(["partition {} {}", "partition --one-way {} {}", "disk {} hang-sync", "disk {} slow --micros 20000",
                                   "network {} --loss-percent 60", "clear {}", "clear {},{}"])
            await trial.fault(order.format(*random.sample(trial.machines(), 2)))
            await sleep(random.choice([0.05, 0.2, 0.5]))
        victims = random.sample(trial.machines(), failures)
        await trial.destroy(*victims)
        await trial.fault("clear " + ",".join(name for name in trial.machines() if name not in victims))
        await trial.expect_service()
        trial.start(*victims)


@with_f_spares("2x1", extras=UPKEEP, **SPARES, **PATIENT)
async def spares_keep_the_feed_of_a_long_eviction(trial):
    """The survivor's log goes round meanwhile. Its disk is the only one that is destroyed, just after the other has rejoined."""
    await trial.expect_everybody()
    await evict(trial, "r1s0")
    await sleep(3)
    trial.wake("r1s0")
    await trial.expect_everybody_in_status()
    await go_on_without(trial, "r0s0")


@with_f_spares("2x1", "3x1", "2x2", more=1, **{**SPARES, "replace_after_millis": 1_000})
async def spares_random_faults(trial):
    """Restarts and pauses of any machines, some long enough for a replacement to begin. No disk is lost."""
    random, everybody = trial.random, ["arbiter", *trial.machines()]
    for _ in range(14):
        victims = random.sample(everybody, random.choice([1, 1, 1, 2, 2, len(everybody)]))
        seconds = random.choice([0.04, 0.1, 0.3, 1.1, 1.5])
        if random.random() < 0.6:
            await trial.kill(*victims)
            await sleep(seconds)
            trial.start(*victims)
        else:
            await trial.pause(seconds, *victims)
        await sleep(random.uniform(0, 0.6))


@with_f_spares("2x1", **SPARES, **PATIENT)
async def spares_are_lost_wiped_or_rolled_back(trial):
    cluster = trial.cluster
    await trial.expect_everybody()
    await trial.save_running_disk("spare0", "standby")
    for spoil in [
        cluster.empty_disk,
        lambda name: cluster.restore_disk(name, "standby"),
        lambda name: cluster.damage_disk(name, "members/*/log"),
    ]:
        await evict(trial, "r1s0")
        await trial.kill("spare0")
        await trial.expect_silence("its answers would be on one disk", "r0s0")
        spoil("spare0")
        trial.start("spare0")
        await trial.expect_service("r0s0")
        await trial.kill("r0s0")
        trial.wake("r1s0")
        await trial.expect_silence("the witness lost what the evicted replica lacks", "r1s0", "spare0")
        trial.start("r0s0")
        await trial.expect_everybody()


# A larger log takes longer than `crash_after` to copy, and its copy is then from an earlier epoch.
@with_f_spares("2x1", **{**SPARES, "witness_bytes": "64MiB"}, **PATIENT)
async def spares_return_with_an_old_log(trial):
    """The witness's disk goes back within the epoch, while the survivor is down."""
    await trial.expect_everybody()
    await evict(trial, "r1s0")
    await trial.save_running_disk("spare0", "witness")
    await trial.expect_service("r0s0")
    await trial.kill("r0s0", "spare0")
    trial.cluster.restore_disk("spare0", "witness")
    trial.start("spare0")
    trial.wake("r1s0")
    await trial.expect_silence("only the survivor has the latest answers", "r1s0", "spare0")
    trial.start("r0s0")


@with_f_spares("2x1", **{**SPARES, "witness_bytes": "16MiB"}, **PATIENT)
async def spares_fill_up(trial):
    async def has_stopped():
        return not (await trial.cluster.status())["serving"]

    await trial.expect_everybody()
    await evict(trial, "r1s0")
    await until("the full witness stops the shard", has_stopped)
    await trial.expect_silence("the witness can sync no more", "r0s0", "spare0")
    await go_on_without(trial, "r0s0", waking=["r1s0"])


@with_f_spares("2x1", more=1, **SPARES, crash_after=600)
async def spares_are_slow_or_hang(trial):
    """The answers since the eviction end up on two witnesses, one after the other."""
    await trial.expect_everybody()
    [first] = await evict(trial, "r1s0")
    await trial.fault(f"disk {first} slow --micros 30000")
    await trial.expect_service("r0s0")
    await trial.fault(f"disk {first} hang-sync")
    await stand_in_for(trial, "r1s0", first)
    await trial.fault(f"clear {first}")
    await go_on_without(trial, "r0s0", waking=["r1s0"])


@with_f_spares("2x1", **SPARES, **PATIENT)
async def spares_stand_in_for_a_slow_replica(trial):
    """It is taken back once it is quick. While it is still slow, it must take over from a destroyed survivor."""
    await trial.expect_everybody()
    await trial.fault("disk r1s0 slow --micros 40000")
    await stand_in_for(trial, "r1s0")
    await trial.fault("clear r1s0")
    await trial.expect_everybody()
    await trial.fault("disk r0s0 slow --micros 40000")
    await stand_in_for(trial, "r0s0")
    await trial.destroy("r1s0")
    await trial.expect_service("r0s0")
    await trial.fault("clear r0s0")
    trial.start("r1s0")


@with_f_spares("2x1", "2x2", **SPARES, **PATIENT)
async def spares_end_a_spreading_partition(trial):
    """Replica set 0 evicts the other, and is then cut off from the arbiter's zone too."""
    first, second = replica(trial, 0), replica(trial, 1)
    await trial.expect_everybody()
    await evict(trial, *second)
    await trial.fault("partition r0 r1", may_fail=True)
    trial.wake(*second)
    await trial.fault("partition r0 r1")
    await trial.fault("partition r0 spare0")
    await trial.fault("partition r0 arbiter")
    await trial.expect_service(*second)
    await trial.expect_silence("they are cut off from everybody", *first)
    await trial.fault("clear")


async def replacement_of(trial, lost):
    async def is_done():
        nodes = (await trial.cluster.status())["nodes"]
        return all(node["name"] not in lost and node["state"] == "serving" for node in nodes)

    await until(f"{lost} are replaced", is_done)


@with_f_spares("2x1", extras=UPKEEP, **REPLACING, **PATIENT)
async def spares_replace_every_node(trial):
    """In the end the shard, its feed and its backup come from the spare, and from a node that returned as one."""
    await trial.expect_everybody()
    for node in ["r1s0", "r0s0"]:
        await trial.destroy(node)
        await replacement_of(trial, [node])
        trial.start(node)
        # The older feed is fetched later, so docs/gateways/feed.md asks for this before a second disk is destroyed.
        await trial.cluster.run("wait --seconds 30")
    await trial.upkeep.back_up("2x1")


@with_f_spares("2x1", extras="cards", **REPLACING, **PATIENT)
async def spares_leave_a_replaced_node_silent(trial):
    """It wakes with its old disk and memory. Later it is a spare, and the witness that saves the shard."""
    await trial.expect_everybody()
    trial.freeze("r1s0")
    await replacement_of(trial, ["r1s0"])
    await trial.kill("r0s0", "spare0")
    trial.wake("r1s0")
    await trial.expect_silence("it was replaced", "r1s0")
    trial.start("r0s0", "spare0")
    await trial.expect_everybody()
    trial.freeze("spare0")
    await trial.expect_service("r0s0")
    await go_on_without(trial, "r0s0", waking=["spare0"])


@with_f_spares("3x1", **REPLACING, **PATIENT, copy_bytes_per_s="2MiB", log_bytes="64MiB", checkpoint_every="1MiB")
async def spares_are_destroyed_as_recruits(trial):
    await trial.expect_everybody()
    await trial.destroy("r2s0")
    shard = await when_shard(trial, "a spare is recruited", lambda shard: shard["recruits"])
    await trial.destroy(*shard["recruits"])
    await replacement_of(trial, ["r2s0", *shard["recruits"]])
    trial.start("r2s0", *shard["recruits"])
    await trial.expect_everybody()
    await go_on_without(trial, "r0s0", "r1s0")


@with_f_spares("2x3", routers=2, **{**REPLACING, "witness_bytes": "8MiB"}, evict_slow_replicas="false", **PATIENT)
async def spares_serve_each_shard_apart(trial):
    """One shard fills its witness and then recruits the spare, which the other shards share. They must not notice."""
    async with shard_scenarios.trouble_in(trial, 1):
        await trial.destroy("r1s1")
        await replacement_of(trial, ["r1s1"])
        trial.start("r1s1")
    trial.freeze("r0s2")
    await trial.expect_service()
    await go_on_without(trial, "r1s2", waking=["r0s2"])


again("spares", shard_scenarios.one_shard_fails, "2x3", spares=1, evict_slow_replicas="false", **SPARES, **PATIENT)


@with_f_spares("2x1", extras=UPKEEP, **SPARES, **PATIENT)
async def spares_keep_the_feed_of_a_copier(trial):
    """The witness is paused too, so the evicted replica copies a checkpoint. The first disk is destroyed just after that."""

    async def has_rejoined():
        # `status` would wait for the frozen spare.
        return "serving in epoch" in (trial.cluster.folder / "r1s0.log").read_text().partition("copying the checkpoint")[2]

    await trial.expect_everybody()
    await evict(trial, "r1s0")
    await sleep(3)
    trial.freeze("spare0")
    trial.wake("r1s0")
    await until("it has copied a checkpoint and rejoined", has_rejoined)
    await go_on_without(trial, "r0s0", waking=["spare0"])
