"""`drain` begins to drain a witness whose only standby is in the replica's own site, and that drain cannot end (SITE-3, CHG-1).

Steps: site b is lost, and r0s0 in site a serves with spare0 in site c. spare1 stands by in site a. The operator drains spare0.
Expected: a refusal that changes nothing, as for a standby on the replica's own machine.
Came: the command gives up, and spare0 stays `draining`. It exits by itself whenever site b returns.
--control: spare1 is down.
"""

import time

from lib import give_up
from machines import CONTROL, World, until, verdict

w = World([1, 2], [3, 4], voters=[1, 2, 3], sites={"a": [1, 4], "b": [2], "c": [3]}, crash_after=400).up()
w.open(7, 1000)
w.off(*([2, 4] if CONTROL else [2]))
time.sleep(4)
if not w.pay(7, 1, seconds=15):
    give_up("no failover")
code = w.run("drain", "spare0", "--seconds", 8).returncode
w.boot(2)
has_left = until(lambda: not w.runs("spare0"), 15)
verdict(code and has_left, f"the command exited with {code}, and spare0 {'left later all the same' if has_left else 'stayed'}")
