"""In a cluster that has been upgraded from 0.3, an emptied `revoked.pem` still lets a revoked holder in again, and the authority forgets it.

Steps: release 0.3 makes a cluster, and revokes `thief`. This release migrates it, and the upgrade is finalized. A failed copy empties
`revoked.pem`. The operator revokes another holder, and runs `clockwork restart`. With --no-revoke, nobody else is revoked.
Expected (SEC-4): `thief` stays out, or some step refuses.
Came: every step succeeds, and `thief` pays.
"""

import sys
import time
from pathlib import Path

from _operating import Ledger, opening, verdict
from lib import give_up
from stored import migrate, stored


def recipe(old):
    for name in "thief", "other":
        old.cli("certificate", "issue", name, check=True)
    old.cli("certificate", "revoke", "thief", check=True)
    old.up(edges=0).whole()


c, _ = stored("0.3", recipe, Ledger, with_certificates=True)
migrate(c).up(edges=0).whole()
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
