"""One cut link stops shards for as long as it lasts, because the voters of one end drop those of the other.

Steps: four shards in three sites, with the voters where `init` puts them (2, 2, 1) and a witness-only spare in north, as sites.md
advises. The link between east and west is cut. Both still reach north, and no process fails. Every shard fails over, some to east
and some to west, and all serve. Then `replace_after_millis` passes.
Expected (SITE-1, FAULT-9, VOTE-2; guarantees.md "Progress"): they go on serving. Each side has a replica, the spare and 3 of 5 voters.
Came: the voters of one side drop the other side's from the records. The shards that serve from that other side lose their leases
5 s later, and neither side takes them over. They refuse every request, at every node, until the link is repaired.
With --machines it is three machines without sites and with an ordinary spare, and the link between the replicas' machines is cut.
The control has the same cut, but a `replace_after_millis` that outlasts it. REPLACE_AFTER=60000 runs it with the default setting.
"""

import os
import sys
import time

from lib import give_up
from machines import *

after = int(os.environ.get("REPLACE_AFTER", "10000"))
sets = {"replace_after_millis": 600_000 if CONTROL else after, "witness_bytes": "64MiB"}
if "--machines" in sys.argv:
    w, east, west = World([1] * 4 + [2] * 4, [3], **sets), [1], [2]
else:
    east, west = [1, 2], [3, 4]
    w = World([1, 1, 2, 2, 3, 3, 4, 4], [5], sites={"east": east, "west": west, "north": [5]}, options=["--witness-only"], **sets)
w.up()
accounts = range(1, 33)
for account in accounts:
    w.open(account, 1000)


def unserved(seconds):
    return next((account for account in accounts if not w.pay(account, 1, seconds=seconds)), None)


# Which side wins a shard, and which its record, is chance. So if they all agree, it is tried again.
for attempt in range(1 if CONTROL else 4):
    time.sleep(2)
    w.cut([pair for a in east for b in west for pair in ((a, b), (b, a))])
    cut_at = time.time()
    time.sleep(1)
    if unserved(10):
        print(w.cli("status").stdout)
        give_up("a shard did not fail over")
    w.say("the link is cut, and every account is served:", [shard["members"] for shard in w.status()["shards"]])
    time.sleep(max(0, cut_at + after / 1000 + 9 - time.time()))
    if unserved(30):
        print(w.cli("status").stdout)
        stopped = [shard["shard"] for shard in w.status()["shards"] if not shard["serving"]]
        w.heal()
        w.say("the link is repaired; every account is served again:", not unserved(15))
        verdict(True, f"with one link cut and every process running, shards {stopped} stopped, and answered nothing for 30 s")
    w.heal()
    if w.cli("wait", "--seconds", 30).returncode:
        give_up("the cluster is not whole")
verdict(False, "every account was served while the link was cut")
