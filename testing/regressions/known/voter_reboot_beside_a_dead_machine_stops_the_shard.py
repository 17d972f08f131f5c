"""With three machines, one dead machine and a reboot of another's voter stop the shard (FAULT-3, SPARE-4, VOTE-2).

Steps: r1s0 and its voter are destroyed, and the shard goes on. Seconds later another voter starts again on a true copy of its folder.
As after a reboot, no receipt shows that this is current.

Expected: the shard serves, at the latest once `replace_after_millis` (15 s here) has let the dead voter be dropped.
Came: it refuses everything from 5 s on, and still does after 45 s.
--control: the voter is restarted after the dead one has been dropped.
"""

import shutil
import time

from _common import CALM, CONTROL, Ledger, verdict
from lib import give_up

c = Ledger(replace_after_millis=15000, **CALM).up(0).whole()
c.open(7, 1000)
c.destroy("r1s0")
c.destroy("arbiter1")
if not c.pay(7, 100):
    give_up("no failover")
if CONTROL:
    time.sleep(22)
c.kill("arbiter2")
shutil.copytree(shutil.move(f"{c.dir}/arbiter2", f"{c.dir}/before"), f"{c.dir}/arbiter2")
c.start("arbiter2")
time.sleep(8)
after = c.pay(7, 100, seconds=37)
verdict(after, f"with r0s0, the spare and two of three voters up, a payment got {after[0] if after else 'no decision in 45 s'}")
