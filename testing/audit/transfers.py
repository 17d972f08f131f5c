#!/usr/bin/env python3
"""Audits transfers and the continuous backup. README.md is the guide.

A cluster serves recorded traffic under kills and pauses, with a follower and an archiver. Random moments of it are then restored beside
that archive. Each new cluster is treated and checked likewise, and its moments may be restored in their turn.
"""

import argparse
import asyncio
import itertools
import json
import logging
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import pyarrow.parquet
from cluster import Cluster, Stuck, as_options, loopback, until
from record import READ, Request
from transfer_clients import RING, Clients
from transfer_promises import CHECKS, DEBIT, Change, History, forgeries

SETTINGS = {"log_bytes": "64MiB", "witness_bytes": "128MiB", "id_memory": "256MiB", "account_memory": "32MiB", "feed_bytes": "256MiB",
            "frame_bytes": "128KiB", "reserve_disk": "false", "touch_id_memory": "false", "allow_faults": "true",
            "retry_window_millis": 3_600_000, "crash_after": 200, "hung_after": 5_000}
RETRIES = 1_000


class Life:
    """One cluster, from its start or its restore until all of its processes are killed."""

    def __init__(self, options: argparse.Namespace, number: int, history: History, random: Random, counts: Counter[str]) -> None:
        self.options, self.history, self.random, self.counts = options, history, random, counts
        self.folder, self.archive = options.folder / f"cluster{number}", options.folder / "archive"
        self.folder.mkdir()
        self.cluster = Cluster(options.binary, self.folder)
        self.clients = Clients(self.cluster, history, random)
        self.clients.sends_transfers = not options.without_transfers
        self.inherited = list(history.changes)
        self.helpers = {"follower": f"backup --follow --to {self.folder}/vault", "archiver": "archive --file-seconds 2"}
        # The slots that can be restored, and have traffic.
        self.moments: list[int] = []

    async def insist(self, command: str) -> str:
        """For commands that are to be run again if a fault interrupts them."""
        for _ in range(30):
            if not (done := await self.cluster.try_to(command)).returncode:
                return str(done.stdout)
            await asyncio.sleep(0.5)
        raise Stuck(f"`{command}` failed: {done.stdout}{done.stderr}")

    async def interrupt(self, command: str) -> None:
        """Kills the command up to twice, after which it must succeed."""
        for _ in range(self.random.randrange(3)):
            child = self.cluster.launch("interrupted", command)
            await asyncio.sleep(self.random.uniform(0.02, 1) ** 2)
            self.counts[f"kills of {command.split()[0]}"] += child.poll() is None
            child.kill()
            child.wait()
        await self.cluster.run(command)

    async def lay_out(self, shards: int, spares: int) -> None:
        def hosts(first: int, count: int) -> str:
            return ",".join(loopback(first + number) for number in range(count))

        replicas, routers = self.options.replicas, f"--routers {hosts(200, 2)}" * self.options.routers
        await self.cluster.run(f"init --hosts {hosts(1, replicas * shards)} --replicas {replicas} --arbiter {hosts(150, 2 * replicas - 1)} {routers}"
                               f" --spares {hosts(100, spares)} --archive {self.archive} --no-configuration {as_options(SETTINGS)}")
        self.cluster.read_file()

    def servers(self) -> list[str]:
        return [*self.cluster.nodes, *self.cluster.spares, *self.cluster.routers]

    def start(self, names: list[str]) -> None:
        self.cluster.start([name for name in names if name not in self.helpers])
        for name in set(names) & set(self.helpers):
            self.cluster.running[name] = os.pidfd_open(self.cluster.launch(name, self.helpers[name]).pid)

    async def found(self) -> None:
        self.cluster.binary = self.options.upgrade_from or self.options.binary
        await self.lay_out(self.options.shards, 2 * self.options.replicas - 1)
        self.start(self.cluster.voters)
        await self.insist("init --configuration")
        self.start([*self.servers(), "archiver"])
        self.clients.connect()
        await self.clients.open_accounts()
        if self.options.upgrade_from:
            await self.upgrade()

    async def upgrade(self) -> None:
        """Transfers are sent all along."""
        cluster, clients = self.cluster, self.clients
        clients.start(self.options.clients)
        cluster.binary = self.options.binary
        for name in self.random.sample(list(cluster.running), len(cluster.running)):
            await cluster.kill([name])
            self.start([name])
            await clients.settle_all([clients.read(account) for account in RING])
        await self.insist("wait --seconds 5")
        await asyncio.gather(self.insist("upgrade --finalize"), self.strike(2))
        await clients.stop()

    async def restore(self, forebear: "Life", slot: int) -> None:
        await self.lay_out(self.random.randint(1, 3), self.options.replicas - 1)
        source = f"restore --from {forebear.folder}/vault --at-slot {slot}"
        await self.interrupt(f"{source} --name {','.join(self.cluster.nodes)}")
        self.start(self.cluster.voters)
        await self.interrupt(f"{source} --configuration")
        self.start(self.servers())
        await self.insist("wait --seconds 5")
        await self.interrupt("archive --after-restore --until-now")
        self.start(["archiver"])
        self.clients.connect()
        await self.wait_for_transfers()
        if new := [each for each in self.history.changes[len(self.inherited) :] if each.position <= forebear.history.changes[-1].position]:
            raise Stuck(f"the old cluster has passed the position of {new[0]}")
        await self.clients.read_all()
        nearest = sorted(forebear.history.changes, key=lambda change: abs(change.position[0] - slot))[:RETRIES]
        names = {change.id for change in nearest}
        await self.clients.ask_again(list({each.request for each in forebear.history.attempts if each.request.id in names}))

    async def strike(self, times: int) -> None:
        cluster, random = self.cluster, self.random
        for _ in range(times):
            await asyncio.sleep(random.uniform(0.2, 1.5))
            everybody = list(cluster.running)
            prefix = f"r{random.randrange(self.options.replicas)}s"
            replica = [name for name in cluster.nodes if name.startswith(prefix)]
            names = random.choice([[random.choice(self.servers())]] * 4 + [[random.choice(everybody)], replica, self.servers(), everybody]
                                  + [[name] for name in self.helpers if name in everybody])
            if cluster.shares_processes:
                sets = {name.partition("s")[0] for name in names if name in cluster.nodes}
                names = sorted({*names, *(name for name in cluster.nodes if name.partition("s")[0] in sets)})
            fault = random.choice(["kills", "pauses"])
            self.counts[fault] += 1
            self.counts[f"{fault} of the follower"] += "follower" in names
            if fault == "kills":
                await cluster.kill(names)
                await asyncio.sleep(random.uniform(0, 1.5))
                self.start(names)
            else:
                cluster.signal(signal.SIGSTOP, names)
                await asyncio.sleep(random.choice([0.04, 0.3, 0.7, 2.5]))
                cluster.signal(signal.SIGCONT, names)

    async def wait_for_transfers(self) -> None:
        """No client asks meanwhile."""
        async def have_ended() -> bool:
            lines = (await self.insist("feed --from oldest --until-now")).splitlines()
            self.history.changes = self.inherited + [Change.of(json.loads(line)) for line in lines]
            return not self.history.in_transit()

        await until("the cluster has finished every transfer by itself", have_ended)

    async def serve(self, faults: int, splits: bool) -> None:
        clients = self.clients
        self.start(["follower"])
        await self.insist(f"backup --verify {self.folder}/vault")
        first = (await clients.settle(clients.read(1))).position[0]
        clients.start(self.options.clients)
        await self.strike(faults // 2)
        if splits:
            await self.insist("wait --seconds 5")
        split = [self.insist(f"shard split --shard {self.random.randrange(self.options.shards)} --seconds 20")] if splits else []
        await asyncio.gather(self.strike(faults - faults // 2), *split)
        self.counts["splits"] += splits
        await clients.stop()
        await self.wait_for_transfers()
        sent: list[Request] = [each.request for each in self.history.attempts if each.request.kind != READ]
        await clients.ask_again(self.random.sample(sent, min(len(sent), RETRIES)))
        await self.wait_for_transfers()
        await self.cluster.kill(["archiver"])
        self.moments = [each.position[0] for each in self.history.changes if each.position[0] > first]
        await self.insist(f"backup --verify {self.folder}/vault --at-slot {self.moments[-1]}")

    def archived(self) -> list[Change]:
        rows = (row for path in self.archive.glob("changes/*/*.parquet") for row in pyarrow.parquet.ParquetFile(path).read().to_pylist())
        return sorted(map(Change.of, rows))

    def breaches(self) -> list[str]:
        found = [f"{check.__name__}: {breach}" for check in CHECKS for breach in itertools.islice(check(self.history), 3)]
        archived = self.archived()
        if archived != self.history.changes[: len(archived)] or len(archived) < len(self.inherited):
            found.append(f"the archive differs from the feed in {sorted(set(archived) ^ set(self.history.changes))[:3]}")
        if json.loads((self.archive / "_coverage.json").read_text())["gapless_since_micros"]:
            found.append("the archive has a gap")
        return found


async def audit(options: argparse.Namespace, counts: Counter[str]) -> list[str]:
    lives: list[Life] = []
    for number in range(options.restores + 1):
        random = Random(f"{options.seed} {number}")
        # A backup has only its own cluster's log, so it cannot give the archive back what that cluster inherited.
        archived = set(lives[0].archived()) if lives else set()
        sources = [life for life in lives if archived.issuperset(life.inherited)]
        forebear = random.choice(sources) if lives else None
        slot = random.choice(forebear.moments) if forebear else 0
        history = forebear.history.up_to(slot) if forebear else History()
        in_transit, attempts = len(history.in_transit()), len(history.attempts)
        life = Life(options, number, history, random, counts)
        life.cluster.shares_processes = options.shared_processes
        try:
            await (life.restore(forebear, slot) if forebear else life.found())
            await life.serve(2 if forebear else options.faults, splits=not forebear)
            # Otherwise the archive stays behind the backup, for the next restore to fill.
            if random.random() < 0.5:
                await life.insist("archive --until-now")
                if len(life.archived()) < len(history.changes):
                    return ["the archive lacks the last changes"]
                if not options.without_transfers:
                    await life.cluster.run(f"reconcile --backup {life.folder}/vault --at-slot {life.moments[-1]}")
            life.cluster.check_running()
        finally:
            await life.clients.close()
            life.cluster.close()
        if breaches := life.breaches():
            return breaches
        if not lives and not options.without_transfers:
            for check, forged in forgeries(history):
                if not any(check(forged)):
                    return [f"{check.__name__} missed its forgery"]
        counts.update(f"{each.kind} {each.outcome}" for each in history.changes[len(life.inherited) :] if each.kind.startswith(DEBIT))
        counts.update({"attempts": len(history.attempts) - attempts, "changes": len(history.changes) - len(life.inherited),
                       "restores": bool(forebear), "restores of restored clusters": bool(forebear and forebear.inherited),
                       "transfers in transit at a restore": in_transit})
        print(f"cluster {number} held, from {forebear and forebear.folder.name} at slot {slot} with {in_transit} in transit", flush=True)
        lives.append(life)
    return []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    for name, default in {"seed": 1, "replicas": 2, "shards": 2, "clients": 400, "faults": 16, "restores": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--routers", action="store_true", help="run routers as processes of their own")
    parser.add_argument("--shared-processes", action="store_true", help="let a replica set's nodes that start together share a process")
    parser.add_argument("--without-transfers", action="store_true")
    parser.add_argument("--upgrade-from", type=os.path.abspath, help="the previous release's program")
    options = parser.parse_args()
    options.folder = Path(tempfile.mkdtemp(prefix="transfers-"))
    # It would warn of each write to a process that has just been killed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    counts: Counter[str] = Counter()
    try:
        breaches = asyncio.run(audit(options, counts))
    except Stuck as stuck:
        breaches = [str(stuck)]
    print(json.dumps(counts, sort_keys=True))
    if breaches:
        sys.exit("\n".join([*breaches, f"The files are in {options.folder}."]))
    shutil.rmtree(options.folder)
    print("Every promise held.")


if __name__ == "__main__":
    main()
