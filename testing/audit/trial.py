"""Runs one scenario on a cluster of its own, and gives it the words for its faults and demands."""

import asyncio
import contextlib
import os
import signal
from random import Random

from background import Background
from cards import CardProbe
from cluster import PATIENCE, Cluster, Stuck, until
from api_promises import apis_that_served
from probe import Probe
from purchases import Purchases
from record import *
from shoppers import Shoppers
from upkeep import Upkeep

# A small log wraps within seconds, so checkpoints and whole copies happen in every scenario.
SIZES = {"account_memory": "32MiB", "id_memory": "128MiB", "log_bytes": "4MiB",
         "frame_bytes": "64KiB", "part_bytes": "256KiB", "retry_window_millis": 120_000}
CALL_SECONDS = 2


def previous_release():
    if not (program := os.environ.get("CLOCKWORK_0_5")):
        raise SystemExit("Set CLOCKWORK_0_5 to the program of release 0.5, as target/tools.env does.")
    return program


class Trial:
    def __init__(self, binary, folder, settings, extras, seed):
        self.extras = extras
        self.settings, self.seed, self.random = {**SIZES, **settings}, seed, Random(seed)
        self.binary = binary
        self.cluster = Cluster(previous_release() if "previous" in extras else binary, folder)
        self.cluster.shares_processes = "shared" in extras
        self.record = Record(self.settings["retry_window_millis"] * MILLISECOND, shards=int(settings["shards"]))
        self.steps = folder / "steps.log"
        # Who is dead or frozen, and since when half of each shard's machines have been.
        self.away, self.down_since = set(), {}

    async def tell(self, scenario, rate):
        """Returns the record. It is whole only if the scenario did not get stuck."""
        try:
            cluster, extras = self.cluster, self.extras
            await (cluster.create_by_hand if "by_hand" in extras else cluster.create)(self.settings)
            file = await cluster.relay(self.seed) if "relay" in extras else cluster.folder / "cluster.toml"
            background = self.background = Background(cluster)
            await background.start(self.seed, rate, "cards" in extras, file)
            probe = CardProbe if "cards" in extras else Probe
            self.probe = probe(cluster, self.record, Random(self.seed + 1))
            if "apis" in extras:
                await cluster.add_edges()
                self.shoppers = await Shoppers.start(cluster, self.record, self.seed, ballast=rate * 5)
            if "upkeep" in extras:
                self.upkeep = Upkeep(self)
            await self.expect_service()
            if "purchases" in extras:
                self.purchases = await Purchases.start(self)
            await scenario(self)
            await self.expect_everybody()
            if "purchases" in extras:
                await self.purchases.finish()
            if "apis" in extras:
                await self.expect_apis()
                await self.shoppers.finish()
            await background.finish(self.record)
            await self.probe.finish()
            await self.expect_everybody_in_status()
            self.record.replicas = (await self.cluster.status())["nodes"]
            self.record.attempts.extend(background.attempts())
            if "upkeep" in extras:
                await self.upkeep.finish()
            return self.record
        except Stuck:
            self.step(await self.cluster.run("status", may_fail=True))
            raise
        finally:
            self.cluster.close()

    def step(self, text):
        with open(self.steps, "a") as steps:
            print(f"{now() / 1e9:.3f} {text}", file=steps)

    def note_absences(self, gone=(), back=()):
        cluster = self.cluster
        self.away = self.away.union(cluster.each(gone)).difference(cluster.each(back))
        for shard in [*range(self.record.shards), *(split.child for split in self.record.splits)]:
            machines = {*(node for node in cluster.nodes if node.endswith(f"s{shard}")), *cluster.spares, *cluster.voters}
            if 2 * len(machines & self.away) >= len(machines):
                self.down_since.setdefault(shard, now())
            elif shard in self.down_since:
                self.record.downtimes.append(Downtime(shard, self.down_since.pop(shard), now()))

    async def kill(self, *names):
        self.step(f"kill {names}")
        self.note_absences(gone=names)
        await self.cluster.kill(names)

    async def kill_if_running(self, *names):
        """For processes that may have drained."""
        self.step(f"kill {names}")
        self.note_absences(gone=names)
        self.cluster.signal(signal.SIGKILL, names)
        await self.cluster.wait_for_end(names)

    async def destroy(self, *names):
        await self.kill(*names)
        for name in names:
            self.cluster.empty_disk(name)

    def machines(self):
        return self.cluster.nodes + self.cluster.spares

    def start(self, *names):
        self.step(f"start {names}")
        self.cluster.start(names)
        self.note_absences(back=names)

    def freeze(self, *names):
        self.step(f"freeze {names}")
        self.note_absences(gone=names)
        self.cluster.signal(signal.SIGSTOP, names)

    def wake(self, *names):
        self.step(f"wake {names}")
        self.cluster.signal(signal.SIGCONT, names)
        self.note_absences(back=names)

    async def pause(self, seconds, *names):
        self.freeze(*names)
        await asyncio.sleep(seconds)
        self.wake(*names)

    async def fault(self, command, may_fail=False):
        self.step(f"fault {command}")
        await self.cluster.run(f"fault {command}", may_fail)

    @contextlib.asynccontextmanager
    async def clocks_apart(self, skew=0, drift_ppm=0):
        """Declares a fault that is made and ended inside. A clock that was set back takes its skew to make that up."""
        start = now()
        yield
        skew += (now() - start) * drift_ppm // 10**6
        self.record.clock_faults.append(ClockFault(start, now() + skew, skew))

    @contextlib.asynccontextmanager
    async def calm(self, why):
        """No fault may come within a call's deadline of its end, or it would be blamed on what is done inside."""
        await self.cluster.wait_for_log("load", "sending requests")
        start = now()
        yield
        self.record.calms.append(Window(why, [], start, now()))
        await asyncio.sleep(CALL_SECONDS)

    async def save_running_disk(self, name, label):
        self.freeze(name)
        await asyncio.sleep(0.05)
        self.cluster.save_disk(name, label)
        self.wake(name)

    async def expect_service(self, *nodes):
        """New requests for every hot account and witness must be decided through some of these nodes."""
        window = Window("service", nodes or self.cluster.routers or self.machines(), now(), now() + PATIENCE)
        first = len(self.record.attempts)

        async def is_served():
            self.cluster.check_running()
            fresh = filter(window.saw_decided, self.record.attempts[first:])
            unserved = {*HOT_ACCOUNTS, *WITNESSES} - {attempt.request.account for attempt in fresh}
            # The witnesses come last, so that a cluster that is down is not buried in their reads.
            if unserved and unserved.isdisjoint(HOT_ACCOUNTS):
                for node in self.probe.connections.keys() & window.nodes:
                    self.probe.connections[node].send([Request(READ, account) for account in unserved])
            return not unserved

        self.step(f"expect service from {window.nodes}")
        await until(f"{window.nodes} serve", is_served)

    async def expect_apis(self):
        """New requests must be decided through each of the three APIs."""
        window = Window("the APIs serve", [], now(), now() + PATIENCE)
        first = len(self.record.attempts)

        async def are_served():
            return apis_that_served(self.record.attempts[first:], window) >= set(APIS)

        self.step("expect service through every API")
        await until("every API serves", are_served)
        self.record.services.append(window._replace(end=now()))

    async def expect_outage(self, why):
        """No node may decide anything, and so no API."""
        await self.expect_silence(why, *(node for node in self.cluster.nodes if node in self.cluster.running))
        self.record.outages.append(self.record.silences[-1])
        if (await self.cluster.status())["serving"]:
            raise Stuck(f"`status` succeeded although {why}")

    async def expect_everybody_in_status(self):
        async def all_serve():
            self.cluster.check_running()
            status = await self.cluster.status()
            members = sorted(name for shard in status["shards"] for name in shard["members"])
            # After a replacement a spare has a node's place, and that node is a spare.
            self.replicas = sorted(each["name"] for each in status["nodes"]) if self.cluster.spares else self.cluster.nodes
            # A split makes replicas of spares.
            children = len(self.record.splits) * self.cluster.file["replicas"]
            return (status["serving"] and members == self.replicas and len(members) == len(self.cluster.nodes) + children
                    and all(each["state"] == "serving" for each in status["nodes"] + status["routers"])
                    and [each["state"] for each in status["spares"]] == ["standby"] * (len(self.cluster.spares) - children))

        await until("every node is serving", all_serve)

    async def expect_everybody(self):
        await self.expect_everybody_in_status()
        await asyncio.gather(*map(self.expect_service, self.replicas + self.cluster.routers))

    async def expect_at_the_routers(self, *counters):
        """Shows that a scenario has had its effect. Each of these must be counted by some node's router."""

        async def are_counted():
            routers = [node["report"]["router"] for node in (await self.cluster.status())["nodes"] if node["report"]]
            return all(any(router[counter] for router in routers) for counter in counters)

        await until(f"the routers count {counters}", are_counted)

    async def expect_silence(self, why, *nodes):
        """These nodes must decide nothing, from now until two seconds after they can be reached."""

        async def are_reached():
            self.cluster.check_running()
            return all(node in self.probe.connections for node in nodes)

        self.step(f"expect silence from {nodes}: {why}")
        start = now()
        await until(f"{nodes} can be reached", are_reached)
        await asyncio.sleep(2)
        self.record.silences.append(Window(why, nodes, start, now()))

    async def lean_on(self, *rejoined):
        """Once these nodes have rejoined, they alone must give all the answers."""
        await self.expect_everybody()
        others = [node for node in self.cluster.nodes if node not in rejoined]
        await self.kill(*others)
        await self.expect_service(*rejoined)
        await asyncio.sleep(0.5)
        self.start(*others)
        await self.expect_everybody()
