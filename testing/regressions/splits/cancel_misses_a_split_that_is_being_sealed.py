"""A split command is interrupted, `--cancel` says that the split is cancelled, and the shard is split all the same (SPLIT-6).

Steps: `shard split --shard 0` is killed once the parent has sealed its epoch for the order. The parent's calls to the voters are
held back while `shard split --cancel` runs, for 5 s at most.
Expected: a split of which --cancel says "is cancelled" (exit 0) does not happen.
Came: --cancel sees no split in the voters' configuration yet and closes the order. The replicas forget the cancellation with the epoch, and split.
With --control the cancellation comes once the parent has listed its recruits.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from _common import *

c = cluster(spares=3, slot_micros=2000, checkpoint_every="1MiB", copy_bytes_per_s="1MiB", part_bytes="256KiB")
points, spares = c.points(*c.nodes), c.points(*c.spares)
c.up(edges=0)
whole(c) or give_up("the cluster is not whole")
decided(c, [opening(a, profile=os.urandom(200)) for a in range(1, 20000)])
sealed = points.trap("event-splitting" if CONTROL else "event-sealed", where="" if CONTROL else "began to split off shard 1")
first = background(c, "shard", "split", "--shard", 0)
reach(sealed)
swap, copy = points.trap("swap"), spares.trap("job-StorePart")
first.kill()
sealed.release()
with ThreadPoolExecutor() as pool:
    cancelling = pool.submit(run, c, "shard", "split", "--cancel", "--json")
    if not CONTROL:
        reach(swap)
        wait([cancelling], 5)
    swap.release()
r = cancelling.result()
copy.release()
if r.returncode:
    verdict(True, "--cancel did not claim to have cancelled it")
if json.loads(r.stdout)["cancelled"] != [0]:
    give_up("the split was over too soon")
time.sleep(15)
shards = len(c.status()["shards"])
verdict(shards == 1, f"--cancel exited with 0 and said {r.stdout.strip()}; 15 s later, with no command running, the cluster has {shards} shard(s)")
