"""One restart while a blank replica fetches the older feed has it admitted without that, and the next lost disk takes the feed (FEED-1).

Steps: those of known/second_loss_takes_the_older_feed.py, but the witness's process is killed and started again during r0s0's fetch.
Once both replicas serve, no witness stands in and `status` exits with 0, r1s0 loses its disk too.
Expected: the feed has every payment.
Came: about half are gone. `status` does print "erase no disk", and the journal says that a silent member ends the wait.
Cause: `is_stood_in_for` in protocol/src/node/feed.rs ends the wait as soon as a member is silent, and the admission is never taken back.
--control: nothing is restarted.
"""

import shutil
import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import PatientWire, give_up, new_id, reach

c = Ledger(copy_bytes_per_s="1MiB", retry_window_millis=1000, log_bytes="4MiB", id_memory="2MiB", feed_bytes="64MiB")
points = c.points("r0s0")
c.up(0)
c.ask(*opening(7, 10**9))
wire, paid, end = PatientWire(c, "r0s0", "issuer", timeout=10), 0, time.time() + 50
while paid < 800_000 and time.time() < end:
    paid += sum(it[0] == 1 for it in wire.many([(1, new_id(), 7, 1) for _ in range(200)]))


def count():
    return c.cli("feed", "--from", "oldest", "--until-now", "--patience-seconds", 10).stdout.count('"kind":"authorize","outcome":"ok"')


def looks_mended():
    return all(map(c.ready, c.nodes)) and c.status()["shards"][0]["witnesses"] == [] and c.cli("status").returncode == 0


if count() != paid:
    give_up("the feed was not whole to begin with")
for name in c.nodes:
    c.kill(name)
    shutil.rmtree(f"{c.dir}/{name}")
    if name == "r0s0" and not CONTROL:
        # Each file of the feed is held back, but for the first, so the fetch is under way and cannot end.
        fetch = points.trap_fetched_feed(skip=1)
        c.start(name)
        reach(fetch)
        c.kill("spare0")
        c.start("spare0")
        time.sleep(3)
        fetch.release()
    else:
        c.start(name)
    need(f"{name} did not rejoin", looks_mended, 90)
    c.run("status")
time.sleep(5)
left = count()
verdict(left == paid, f"the feed has {left} of {paid} payments")
