"""`status` succeeds, and names nobody, although a node's `revoked.pem` has lost its revocations.

Steps: r0s0 has a certificate folder of its own. A gateway is revoked, and the list is copied there. Then that copy is emptied.
Expected (SECURITY.md, "Certificates"): "`clockwork status` names the process and fails".
Came: it exits 0, so nothing warns that r0s0 will not start again.
Control: the copy stays whole, and `status` must succeed.
"""

import shutil
import time
from pathlib import Path

from _operating import CONTROL, Ledger, verdict

c = Ledger()
c.cli("certificate", "issue", "thief", check=True)
c.cli("certificate", "revoke", "thief", check=True)
host, shared = Path(c.dir, "host"), c.file
shutil.copytree(f"{c.dir}/certificates", host / "certificates")
c.file = shutil.copy(shared, host)
c.start("r0s0")
c.file = shared
for name in [*c.voters, "r1s0", *c.spares]:
    c.start(name)
c.whole()
if not CONTROL:
    (host / "certificates/revoked.pem").write_text("")
time.sleep(3)
code = c.run("status").returncode
verdict((code == 0) == CONTROL, f"`status` exits {code}; r0s0 last logged: {c.log('r0s0').splitlines()[-1]}")
