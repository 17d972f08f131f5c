"""A payment moves from one closed day to another once an archiver of the previous release has committed (ARCH-9).

Steps: two shards of the previous release, and an archiver of this one. Every machine is down from 22:00 to 22:20, serves briefly, and is down
again until 00:30. One shard comes back 15 s before the other, and approves 200 meanwhile. Both days are closed and settled. The archiver then
goes back, and is upgraded again. `--control` keeps this release's archiver.
Expected: the guide's query gives the same for both days each time. Needs libfaketime.
Came: the 200 move to the earlier day for good.
"""

import os
import sys
import time

from _operating import need, verdict
from _restoring import move_to
from _with_archive import WithArchive
from stored import previous_program
from voters import DAY

HOUR = 3_600

new, old = os.path.abspath(sys.argv[1]), previous_program()
sys.argv[1] = old
c, day = WithArchive(shards=2).up(0), int(time.time() // DAY) + 1
for account in range(1, 17):
    c.open(account, 10_000)
shard_of = {account: need("an account cannot be read", lambda it=account: c.read("r0s0", it))[1][1] >> 32 for account in range(1, 17)}
payer = next(account for account, shard in shard_of.items() if shard != shard_of[1])
late = [name for name in c.nodes if name.endswith(f"s{shard_of[1]}")]
early = [name for name in c.nodes if name not in late]
move_to(c, (day + 1) * DAY - 2 * HOUR - time.time())
c.outage(1_200)
c.await_gap(1_200)
need("the other shard does not answer", lambda: c.read("r0s0", payer))

c.kill_all()
c.step_to(c.offset + 2 * HOUR + 600)
for name in c.voters + early:
    c.start(name)
need("the payment was not made", lambda: c.wait(early) and c.pay(early[0], payer, 200, c.new_id()), 60)
time.sleep(15)
for name in late:
    c.start(name)
need("the second shard did not come back", c.wait)
move_to(c, c.offset, 2 * HOUR + 1_800)
move_to(c, c.offset + DAY)


def settle_with(program):
    c.bin = program
    c.newest_record()
    return [c.takings(day), c.takings(day + 1)]


c.bin = new
need("a shard's time is still behind", lambda: c.cli("recover", "accept-time", "--clocks-are-right") and isinstance(c.takings(day + 1), int))
days = [settle_with(it) for it in (new, new if "--control" in sys.argv else old, new)]
verdict(days == [[0, 200]] * 3, f"the query gave {days} for the two days: before going back, after it, and after the next upgrade")
