"""SITE-7, SPARE-11: a site's loss costs the slowest request at most ten round trips, so a deadline of 15 is enough.

Steps: 16 shards of two replicas, in sites that are 100 ms apart, with a spare in each of the three sites, as a split needs them. A caller
in east pays on each shard, one payment at a time, and repeats it until it is decided. West is then killed.
Expected: no payment takes over ten round trips. The script allows 20, for a busy host and for its slot of 3 ms, which lets a small
machine run the cluster. `--control` has eight shards.
"""

import threading
import time

from _three_sites import ThreeSites
from lib import give_up, new_id, until
from small_ledger import CONTROL, verdict

shards, trip = 8 if CONTROL else 16, 100
c = ThreeSites(
    shards=shards,
    spares=[11, 21, 30],
    allow_faults="true",
    site_round_trip_micros=trip * 1000,
    skew_bound_micros=10_000,
    witness_bytes="16MiB",
    slot_micros=3000,
)
c.up().open_accounts()
waits = {k: [] for k in c.accounts}


def slowest(since):
    """The round trips that each shard's slowest payment has taken."""
    return {k: round(max(ended - sent for sent, ended in it if ended > since) * 1000 / trip, 1) for k, it in waits.items()}


def pay(k):
    w = c.wire(f"r0s{k}", 30)
    while True:
        request, sent = (2, new_id(), c.accounts[k], 1), time.monotonic()
        while w.one(*request)[0] >= 64:
            time.sleep(0.01)
        waits[k].append((sent, time.monotonic()))


for k in waits:
    threading.Thread(target=pay, args=(k,), daemon=True).start()
for attempt in range(5):
    c.cli("wait", "--seconds", 40)
    before, calm_from = c.members(), time.monotonic()
    time.sleep(3)
    if c.members() == before and max(slowest(calm_from).values()) < 4 and not any("spare" in n for _, it in before for n in it):
        break
else:
    give_up(f"the cluster was never calm: {c.members()} {slowest(calm_from)}")
c.say("round trips of each shard's slowest payment before:", slowest(calm_from))
lost_at = time.monotonic()
c.off(*c.west)
if not until(lambda: all(it[-1][0] > lost_at + 0.5 for it in waits.values()), 30):
    verdict(False, "a shard decided nothing for 30 s")
after = slowest(lost_at)
c.say("and at the loss of west:", after)
late = sorted(it for it in after.values() if it > 20)
verdict(not late, f"of {shards} shards, {len(late)} kept a payment waiting for over 20 round trips; the waits were {sorted(after.values())}")
