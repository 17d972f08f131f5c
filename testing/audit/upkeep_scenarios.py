"""Scenarios in which an operator is at work while nodes fail. In all of them the feed is read, and readiness polled."""

import asyncio
import re
import signal
from asyncio import sleep

import card_scenarios
import scenarios
from card_scenarios import again
from cluster import Stuck, until
from record import *
from scenarios import JUMPY, PATIENT, all_but, replica, scenario

UPKEEP = "cards upkeep"

again("upkeep", scenarios.random_faults, "2x2", "3x1", extras=f"{UPKEEP} parquet")
again("upkeep", scenarios.pauses, "2x2", extras=UPKEEP, **JUMPY)
again("upkeep", scenarios.everything_dies, "2x2", extras=UPKEEP, **PATIENT)
again("upkeep", scenarios.partitions, "2x2", extras=UPKEEP, **PATIENT)
again("upkeep", scenarios.frozen_replica_wakes_alone, "2x1", extras=UPKEEP, **PATIENT)
again("upkeep", scenarios.arbiter_fails, "2x1", extras=UPKEEP, **PATIENT)
again("upkeep", card_scenarios.applied_and_never_synced, "2x2", extras=UPKEEP, crash_after=100, hung_after=100)


async def replace_disks(trial, nodes):
    await trial.kill(*nodes)
    for node in nodes:
        trial.cluster.empty_disk(node)
    trial.start(*nodes)


def kill_after(seconds):
    return lambda importer: sleep(seconds)


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def upkeep_of_every_kind(trial):
    """Its record is also forged."""
    upkeep = trial.upkeep
    await upkeep.import_accounts([kill_after(1.5)])
    async with trial.calm("a rolling restart, with a backup"):
        await asyncio.gather(upkeep.must("restart --seconds 30"), upkeep.back_up("2x3", rate="2MiB"))
    upkeep.expect_a_slow_backup()
    await trial.kill(*trial.cluster.nodes)
    trial.start(*replica(trial, 0))
    await trial.expect_silence("their peers may know more", *replica(trial, 0))
    trial.start(*replica(trial, 1))


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def upkeep_feed_outlives_every_disk(trial):
    """Each disk is replaced in turn, rolled back or damaged, and must then give the whole feed alone."""
    cluster, first, second = trial.cluster, replica(trial, 0), replica(trial, 1)
    for nodes in (first, second):
        await replace_disks(trial, nodes)
        # It dies again just as it begins to fetch the older feed.
        await trial.expect_everybody_in_status()
        await trial.kill(*nodes)
        trial.start(*nodes)
        await trial.upkeep.read_from(*nodes)
    await trial.kill(*first)
    for node in first:
        cluster.save_disk(node, "old")
    trial.start(*first)
    await sleep(3)
    await trial.kill(*first)
    for node in first:
        cluster.restore_disk(node, "old")
    trial.start(*first)
    await trial.upkeep.read_from(*first)


@scenario("2x1", extras=UPKEEP, **PATIENT)
async def upkeep_feed_is_corrupted(trial):
    """The damaged copy alone may give an error, but no wrong record. With its peer it must give them all."""
    await sleep(3)
    await trial.kill("r0s0")
    trial.cluster.damage_disk("r0s0", "feed/*")
    trial.start("r0s0")
    await trial.upkeep.read_from("r0s0", may_fail=True)


@scenario("2x1", "2x2", extras=UPKEEP, feed_bytes="8MiB", log_bytes="1MiB", frame_bytes="16KiB", **PATIENT)
async def upkeep_feed_has_a_hole(trial):
    """One replica has only the beginning, and the other only the end. A late reader must get an error, not a gap."""
    trial.upkeep.has_lost_feed = True
    await sleep(2)
    await trial.kill("r0s0")
    await sleep(25)
    await trial.upkeep.wait_for_readers()
    await trial.kill("r1s0")
    for path in sorted((trial.cluster.folder / "r1s0" / "feed").iterdir())[:-2]:
        path.unlink()
    trial.start("r0s0", "r1s0")


@scenario("2x1", extras=UPKEEP, feed_bytes="2MiB", **PATIENT)
async def upkeep_feed_is_trimmed(trial):
    """Readers that keep up lose nothing, also on a copy that was away while its oldest files were dropped."""
    trial.upkeep.has_lost_feed = True
    for node in trial.cluster.nodes:
        await trial.kill(node)
        await sleep(12)
        trial.start(node)
        await trial.expect_everybody()
        await trial.upkeep.wait_for_readers()


@scenario("2x1", extras=UPKEEP, **PATIENT)
async def upkeep_feed_is_off_for_a_while(trial):
    """On one replica and then on the other, so between them they have it all."""
    cluster = trial.cluster
    file = cluster.folder / "cluster.toml"

    def rewrite(text):
        """Readers start all the time, and must never find the file half written."""
        (draft := file.with_suffix(".draft")).write_text(text)
        draft.replace(file)

    for node in cluster.nodes:
        text = file.read_text()
        rewrite(re.sub(r"(?m)^feed_bytes = .*", "feed_bytes = 0", text))
        await trial.upkeep.must(f"restart {node} --seconds 30")
        rewrite(text)
        await sleep(10)
        await trial.upkeep.must(f"restart {node} --seconds 30")
        await trial.upkeep.read_from(node)


@scenario("2x2", "3x1", extras=UPKEEP, **PATIENT)
async def upkeep_backup_loses_its_sources(trial):
    """Slow backups, whose sources die, lose their disks or are cut off with what they never committed."""
    upkeep = trial.upkeep
    await sleep(3)
    backups = asyncio.gather(upkeep.back_up("2x3", "2x2", rate="1MiB"), upkeep.back_up("3x1", rate="2MiB"))
    await sleep(0.5)
    await trial.fault(f"partition --one-way r0 {','.join(all_but(trial, replica(trial, 0)))},arbiter")
    await trial.expect_service(*all_but(trial, replica(trial, 0)))
    await trial.fault("clear")
    await trial.expect_everybody()
    await replace_disks(trial, replica(trial, 1))
    await backups
    upkeep.expect_a_slow_backup()


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def upkeep_backup_beside_a_stale_replica(trial):
    """The first replica still takes itself for a member as the backup begins."""
    upkeep, stale = trial.upkeep, replica(trial, 0)
    await trial.expect_everybody()
    trial.freeze(*stale)
    await trial.expect_service(*replica(trial, 1))
    await sleep(1)
    backup = asyncio.create_task(upkeep.back_up("2x1", "2x4"))
    await sleep(0.2)
    trial.wake(*stale)
    await backup
    await trial.expect_everybody()
    await trial.fault(f"partition r0 {','.join(replica(trial, 1))},arbiter")
    await trial.expect_service(*replica(trial, 1))
    await upkeep.back_up("2x2")
    await trial.fault("clear")


@scenario("2x2", extras=UPKEEP, retry_window_millis=4_000, id_memory="4MiB", **PATIENT)
async def upkeep_backup_after_forgetting(trial):
    """Shards with horizons of their own are merged, and then split."""
    await scenarios.wait_for_forgetting(trial)
    await trial.kill(*replica(trial, 1))
    trial.start(*replica(trial, 1))
    await trial.upkeep.back_up("2x1", "2x3")


async def drain_all_at_once(trial, stayers):
    """Every node is told to go. Those that must stay go later, as the others return."""
    cluster, upkeep = trial.cluster, trial.upkeep
    await trial.expect_everybody()
    async with trial.calm("drains of every replica at once"):
        waiting = set(cluster.nodes)
        trial.step("drain everybody")
        cluster.signal(signal.SIGTERM, trial.random.sample(cluster.nodes, len(cluster.nodes)))
        await sleep(3)
        gone = upkeep.reap()
        if len(waiting) - len(gone) != stayers * cluster.file["shards"]:
            raise Stuck(f"{gone} have gone, but {stayers} of each shard should stay")

        async def have_all_gone():
            gone.extend(upkeep.reap())
            waiting.difference_update(gone)
            cluster.start(gone)
            gone.clear()
            return not waiting

        await until("the last replicas have gone too", have_all_gone)
        await trial.expect_everybody()


@scenario("2x1", "2x2", "3x2", extras=UPKEEP, **PATIENT)
async def upkeep_drains_at_once(trial):
    for _ in range(2):
        await drain_all_at_once(trial, 1)


@scenario("3x1", extras=UPKEEP, min_copies=2, **PATIENT)
async def upkeep_drains_keep_two_replicas(trial):
    await drain_all_at_once(trial, 2)


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def upkeep_two_operators(trial):
    """Two rolling restarts run against each other. Either may refuse, but payments must not notice."""
    upkeep = trial.upkeep
    await trial.expect_everybody()
    async with trial.calm("two rolling restarts"):
        for _ in range(2):
            await asyncio.gather(*(upkeep.order(f"restart {nodes} --seconds 20") for nodes in ("r0 r1", "r1 r0")))
            await trial.expect_everybody()


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def upkeep_peer_dies_in_a_drain(trial):
    """Whichever way the race goes, nothing is lost, and the cluster comes back."""
    for seconds in (0, 0.002, 0.01, 0.05):
        await trial.expect_everybody()
        await sleep(1.5)
        trial.cluster.signal(signal.SIGTERM, ["r0s0"])
        await sleep(seconds)
        await trial.kill_if_running("r1s0")
        await sleep(1)
        await trial.kill_if_running("r0s0")
        trial.start("r0s0", "r1s0")


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def upkeep_three_replicas_and_back(trial):
    """The added replica must stand alone. Once removed, it is added again with the disk that it left with."""
    cluster, upkeep, old = trial.cluster, trial.upkeep, trial.cluster.nodes
    async with trial.calm("adding a replica"):
        await upkeep.must(upkeep.addition())
        added = replica(trial, 2)
        trial.start(*added)
        await upkeep.must("wait --seconds 30")
    await upkeep.read_from(*added)
    await upkeep.wait_for_whole_feeds()
    async with trial.calm("removing a replica"):
        await upkeep.must("replica remove --seconds 30")
        await cluster.wait_for_end(added)
    await trial.expect_service()
    await trial.kill("arbiter", *old)
    await upkeep.must(upkeep.addition())
    trial.start("arbiter", *added)
    await trial.expect_silence("their disks are from before their removal", *added)
    trial.start(*old)
    await upkeep.read_from(*added)


@scenario("3x1", extras=UPKEEP, **PATIENT)
async def upkeep_removed_replica_returns(trial):
    """It is frozen as it is removed, and its host never gets the new files."""
    upkeep = trial.upkeep
    ghost = await upkeep.isolate_host("r2s0")
    await trial.expect_service(ghost)
    trial.freeze(ghost)
    # The command may refuse while the silent node is still a member.
    files = [trial.cluster.folder / path for path in ("cluster.toml", "certificates/revoked.pem")]
    before = [file.read_bytes() for file in files]
    if not await upkeep.order("replica remove --seconds 20"):
        if [file.read_bytes() for file in files] != before:
            raise Stuck("`replica remove` refused, but changed the cluster's files")
        await trial.expect_service()
        await upkeep.must("replica remove --seconds 20")
    await trial.kill("r0s0", "r1s0")
    trial.wake(ghost)
    await trial.expect_silence("it was removed", ghost)
    await trial.kill(ghost)
    trial.start(ghost, "r0s0")
    await trial.expect_silence("one was removed, and the other waits for its peer", ghost, "r0s0")
    trial.start("r1s0")
    await trial.expect_everybody()
    await trial.expect_silence("it was removed", ghost)
    await trial.kill(ghost)


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def upkeep_one_host_lags(trial):
    """It gets each new cluster file late, and in between its peer dies, and then everything."""
    cluster, upkeep = trial.cluster, trial.upkeep
    lagging = await upkeep.isolate_host("r0s0")

    async def fail_and_catch_up():
        for victims in (["r1s0"], [name for name in cluster.running if name not in cluster.voters]):
            await trial.kill(*victims)
            await sleep(1)
            trial.start(*victims)
            await trial.expect_service()
        upkeep.hand_files_to(lagging)
        await trial.expect_everybody()

    await trial.expect_everybody()
    async with trial.calm("adding a replica that one host does not know"):
        await upkeep.must(upkeep.addition())
        added = replica(trial, 2)
        trial.start(*added)
        await sleep(4)
    await fail_and_catch_up()
    async with trial.calm("removing a replica that one host still knows"):
        await upkeep.must("replica remove --seconds 30")
        await cluster.wait_for_end(added)
    await fail_and_catch_up()


@scenario("3x1", extras=UPKEEP, **PATIENT)
async def upkeep_last_replica_is_not_removed(trial):
    upkeep = trial.upkeep
    await trial.expect_everybody()
    await trial.kill("r0s0", "r1s0")
    await trial.expect_service("r2s0")
    for command in ("replica remove --seconds 5", "drain r2s0 --seconds 5", upkeep.move("r2s0")):
        await upkeep.must_refuse(command, "it is the last replica")
    await trial.kill("r2s0")
    trial.start("r0s0", "r1s0")
    await trial.expect_silence("they missed the survivor's answers", "r0s0", "r1s0")
    await upkeep.must_refuse("replica remove --seconds 5", "only its disk has the last answers")
    trial.start("r2s0")


@scenario("2x1", "2x2", extras=UPKEEP, **PATIENT)
async def upkeep_every_node_moves(trial):
    """One old host is frozen meanwhile, and wakes when only it is left of its shard."""
    cluster, upkeep = trial.cluster, trial.upkeep
    ghost = await upkeep.isolate_host("r0s0")
    await trial.expect_service(ghost)
    trial.freeze(ghost)
    await trial.expect_service()
    await upkeep.must(upkeep.move("r0s0"))
    trial.start("r0s0")
    await upkeep.read_from(*replica(trial, 0))
    await upkeep.wait_for_whole_feeds()
    async with trial.calm("moving nodes"):
        for node in all_but(trial, ["r0s0"]):
            await upkeep.must(upkeep.move(node))
            await cluster.wait_for_end([node])
            cluster.empty_disk(node)
            trial.start(node)
            await upkeep.must("wait --seconds 30")
    await trial.kill("r0s0", "r1s0")
    trial.wake(ghost)
    await trial.expect_silence("it has moved", ghost)
    trial.start("r0s0", "r1s0")
    await trial.expect_everybody()
    await trial.expect_silence("it has moved", ghost)
    await trial.kill(ghost)


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def upkeep_two_moves(trial):
    """Either command may refuse. But one that says it has moved its node must have done so."""
    cluster, upkeep, nodes = trial.cluster, trial.upkeep, replica(trial, 1)
    await trial.expect_everybody()
    await sleep(2)
    before = cluster.file["nodes"]
    successes = await asyncio.gather(*(upkeep.order(upkeep.move(node)) for node in nodes))
    for node, has_moved in zip(nodes, successes):
        if has_moved == (cluster.file["nodes"][node] == before[node]):
            raise Stuck(f"the cluster file does not agree with what `move {node}` said")
    await trial.kill_if_running(*nodes)
    trial.start(*nodes)


@scenario("2x2", extras=UPKEEP, **PATIENT)
async def upkeep_import_is_interrupted(trial):
    async def fail_over(importer):
        await sleep(0.9)
        await replace_disks(trial, replica(trial, 0))
        await sleep(1)

    async def end_everything(importer):
        await trial.expect_everybody()
        await trial.kill(*trial.cluster.nodes)
        trial.start(*trial.cluster.nodes)

    await trial.upkeep.import_accounts([kill_after(0.6), kill_after(1), fail_over, kill_after(0.8), end_everything])


@scenario("2x1", extras=UPKEEP, **PATIENT)
async def upkeep_import_is_started_twice(trial):
    """The second may refuse, or report conflicts. The first must be able to go on."""

    async def start_again(importer):
        await sleep(1.5)
        await trial.upkeep.order(f"import {trial.cluster.folder / 'accounts.csv'} --rate 40000")

    await trial.upkeep.import_accounts([start_again])


@scenario("2x1", extras=UPKEEP, retry_window_millis=60_000, **PATIENT)
async def upkeep_import_outlasts_its_ids(trial):
    """The importer is frozen in a batch for longer than its IDs are remembered, while its accounts are used."""

    async def freeze(importer):
        await sleep(1.8)
        importer.send_signal(signal.SIGSTOP)
        await sleep(18)
        importer.send_signal(signal.SIGCONT)
        await asyncio.to_thread(importer.wait)

    await trial.upkeep.import_accounts([freeze])


@scenario("2x1", "2x2", extras=UPKEEP, crash_after=100)
async def upkeep_under_random_faults(trial):
    """No command waits for the cluster to be well, and any may fail. A supervisor starts whatever has ended."""
    cluster, upkeep, random = trial.cluster, trial.upkeep, trial.random

    async def supervise():
        upkeep.reap()
        trial.start(*(name for name in [*cluster.voters, *cluster.nodes] if name not in cluster.running))

    async def strike():
        while True:
            await sleep(random.uniform(0.2, 1.5))
            victims = random.sample(sorted(cluster.running), min(len(cluster.running), random.choice([1, 1, 2])))
            trial.step(f"strike {victims}")
            cluster.signal(random.choice([signal.SIGKILL, signal.SIGTERM]), victims)
            await sleep(random.uniform(0.05, 0.3))
            await supervise()

    striker = asyncio.create_task(strike())
    for turn in range(3):
        backup = asyncio.create_task(upkeep.back_up(*["2x3"] * (turn == 1), rate="4MiB", may_fail=True))
        await upkeep.order(upkeep.addition() if cluster.file["replicas"] == 2 else "wait --seconds 2")
        await sleep(2)
        await upkeep.order(f"restart {random.choice(cluster.nodes)} --seconds 2")
        await upkeep.order(f"move {random.choice(cluster.nodes)} --host {next(upkeep.hosts)} --seconds 2")
        await upkeep.order("replica remove --seconds 3")
        await backup
    striker.cancel()
    # A node that was told to drain may do so at any later time, so all begin afresh.
    await trial.kill_if_running(*cluster.running)
    await supervise()
