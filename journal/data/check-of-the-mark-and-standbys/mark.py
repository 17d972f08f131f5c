"""mark.py PROGRAM PORT SEED SECONDS [clocks] [wipe] [deaf] [split] [replace] [upgrade] [restore [later]] [pause [stay]]: cold starts of random shards."""

import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from lib import Wire
from recorder import READ, Recorder, now, say
from voters import DAY, WithVoters

port, seed, seconds = map(int, sys.argv[2:5])
modes, draw, new, old = sys.argv[5:], random.Random(seed), sys.argv[1], os.environ["CLOCKWORK_0_4"]
if "upgrade" in modes:
    sys.argv[1] = old
c = WithVoters(port, shards=2 if "split" in modes else 3, spares=3 if "split" in modes else 1, crash_after=600, hung_after=30_000,
               replace_after_millis=600_000, retry_window_millis=600_000, id_memory="64MiB")
if "clocks" in modes:
    c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
r = Recorder(c)
r.open()
r.start(c.nodes)
shards = {n: [f"r0s{n}", f"r1s{n}"] for n in range(c.P)}
running, offset = set(shards), 0


def run(*words: object) -> int:
    done = c.cli(*words)
    say(*words, "->", done.returncode, (done.stdout + done.stderr)[-300:] if done.returncode else "")
    return done.returncode


def kill(names: list[str]) -> None:
    for name in names:
        c.procs[name].kill()
    for name in names:
        c.procs[name].wait()


def whole() -> None:
    for shard in set(shards) - running:
        for name in shards[shard]:
            c.start(name)
        running.add(shard)
    r.demand(shards)
    run("wait", "--seconds", 30)


def outage(programs: list[str]) -> None:
    global offset
    c.wait([name for it in running for name in shards[it]], 20)
    wiped = draw.choice(c.voters) if "wipe" in modes and draw.random() < 0.6 and c.voters_serve(20) else None
    is_deaf = "deaf" in modes and draw.random() < 0.4 and c.voters_serve(20)
    if is_deaf:
        kill(c.voters)
        time.sleep(draw.choice([2, 7, 12]))
    stopped = set(running) if is_deaf or draw.random() < 0.8 else {draw.choice(sorted(running))}
    others = [it for it in c.spares if all(it not in names for names in shards.values())]
    others = others + c.voters if is_deaf or wiped or draw.random() < 0.5 else []
    kill([name for it in stopped for name in shards[it]] + others)
    running.difference_update(stopped)
    if wiped:
        shutil.rmtree(f"{c.dir}/{wiped}")
    if "clocks" in modes and draw.random() < 0.6:
        offset = draw.choice([0, 0, -20, -45, 20, 45, -1800, DAY, 8 * DAY])
        with open(f"{c.dir}/offset.new", "w") as file:
            file.write(f"{offset:+}\n")
        os.rename(f"{c.dir}/offset.new", f"{c.dir}/offset")
    down = sorted(set(shards) - running)
    started = sorted(stopped)[:1] if draw.random() < 0.4 else draw.sample(down, min(len(down), draw.choice([1, 1, 2, 3])))
    for name in others + [name for it in started for name in shards[it]]:
        c.bin = draw.choice(programs)
        c.start(name)
    c.bin = new
    running.update(started)
    say(f"stopped {stopped}, others {bool(others)}, deaf {is_deaf}, wiped {wiped}, clocks {offset}, started {started}")
    say(f"served after {r.demand(running):.2f}")
    time.sleep(draw.choice([0, 0, 0.3, 1.5, 4]))


def roll(program: str) -> None:
    whole()
    c.bin = program
    for name in draw.sample(list(c.procs), len(c.procs)):
        c.kill(name)
        c.start(name)
        r.demand(shards)
        c.wait()
    whole()
    say("rolled to", program, "; a voter's folder has a mark:", [b"mark" in b"".join(Path(f"{c.dir}/{it}/log-{n}").read_bytes() for n in (0, 1)) for it in c.voters])


if "upgrade" in modes:
    for programs, then in ([old, new], new), ([new], old), ([old], new):
        for _ in range(4):
            outage(programs)
        roll(then)
    if run("upgrade", "--finalize"):
        r.errors.append("not finalized")
if "split" in modes:
    outage([new])
    whole()
    if run("shard", "split", "--shard", 0):
        r.errors.append("no split")
    child = c.status()["shards"][-1]
    shards[2] = child["members"]
    running.add(2)
    r.start(shards[2])
if "restore" in modes:
    for _ in range(4):
        outage([new])
    whole()
    r.finish()
    run("backup", "--to", place := f"{c.dir}/backup")
    for _ in range(12 * ("later" in modes)):
        kill(c.nodes)
        for name in c.nodes:
            c.start(name)
        c.wait()
        r.exchange(Wire(c, "r0s0"), "r0s0", [(READ, 0, it, 0) for it in r.accounts])
    c.kill_all()
    c = r.cluster = WithVoters(port, shards=3, spares=1, init=False, crash_after=600, hung_after=30_000, retry_window_millis=600_000, id_memory="64MiB")
    run("restore", "--from", place, "--name", ",".join(c.nodes))
    for name in c.voters + c.spares:
        c.start(name)
    run("restore", "--from", place, "--configuration", "--without-archive")
    r.is_running, running = True, {0}
    r.start(c.nodes)
    for _ in range(3):
        for name in shards[0]:
            c.start(name)
        r.demand([0])
        c.wait(shards[0])
        kill(shards[0])
    for name in shards[1]:
        c.start(name)
    running = {1}
    r.demand([1])
if "replace" in modes:
    for _ in range(4):
        c.wait(shards[0])
        kill(c.nodes)
        for name in shards[0]:
            c.start(name)
        r.demand([0])
    c.wait(shards[0])
    kill(c.nodes)
    running.clear()
    for n, name in enumerate(c.voters):
        c.voters_serve(20)
        c.kill(name)
        shutil.rmtree(f"{c.dir}/{name}")
        run("voter", "replace", name, "--host", f"127.0.0.{60 + n}")
        c.start(name)
        time.sleep(2)
    say("the new voters serve:", c.voters_serve(30))
    for name in shards[2]:
        c.start(name)
    running.add(2)
    r.demand([2])
if "pause" in modes:
    whole()
    for name in shards[1] + shards[2]:
        c.sig(name, signal.SIGSTOP)
    kill(shards[0])
    for name in shards[0]:
        c.start(name)
    r.demand([0])
    time.sleep(3)
    if "stay" not in modes:
        kill(shards[0])
        running.remove(0)
    for name in shards[1] + shards[2]:
        c.sig(name, signal.SIGCONT)
    say("woke shards 1 and 2")
    r.demand([1, 2])
    time.sleep(6)
end = now() + seconds
while now() < end:
    outage([new])
whole()
r.finish()
say("a voter's folder has a mark:", [b"mark" in b"".join(Path(f"{c.dir}/{it}/log-{n}").read_bytes() for n in (0, 1)) for it in c.voters])
r.judge(True)
