"""`restart` goes ahead although the node has logged that a restart would forget revocations, and a revoked holder then pays.

Steps: revoke `thief`. A copy then puts the earlier `revoked.pem` back. Run `clockwork restart`.
Expected (SEC-4; changing.md: `restart` refuses if "certificates have a mistake"): the nodes refuse, and `thief` stays out.
Came: exit code 0, and `thief` pays.
Control: the list is not put back.
"""

import time
from pathlib import Path

from _operating import CONTROL, Ledger, opening, verdict

c = Ledger().up(edges=0).whole()
c.ask(*opening(1, 1000))
c.cli("certificate", "issue", "thief", check=True)
file = Path(c.dir, "certificates/revoked.pem")
earlier = file.read_text()
c.cli("certificate", "revoke", "thief", check=True)
time.sleep(1.5)
if not CONTROL:
    file.write_text(earlier)
time.sleep(1.5)
print(c.log("r0s0").splitlines()[-1])
c.run("restart", "r0s0", "r1s0", "--seconds", 30)
has_paid = c.run("authorize", "--account", 1, "--amount", 7, "--identity", f"{c.dir}/certificates/holders/thief.pem").returncode == 0
verdict(not has_paid, "the revoked holder has paid" if has_paid else "the revoked holder stays out")
