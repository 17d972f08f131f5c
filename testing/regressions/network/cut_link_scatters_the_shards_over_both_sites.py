"""SITE-9: if only the link between two sites is cut, all shards go on in the same one of the two.

Steps: the layout of sites.md with `--accept-weaker copies-share-site`: east and west have a replica set, a spare, a router and two
voters each, and north has one voter. One edge runs in east and one in west. The link between east and west is cut, up to four times.
Expected: the edge of one of the two sites gets payments decided on every shard.
`--control` has the spare in north and no weaker layout.
"""

import time

from _three_sites import ThreeSites
from small_ledger import CONTROL, verdict

layout = {"spares": [30]} if CONTROL else {"spares": [11, 21], "options": ["--accept-weaker", "copies-share-site"]}
c = ThreeSites(shards=6, routers=[11, 21], **layout).up().open_accounts()
c.start_edge(0, 11, "east")
c.start_edge(1, 21, "west")
for attempt in range(1, 5):
    c.whole(40)
    time.sleep(2)
    c.cut_between(c.east, c.west)
    time.sleep(6)
    c.say("the link is cut:", c.members())
    bad = c.unserved([0, 1], tries=2)
    if len(bad) == 2 and len(bad := c.unserved([0, 1])) == 2:
        print(c.cli("status").stdout.splitlines()[0])
        verdict(False, f"at cut {attempt}, neither site had all shards after 10 s: east's edge lacked {bad['edge0']}, and west's {bad['edge1']}")
    c.heal()
verdict(True, "after each of four cuts, one site's edge was served on every shard")
