"""An archiver whose shared disk is not mounted begins a second archive, and lets the nodes drop what the real one lacks (ARCH-12, FEED-8).

Steps: a cluster whose feed has not yet wrapped, with `archiver` and `archive` as `init` writes them. Its archiver's host restarts, and the
shared disk fails to mount, so the archive's path is an empty folder there. Payments go on for a lap of the feed. Mount the disk, start the
archiver again, and settle the day with `archive --until-now`.
Expected: the nodes drop nothing that the real archive lacks. They may refuse payments instead.
Came: the archiver begins a new archive in the mount point, and confirms it.
The nodes drop the changes, and the real archive needs `--accept-gap`.
The control restarts the archiver with the disk mounted. It needs `unshare --mount`.
"""

import os
import random
import signal
import subprocess
import time

from _common import *
from lib import give_up, key

c = Deployed(feed_bytes="16MiB").begin()
c.run("archiver", "archive")
c.start("edge0")
for account in range(1, 21):
    c.cli("open", "--account", account, "--balance", 10**9, check=True)
c.cli("archive", "--until-now", check=True)
c.sig("archiver", signal.SIGTERM)
c.procs["archiver"].wait(30)
os.mkdir(c.dir + "/mount-point")
hide = ["unshare", "--mount", "--propagation", "private", "sh", "-c", f'mount --bind {c.dir}/mount-point {c.archive} && exec "$@"', "sh"]
if subprocess.run(hide + ["true"], check=False).returncode:
    give_up("it cannot make a mount namespace")
c.run("archiver", "archive", before=[] if CONTROL else hide)
time.sleep(2)
paid, end = 0, time.time() + 60
while paid < 600_000 and time.time() < end:
    batch = [
        {"kind": "authorize", "account": random.randrange(1, 21), "id": key(), "amount": 1, "reference": {"merchant": os.urandom(7).hex()}}
        for _ in range(1000)
    ]
    paid += sum(a["outcome"] == "ok" for a in c.call("POST", "/v1/batch", {"requests": batch})["answers"])
if paid < 200_000:
    give_up(f"only {paid} payments")
time.sleep(3)
c.sig("archiver", signal.SIGTERM)
c.procs["archiver"].wait(30)
r = c.cli("archive", "--until-now")
verdict(
    r.returncode == 0,
    f"after {paid} payments the real archive "
    + ("is complete" if r.returncode == 0 else "cannot go on: " + r.stderr.splitlines()[-1].replace(c.dir, "DIR")),
)
