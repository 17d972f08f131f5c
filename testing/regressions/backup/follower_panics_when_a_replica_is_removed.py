"""The follower aborts after `replica remove`.

Steps: follow a cluster of three replicas, and run `clockwork replica remove`, which changes the cluster file.
Expected: the follower goes on. "All processes take up new addresses and processes from the cluster file."
Came: it panics with "index out of bounds", and later payments reach no backup until somebody starts it again.
--control: that replica is only drained.
"""

import time

from _following import await_slot, follow, verified
from _operating import CONTROL, Ledger, opening, until, verdict
from lib import new_id

c = Ledger(replicas=3, spares=2, voters=5).up(0).whole()
saved = c.dir + "/saved"
follow(c, saved)
await_slot(c, saved, c.ask(*opening(1, 1000))[1][0])
c.run(*(["drain", "r2s0"] if CONTROL else ["replica", "remove"]), check=True)
time.sleep(6)  # The follower reads the file again two seconds after a call has failed.
slot = c.ask(1, new_id(), 1, 1)[1][0]
has_it = bool(until(lambda: verified(c, saved, "--at-slot", slot), 10))
code, why = c.procs["follower"].poll(), [it for it in c.log("follower").splitlines() if "panicked" in it]
verdict(code is None and has_it and not why, f"the follower's exit code is {code}, and the backup has the next payment: {has_it} {' '.join(why)}")
