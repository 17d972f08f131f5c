"""A split command that fails as "cancelled" says to run it again, and the repeat splits a shard a second time, which cannot be undone.

Steps: `shard split --shard 0,1`. The recruits of one child cannot hear each other, so only the other split happens. `shard split --cancel`
ends the first command with "run this command again to go on". The network is mended, and the command is run again.
Expected (SPLIT-6): four shards, or no advice to repeat it.
Came: five shards.
Control: the first command is killed instead.
"""

import json
import subprocess
import time

from _operating import CONTROL, Ledger, need, verdict

c = Ledger(shards=2, spares=7, crash_after=700).up(edges=0).whole()
c.run("fault", "partition", "spare0", "spare1,spare2,spare3,spare4,spare5,spare6", check=True)
line = ["shard", "split", "--shard", "0,1", "--json"]
first = c.procs["split"] = subprocess.Popen([c.bin, *line, "--cluster", c.file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
need("one of the splits", lambda: len(c.status()["shards"]) == 3)
time.sleep(1)
if CONTROL:
    first.kill()
else:
    c.run("shard", "split", "--cancel")
    time.sleep(2)
c.run("fault", "clear", check=True)
said = first.communicate(timeout=60)[0]
print("the first command:", first.returncode, said.splitlines()[-1:])
if not CONTROL and "run this command again" not in said:
    verdict(True, "it does not advise a repeat")
c.whole()
shards = json.loads(c.run(*line, check=True).stdout)["shards"]
verdict(shards == 4, f"two shards were to be split once each, and the cluster has {shards}")
