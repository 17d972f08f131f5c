"""Backups, and the questioning of the clusters that are restored from them."""

import asyncio
import json

import feed
from cluster import Cluster, Stuck, as_options, until
from record import *
from wire import Connection

RETRIES = 8_000
USUAL_RATE = "64MiB"
# Ends the label of a backup that replaces a slow one.
FASTER = "-faster"
# The retry window is the default one. What an old cluster with a shorter one had forgotten must stay `too_old`.
SETTINGS = {"spares": 0, "account_memory": "32MiB", "id_memory": "128MiB", "log_bytes": "4MiB", "frame_bytes": "32KiB",
            "crash_after": 600, "hung_after": 5_000}


async def take_backup(cluster, record, label, rate=USUAL_RATE):
    """Returns the backup, or None if the command failed."""
    began = now()
    done = await cluster.try_to(f"backup --to {cluster.folder / label} --rate {rate} --json")
    (cluster.folder / f"{label}.log").write_text(done.stderr)
    if done.returncode and "changes faster than it is copied" in done.stderr and rate != USUAL_RATE:
        # A slow copy may give up after ten starts. The operator then does as it says.
        return await take_backup(cluster, record, label + FASTER)
    if done.returncode:
        return None
    await cluster.run(f"backup --verify {cluster.folder / label}")
    record.backups.append(Backup(label, began, json.loads(done.stdout.splitlines()[-1])["slot"]))
    return record.backups[-1]


async def ask_all(cluster, node, requests):
    """Returns every attempt. A request is sent again until it has an answer that is final."""
    attempts, left = [], list(requests)

    async def are_answered():
        connection = await Connection.dial(cluster, node, cluster.credentials("issuer"))
        answers, again = connection and connection.answers(), []
        while connection and left:
            connection.send(left[-400:])
            del left[-400:]
            while connection.unanswered and (attempt := await anext(answers, None)):
                attempts.append(attempt)
                if attempt.outcome in (UNKNOWN, UNAVAILABLE, OVERLOADED):
                    again.append(attempt.request)
            if connection.unanswered:
                break
        lost = connection.close() if connection else []
        attempts.extend(lost)
        left.extend(again + [attempt.request for attempt in lost])
        return not left

    await until(f"{node} has answered everything", are_answered)
    return attempts


def choose_retries(old, backup, random):
    """The requests on both sides of the backup's slot, and others from all over the record."""
    firsts = {each.position: each.request for each in old.attempts if each.is_decided() and not each.request.is_read()}
    nearest = sorted(firsts, key=lambda position: abs(position[0] - backup.slot))
    chosen = nearest[: RETRIES // 2] + random.sample(nearest, min(len(nearest), RETRIES // 2))
    random.shuffle(chosen)
    return [firsts[position] for position in chosen]


async def question(cluster, old, backup, random):
    """Reads every account. Then retries, loses a disk, and retries on the replica that replaced it."""
    accounts = sorted({*range(1, ACCOUNTS + 1), *(each.request.account for each in old.attempts)})
    reads = [Request(READ_STATEMENT, account) for account in accounts]
    profiles = [Request(READ_PROFILE, account) for account in accounts if not 1 <= account <= ACCOUNTS]
    retries = choose_retries(old, backup, random)
    answers = await ask_all(cluster, "r0s0", reads + profiles)
    answers += await ask_all(cluster, "r1s0", retries[::2])
    replaced = [node for node in cluster.nodes if node.startswith("r1")]
    others = [node for node in cluster.nodes if node not in replaced]
    await cluster.kill(replaced)
    for node in replaced:
        cluster.empty_disk(node)
    cluster.start(replaced)
    await cluster.run("wait --seconds 30")
    await cluster.kill(others)
    answers += await ask_all(cluster, "r1s0", retries)
    return answers + await ask_all(cluster, "r1s0", reads[:200])


def up_to(old, slot):
    """The answers up to a slot, and the unknown attempts that may have caused them."""
    answers = [each for each in old.attempts if each.is_decided() and each.position[0] <= slot]
    names = {each.request.name() for each in answers}
    return answers + [each for each in old.attempts if each.outcome == UNKNOWN and each.request.name() in names]


async def restore(source, old, backup, shapes, random):
    """Restores into the first shape. With more shapes, the new cluster is backed up and restored in its turn."""
    cluster = Cluster(source.binary, source.folder / f"{backup.label}-as-{shapes[0]}")
    shape = dict(zip(["replicas", "shards"], shapes[0].split("x")))
    await source.run(f"restore --from {source.folder / backup.label} --dir {cluster.folder} {as_options(SETTINGS | shape)}")
    inherited = up_to(old, backup.slot)
    record = Record(old.retry_window, clock_faults=old.clock_faults, leaps=old.leaps, downtimes=old.downtimes)
    try:
        await cluster.create({})
        answers = await question(cluster, old, backup, random)
        record.attempts = inherited + answers
        reading = await feed.read_until_now(cluster, "a restored cluster's reader", "oldest")
        before = [change for change in old.readings[0].changes if change.position[0] <= backup.slot]
        record.readings.append(reading._replace(changes=before + reading.changes))
        if (lost := old.readings[0].changes[-1].position)[0] > backup.slot:
            if not (await cluster.try_to(f"feed --until-now --from {lost[0] + 1}")).returncode:
                record.incidents.append(f"a reader went on from {lost}, which the restore has lost")
        if shapes[1:] and not await take_backup(cluster, record, "again"):
            raise Stuck(f"{cluster.folder} could not be backed up")
    finally:
        await asyncio.to_thread(cluster.close)
    old.restorations.append(Restoration(backup, answers, record))
    for again in record.backups:
        await restore(cluster, record, again, shapes[1:], random)
