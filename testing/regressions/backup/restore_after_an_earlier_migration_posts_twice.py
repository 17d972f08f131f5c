"""A restore that merges shards which release 0.3 has migrated still posts a purchase twice (BACK-5, ISO-1, ISO-3, CORE-10).

Steps: two shards of c86cc828 stop 3 s apart, and are migrated by 0.3, upgraded and finalized.
On the shard that stopped first, two purchases with IDs from 61.5 s after
its cut are posted by their advices, at 300 each. The cluster is backed up, and restored to one shard. Then the first purchase is reversed,
and the second's own authorization arrives late, as a plain request.
Expected: 300 are given back, and the authorization moves nothing, as before the restore.
Came: the reversal is refused as `before_upgrade`, and the authorization is debited on top of its advice.
--control: it is restored to two shards.
"""

import struct
import time

from _operating import CONTROL, Ledger, opening, verdict
from lib import give_up, new_id
from stored import migrate, old_program, stored


def event(purchase, kind, amount):
    return 64 + 56, purchase, account, amount, struct.pack("<BHBBqQ", 1, 978, 101, {"advice": 1, "reversal": 2}[kind], 0, 0)


def recipe(old):
    answers = old.up(0).settle([opening(number, 1000) for number in range(40)])
    on_shard, cut = {answer[1][1] >> 32: number for number, answer in enumerate(answers)}, int(time.time() * 1000)
    time.sleep(3)
    old.ask(1, new_id(), on_shard[1], 1)
    old.kill_all()
    old.bin = old_program("0.3")
    migrate(old, "--currency", 978).up(0).whole()
    return on_shard[0], cut


c, (account, cut) = stored("0.1", recipe, Ledger, voters=1, shards=2)
migrate(c).up(0).whole().cli("upgrade", "--finalize", check=True)
first, second = new_id(cut + 61_500), new_id(cut + 61_500)
if (outcomes := [c.ask(*event(it, "advice", 300))[0] for it in (first, second)]) != [1, 1]:
    give_up(f"the advices have the outcomes {outcomes}")
backup = c.dir + "/backup"
c.cli("backup", "--to", backup, check=True)
c.kill_all()
c = Ledger(port=7200, init=False, shards=2 if CONTROL else 1)
c.cli("restore", "--from", backup, "--name", ",".join(c.nodes), check=True)
for name in c.voters + c.nodes + c.spares:
    c.start(name)
c.cli("restore", "--from", backup, "--configuration", check=True)
outcomes = [c.ask(*event(first, "reversal", 0))[0], c.ask(1, second, account, 300)[0]]
paid = 1000 - c.ask(3, 0, account)[2]
verdict(paid == 300, f"the reversal and the authorization have the outcomes {outcomes}, and {paid} are paid for 300")
