"""crowd.py PROGRAM PORT SEED SECONDS [zones] [sites] [old] [three] [usual] [disks [first]] [starve]: failovers among 24 spares, or overload beside a witness."""

import os
import random
import shutil
import signal
import sys
import time

from lib import until
from recorder import Recorder, now, say
from voters import WithVoters

port, seed, seconds = map(int, sys.argv[2:5])
modes, draw, new, old = sys.argv[5:], random.Random(seed), sys.argv[1], os.environ["CLOCKWORK_0_4"]
is_starved = "starve" in modes


class Placed(WithVoters):
    def cli(self, *words, **options):
        if words[0] == "init" and {"zones", "sites"} & set(modes):
            for n, name in enumerate(["east", "west", "north"]):
                hosts = [2 + n, *([10 + n] if n < 2 else []), *range(100 + 8 * n, 108 + 8 * n), *([150 + n] if n < 2 else [])]
                words += ("--site" if "sites" in modes else "--zone", f"{name}=" + ",".join(f"127.0.0.{it}" for it in hosts))
        return super().cli(*words, **options)


if "old" in modes:
    sys.argv[1] = old
replicas = 3 if "three" in modes else 2
timing = {} if "usual" in modes else {"crash_after": 200, "suspect_after": 60, "hung_after": 1000 if "disks" in modes else 3000}
c = Placed(port, voters=2 * replicas - 1, replicas=replicas, spares=2 if is_starved else 24, routers=2, replace_after_millis=600_000,
           retry_window_millis=600_000, id_memory="768MiB" if is_starved else "128MiB", witness_bytes="512MiB" if is_starved else "64MiB",
           **timing).up(0)
programs = {name: old if "old" in modes and name in c.spares and draw.random() < 0.6 else new for name in c.procs}


def start(name: str) -> None:
    c.bin = programs[name]
    c.start(name)
    c.bin = new


def shard() -> dict:
    return c.status()["shards"][0]


r = Recorder(c)
r.open()
r.start(c.routers, gap=0.005)
if "old" in modes:
    for name in [it for it in programs if programs[it] == new]:
        c.kill(name)
        start(name)
        c.wait(seconds=30)
load = c.launch("load", ["load", "--cluster", c.file, "--accounts", 2000, "--opening-balance", 10**9, "--limit", 0, "--gateways", 4, "--threads", 1,
                         "--rate", 50_000 if is_starved else 3000, "--seconds", seconds, "--seed", seed, "--audit",
                         "--history", f"{c.dir}/history"], "load.log")
end = now() + seconds
if is_starved:
    time.sleep(4)
    c.wait()
    c.fail_over("r1s0")
    r.demand([0])
    r.start(c.routers * 2, batch=2000, gap=0.1)
    while now() < end - 8:
        pause, began = draw.choice([0.03, 0.08, 0.15, 0.4, 1.2]), now()
        while now() < began + 6:
            c.sig("r0s0", signal.SIGSTOP)
            time.sleep(pause)
            c.sig("r0s0", signal.SIGCONT)
            time.sleep(pause / 12)
        say(f"starved in pauses of {pause} s: decided", sum(it.outcome < 64 and it.got > began for it in r.attempts),
            "of", sum(it.got > began for it in r.attempts), f"; served after {r.demand([0]):.3f}")
    start("r1s0")
while now() < end and not is_starved:
    if c.cli("wait", "--seconds", 60).returncode:
        r.errors.append("not whole: " + c.cli("status").stdout)
        r.judge()
    victims = draw.sample(c.nodes, replicas - 1)
    survivor = next(it for it in c.nodes if it not in victims)
    # With sites, only spares of another site than the survivor's can hold the second copy.
    useful = [it for n, it in enumerate(c.spares) if "sites" not in modes or n // 8 != int(survivor[1])]
    kept = draw.sample(useful, replicas - 1)
    hurt = draw.sample([it for it in c.spares if it not in kept], draw.choice([0, 8, 16, 20, 25 - replicas]))
    if "sites" in modes and draw.random() < 0.5:
        hurt = [it for it in useful if it not in kept]
    if "first" in modes:
        hurt = c.spares[: draw.choice([8, 12, 16, 20] if "usual" in modes else [4, 6, 8, 12])]
    how = {name: draw.choice([signal.SIGKILL, signal.SIGSTOP]) for name in hurt + victims}
    if "disks" in modes and hurt:
        c.cli("fault", "disk", ",".join(hurt), "hang-sync", check=True)
        how = {name: how[name] for name in victims}
    for name, number in how.items():
        c.sig(name, number)
    time.sleep(0.002)
    took, seen = r.demand([0]), shard()
    time.sleep(1)
    say(f"{len(hurt)} spares hurt, {victims} {how[victims[0]].name}: served after {took:.3f} by {seen['members']}")
    is_destroyed = how[victims[0]] == signal.SIGSTOP and draw.random() < 0.7
    if is_destroyed:
        c.kill(survivor)
        shutil.rmtree(f"{c.dir}/{survivor}")
        c.sig(victims[0], signal.SIGCONT)
        say(f"  {survivor} destroyed: served after {r.demand([0]):.3f}")
        start(survivor)
    if "disks" in modes and hurt:
        c.cli("fault", "clear", ",".join(hurt))
    for name, number in how.items():
        if number == signal.SIGKILL:
            c.procs[name].wait()
            start(name)
        else:
            c.sig(name, signal.SIGCONT)
r.demand([0])
r.finish("router0")
until(lambda: load.process.poll() is not None, 130)
checked = c.cli("check", "--accounts", 2000, "--opening-balance", 10**9, "--limit", 0, "--retry-window-ms", 600_000, f"{c.dir}/history")
say("load:", load.process.poll(), c.log("load")[-1500:], "check:", checked.returncode, (checked.stdout + checked.stderr)[-500:])
r.errors += ["the load's audit or history failed"] * bool(load.process.poll() or checked.returncode)
r.judge(True)
