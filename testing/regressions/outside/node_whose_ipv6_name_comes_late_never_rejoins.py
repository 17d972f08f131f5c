"""A node that starts before its name resolves must come back once it does (FAULT-6; deploy.md, "5. Start").

Steps: three hosts have names with only IPv6 addresses. r0s0 is killed and starts again while its name does not resolve, for one second.
Expected: it serves again within 25 s.
Came: it listens on 0.0.0.0 for good, so no peer, gateway or `status` reaches it. It runs on, so systemd does not start it again.
The control leaves the name in place. Names come from a hosts file in a mount namespace of the script's own.
"""

import subprocess
import time

from _common import *

publish = own_host_names()
hosts = {"a.test": "fd00::a", "b.test": "fd00::b", "c.test": "fd00::c"}
for ip in hosts.values():
    subprocess.run(["ip", "addr", "add", ip + "/128", "dev", "lo", "nodad"], check=False).returncode and give_up("no IPv6")
publish(hosts)
c = Named(hosts).up()
c.kill("r0s0")
if not CONTROL:
    publish({name: ip for name, ip in hosts.items() if name != "a.test"})
c.start("r0s0")
time.sleep(1)
publish(hosts)


def serves():
    if c.procs["r0s0"].poll():
        c.start("r0s0")  # As its unit would.
    return c.ready("r0s0")


is_back = until(serves, 25)
verdict(
    is_back,
    "r0s0 serves again"
    if is_back
    else "r0s0 runs, and is still out 25 s after its name has come back: " + c.cli("status").stdout.strip().splitlines()[-1],
)
