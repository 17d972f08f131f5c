"""Three archivers on a bucket that takes 150 ms for a call keep each other from committing, so that a shard's archive stands still for tens of seconds.

Steps: three shards, three archivers, SeaweedFS behind a relay that delays each call by 105 to 195 ms, and some 50 requests a second: holds and their captures. No call fails.
Expected (ARCH-13, ARCH-3): the archive is a second or two behind, and a shard whose archiver makes no progress is taken over within 10 s. The script allows 20 s.
What came: shards hardly move for 20 s and more, are not taken over, and fall over 30 s behind.
With --control there is one archiver, on the same bucket with the same delay.
"""

import random
import time

from _common import *
from lib import give_up, key

bucket, delay, count = Bucket(), 0, 1 if CONTROL else 3
far = bucket.relay(11700, lambda *_: time.sleep(delay * random.uniform(0.7, 1.3)))
c = cluster("s3://vault/archive", shards=3, spares=1).up(edges=0)
for n in range(count):
    archiver(c, f"archiver{n}", env=far)
c.start("edge0")
time.sleep(2)
ACCOUNTS = range(1, 41)
open_accounts(c, ACCOUNTS)


def lags():
    return [round(time.time() - track["time"] / 1e9) for track in bucket.manifest()["tracks"]]


for _ in range(60):
    if len(bucket.names("archive/_commits/0")) > 3 and len(bucket.manifest()["archivers"]) == count and max(lags()) < 3:
        break
    time.sleep(1)
else:
    give_up("the archivers did not start")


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
delay, worst, term = 0.15, 0, bucket.manifest()["term"]
for second in range(5, 95, 5):
    time.sleep(5)
    now = lags()
    worst = max(worst, *now)
    print(f"{second} s: the shards lag by {now} s", flush=True)
    if worst > 30:
        break
verdict(
    worst > 20,
    f"With {count} archivers a shard's archive was up to {worst} s behind, and shards changed hands {bucket.manifest()['term'] - term} times.",
)
