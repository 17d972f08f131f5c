"""Beside a dead voter, `voter remove` takes a sound one if only the operator misses it, and the next failure stops the shard (VOTE-3, VOTE-8).

Steps: of five voters, arbiter4 is dead. The operator's host does not reach arbiter3, which all others do. It removes that one. Then r1s0's machine dies.
Expected: a refusal, as "another is down and the next failure would then end the quorum". The shard then fails over with three of five voters.
Came: "arbiter3 does not answer" and exit code 0. Two of four voters are left, and the shard stops. Needs nft and a network namespace.
--control: the operator reaches arbiter3.
"""

import os
import time

from machines import CONTROL, World, host, verdict

w = World([1, 2], [3], voters=[1, 2, 3, 4, 5], crash_after=400).up()
w.open(7, 1000)
w.off(5)
if not CONTROL:
    w.cuts.append(f"meta skgid {os.getegid()} ip daddr {host(4)} meta mark set 1")
    w.cut([])
time.sleep(4)
code = w.run("voter", "remove", "arbiter3").returncode
w.name_machines()
w.hand_out()
time.sleep(3)
w.off(2)
answer = w.pay(7, 1, seconds=20)
verdict(not answer, f"the command exited with {code}, and after the next failure a payment got {answer[0] if answer else 'no decision in 20 s'}")
