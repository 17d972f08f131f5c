"""A faulty replay that waits for a cold start reaches a checkpoint and the feed, although its log has a pledge against it (Rule 4).

Steps: both replicas are killed just after an answer, before its record is committed. The log of r0s0 is over half full. r0s0 starts first, with
faulty memory, and r1s0 some seconds later. r0s0 is started again when it ends, as its unit does. Then r1s0 fails.
Expected: r0s0 stops alone, and its restart mends it. The feed and the balance are what was answered.
Came: r0s0 has published the wrong state while it waited, which ends the pledge. It joins, and approves more than the account has.
Control: the log is under half full, so no checkpoint begins. The script needs the right to write to the memory of its own child.
"""

from _operating import CONTROL, need, until, verdict
from _pledged import Pledged
from lib import OUT, new_id

c = Pledged(0.4 if CONTROL else 0.52)
c.pay_and_kill_before_the_record()
_, (slot, _), balance, _ = c.answer
c.start_with_faulty_memory("r0s0")
until(lambda: "checkpoint at slot" in c.log("r0s0") or c.procs["r0s0"].poll() is not None, 15)
c.start("r1s0")
need("r0s0 never met the flipped bit", lambda: c.procs["r0s0"].poll() is not None and "the replay differs" in c.log("r0s0"), 60)
c.start("r0s0")
if not until(lambda: c.ready("r0s0") and c.ready("r1s0") or "diverged" in c.cli("status").stdout, 60) or not c.ready("r1s0"):
    verdict(False, "the shard has stopped: " + c.cli("status").stdout)
c.kill("r1s0")
outcome, _, left, _ = c.ask(1, new_id(), c.account, balance + 1000)
fed = [int(it["balance"]) for it in c.feed() if int(it["slot"]) == slot]
verdict(
    (OUT[outcome], left, fed) == ("insufficient_funds", balance, [balance]),
    f"{balance} was answered, and the feed has {fed}. A payment of 1000 more is {OUT[outcome]}, and leaves {left}",
)
