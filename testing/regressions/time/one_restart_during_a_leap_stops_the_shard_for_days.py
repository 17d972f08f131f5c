"""One replica's restart during a short leap of all wall clocks carries ledger time along (FAULT-2, FAULT-6, CORE-14).

guarantees.md: the shard "refuses requests until the clocks are right again. No hold expires meanwhile", unless all members restart.

Steps: 900 of 1,000 are held for seven days. Every wall clock is eight days ahead for 8 s, in which r1s0 alone is killed and started.
Gateways try 20 payments a second there.

Expected: once the clocks are right, the shard serves, and the hold stands.
Came: the log ends eight days ahead, so the shard decides nothing. If the spare restarts too, the held money can be spent during the leap.

Cause: a node that starts during the leap begins its count at the leapt time (`time_seen_to_pass` in node/wall_clocks.rs takes
`Elapsed::since(most)`, although a running member has told it the steady time). So it does not deny the leap. It evicts r0s0, which
"held up too many slots", and logs a leapt entry with the witness. The witness denies the leap, but the next cut takes that entry.

With --replaced no process restarts: r1s0 stays down, and the replica that a spare makes in its place counts afresh in the same way.
Control (--control): nobody restarts. Needs libfaketime.
"""

import sys
import threading
import time

from lib import give_up
from voters import DAY, WithVoters, verdict

REPLACED = "--replaced" in sys.argv
c = WithVoters(7000, crash_after=100, **({"spares": 3, "replace_after_millis": 3000} if REPLACED else {"spares": 1}))
c.give_false_clock(c.nodes + c.spares + c.voters)
c.up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
c.hold_for_a_week(7, 900)
time.sleep(2)
c.set_clock(8 * DAY)
time.sleep(3)
if "--control" not in sys.argv:
    c.kill("r1s0")
    if not REPLACED:
        c.start("r1s0")
for name in c.spares * 80 if REPLACED else ["r1s0"] * 100:
    threading.Thread(target=c.pay, args=(name, 8, 1, None, 0.04), daemon=True).start()
    time.sleep(0.05)
c.set_clock(0)
time.sleep(2)
answer = c.read("r0s0", 7, seconds=15)
ahead = (c.status()["nodes"][0]["slot"] / 1000 - time.time()) / DAY
verdict(
    not answer or answer[2] > 100,
    f"with right clocks a read gets {answer}; the log ends {ahead:.1f} days ahead",
)
