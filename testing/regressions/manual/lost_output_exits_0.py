"""`exceptions`, `lookup`, `clear --json` and `status` exit 0 and say nothing when their output cannot be written (STAT-3, CLEAR-7, ARCH-8).

Steps: make one exception. Run the commands as a nightly job does, with their output sent to a file, on a disk that is full (/dev/full).
Expected: "An error exits with 1", as `feed` and `inspect` do.
Came: exit code 0, no word on standard error, and an empty file, which for `exceptions` reads as "nothing waits".
The control writes to a disk with room.
"""

import os
import subprocess

from _common import *
from lib import give_up, key

c = Deployed().begin()
c.run("archiver", "archive")
c.cli("open", "--account", 1, "--balance", 10000, "--currency", 978, check=True)
for name, account in (("good", 1), ("bad", 2)):
    with open(f"{c.dir}/{name}.csv", "w") as f:
        f.write(f"account,amount,currency,life_cycle,step,reference\n{account},5200,978,{key()},P01,1\n")
c.cli("clear", c.dir + "/bad.csv")
if "1 open" not in c.cli("exceptions").stdout:
    give_up("the row is no exception")
path, liars = c.dir + "/out" if CONTROL else "/dev/full", []
for command in (["exceptions", "--json"], ["lookup", "--account", "1", "--json"], ["clear", c.dir + "/good.csv", "--json"], ["status", "--json"]):
    with open(path, "w") as out:
        r = subprocess.run([c.bin, *command, "--cluster", c.file], stdout=out, stderr=subprocess.PIPE, timeout=60, check=False)
    if r.returncode == 0 and os.path.getsize(path) == 0:
        liars.append(command[0])
verdict(not liars, f"these exited 0 with all of their output lost: {liars}")
