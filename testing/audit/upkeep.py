"""What an operator does to a running cluster, and what watches it meanwhile: the feed's readers, and a load balancer."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil

import feed
import restores
from cluster import Stuck, has_ended, loopback
from record import *

IMPORTED = range(2**20, 2**20 + 40_000)


class Upkeep:
    def __init__(self, trial):
        self.trial, self.cluster, self.record, self.random = trial, trial.cluster, trial.record, trial.random
        self.hosts = map(loopback, itertools.count(20))
        self.wanted_restores, self.import_times = [], None
        # Whether the scenario has destroyed a part of the feed on every replica.
        self.has_lost_feed = False
        # The first reader must find other replicas by itself, moved ones too. The others are killed all the time.
        self.readers = [feed.Reader(self.cluster, self.record, form) for form in ("binary", "json")]
        if "parquet" in trial.extras:
            self.readers.append(feed.ParquetReader(self.cluster, self.record))
        self.tasks = [asyncio.create_task(self.harass_readers()), *map(self.start_polling, trial.machines())]

    async def harass_readers(self):
        for turn in itertools.count():
            await asyncio.sleep(0.2 + turn % 5 * 0.3)
            for reader in self.readers[1:]:
                reader.restart()

    def start_polling(self, node):
        async def poll(path):
            sent = now()
            reader, writer = await asyncio.open_connection(*self.cluster.file["nodes"][node]["metrics"].split(":"))
            with contextlib.closing(writer):
                writer.write(f"GET {path} HTTP/1.1\r\nHost: {node}\r\nConnection: close\r\n\r\n".encode())
                if words := (await reader.read()).split():
                    self.record.polls.append(Poll(node, path, sent, now(), int(words[1])))

        async def poll_for_ever():
            for path in itertools.cycle(["/readyz", "/healthz"]):
                with contextlib.suppress(OSError):
                    await asyncio.wait_for(poll(path), 1)
                await asyncio.sleep(0.05)

        return asyncio.create_task(poll_for_ever())

    async def order(self, command):
        """Returns whether the command succeeded, and follows whatever it did to the cluster file."""
        self.trial.step(command)
        before = self.cluster.file["nodes"]
        done = await self.cluster.try_to(command)
        self.trial.step(f"`{command}` ended with {done.returncode}: {done.stdout[:300]!r} {done.stderr[-500:]!r}")
        self.cluster.read_file()
        for node, addresses in self.cluster.file["nodes"].items():
            if addresses != before.get(node):
                await self.trial.probe.redial(node)
            if node not in before:
                self.tasks.append(self.start_polling(node))
        return done.returncode == 0

    async def must(self, command):
        if not await self.order(command):
            raise Stuck(f"`{command}` failed: see steps.log")

    async def must_refuse(self, command, why):
        if await self.order(command):
            raise Stuck(f"`{command}` succeeded although {why}")

    def addition(self):
        return "replica add --hosts " + ",".join(itertools.islice(self.hosts, self.cluster.file["shards"]))

    def move(self, node):
        return f"move {node} --host {next(self.hosts)} --seconds 20"

    def reap(self):
        """Returns the processes that have ended, and forgets them."""
        ended = [name for name, pidfd in self.cluster.running.items() if has_ended(pidfd)]
        for name in ended:
            os.close(self.cluster.running.pop(name))
        return ended

    async def isolate_host(self, node):
        """Restarts a node with files of its own, which no later command reaches. Returns the name of that process."""
        cluster, ghost = self.cluster, node + GHOST
        await self.trial.kill(node)
        shutil.copytree(cluster.folder / "certificates", cluster.folder / ghost / "certificates")
        shutil.copy(cluster.folder / "cluster.toml", cluster.folder / ghost)
        shutil.move(cluster.folder / node, cluster.folder / ghost)
        cluster.file["nodes"][ghost] = cluster.file["nodes"][node]
        cluster.start([ghost])
        await self.trial.probe.redial(ghost)
        self.tasks.append(self.start_polling(ghost))
        return ghost

    def hand_files_to(self, ghost):
        for path in ("cluster.toml", "certificates/revoked.pem"):
            shutil.copy(self.cluster.folder / path, self.cluster.folder / ghost / path)

    async def back_up(self, *shapes, rate=restores.USUAL_RATE, may_fail=False):
        """Once the scenario is over, the backup is restored into the first shape, and that cluster into the next."""
        label = f"backup-{now()}"
        self.trial.step(label)
        backup = await restores.take_backup(self.cluster, self.record, label, rate)
        self.trial.step(f"{label} ended as {backup}")
        if not backup and not may_fail:
            raise Stuck(f"{label} failed: see its log")
        if backup and shapes:
            self.wanted_restores.append((backup, shapes))

    def expect_a_slow_backup(self):
        """One that was taken again at the usual rate has not lived through the scenario's faults."""
        if all(backup.label.endswith(restores.FASTER) for backup in self.record.backups):
            raise Stuck("every slow backup gave up")

    async def wait_for_readers(self):
        last = max(each.position for each in self.record.attempts if each.is_decided() and not each.request.is_read())
        for reader in self.readers:
            await reader.wait_for(last)

    async def wait_for_whole_feeds(self):
        """A replica that had to copy serves before it has the feed of its absence. `move` and `replica remove` refuse until then."""
        await self.must("wait --seconds 30")

    async def read_from(self, *nodes, may_fail=False):
        """These replicas alone must give the whole feed."""
        await self.trial.expect_everybody()
        await self.wait_for_whole_feeds()
        others = [node for node in self.cluster.nodes if node not in nodes]
        await self.trial.kill(*others)
        await self.trial.expect_service(*nodes)
        reading = await feed.read_until_now(self.cluster, f"a reader of {nodes}", may_fail=may_fail)
        self.record.readings.append(reading)
        self.trial.start(*others)
        await self.trial.expect_everybody()

    async def import_accounts(self, interruptions):
        """Each interruption is called with the running importer. Meanwhile the new accounts take payments."""
        cluster, probe, random = self.cluster, self.trial.probe, self.random
        rows = {account: (random.randrange(10_000), random.randbytes(PROFILE_BYTES)) for account in IMPORTED}
        lines = [f"{account},{balance},{LIMIT},{profile.hex()}" for account, (balance, profile) in rows.items()]
        (cluster.folder / "accounts.csv").write_text("\n".join(["number,balance,limit,profile", *lines]))
        command, began = f"import {cluster.folder / 'accounts.csv'} --rate 40000 --json", now()

        async def use_accounts():
            while True:
                for connection in probe.connections.values():
                    connection.send([probe.payment(random.choice(IMPORTED)) for _ in range(10)])
                await asyncio.sleep(0.01)

        user = asyncio.create_task(use_accounts())
        for interrupt in interruptions:
            importer = cluster.launch("import", command)
            await interrupt(importer)
            if importer.poll():
                raise Stuck("the import gave up: see import.log")
            importer.kill()
        counts = json.loads((await cluster.run(command)).splitlines()[-1])
        user.cancel()
        if counts["opened"] + counts["done_before"] != len(rows) or counts["errors"] or counts["to_open"]:
            raise Stuck(f"the import ended with {counts}")
        self.record.imported, self.import_times = rows, (began, now())

    def openings(self):
        """Only the feed shows the importer's requests. What they must have asked for is taken from the file."""
        for change in self.record.readings[0].changes:
            if change.kind == OPEN and change.account in self.record.imported:
                balance, profile = self.record.imported[change.account]
                request = Request(OPEN, change.account, change.id, balance, LIMIT.to_bytes(8, "little", signed=True) + profile)
                yield Attempt(request, None, *self.import_times, change.outcome, change.position, change.balance)

    async def finish(self):
        """Runs once the traffic has ended. The old cluster is stopped before any is restored."""
        cluster, record = self.cluster, self.record
        reads = [Request(kind, account) for account in record.imported for kind in (READ_SUMMARY, READ_PROFILE)]
        record.attempts += await restores.ask_all(cluster, self.trial.replicas[0], reads)
        await asyncio.sleep(0.5)
        for task in self.tasks:
            task.cancel()
        await self.wait_for_readers()
        last = await feed.read_until_now(cluster, "the last reader", may_fail=self.has_lost_feed)
        if self.has_lost_feed and last.asked:
            raise Stuck("a late reader met no error, so either it has a gap or the scenario lost nothing")
        record.readings[:0] = [*(reader.finish() for reader in self.readers), last]
        record.attempts += self.openings()
        await asyncio.to_thread(cluster.close)
        for backup, shapes in self.wanted_restores:
            await restores.restore(cluster, record, backup, shapes, self.random)
        record.incidents += [f"{log} has a panic" for log in cluster.folder.rglob("*.log") if "panicked" in log.read_text()]
