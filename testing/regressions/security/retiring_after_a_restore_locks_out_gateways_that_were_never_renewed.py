"""After `--old-cluster-is-gone`, `retire-authority` locks out the holders `gateway` and `issuer`, which nobody has renewed (BACK-9).

Steps: a new cluster inherits the certificates, and the operator runs `certificate retire-authority` without any `renew`.
Expected: it is refused until they are renewed, as it is for any other inherited gateway, and as release 0.5 refuses it.
Came: the unused certificates of the new cluster's `init` superseded the ones in use, so it exited with 0 and dropped their authority.
--control: the old cluster has a gateway with a name of its own.
"""

import shutil

from lib import Wire
from small_ledger import CALM, CONTROL, Ledger, verdict

old = Ledger(**CALM).up(0).whole()
old.open(1, 1000)
if CONTROL:
    old.cli("certificate", "issue", "till", check=True)
backup = ["restore", "--from", old.dir + "/saved"]
old.cli("backup", "--to", backup[2], check=True)
old.kill_all()

c = Ledger(init=False, **CALM)
c.cli(*backup, "--old-cluster-is-gone", old.file, check=True)
shutil.copy(old.dir + "/certificates/holders/gateway.pem", c.dir + "/certificates/holders/kept.pem")
code = c.run("certificate", "retire-authority").returncode
for name in c.nodes:
    c.cli(*backup, "--name", name, check=True)
for name in c.voters:
    c.start(name)
c.cli(*backup, "--configuration", "--without-archive", check=True)
for name in c.nodes + c.spares:
    c.start(name)
c.whole()
try:
    found = Wire(c, "r0s0", "kept", timeout=20).one(3, 0, 1)[2]
except (OSError, EOFError) as error:
    found = error
verdict(found == 1000, f"retiring exited with {code}, and the read of the gateway that kept its certificate got {found}")
