"""Each alert must fire for as long as its condition holds, and for no other (STAT-6).

Steps: real pages are scraped in the jobs of deploy/prometheus.yml, before and after one of three voters, the edge and the archiver
are killed. promtool runs deploy/alerts.yml over them: for 25 hours, and for an archiver that was never scraped.
Expected: VotersFew, NoEdgeReady and NoArchiver fire, and NotServing does not, since the nodes serve.
Came: all three end after 24 hours, and "No router takes requests" fires instead. For an archiver that has never answered, that is so from the start.
The control looks after one hour.
"""

import time

from _common import *

c = Cluster(BINARY, 7400, spares=1, voters=3, archive="archive", **SMALL).up(edge_options=["--metrics", "127.0.0.1:7705"])
c.start("archive", "--metrics", "127.0.0.1:7706")
c.cli("wait", check=True)
time.sleep(3)
others = [("clockwork", *c.address(it, "metrics")) for it in c.nodes + c.spares] + [
    ("clockwork-voters", *c.address(it, "metrics")) for it in c.voters
]
others, archiver = others + [("clockwork-edge", "127.0.0.1", 7705)], [("clockwork-archive", "127.0.0.1", 7706)]
scrape(others)
time.sleep(1)
rest = scrape(others)
well = rest | scrape(archiver)
for name in "arbiter2", "edge0", "archive":
    c.kill(name)
time.sleep(1)
ill = scrape(others + archiver)
later = firing([(well, 3), (ill, 15 if CONTROL else 375)], "4m")
never = ["NoArchiver"] if CONTROL else firing([(rest | scrape(archiver), 15)], "4m")
verdict(
    {"VotersFew", "NoEdgeReady", "NoArchiver"} <= set(later) and "NoArchiver" in never and "NotServing" not in later + never,
    f"after an hour: {later}" if CONTROL else f"after 25 hours: {later}; with an archiver that never answered: {never}",
)
