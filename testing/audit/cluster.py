"""A cluster of real processes, and what can be done to it from outside."""

import asyncio
import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import wire
from record import GHOST, SECOND, now

PATIENCE = 30 * SECOND
HTTP_PORT, ISO_PORT = 8443, 8583
EDGES = ["edge0", "edge1"]
ARCHIVER = "archiver"


class Stuck(Exception):
    """The scenario cannot go on."""


async def until(what, condition):
    deadline = now() + PATIENCE
    while not await condition():
        if now() > deadline:
            raise Stuck(f"waited in vain until {what}")
        await asyncio.sleep(0.05)


def has_ended(pidfd):
    return bool(select.select([pidfd], [], [], 0)[0])


def as_options(settings):
    options = " ".join(f"--set {key}={value}" for key, value in settings.items())
    return re.sub("--set (replicas|shards|routers|spares)=", r"--\1 ", options)


def loopback(number):
    """An address that no other scenario has."""
    return "127.{}.{}.{}".format(*divmod(256 + os.getpid() % 60_000, 256), number)


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder
        self.environment = {**os.environ, "CLOCKWORK_CLUSTER": str(folder / "cluster.toml")}
        self.children, self.gateways, self.edges = [], [], {}
        self.file, self.spares, self.edge_options = {"nodes": {}}, [], ""
        self.voters = []
        # Whether the nodes of a replica set that start together share a process.
        self.shares_processes = False
        # Held by pidfd, so that a signal can never reach a stranger with a reused ID.
        self.running = {}

    def spawn(self, name, words, **streams):
        with open(self.folder / f"{name}.log", "ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **streams}
            child = subprocess.Popen(list(map(str, words)), env=self.environment, **streams)
        self.children.append(child)
        return child

    def launch(self, name, command, **streams):
        return self.spawn(name, [self.binary, *command.split()], **streams)

    async def try_to(self, command):
        words = [self.binary, *command.split()]
        return await asyncio.to_thread(subprocess.run, words, env=self.environment, capture_output=True, text=True)

    async def run(self, command, may_fail=False):
        done = await self.try_to(command)
        if done.returncode and not may_fail:
            raise Stuck(f"`{command}` failed: {done.stderr}")
        return done.stdout

    async def wait_for_log(self, name, text):
        async def is_there():
            return text in (self.folder / f"{name}.log").read_text()

        await until(f"{name} says '{text}'", is_there)

    async def create(self, settings):
        apart = "" if self.shares_processes else "--process-per-node"
        self.launch("dev", f"dev --dir {self.folder} {apart} --no-archive --set card_key= {as_options({'spares': 0, **settings})}")
        await self.wait_for_log("dev", "Every node is serving")
        self.read_file()
        status = await self.status()
        processes = status["nodes"] + status["routers"] + status["spares"] + status["voters"]
        self.running = {process["name"]: os.pidfd_open(process["pid"]) for process in processes}

    async def create_by_hand(self, settings):
        """As docs/operating/deploy.md says to. Each process has a loopback address of its own for a host."""
        settings = {**settings, "allow_faults": "true", "touch_id_memory": "false"}
        if "spares" in settings:
            settings["spares"] = ",".join(loopback(100 + number) for number in range(settings["spares"]))
        else:
            settings.setdefault("min_copies", 1)
        count = int(settings["replicas"]) * int(settings.pop("shards"))
        hosts = ",".join(loopback(number + 1) for number in range(count))
        voters = ",".join(loopback(150 + number) for number in range(2 * int(settings["replicas"]) - 1))
        await self.run(f"init --hosts {hosts} --arbiter {voters} --no-configuration {as_options(settings)}")
        self.read_file()
        self.start(self.voters)

        async def has_begun():
            return (await self.try_to("init --configuration")).returncode == 0

        await until("the cluster has begun", has_begun)
        self.start(self.nodes + self.spares)

    async def add_edges(self):
        """As docs/gateways/http.md says to, with TLS. Each has a loopback address of its own."""
        self.edges = {name: loopback(200 + number) for number, name in enumerate(EDGES)}
        for name, host in self.edges.items():
            await self.run(f"certificate issue {name} --role issuer --host {host}")
        self.start(EDGES)

    async def wait_for_voters(self):
        async def all_serve():
            return all(voter["state"] == "serving" for voter in (await self.status())["voters"])

        await until("every record names every voter", all_serve)

    def each(self, names):
        """The name `arbiter` stands for every voter."""
        return [each for name in names for each in (self.voters if name == "arbiter" else [name])]

    def read_file(self):
        """Routers' and spares' addresses are kept with the nodes'. So are those of a node that has left, which the probe goes on asking."""
        known, self.file = self.file["nodes"], tomllib.loads((self.folder / "cluster.toml").read_text())
        self.nodes, self.routers = sorted(self.file["nodes"]), sorted(self.file.get("routers", {}))
        self.spares, self.voters = sorted(self.file.get("spares", {})), sorted(self.file["voters"])
        self.file["nodes"] = known | self.file["nodes"] | self.file.get("routers", {}) | self.file.get("spares", {})

    async def relay(self, seed):
        """Starts a bad network before the nodes. Returns a cluster file that leads through it."""
        addresses = [self.file["nodes"][node]["gateways"] for node in self.routers or self.nodes]
        ports = [address.split(":")[1] for address in addresses]
        self.spawn("relay", [sys.executable, Path(__file__).with_name("relay.py"), seed, *ports])
        await self.wait_for_log("relay", "\n")
        text = (self.folder / "cluster.toml").read_text()
        for address, port in zip(addresses, (self.folder / "relay.log").read_text().split()):
            text = text.replace(f'"{address}"', f'"127.0.0.1:{port}"')
        (self.folder / "relayed.toml").write_text(text)
        return self.folder / "relayed.toml"

    def credentials(self, holder):
        folder = self.folder / "certificates"
        holder = holder and folder / "holders" / f"{holder}.pem"
        return wire.credentials(folder / "authorities.pem", holder)

    async def status(self):
        done = await self.try_to("status --json")
        status = json.loads(done.stdout.splitlines()[-1])
        if done.returncode != (0 if status["serving"] and status["quorum"] else 1):
            raise Stuck(f"`status` exited with {done.returncode}, with `serving` {status['serving']} and `quorum` {status['quorum']}")
        return status

    async def epochs(self):
        return [shard["epoch"] for shard in (await self.status())["shards"]]

    def signal(self, number, names):
        for name in self.each(names):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.running[name], number)

    async def kill(self, names):
        self.check_running()
        self.signal(signal.SIGKILL, names)
        await self.wait_for_end(names)

    async def wait_for_end(self, names):
        names = self.each(names)

        async def have_ended():
            return all(has_ended(self.running[name]) for name in names)

        await until(f"{names} have ended", have_ended)
        for name in names:
            os.close(self.running.pop(name))

    def start(self, names):
        names = self.each(names)
        together = [name for name in names if name in self.nodes and self.shares_processes]
        for replica in {name.partition("s")[0] for name in together}:
            nodes = [name for name in together if name.partition("s")[0] == replica]
            pid = self.launch(replica, f"node --name {','.join(nodes)}").pid
            self.running |= {name: os.pidfd_open(pid) for name in nodes}
        for name in (name for name in names if name not in together):
            command = f"node --name {name}"
            if name in self.voters:
                command = f"arbiter --name {name}"
            elif name in self.routers:
                command = f"router --name {name}"
            elif name in self.spares:
                command = f"spare --name {name}"
            elif name.endswith(GHOST):
                command = f"node --name {name.removesuffix(GHOST)} --cluster {self.folder / name / 'cluster.toml'}"
            elif name in EDGES:
                host, holder = self.edges[name], self.folder / "certificates" / "holders" / f"{name}.pem"
                command = (f"edge --tls --http {host}:{HTTP_PORT} --iso8583 {host}:{ISO_PORT}"
                           f" --identity {holder} --number {EDGES.index(name)} {self.edge_options}")
            elif name == ARCHIVER:
                command = f"archive --to {self.folder / 'archive'} --file-records 20000 --file-seconds 2"
            self.running[name] = os.pidfd_open(self.launch(name, command).pid)

    def check_running(self):
        for name, pidfd in self.running.items():
            if has_ended(pidfd):
                codes = [child.poll() for child in self.children if name in ",".join(child.args).split(",")]
                raise Stuck(f"{name} ended by itself; its exit codes so far are {codes}")

    def save_disk(self, name, label):
        for each in self.each([name]):
            shutil.copytree(self.folder / each, self.folder / f"{each}-{label}")

    def restore_disk(self, name, label):
        self.empty_disk(name)
        for each in self.each([name]):
            shutil.copytree(self.folder / f"{each}-{label}", self.folder / each)

    def empty_disk(self, name):
        for each in self.each([name]):
            shutil.rmtree(self.folder / each)

    def damage_disk(self, name, pattern):
        """Flips a bit in every 64 KiB of the files that match."""
        paths = list((self.folder / name).glob(pattern))
        if not paths:
            raise Stuck(f"{name} has no {pattern} to damage")
        for path in paths:
            contents = bytearray(path.read_bytes())
            for offset in range(30, len(contents), 65_536):
                contents[offset] ^= 4
            path.write_bytes(contents)

    def close(self):
        self.signal(signal.SIGKILL, self.running)
        for child in [*self.children, *self.gateways]:
            with contextlib.suppress(ProcessLookupError):
                child.terminate()
        for child in self.children:
            try:
                child.wait(5)
            except subprocess.TimeoutExpired:
                child.kill()
