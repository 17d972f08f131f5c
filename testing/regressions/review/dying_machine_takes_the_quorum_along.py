"""A machine or site that loses one link, and dies a while later, stops the shard until an operator acts (FAULT-3, VOTE-3, SITE-1).

Three machines with a voter each, as `init` places them. With --sites, three sites with 2, 2 and 1.
  1. The link between a replica's machine and the spare's is cut, for longer than `replace_after_millis`. Payments go on.
     The voters at one end drop those at the other, although the third machine hears all.
  2. The end that was not dropped dies, and the cut is taken away.
Only one machine or site is now at fault. The others have never restarted, and reach each other.

Expected: they are a quorum, and payments go on.
Came: there is no quorum ("the record does not list it"), and no payment is decided.
--control: the same cut and death, but `replace_after_millis` is an hour, so that nobody is dropped.
REPLACE_AFTER=60000 gives the default setting.
"""

import os
import re
import signal
import sys
import time

from _common import *
from lib import give_up

SITES, after = "--sites" in sys.argv, int(os.environ.get("REPLACE_AFTER", "3000"))
sets = {"replace_after_millis": 3_600_000 if CONTROL else after}
near, far = ([1, 4], [3]) if SITES else ([1], [3])
w = (
    World([1, 2], [3], voters=[1, 4, 2, 5, 3], sites={"east": near, "west": [2, 5], "north": far}, **sets) if SITES else World([1, 2], [3], **sets)
).up()
voters_on = lambda machines: [n for m in machines for n in w.on(m) if n.startswith("arbiter")]
[middle], [victim] = voters_on([2]), voters_on(far)
w.open(1, 1000)
# Either end may be the first to drop the other. A pause of 2 s has the far one begin to count later.
w.proc(victim).send_signal(signal.SIGSTOP)
w.cut([pair for a in near for b in far for pair in ((a, b), (b, a))])
time.sleep(2)
w.proc(victim).send_signal(signal.SIGCONT)
time.sleep(after / 1000 + 5)
w.say("dropped:", sorted(set(re.findall(r"shard 0 no longer lists (\w+)", w.log(middle)))))
if not w.pay(1, 10, via=["r1s0"]):
    give_up("the cut alone has stopped payments")
before = w.status()
w.say("before:", before["notes"], [(it["name"], it["loss_stops_payments"]) for it in before["sites"]])
w.off(*near)
w.heal()
paid = w.pay(1, 10, via=["r1s0"], seconds=30)
status = w.status()
w.say(status["notes"])
running = [it["name"] for it in status["voters"] if it["pid"]]
verdict(
    not paid,
    f"with one {'site' if SITES else 'machine'} dead, a payment got {paid and paid[0] or 'no answer in 30 s'}; "
    f"{len(running)} of {len(status['voters'])} voters run, with {'a' if status['quorum'] else 'no'} quorum",
)
