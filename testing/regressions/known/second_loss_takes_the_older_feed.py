"""A replica with a new disk serves before it has the older feed, and the next lost disk takes that for good (FEED-1, FEED-9).

Steps: 800,000 payments, and copies limited to 1 MiB a second, which stands for a large feed. r0s0 loses its disk and rejoins. Once both replicas
serve, no witness stands in and `status` exits 0, r1s0 loses its disk and rejoins too.

Expected: the feed has every payment, as the balance does.
Came: most are gone, and `feed --from start` fails for good.
--control: the second loss comes after `clockwork wait`.
"""

import time

from _common import *
from lib import PatientWire, give_up, new_id

c = Ledger(copy_bytes_per_s="1MiB", retry_window_millis=1000, log_bytes="4MiB", id_memory="2MiB", feed_bytes="64MiB", **CALM).up(0)
c.open(7, 10**9)
wire, paid, end = PatientWire(c, "r0s0", "issuer", timeout=10), 0, time.time() + 60
while paid < 800_000 and time.time() < end:
    paid += sum(it[0] == 1 for it in wire.many([(1, new_id(), 7, 1) for _ in range(200)]))


def count(start):
    r = c.cli("feed", "--from", start, "--until-now", "--patience-seconds", 10)
    return r.returncode, r.stdout.count('"kind":"authorize","outcome":"ok"')


if count("start") != (0, paid):
    give_up("the feed was not whole to begin with")
for name in c.nodes:
    c.destroy(name)
    c.start(name)
    time.sleep(1)
    if not c.wait(seconds=90) or not until(lambda: c.shard().get("witnesses") == [] and c.cli("status").returncode == 0, 90):
        give_up(f"{name} did not rejoin")
    if name == "r0s0":
        c.whole(120) if CONTROL else c.run("status")
time.sleep(5)
code, left = count("start")[0], count("oldest")[1]
verdict(
    code == 0 and left == paid,
    f"the balance shows {10**9 - c.balance(7)} of {paid} payments, and the feed has {left}; `feed --from start` exits {code}",
)
