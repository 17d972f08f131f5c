"""Nodes that are killed while `revoked.pem` is an older list start with that list, and a revoked holder pays (SEC-4).

Steps: revoke `thief`. A copy then puts the earlier `revoked.pem` back. Both replicas are killed and started.
Expected: `thief` stays out, as it does while they run.
Came: `thief` pays.
Cause: a process keeps the revocations that it has seen only in memory.
--control: the list is not put back.
"""

import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict


def thief_pays():
    return c.run("authorize", "--account", 1, "--amount", 7, "--identity", f"{c.dir}/certificates/holders/thief.pem").returncode == 0


c = Ledger().up(edges=0).whole()
c.ask(*opening(1, 100_000))
c.cli("certificate", "issue", "thief", check=True)
need("the holder could never pay", thief_pays)
file = Path(c.dir, "certificates/revoked.pem")
earlier = file.read_text()
c.cli("certificate", "revoke", "thief", check=True)
time.sleep(1.5)
need("the holder was not shut out", lambda: not thief_pays())
if not CONTROL:
    file.write_text(earlier)
time.sleep(1.5)
for name in c.nodes:
    c.kill(name)
for name in c.nodes:
    c.start(name)
need("the replicas did not return", c.wait)
has_paid = thief_pays()
verdict(not has_paid, "the revoked holder has paid" if has_paid else "the revoked holder stays out")
