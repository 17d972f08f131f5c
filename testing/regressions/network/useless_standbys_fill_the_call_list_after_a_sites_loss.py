"""SITE-1, SITE-7, FAULT-5: when a site is lost, a ready spare stands in at once, and payments go on.

Steps: three replicas, two in east and one in west, with six spares in east, one in west and one in north. West is killed, and north's
spare, the only one that can stand in, is paused for 120 ms at that moment. That is repeated up to 30 times.
Expected: payments go on as soon as the pause is over. The script fails at the second loss that keeps one waiting for over 0.8 s.
`--control` has three spares in east, so that all are called.
"""

import signal
import time

from _shared_processes import InMemory
from lib import give_up, new_id
from small_ledger import CONTROL, verdict

east, west, north = [10, 11, *range(12, 15 if CONTROL else 18)], [20, 21], [30]
c = InMemory(
    [10, 11, 20], [*east[2:], 21, 30], 3, [10, 11, 20, 21, 30], {"east": east, "west": west, "north": north}, options=["--witness-only"], witness_bytes="32MiB"
).up()
c.open(1, 1000)
w, spare, waits = c.wire("r0s0", 30), c.proc(c.on(30)[-1]), []
for attempt in range(30):
    c.boot(*west)
    c.whole(40)
    time.sleep(1.5)
    spare.send_signal(signal.SIGSTOP)
    c.signal(west, signal.SIGKILL)
    began, request, refusals = time.monotonic(), (2, new_id(), 1, 1), 0
    time.sleep(0.12)
    spare.send_signal(signal.SIGCONT)
    paused = time.monotonic() - began
    while w.one(*request)[0] >= 64 and time.monotonic() < began + 20:
        refusals += 1
        time.sleep(0.01)
    waited = round(time.monotonic() - began, 2)
    waits += [waited] if paused < 0.25 else []
    c.say(f"paused for {paused * 1000:.0f} ms; decided after {waited} s and {refusals} refusals, by", c.shard()["members"])
    c.off(*west)
    if is_broken := sum(it > 0.8 for it in waits) > 1:
        break
if len(waits) < 2:
    give_up("the host made the pauses too long")
verdict(not is_broken, f"after the loss of west, a payment waited for {waits} s")
