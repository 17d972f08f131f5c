"""Long after the wall clocks were set back, holds expire early and their captures are declined (CORE-14 allows only lateness; a regression of f18081c4).

Steps: two shards. Every wall clock, the gateway's too, is set back by 2.2 s. 25 s later a hold of 10 s is placed, and captured after 8.5 s.
Expected: `ok`, as in release 0.3.
Came: `unknown_hold`. The lead goes by only 1 ms a second.
Cause: PATIENT_LEAD (crates/protocol/src/clock/slot_clock.rs:27). The journal names this cost, but gateways.md ("Holds") and the changelog do not.
--control: no step. Needs libfaketime.
"""

import os
import time
from pathlib import Path

from lib import faketime_libraries, give_up, key, new_id
from small_ledger import CALM, CONTROL, Ledger, verdict

STEP = 0 if CONTROL else -2.2
c = Ledger(shards=2, **CALM)
Path(c.dir, "offset").write_text("+0\n")
false_clock = {"FAKETIME_TIMESTAMP_FILE": c.dir + "/offset", "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
c.env = dict.fromkeys([*c.nodes, *c.spares, *c.voters, "edge0"], false_clock | {"LD_PRELOAD": faketime_libraries()[0]})
c.up(1).whole().open(1, 1000)
Path(c.dir, "next").write_text(f"{STEP:+}\n")
os.rename(c.dir + "/next", c.dir + "/offset")
time.sleep(25)
fresh = lambda: key(new_id(int((time.time() + STEP) * 1000)))
began, hold = time.time(), fresh()
c.ok("POST", "1/holds", {"amount": "10", "lifetime_seconds": 10}, hold)
time.sleep(max(0, began + 8.5 - time.time()))
outcome = c.call("POST", f"1/holds/{hold}/captures", {"amount": "10"}, fresh())["outcome"]
time.time() - began < 9.5 or give_up("the capture was slow")
verdict(outcome == "ok", f"the capture got {outcome}")
