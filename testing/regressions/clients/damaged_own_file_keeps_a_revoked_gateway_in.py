"""While a node's own certificate file is damaged, it ignores every new revocation list.

Steps: a copy of r0s0's own file is cut short. The node logs that and serves on, as documented. The operator then revokes a gateway, and the sound new revoked.pem is in place.
Three seconds later that gateway pays on its open connection to r0s0, and on a new one.
Expected (SEC-4): the damaged file is ignored, and the revocation ends the gateway's sessions within a second.
Came: both payments are approved. The node logs nothing about the list, and `status` exits 0.
Control: no file is damaged.
"""

import sys
import time

from lib import *

c = Cluster(sys.argv[1], 21000, crash_after=1000)
c.cli("certificate", "issue", "stolen", check=True)
c.up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, check=True)
earlier = Wire(c, "r0s0", "stolen")
earlier.one(3, 0, 1)
if "--control" not in sys.argv:
    os.truncate(c.dir + "/certificates/holders/r0s0.pem", 500)
time.sleep(1)
logged = len(c.log("r0s0"))
c.cli("certificate", "revoke", "stolen", check=True)
time.sleep(3)
got = []
for connect in lambda: earlier, lambda: Wire(c, "r0s0", "stolen"):
    try:
        got.append(OUT[connect().one(1, new_id(), 1, 1)[0]])
    except (EOFError, OSError):
        got.append("closed")
print(
    f"the revoked gateway's payments got {got}; `status` exits {c.cli('status').returncode}; since the revocation r0s0 has logged {len(c.log('r0s0')[logged:].splitlines())} lines"
)
sys.exit(1 if "ok" in got else 0)
