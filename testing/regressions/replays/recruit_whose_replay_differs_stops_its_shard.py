"""A recruit whose replay differs stops its own shard at once, and the runbook's restart does not help (FAULT-3). It is new in 2e879910.

The promise: a replica whose replay differs "stops and says so, and the other members serve on" (docs/concepts/guarantees.md). Of a
replica on a spare, the runbook adds only that "its shard cannot change its epoch until you have restarted it".
Steps: r1s0 dies, and a spare stands in. One bit of a balance flips in r0s0's memory, and that account is read. After
`replace_after_millis` a spare is recruited, with no operator, and replays that read. Nothing else fails. The operator then restarts that spare.
Expected: r0s0 and the witness go on approving the other accounts' payments.
Came: the shard decides nothing from the moment of the recruitment, and stops again after the restart.
Cause: `check_results` in crates/protocol/src/node/alarms.rs leaves the recruit running, and it still reports that it is ready. So the members
seal to admit it ("spare0 caught up"), and the plan in membership/plan.rs then refuses every epoch, as a node that it hears has diverged.
Control: no bit is flipped. The script needs the right to write to the memory of its own child.
"""

import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id
from memory import flip

BALANCE, BIT = 0x2A5B6C7, 1 << 26


def pays():
    time.sleep(1)
    try:
        return c.settle([(1, new_id(), 2, 1)], 1)[0][0] == 1
    except TimeoutError:
        return False


def recruit():
    return next((name for name in c.spares if "copying the checkpoint" in c.log(name)), None)


c = Ledger(spares=2, replace_after_millis=12_000).up(edges=0).whole()
c.settle([opening(account, 1000) for account in (1, 2)])
c.ask(2, new_id(), 1, BALANCE - 1000)
time.sleep(0.5)
c.kill("r1s0")
c.ask(1, new_id(), 2, 1)
if not CONTROL:
    flip(c.procs["r0s0"].pid, BALANCE, BALANCE | BIT)
    if recruit() or c.ask(3, 0, 1)[2] == BALANCE:
        give_up("the bit was not flipped in time")
spare = need("no spare was recruited", recruit, 40)
before = [pays() for _ in range(5)]
c.kill(spare)
c.start(spare)
after = [pays() for _ in range(6)]
print(c.log("r0s0")[-700:])
verdict(all(before[-3:] + after[-3:]), f"the shard approved {sum(before)} of 5 payments, and {sum(after)} of 6 after the spare's restart")
