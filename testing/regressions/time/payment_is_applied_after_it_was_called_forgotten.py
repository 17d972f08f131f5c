"""`too_old` says that an ID has been forgotten, and such an ID is decided only as a late request (Rule 12).

Steps, with the retry window enforced: a payment waits in the socket of a paused node. Its retry at the other node is `too_old`. The first node wakes.
Expected: the payment is not applied. In the control nothing is paused, and the payment is applied before its retry.
"""

import signal
import time

from lib import OUT, PatientWire, Wire, message, new_id, request
from small_ledger import CONTROL, Ledger, need, verdict

AUTHORIZE, CREDIT, READ, WINDOW = 1, 2, 3, 2
c = Ledger(retry_window_millis=WINDOW * 1000, enforce_retry_window="true").up(edges=0).whole()
c.open(1, 10_000)
first, second, payment = Wire(c, "r0s0", timeout=30), PatientWire(c, "r1s0"), new_id()
first.one(READ, 0, 1)
if not CONTROL:
    c.sig("r0s0", signal.SIGSTOP)
    need("the shard did not go on without the paused node", lambda: c.balance(1, via=["r1s0"]) is not None)
first.s.sendall(message(request(99, AUTHORIZE, payment, 1, 700)))
end = time.monotonic() + WINDOW + 1
while time.monotonic() < end:
    second.one(CREDIT, new_id(), 2, 1)
    time.sleep(0.1)
retry = OUT[second.one(AUTHORIZE, payment, 1, 700)[0]]
need(f"the retry got {retry}", lambda: retry == "too_old", 0.1)
before = c.balance(1, via=["r1s0"])
c.sig("r0s0", signal.SIGCONT)
c.whole()
time.sleep(3)
after = c.balance(1, via=["r0s0"])
verdict(after == before, f"the retry was too_old with a balance of {before}, which was {after} once the node was back")
