"""Machines whose nodes may share a process: under a stand-in for systemd, or with their disks in memory."""

import os
import re
import sys
import threading
import time
from pathlib import Path

from _mounts import enter_own_mounts, mount, unmount
from lib import give_up
from machines import World
from small_ledger import need, stumble

sys.excepthook = stumble


class Machines(World):
    def launch_nodes(self, key, names, machine):
        words = ["node", "--name", names, "--cluster", f"{self.dir}/m{machine}/cluster.toml"]
        self.launch((key, machine), words, f"{key}@{machine}.log", group=5000 + machine, env=os.environ | self.env.get(machine, {}))

    def whole(self, seconds=60):
        if (run := self.cli("wait", "--seconds", seconds)).returncode:
            give_up("the cluster is not whole: " + run.stderr)
        return self


class Units(Machines):
    """`unit("r0", 1)` is `systemctl start clockwork-nodes@r0` on machine 1. That unit has Restart=on-failure and RestartSec=1."""

    def __init__(self, *layout, **options):
        self.units, self.lock = set(), threading.RLock()
        super().__init__(*layout, **options)
        threading.Thread(target=self.supervise, daemon=True).start()

    def supervise(self):
        failed_at = {}
        while True:
            time.sleep(0.05)
            with self.lock:
                for unit in list(self.units):
                    if self.procs[unit].poll() not in (None, 0) and time.time() - failed_at.setdefault(unit, time.time()) > 1:
                        del failed_at[unit]
                        self.unit(*unit)

    def unit(self, name, machine):
        with self.lock:
            self.launch_nodes(name, name, machine)
            self.units.add((name, machine))

    def stop_unit(self, name, machine):
        with self.lock:
            self.units.discard((name, machine))
            self.procs[name, machine].kill()
            self.procs[name, machine].wait()

    def unit_log(self, name, machine):
        return Path(f"{self.dir}/{name}@{machine}.log").read_text().replace(self.dir, ".")

    def last_error(self, name, machine):
        return (re.findall(r"(?m)^error: .*", self.unit_log(name, machine)) or [""])[-1]

    def kill_all(self):
        with self.lock:
            self.units.clear()
            super().kill_all()

    def begin(self):
        """Starts the voters, and gives them the first configuration."""
        self.hand_out()
        for name in self.names("arbiter"):
            self.start(name)
        need("the cluster did not begin", lambda: self.cli("init", "--configuration").returncode == 0, 20)

    def up_with(self, units):
        self.begin()
        for unit in units:
            self.unit(*unit)
        for name in self.names("spare|router"):
            self.start(name)
        return self.whole()

    def accounts(self):
        """Opens accounts, and returns one of each shard."""
        return {self.open(account, 1000)[1][1] >> 32: account for account in range(1, 60)}

    def states(self):
        status = self.status()
        return {it["name"]: it["state"] for it in status["nodes"] + status["spares"]}


class InMemory(Machines):
    """Each machine's folder is a tmpfs, so that no disk is ever slow. With `shared`, a machine's nodes run in one process."""

    def __init__(self, *layout, shared=False, **options):
        enter_own_mounts()
        self.shared, self.mounts = shared, []
        super().__init__(*layout, **options)
        for machine in self.machines():
            os.makedirs(folder := f"{self.dir}/m{machine}")
            mount("-t", "tmpfs", "-o", "size=1500m", "disk", folder)
            self.mounts.append(folder)

    def close(self):
        self.kill_all()
        while self.mounts:
            unmount(self.mounts.pop())
        super().close()

    def neighbours(self, name):
        """All that run in this one's process."""
        if not self.shared or not re.match(r"r\d", name):
            return [name]
        return [it for it in self.on(self.machine(name)) if it[:2] == name[:2]]

    def start(self, name):
        names, machine = self.neighbours(name), self.machine(name)
        if len(names) == 1:
            super().start(name)
            return
        self.launch_nodes(names[0], ",".join(names), machine)
        for it in names:
            self.procs[it, machine] = self.procs[names[0], machine]

    def log(self, name):
        return super().log(self.neighbours(name)[0])
