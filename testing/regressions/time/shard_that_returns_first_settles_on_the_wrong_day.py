"""After two outages, the payments of the shard that returns first are settled on their true day (ARCH-9).

Steps: two shards. Every machine is down from 22:00 to 22:20, serves briefly, and is down again until 00:30. No clock is ever wrong.
One shard comes back 15 s before the other, and approves 200 meanwhile.
Expected: the guide's query gives the 200 for the new day. Needs libfaketime.
"""

import time

from _operating import need, verdict
from _restoring import move_to
from _with_archive import WithArchive
from voters import DAY

HOUR = 3_600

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
need("a shard's time is still behind", lambda: c.cli("recover", "accept-time", "--clocks-are-right") and isinstance(c.takings(day + 1), int))
days = [c.takings(day), c.takings(day + 1)]
verdict(days == [0, 200], f"the query gave {days} for the two days")
