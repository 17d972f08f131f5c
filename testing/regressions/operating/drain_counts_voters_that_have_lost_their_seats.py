"""`drain` is refused for want of a quorum, although the voters have one and the shard can fail over (CHG-3, VOTE-5).

Steps: of seven voters, four die one after another, and each is dropped from the records. The three others serve. The operator drains r1s0.
Expected: it is drained, as r0s0 reaches every voter that has a seat.
Came: "r0s0 would not reach a quorum of the voters". When r1s0 is killed instead, the shard fails over.
--control: only three die.
"""

import time

from _operating import CONTROL, Ledger, opening, verdict

c = Ledger(voters=7, replace_after_millis=3000).up(0).whole()
c.ask(*opening(7, 1000))
for name in c.voters[4 if CONTROL else 3 :]:
    c.kill(name)
    time.sleep(7)
c.run("status")
code = c.run("drain", "r1s0", "--seconds", 15).returncode
c.kill("r1s0")
time.sleep(3)
verdict(code == 0, f"drain exited with {code}, and without r1s0 a read gives {c.ask(3, 0, 7)[2]}")
