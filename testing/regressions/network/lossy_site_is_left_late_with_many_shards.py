"""SITE-5: a site that loses one packet in twenty is evicted after about 2 s.

Steps: nine shards in the layout of sites.md, with one spare in north and the default timing. West then loses one packet in twenty.
Expected: the shards leave it after about 2 s. The script asks only that half of them have left it after 4.5 s.
`--control` has two shards, for which the spare does not slow its pace.
"""

import datetime
import re
import statistics
import time

from _three_sites import ThreeSites
from lib import until
from small_ledger import CONTROL, verdict

c = ThreeSites(shards=2 if CONTROL else 9, witness_bytes="16MiB").up().open_accounts()
time.sleep(3)
c.whole(40)
c.isolate(c.west, "numgen random mod 100 < 5")
began = time.time()


def left():
    """For each shard whose latest epoch lacks west, after how many seconds it left that site, and why."""
    found = {}
    for shard in c.accounts:
        for at, members, reason in re.findall(r'(?m)^(\S+)Z .*event="adopted".*members="(.*?)" reason="(.*?)"', c.log(f"r0s{shard}")):
            at, names = datetime.datetime.fromisoformat(at + "+00:00").timestamp() - began, members.split(", ")
            if f"r1s{shard}" in names:
                found.pop(shard, None)
            elif f"r0s{shard}" in names and at > 0:
                found.setdefault(shard, (round(at, 1), reason))
    return found


time.sleep(3)
until(lambda: len(left()) == c.shards, 25, 0.5)
found = left()
for k, it in sorted(found.items()):
    print(k, *it)
times = sorted(found.get(k, (99,))[0] for k in c.accounts)
verdict(statistics.median(times) <= 4.5, f"the {c.shards} shards left the lossy site after {times} s, where 99 is not within 28 s")
