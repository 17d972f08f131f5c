"""When both members of a shard come back blank, no command takes the sound folder of a replica that was replaced earlier (CHG-7; P84).

Steps: r1s0 is down until spare0 has its place. Then r0s0 and spare0 lose their disks, and all three run again. r1s0's folder has every answer.
The operator runs `recover accept-loss --shard 0 --lose-acknowledged-answers`, and then again with the two blank members stopped.

Expected: the shard goes on from r1s0.
Came: the command refuses each time. Only a restore is left, which loses what every shard has answered since the backup.
--control: r1s0 is not replaced, only evicted.
"""

import time

from _common import *

c = Ledger(replace_after_millis=600_000 if CONTROL else 3000, **CALM).up(0).whole()
c.open(7, 1000)
c.pay(7, 100)
time.sleep(1)
c.kill("r1s0")
need("r1s0 stayed", lambda: c.shard().get("members") == ["r0s0", "spare0"] and bool(c.shard().get("witnesses")) == CONTROL)
time.sleep(2)
c.procs["spare0"].kill()
c.destroy("r0s0")
c.destroy("spare0")
for n in "r1s0", "r0s0", "spare0":
    c.start(n)
time.sleep(5)
accept = ["recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers"]
codes = [c.run(*accept).returncode]
after = c.balance(7)
if after is None:
    c.kill("r0s0")
    c.kill("spare0")
    time.sleep(6)
    codes.append(c.run(*accept).returncode)
    c.start("r0s0")
    c.start("spare0")
    after = c.balance(7)
    c.kill("r1s0")
    c.run("inspect", c.dir + "/r1s0", "--accounts")
verdict(after == 900, f"r1s0 has the balance of 900; `accept-loss` exited {codes}, and a read gets {after}")
