"""Three hosts reach each other by IPv6 alone. Their names then also get IPv4 addresses, to which there is no route (FAULT-6).

A node is killed and started again, and must serve within 20 s. The control adds no address.
Names come from a hosts file in a mount namespace of the script's own.
"""

import subprocess
import time

from _common import CONTROL, Named, give_up, own_host_names, until, verdict

publish = own_host_names()
hosts = {f"{it}.test": f"fd00::{it}" for it in "abc"}
for ip in hosts.values():
    subprocess.run(["ip", "addr", "add", ip, "dev", "lo", "nodad"], check=False).returncode and give_up("no IPv6")
publish(hosts)
c = Named(hosts).up()
subprocess.run(["ip", "route", "get", "192.0.2.1"], capture_output=True, check=False).returncode or give_up("it needs a network namespace of its own")
if not CONTROL:
    with open("/etc/hosts", "a") as file:
        file.writelines(f"192.0.2.{n + 1} {name}\n" for n, name in enumerate(hosts))
time.sleep(2)
c.kill("r0s0")
c.start("r0s0")
is_back = until(lambda: c.ready("r0s0"), 20)
verdict(is_back, "r0s0 serves again" if is_back else "r0s0 is still out after 20 s: " + c.cli("status").stdout.strip().splitlines()[-1])
