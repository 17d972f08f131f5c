"""`reconcile --backup` waits for an archive that is a little behind the backup, as it usually is behind a continuous one (RECON-1).

Steps: the archiver is frozen while a payment is made and backed up, and goes on a second after the command has begun.
The command then runs 20 times on the growing backup of a follower, with a payment before each.
Expected: it exits with 0, since 1 is what it gives for books that do not balance.
"""

import signal
import threading
import time

from _transfers import Bank
from small_ledger import need, verdict

c = Bank().books()
c.open(1, 1_000)
c.sig("archive", signal.SIGSTOP)
c.pay(1, 5)
c.cli("backup", "--to", c.dir + "/saved", check=True)
threading.Timer(1, c.sig, ["archive", signal.SIGCONT]).start()
code, found = c.reconcile("--backup", c.dir + "/saved")
if code:
    verdict(False, f"reconcile exited with {code}: {found}")
vault = c.dir + "/vault"
c.launch("follower", ["backup", "--cluster", c.file, "--follow", "--to", vault], "follower.log")
need("the backup did not begin", lambda: c.cli("backup", "--verify", vault).returncode == 0, 60)
runs = []
for _ in range(20):
    c.pay(1, 1)
    time.sleep(0.37)
    runs.append(c.reconcile("--backup", vault))
failed = [run for run in runs if run[0]]
verdict(not failed, f"{len(failed)} of {len(runs)} runs beside the follower failed: {failed[:1]}")
