"""`reconcile --backup` waits for an archive that is a little behind the backup, as it usually is behind a continuous one (RECON-1).

Steps: the archiver is frozen while a payment is made and backed up, and goes on a second after the command has begun.
Expected: it exits with 0, since 1 is what it gives for books that do not balance.
"""

import signal
import threading

from _transfers import Bank
from small_ledger import verdict

c = Bank().books()
c.open(1, 1_000)
c.sig("archive", signal.SIGSTOP)
c.pay(1, 5)
c.cli("backup", "--to", c.dir + "/saved", check=True)
threading.Timer(1, c.sig, ["archive", signal.SIGCONT]).start()
code, found = c.reconcile("--backup", c.dir + "/saved")
verdict(code == 0, f"reconcile exited with {code}: {found}")
