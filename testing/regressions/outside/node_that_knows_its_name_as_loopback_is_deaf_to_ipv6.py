"""Three hosts have names with only IPv6 addresses. One has Debian's usual line `127.0.1.1 NAME` in its own /etc/hosts (FAULT-6; deploy.md, "5. Start").

Its node restarts, and must serve again within 25 s, as it does with that line on an IPv4 network (--ipv4). The control has no such line.
Names come from hosts files in mount namespaces of the script's own.
"""

import subprocess
import sys
from pathlib import Path

from _common import CONTROL, Named, give_up, log_to, own_host_names, until, verdict

publish = own_host_names()
hosts = {f"{it}.test": f"10.9.0.{n + 1}" if "--ipv4" in sys.argv else f"fd00::{it}" for n, it in enumerate("abc")}
for ip in hosts.values():
    subprocess.run(["ip", "addr", "add", ip, "dev", "lo", *["nodad"] * (":" in ip)], check=False).returncode and give_up("no IPv6")
publish(hosts)
c = Named(hosts).up()
c.kill("r0s0")
own = hosts | ({} if CONTROL else {"a.test": "127.0.1.1"})
Path(c.dir, "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in own.items()))
start = f'mount --bind {c.dir}/hosts /etc/hosts && exec {c.bin} node --name r0s0 --cluster {c.file}'
c.procs["r0s0"] = subprocess.Popen(["unshare", "--mount", "sh", "-c", start], stderr=log_to(c.dir + "/r0s0.log"))
is_back = until(lambda: c.ready("r0s0"), 25)
c.procs["r0s0"].poll() is None or give_up("the node has ended: " + c.log("r0s0")[-300:])
verdict(is_back, "r0s0 serves again" if is_back else "r0s0 runs, and is still out after 25 s: " + c.cli("status").stdout.strip().splitlines()[-1])
