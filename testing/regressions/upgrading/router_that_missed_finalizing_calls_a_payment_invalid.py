"""A router that was cut off while an upgrade was finalized refuses sound requests as `invalid` when it returns (CORE-7, UP-8).

Steps: a cluster of release 0.5 is restarted with this release. router1's machine is cut off, and `upgrade --finalize` exits with 0.
A request that only the new rules take is applied through router0. The cut ends, and router1 gets its retries.
Expected: the first answer, or `unavailable`, which a client retries.
Came: `invalid`, which is final and blames the caller, for up to 2.5 s. Needs nft and a network namespace.
--control: the cut begins only after finalizing.
"""

import time
from collections import Counter

from _routers import applied_under_new_rules, finalize, unfinalized
from lib import OUT
from machines import CONTROL, host, verdict

w = unfinalized([4, 5])


def cut_off():
    w.cuts.append(f"ip daddr {host(5)} meta mark set 1")
    w.isolate([5])


if not CONTROL:
    cut_off()
finalize(w)
cut_off()
request = applied_under_new_rules(w)
w.heal()
wire, outcomes, end = w.wire("router1", 5), Counter(), time.time() + 4
while time.time() < end:
    outcomes[OUT[wire.one(*request)[0]]] += 1
    time.sleep(0.01)
verdict(outcomes["invalid"], f"the retries of an applied request got {dict(outcomes)}")
