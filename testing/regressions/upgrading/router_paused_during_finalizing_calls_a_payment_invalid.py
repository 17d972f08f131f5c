"""A router that was paused while an upgrade was finalized refuses the requests that waited for it as `invalid` (CORE-7, UP-8).

Steps: a cluster of release 0.5 is restarted with this release. router1 is paused, and `upgrade --finalize` exits with 0.
A request that only the new rules take is applied through router0. Its retries are sent to router1, which then resumes.
Expected: the first answer, or `unavailable`.
Came: `invalid`, which is final.
--control: the pause begins only after finalizing.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _routers import applied_under_new_rules, finalize, unfinalized
from lib import OUT
from machines import CONTROL, verdict

w = unfinalized([4, 5])
time.sleep(3)
wires = [w.wire("router1", 5) for _ in range(6)]
if not CONTROL:
    w.signal([5], signal.SIGSTOP)
finalize(w)
w.signal([5], signal.SIGSTOP)
request = applied_under_new_rules(w)
with ThreadPoolExecutor(len(wires)) as pool:
    retries = [pool.submit(wire.one, *request) for wire in wires]
    time.sleep(0.1)
    w.signal([5], signal.SIGCONT)
outcomes = [OUT[retry.result()[0]] for retry in retries]
verdict("invalid" in outcomes, f"the retries of an applied request got {outcomes}")
