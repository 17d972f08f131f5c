"""A router that was paused while an upgrade from 0.2 was finalized refuses the requests that waited for it as `invalid` (CORE-7, UP-8).

Steps: a cluster of release 0.2 (CLOCKWORK_0_2) is restarted with this release. router1 is paused, and `upgrade --finalize` exits with 0.
A payment that names its merchant is approved through router0. Its retries are sent to router1, which then resumes.
Expected: the first answer, or `unavailable`.
Came: `invalid`, which is final.
--control: the pause begins only after finalizing.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import OUT, give_up, new_id
from machines import CONTROL, World, verdict

w = World([1, 2], [3], voters=[1, 2, 3], routers=[4, 5], binary=os.environ.get("CLOCKWORK_0_2") or give_up("CLOCKWORK_0_2 is not set")).up()
w.open(7, 1000)
w.bin = os.path.abspath(sys.argv[1])
for name in w.tables:
    w.kill(name)
    w.start(name)
    if w.cli("wait", "--seconds", 40).returncode:
        give_up(f"{name} did not return")
time.sleep(3)
wires = [w.wire("router1", 5) for _ in range(6)]
if not CONTROL:
    w.signal([5], signal.SIGSTOP)
if w.run("upgrade", "--finalize", "--seconds", 30).returncode:
    give_up("the upgrade was not finalized")
w.signal([5], signal.SIGSTOP)
payment = (65, new_id(), 7, 300, bytes([1, 0, 0x40, 4]) + b"CAFE")
if (w.ask(*payment, via=["router0"]) or [None])[0] != "ok":
    give_up("the payment was not approved")
with ThreadPoolExecutor(len(wires)) as pool:
    retries = [pool.submit(wire.one, *payment) for wire in wires]
    time.sleep(0.1)
    w.signal([5], signal.SIGCONT)
outcomes = [OUT[retry.result()[0]] for retry in retries]
verdict("invalid" in outcomes, f"the retries of an approved payment got {outcomes}")
