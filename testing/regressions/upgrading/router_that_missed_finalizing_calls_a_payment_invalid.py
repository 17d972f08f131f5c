"""A router that was cut off while an upgrade from 0.2 was finalized refuses sound payments as `invalid` when it returns (CORE-7, UP-8).

Steps: a cluster of release 0.2 (CLOCKWORK_0_2) is restarted with this release. router1's machine is cut off, and `upgrade --finalize` exits with 0.
A payment that names its merchant, as gateways now may, is approved through router0. The cut ends, and router1 gets the payment's retries.
Expected: the first answer, or `unavailable`, which a client retries.
Came: `invalid`, which is final and blames the caller, for up to 2.5 s. Needs nft and a network namespace.
--control: the cut begins only after finalizing.
"""

import os
import sys
import time
from collections import Counter

from lib import OUT, give_up, new_id
from machines import CONTROL, World, host, verdict

w = World([1, 2], [3], voters=[1, 2, 3], routers=[4, 5], binary=os.environ.get("CLOCKWORK_0_2") or give_up("CLOCKWORK_0_2 is not set")).up()
w.open(7, 1000)
w.bin = os.path.abspath(sys.argv[1])
for name in w.tables:
    w.kill(name)
    w.start(name)
    if w.cli("wait", "--seconds", 40).returncode:
        give_up(f"{name} did not return")


def cut_off():
    w.cuts.append(f"ip daddr {host(5)} meta mark set 1")
    w.isolate([5])


if not CONTROL:
    cut_off()
if w.run("upgrade", "--finalize", "--seconds", 30).returncode:
    give_up("the upgrade was not finalized")
cut_off()
payment = (65, new_id(), 7, 300, bytes([1, 0, 0x40, 4]) + b"CAFE")
if (w.ask(*payment, via=["router0"]) or [None])[0] != "ok":
    give_up("the payment was not approved")
w.heal()
wire, outcomes, end = w.wire("router1", 5), Counter(), time.time() + 4
while time.time() < end:
    outcomes[OUT[wire.one(*payment)[0]]] += 1
    time.sleep(0.01)
verdict(outcomes["invalid"], f"the retries of an approved payment got {dict(outcomes)}")
