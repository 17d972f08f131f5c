"""SIGHUP, which asks a service to reload, ends the follower. --control: no signal is sent."""

import signal

from _following import await_slot, follow, verified
from lib import until
from small_ledger import CALM, CONTROL, Ledger, verdict

c = Ledger(**CALM).up(0).whole()
saved = c.dir + "/saved"
follow(c, saved)
await_slot(c, saved, c.open(1, 1000)[1][0])
if not CONTROL:
    c.sig("follower", signal.SIGHUP)
slot = c.pay(1, 1)[1][0]
until(lambda: c.procs["follower"].poll() is not None or verified(c, saved, "--at-slot", slot), 30)
code = c.procs["follower"].poll()
verdict(code is None and verified(c, saved, "--at-slot", slot), f"the follower's exit code is {code}")
