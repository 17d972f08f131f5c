"""A recruit whose replay differs ends its whole spare, witnesses included, so a sound shard stops too (FAULT-7, SPARE-8). It is new in 8b839f52.

The promise: a replica whose replay differs "stops and says so, and the other members serve on" (docs/concepts/guarantees.md).
Steps: two shards and a spare. r1s0 dies, and the spare stands in. One bit of a balance flips in r0s0's memory, and that account is read.
After `replace_after_millis` the spare is recruited, with no operator, and replays that read. r1s1 then dies, which is shard 1's only failure.
The script starts the spare again whenever it ends, as its unit does.
Expected: only the recruit stops. The spare stays a witness, and shard 1 serves.
Came: the spare's process exits with "the replay differs", and again at every start. Neither shard decides anything. With two spares, the
second is recruited next, and ends in the same way.
Cause: crates/protocol/src/node/alarms.rs, check_results raises Fatal::ReplayDiffers, which ends the process and not only that member.
Control: no bit is flipped. The script needs the right to write to the memory of its own child.
"""

import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26


def pays(account):
    try:
        return c.settle([(1, new_id(), account, 1)], 0.5)[0][0] == 1
    except TimeoutError:
        return False


c = Ledger(shards=2, replace_after_millis=20_000).up(edges=0).whole()
# A place names its shard.
opened = c.settle([opening(account, 1000) for account in range(1, 40)])
(faulty, other, *_), (sound, *_) = ([n + 1 for n, it in enumerate(opened) if it[1][1] >> 32 == shard] for shard in (0, 1))
c.ask(2, new_id(), faulty, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.ask(1, new_id(), other, 1)
if not CONTROL:
    flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
    if "copying the checkpoint" in c.log("spare0") or c.ask(3, 0, faulty)[2] == BALANCE:
        give_up("the bit was not flipped in time")
need("the spare was not recruited", lambda: "copying the checkpoint" in c.log("spare0"), 40)
time.sleep(2)
c.kill("r1s1")
ends, served = 0, []
for _ in range(8):
    if c.procs["spare0"].poll() is not None:
        ends += 1
        c.start("spare0")
    time.sleep(1)
    served.append(pays(sound))
print(c.log("spare0").splitlines()[-1])
verdict(all(served[-3:]), f"the spare ended {ends} times, and the sound shard approved {sum(served)} of {len(served)} payments")
