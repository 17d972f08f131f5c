"""`shard split --cancel` says that a split is cancelled, and the split then happens (SPLIT-6).

Steps: a shard with some accounts and a slow copy. `clockwork shard split --shard 0` runs, as in another terminal. While the spares copy,
`clockwork shard split --cancel` is run.
Expected: a split of which --cancel says "is cancelled" (exit 0) does not happen. Or --cancel refuses.
Came: the first command takes the cancellation for a setback, asks again without any order at the voters, and the shard is split for good.
With --control the first command is killed before the cancellation.
"""

import json
import os
import subprocess
import time

from _common import *

c = cluster(spares=3, slot_micros=2000, checkpoint_every="1MiB", copy_bytes_per_s="1MiB", part_bytes="256KiB")
points = c.points(*c.spares)
c.up(edges=0)
whole(c) or give_up("the cluster is not whole")
decided(c, [opening(a, profile=os.urandom(200)) for a in range(1, 25000)])
copy = points.trap("job-StorePart")
first = background(c, "shard", "split", "--shard", 0)
reach(copy)
if CONTROL:
    first.kill()
r = run(c, "shard", "split", "--cancel", "--json")
copy.release()
if r.returncode:
    first.kill()
    verdict(True, "--cancel did not claim to have cancelled it")
if json.loads(r.stdout)["cancelled"] != [0]:
    first.kill()
    give_up("the split was over too soon")
try:
    first.wait(40)
except subprocess.TimeoutExpired:
    first.kill()
time.sleep(10 if CONTROL else 1)
shards = len(c.status()["shards"])
verdict(shards == 1, f"--cancel exited with 0 and said {r.stdout.strip()}; the cluster now has {shards} shard(s)")
