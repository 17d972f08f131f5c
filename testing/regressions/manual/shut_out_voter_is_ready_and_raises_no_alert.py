"""A voter that the others do not hear stays ready, and no alert tells of it, so the next failure stops payments (STAT-5, STAT-6).

Steps: three machines with a voter each, under Prometheus. Renew the voters' certificate and revoke the old one, but let the spare's host
miss the new file. (With `--cut`, a firewall rule cuts that voter off instead, and leaves its metrics open.) Wait until the others have
dropped it. Read its /readyz and the alerts. Then lose one node's machine.
Expected: "A voter is ready once every record names it", and ClockworkVoterNotNamed ("this voter does not reach the others") or
ClockworkVotersFew is at least pending.
Came: /readyz is 200 `serving`, `voter_chains_named` is 2 of 2, and no alert is pending. The one lost machine stops payments.
The control kills that voter instead, which the alerts do see.
"""

import os
import re
import shutil
import subprocess
import sys
import time

from _common import *
from lib import give_up

c = Deployed(replace_after_millis=5000)
on = lambda node: next(v for v in c.voters if c.address(v, "address")[0] == c.address(node, "admin")[0])
odd, own = on("spare0"), c.dir + "/host"
os.mkdir(own)
shutil.copy(c.file, own)
shutil.copytree(c.dir + "/certificates", own + "/certificates")
start = c.start
group = ["setpriv", "--regid", "64001", "--clear-groups"] if "--cut" in sys.argv else []
c.start = lambda n: c.run(n, "arbiter", "--name", n, "--cluster", own + "/cluster.toml", before=group) if n == odd else start(n)
c.begin()
p = Prometheus(c)
c.cli("open", "--account", 1, "--balance", 1000, check=True)
if CONTROL:
    c.kill(odd)
elif group:
    host, port = c.address(odd, "address")
    subprocess.run(
        [
            "nft",
            (
                "add table ip cut; add chain ip cut o { type filter hook output priority 0; };"
                f"add rule ip cut o ip daddr {host} tcp dport {port} drop; add rule ip cut o meta skgid 64001 tcp dport {port} drop"
            ),
        ],
        check=True,
    )
else:
    c.cli("certificate", "renew", "arbiter", check=True)
    time.sleep(2)
    c.cli("certificate", "revoke", "arbiter", "--superseded", check=True)
    shutil.copy(c.dir + "/certificates/revoked.pem", own + "/certificates")
about_voters = lambda: sorted(a for a in p.alerts() if re.search("Voter|Arbiter|NodeDown|Certificate", a))
until(lambda: about_voters() and not c.ready(odd), 60)
alerts, ready = about_voters(), c.ready(odd)
state = next(v["state"] for v in c.status()["voters"] if v["name"] == odd)
if state == "serving":
    give_up("the voter was not shut out")
c.kill("r1s0")
c.kill(on("r1s0"))
time.sleep(8)
paid = c.cli("authorize", "--account", 1, "--amount", 1).returncode == 0
verdict(
    alerts and not ready,
    f"`status` calls {odd} {state}; its /readyz is {'200' if ready else 'not 200'}; the alerts were {alerts}; "
    f"after one lost machine a payment {'succeeds' if paid else 'fails'}",
)
