"""`drain` prints "Drained router0." and exits 0 for a router that it could not reach, and that goes on serving (CHG-1, CHG-2).

Steps: close router0's `admin` port to the operator, and run `clockwork drain router0`.
Expected: the router has handed over and exited, or the command fails, as it does for a member ("cannot reach ...").
Came: exit code 0, and the router runs and is ready. The same holds for a spare that stands by.
The control leaves the port open.
"""

import subprocess
import time

from _common import *

c = Deployed("--routers", "127.0.0.20,127.0.0.21")
c.start("router0")
c.start("router1")
c.begin()
time.sleep(2)
host, port = c.address("router0", "admin")
if not CONTROL:
    subprocess.run(
        [
            "nft",
            f"add table ip cut; add chain ip cut i {{ type filter hook input priority 0; }};add rule ip cut i ip daddr {host} tcp dport {port} drop",
        ],
        check=True,
    )
r = c.cli("drain", "router0", "--seconds", 30)
time.sleep(3)
serves = c.ready("router0")
verdict(
    r.returncode != 0 or not serves,
    f"`drain` exits {r.returncode} with {(r.stdout + r.stderr).strip()!r}, and router0 {'serves' if serves else 'has left'}",
)
