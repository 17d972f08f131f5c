"""An outage that most machines ran through is believed at once, although one of their clocks is slow and another's voter has restarted.

Steps: two replicas, a spare and three voters have a machine each. One voter's wall clock is 2 s slow from the start. A hold of 5 s is placed.
Both replicas are down for 15 s, and another voter is restarted just before they return. Then a payment needs the hold's money.
Expected: the hold is gone at the first payment. The control has neither fault. Needs libfaketime.
"""

import time

from lib import faketime_libraries, give_up, new_id
from small_ledger import CALM, CONTROL, Ledger, need, verdict

PLACE_HOLD, LIFETIME, OUTAGE = 6, 5, 15
c = Ledger(**CALM)
c.env["arbiter2"] = {"LD_PRELOAD": faketime_libraries()[0], "FAKETIME": "+0" if CONTROL else "-2", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
c.up(0).whole()
c.open(1, 100)
placed = c.ask(PLACE_HOLD, new_id(), 1, 100, (LIFETIME * 1000).to_bytes(4, "little"))
if not placed or placed[0] != "ok":
    give_up("the hold was not placed")
for name in c.nodes:
    c.kill(name)
time.sleep(OUTAGE)
if not CONTROL:
    c.kill("arbiter1")
    c.start("arbiter1")
    need("the voter did not return", lambda: all(it["state"] == "serving" for it in c.status()["voters"]))
for name in c.nodes:
    c.start(name)
c.whole()
outcome = (c.pay(1, 100) or give_up("the shard does not serve"))[0]
verdict(outcome == "ok", f"the first payment after the outage was {outcome}")
