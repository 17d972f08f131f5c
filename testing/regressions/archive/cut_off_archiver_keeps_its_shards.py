"""The newest archiver loses its way to the cluster, and the other one never takes its shards.

Steps: two shards, two archivers on one folder, an edge, and some 50 requests a second: holds, and captures of holds that are some seconds old.
A firewall rule then drops the TCP packets of the newest archiver alone. It still reaches the archive's folder, and the other archiver reaches everything.
Expected (ARCH-3; archive.md "Running it"): "One that stops, freezes or cannot reach any shard loses its shards to the others within 10 s".
What came: 40 s later the archive of its shard still stands where it stood at the cut. Lookups of that shard get 503 `archive_behind`.
With --control the rule cuts off the older archiver instead, whose shard is taken over in time.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _common import *
from lib import give_up, key, until

c = cluster(shards=2, spares=1).up(edges=0)
archiver(c, "older", group=4001)
time.sleep(2)
archiver(c, "newest", group=4002)
time.sleep(2)
c.start("edge0")
time.sleep(1)
ACCOUNTS = range(1, 41)
open_accounts(c, ACCOUNTS)


def shop():
    holds = []
    for n in range(3000):
        account = str(ACCOUNTS[n % len(ACCOUNTS)])
        holds.append((time.time(), account, key()))
        requests = [{"kind": "place_hold", "account": account, "id": holds[-1][2], "amount": "10"}]
        if holds[0][0] < time.time() - 5:
            _, account, hold = holds.pop(0)
            requests.append({"kind": "capture", "account": account, "id": key(), "hold": hold, "amount": "10"})
        try:
            batch(c, requests)
        except OSError:
            return
        time.sleep(0.04)


background(shop)
time.sleep(8)


def lags():
    return [round(time.time() - track["time"] / 1e9, 1) for track in manifest(c)["tracks"]]


if not until(lambda: len(manifest(c)["archivers"]) == 2 and max(lags()) <= 5, 60):
    give_up(f"the archivers do not keep up: {lags()}")
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input=f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid {4001 if CONTROL else 4002} meta l4proto tcp drop; }}; }}\n",
)
paid = {account: key() for account in ACCOUNTS}
time.sleep(1)
settle(c, [{"kind": "authorize", "account": str(account), "id": id, "amount": "5"} for account, id in paid.items()])
for second in range(5, 45, 5):
    time.sleep(5)
    print(f"{second} s after the cut: {len(manifest(c)['archivers'])} archivers, the shards lag by {lags()} s", flush=True)
    if second >= 15 and max(lags()) < 5:
        break
lag = max(lags())
with ThreadPoolExecutor(20) as pool:
    lookups = list(pool.map(lambda account: get(c, f"{account}/authorizations/{paid[account]}")[1]["outcome"], paid))
verdict(
    lag > 15,
    f"{second} s after one of two archivers was cut off, a shard's archive is {lag} s behind, and "
    f"{lookups.count('archive_behind')} of {len(lookups)} lookups of payments from just after the cut got archive_behind.",
)
