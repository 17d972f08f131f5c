"""In a cluster that has been upgraded from 0.3, an emptied `revoked.pem` still lets a revoked holder in again, and the authority forgets it.

Steps: release 0.3 (CLOCKWORK_0_3) makes a cluster, and revokes `thief`. This release runs it, and the upgrade is finalized. A failed copy empties
`revoked.pem`. The operator revokes another holder, and runs `clockwork restart`. With --no-revoke, nobody else is revoked.
Expected (SEC-4): `thief` stays out, or some step refuses.
Came: every step succeeds, and `thief` pays.
Control: this release makes the first revocation.
"""

import os
import sys
import time
from pathlib import Path

from _operating import CONTROL, Ledger, opening, verdict
from lib import give_up

new = os.path.abspath(sys.argv[1])
c = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("CLOCKWORK_0_3 is not set"))
if CONTROL:
    c.bin = new
for name in "thief", "other":
    c.cli("certificate", "issue", name, check=True)
c.cli("certificate", "revoke", "thief", check=True)
c.bin = new
c.up(edges=0).whole()
c.run("upgrade", "--finalize", check=True)
c.ask(*opening(1, 1000))


def steal():
    return c.run("authorize", "--account", 1, "--amount", 7, "--identity", f"{c.dir}/certificates/holders/thief.pem").returncode == 0


if steal():
    give_up("the revocation did not count")
Path(c.dir, "certificates/revoked.pem").write_text("")
time.sleep(1.5)
if "--no-revoke" not in sys.argv:
    c.run("certificate", "revoke", "other")
c.run("restart", "r0s0", "r1s0", "--seconds", 30)
has_paid = steal()
verdict(not has_paid, "the revoked holder has paid" if has_paid else "the revoked holder stays out")
