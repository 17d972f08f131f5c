"""A leap of every wall clock is followed as soon as an operator confirms it, and not before (FAULT-2, FAULT-6).

Steps: all of an account's 1,000 are held for seven days, and every wall clock steps eight days ahead. The operator runs `recover accept-time`, first
without its flag.

Expected: the shard serves, `status` names the gap, and the money stays held until the command has its flag, and can then be spent. Needs libfaketime.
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
for n in c.nodes + c.spares + c.voters:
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
is_shown = "behind most wall clocks" in c.run("status").stdout
asked = c.run("recover", "accept-time").returncode
before = c.pay(7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=3)
confirmed = c.run("recover", "accept-time", "--clocks-are-right").returncode
after = c.pay(7, 1000, new_id(int((time.time() + 8 * DAY) * 1000)), seconds=12)
verdict(
    is_shown and asked != 0 and before and before[0] == "insufficient_funds" and confirmed == 0 and after and after[0] == "ok",
    f"status shows the gap: {is_shown}; without the flag the command exits {asked}, and a payment gets {before}; with it {confirmed}, and {after}",
)
