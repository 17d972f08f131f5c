"""A split command is interrupted, `--cancel` says that the split is cancelled, and the shard is split all the same (SPLIT-6).

Steps: the parent's syncs take 0.3 s, which only widens the moment. `shard split --shard 0` is killed just after the parent has sealed
its epoch for the order, and `shard split --cancel` is run at once.
Expected: a split of which --cancel says "is cancelled" (exit 0) does not happen.
Came: --cancel sees no split in the voters' configuration yet and closes the order. The replicas forget the cancellation with the epoch, and split.
With --control the cancellation comes once the parent has listed its recruits.
"""

import json
import os
import time

from _common import *

c = cluster(spares=3, slot_micros=2000, checkpoint_every="1MiB", copy_bytes_per_s="1MiB", part_bytes="256KiB").up(edges=0)
whole(c) or give_up("the cluster is not whole")
decided(c, [opening(a, profile=os.urandom(200)) for a in range(1, 20000)])
time.sleep(1)
c.cli("fault", "disk", "r0s0,r1s0", "slow", "--micros", 300000, check=True)
first, end = background(c, "shard", "split", "--shard", 0), time.time() + 40
while ('event="splitting"' if CONTROL else 'began to split off shard 1 event="sealed"') not in c.log("r0s0"):
    if time.time() > end:
        give_up("the split did not begin")
    time.sleep(0.005)
first.kill()
r = run(c, "shard", "split", "--cancel", "--json")
if r.returncode:
    verdict(True, "--cancel did not claim to have cancelled it")
if json.loads(r.stdout)["cancelled"] != [0]:
    give_up("the split was over too soon")
time.sleep(1)
c.cli("fault", "clear", "r0s0,r1s0")
time.sleep(15)
shards = len(c.status()["shards"])
verdict(shards == 1, f"--cancel exited with 0 and said {r.stdout.strip()}; 16 s later, with no command running, the cluster has {shards} shard(s)")
