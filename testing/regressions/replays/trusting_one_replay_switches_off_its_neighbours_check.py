"""`--trust-replay-through` for one node also covers its neighbours, whose differing replays then pass unseen (FAULT-16, CHG-11).

Steps: r0s0 and r0s1 are down, and faulty memory changes a balance of shard 1, which is answered wrongly. The two are started as one
process, with a later slot in the option: bare, then for r0s0, and then for r0s1.
Expected: the bare slot is refused. With r0s0's name, r0s1 stops and names the slot. With its own, it joins.
Came: with the bare slot r0s1 joined without a word, and the account's next payment stopped all of shard 1.
"""

import subprocess

from _operating import Ledger, need, opening, until, verdict
from lib import give_up, new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26

c = Ledger(shards=2, replace_after_millis=600_000).up(edges=0).whole()
accounts = range(1, 60)
account, other = [it for it, answer in zip(accounts, c.settle([opening(it, 1000) for it in accounts])) if answer[1][1] >> 32 == 1][:2]
c.ask(2, new_id(), account, BALANCE - 1000)
c.whole()
c.kill("r0s0")
c.kill("r0s1")
c.ask(1, new_id(), other, 1)
flip(c.procs["r1s1"].pid, BALANCE, BALANCE | BIT)
if c.ask(1, new_id(), account, 5)[2] != (BALANCE | BIT) - 5:
    give_up("the memory was not changed")
slot = c.ask(1, new_id(), other, 1)[1][0]


def start_trusting(name):
    with open(f"{c.dir}/r0.log", "w") as log:
        command = [c.bin, "node", "--name", "r0", "--cluster", c.file, "--trust-replay-through", f"{name}{slot}"]
        c.procs["r0"] = subprocess.Popen(command, stdout=log, stderr=log)


def stops_with(words):
    need("r0s1 neither stopped nor joined", lambda: c.procs["r0"].poll() is not None or c.ready("r0s1"), 60)
    c.kill("r0")
    return words in c.log("r0")


seen = []
for name, words in ("", "name the one whose replay"), ("r0s0=", "r0s1: the replay differs"):
    start_trusting(name)
    seen.append(stops_with(words))
start_trusting("r0s1=")
seen.append(bool(until(lambda: c.ready("r0s1"), 60)))
verdict(all(seen), f"a bare slot was refused, a neighbour's slot hid nothing, and its own let r0s1 join: {seen}")
