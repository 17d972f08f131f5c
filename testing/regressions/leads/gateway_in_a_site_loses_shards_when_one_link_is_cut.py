"""With the link between two sites cut, the shards fail over to both sides, and a gateway in either site gets no decision for the other side's accounts.

Steps: four shards in three sites, as sites.md advises, and an edge in east and one in west. The link between east and west is cut. Both still reach north, and no process fails.
No voter is dropped meanwhile, as `replace_after_millis` is long.
Expected (SITE-1; sites.md: three sites are needed to "tell a lost site from a cut link"): the edge of at least one site serves every account, as it would if the other site were lost.
Came: each edge gets `unknown` or `unavailable` for the other side's shards for as long as the cut lasts. Both have /readyz 200, and `status` exits 0.
--control: east is cut off from north too, which is the worse fault. West's edge then serves every account.
"""

import http.client
import json
import os
import subprocess
import time

from lib import give_up, key
from machines import *

east, west, accounts = [1, 2], [3, 4], range(1, 65)
w = World(
    [1, 1, 2, 2, 3, 3, 4, 4],
    [5],
    sites={"east": east, "west": west, "north": [5]},
    options=["--witness-only"],
    replace_after_millis=600_000,
    witness_bytes="64MiB",
).up()
EDGES = {"east": 1, "west": 3, "north": 5}
for site, m in EDGES.items():
    w.procs["edge", m] = subprocess.Popen(
        [w.bin, "edge", "--cluster", w.file, "--number", str(m), "--http", f"{host(m)}:8080", "--metrics", f"{host(m)}:8081"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        group=5000 + m,
        env=dict(os.environ, CLOCKWORK_SITE=site),
    )
for account in accounts:
    w.open(account, 1000)


def call(site, port, *request):
    connection = http.client.HTTPConnection(host(EDGES[site]), port, timeout=10)
    connection.request(*request)
    return connection.getresponse()


def undecided(site, tries):
    left = [{"kind": "authorize", "account": str(it), "id": key(), "amount": "1"} for it in accounts]
    for _ in range(tries):
        answers = json.load(call(site, 8080, "POST", "/v1/batch", json.dumps({"requests": left}), {"Content-Type": "application/json"}))["answers"]
        if not (left := [request for request, answer in zip(left, answers) if answer["class"] != "decided"]):
            break
    return len(left)


# Which side wins a shard is chance. So if one wins them all, it is tried again.
for attempt in range(1 if CONTROL else 4):
    time.sleep(2)
    if any(undecided(site, 3) for site in EDGES):
        give_up("an edge does not serve")
    w.isolate(east) if CONTROL else w.cut([pair for a in east for b in west for pair in ((a, b), (b, a))])
    time.sleep(3)
    if undecided("west", 3) and undecided("east", 3):
        lost = {site: undecided(site, 5) for site in EDGES}
        ready = {site: call(site, 8081, "GET", "/readyz").status for site in EDGES}
        w.say([shard["members"] for shard in w.status()["shards"]])
        verdict(
            lost["east"] and lost["west"],
            f"of {len(accounts)} accounts, the edges got no decision for {lost}; their /readyz says {ready}, and `status` exits {w.cli('status').returncode}",
        )
    w.heal()
    if w.cli("wait", "--seconds", 30).returncode:
        give_up("the cluster is not whole")
verdict(False, "one site's edge served every account")
