"""`voter replace` stops payments if a shard's last replica does not reach one of the other voters (VOTE-8).

Steps: r1s0's machine is off, so r0s0 and a witness serve on a lease. r0s0 does not reach arbiter0. The operator replaces arbiter1, which runs.
Expected: a refusal, or payments that go on.
Came: the command stops the voter and exits with 0. The shard refuses everything until the new voter serves. Needs nft and a network namespace.
--control: no link is cut.
"""

import time

from lib import give_up
from machines import CONTROL, World, host, verdict

w = World([1, 2], [3], voters=[4, 5, 6], crash_after=400).up()
w.open(7, 1000)
w.off(2)
if not w.pay(7, 1, seconds=15):
    give_up("no failover")
if not CONTROL:
    w.cut([(1, 4)])
time.sleep(8)
if not w.pay(7, 1):
    give_up("the shard did not serve before the command")
code = w.run("voter", "replace", "arbiter1", "--host", host(7)).returncode
time.sleep(7)
answer = w.pay(7, 1, seconds=15)
verdict(not answer, f"the command exited with {code}, and a payment got {answer[0] if answer else 'no decision in 15 s'}")
