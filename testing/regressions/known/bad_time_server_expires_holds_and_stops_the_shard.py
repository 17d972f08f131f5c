"""One time server that is wrong for some seconds expires holds, lets their money be spent, and then stops the shard for days (CORE-14, FAULT-2, FAULT-6).

Steps: all of an account's 1,000 are held for seven days. The wall clock of every process steps eight days ahead, and a gateway with the same clock
asks for 1,000. Then all clocks are set right.

Expected: broken timing only delays or refuses. The hold keeps its money, and the shard serves once the clocks are right.
Came: the payment is approved. With right clocks the shard decides nothing, also after a restart of everything.
--control: the voters' clocks stay right. Needs libfaketime.
"""

import os
import struct
import time
from pathlib import Path

from _common import *
from lib import faketime_libraries, give_up, new_id

DAY = 86_400
c = Ledger(**CALM)


def set_clock(seconds):
    Path(c.dir + "/new").write_text(f"+{seconds}\n")
    os.rename(c.dir + "/new", c.dir + "/offset")


set_clock(0)
for n in c.nodes + c.spares + c.voters * (not CONTROL):
    c.env[n] = {
        "LD_PRELOAD": faketime_libraries()[0],
        "FAKETIME_TIMESTAMP_FILE": c.dir + "/offset",
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
c.up(0).whole()
c.open(7, 1000)
if c.ask(6, new_id(), 7, 1000, struct.pack("<I", 7 * DAY * 1000))[0] != "ok":
    give_up("no hold")
set_clock(8 * DAY)
time.sleep(3)
payment = c.pay(7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=12)
say("the payment got", payment)
set_clock(0)
time.sleep(3)
after = c.ask(2, new_id(), 7, 1, seconds=20)
if not after:
    for n in c.procs:
        c.kill(n)
    for n in list(c.procs):
        c.start(n)
    after = c.ask(2, new_id(), 7, 1, seconds=15)
    c.run("status")
verdict(
    after and not (payment and payment[0] == "ok"),
    f"a payment of the held money got {payment and payment[0]}; with the clocks right, a credit got {after and after[0]}",
)
