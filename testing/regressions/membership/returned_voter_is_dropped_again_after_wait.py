"""A voter that has returned and named itself is dropped while it runs, after `clockwork wait` has ended.

Steps: three replicas in three sites, with five voters (2, 2, 1), as in sites.md. West's two voters are off for longer than `replace_after_millis`.
Only one of them can be dropped, as 2f stay. They return, both name themselves, and `clockwork wait` exits 0. Within a second
another voter drops the second one for its earlier silence. East is then lost. (It is a race, so they go up to eight times.)
Expected (SITE-1, VOTE-3, VOTE-5, STAT-4): payments go on without east.
Came: three of five voters run and have no quorum, and the shard answers nothing until east is back.
The control lets 4 s pass after `wait`.
"""

import random
import time

from lib import give_up
from machines import *

w = World(
    [1, 2, 3], [4, 5], replicas=3, sites={"east": [1, 4], "west": [2, 5], "north": [3]}, options=["--witness-only"], replace_after_millis=3000
).up()
w.open(1, 1000)
north = next(n for n in w.on(3) if n.startswith("arbiter"))
drops = lambda: w.log(north).count("the record of shard 0 no longer lists")
for attempt in range(2 if CONTROL else 8):
    time.sleep(1.5)
    before = drops()
    [w.kill(n) for n in w.on(2) + w.on(5) if n.startswith("arbiter")]
    if not until(lambda before=before: drops() > before, 15):
        give_up("no voter was dropped")
    time.sleep(1 + random.random())
    w.boot(2, 5)
    if w.run("wait", "--seconds", 30).returncode:
        give_up("the cluster is not whole")
    before = drops()
    if CONTROL:
        time.sleep(4)
    elif until(lambda before=before: drops() > before, 2, 0.01):
        w.say("a voter of west runs, and has been dropped")
        break
w.off(1, 4)
w.say("east is off")
answer = w.pay(1, 1, seconds=30)
print(w.cli("status").stdout)
verdict(
    not answer,
    "the shard failed over"
    if answer
    else "after `wait` had ended, one site of three failed, and the shard answered nothing for 30 s: three running voters of five have no quorum",
)
