"""A sound recruit is given up as "away too long" while it fetches the older feed (SPARE-5, SPARE-2).

Steps: a shard without an archiver has a feed that takes several times `replace_after_millis` to fetch. Under a light load one replica is killed for good.
There are three spares.
Expected: the first recruit takes the place.
Came: the recruit catches up, and is dropped while it fetches the feed. Another spare copies from the start, and the two take turns,
in some runs until the witness is full.
--control: `replace_after_millis` is the same, but the feed is small.
"""

import re

from _operating import CONTROL, Ledger, verdict
from lib import give_up

c = Ledger(
    spares=3,
    copy_bytes_per_s="1MiB",
    retry_window_millis=1000,
    id_memory="8MiB",
    feed_bytes="2MiB" if CONTROL else "128MiB",
    witness_bytes="96MiB",
    replace_after_millis=4000,
).up(0)


def load(rate, seconds):
    traffic = ["--accounts", 100, "--opening-balance", 10**12, "--limit", 0, "--gateways", 4, "--threads", 1]
    run = c.cli("load", *traffic, "--rate", rate, "--seconds", seconds)
    return re.search(r"missed +(.*)", run.stdout) or give_up("the load did not run: " + run.stderr)


load(150_000, 15)
c.kill("r1s0")
missed = load(2000, 50)[1]
log = c.log("r0s0")
recruits = re.findall(r"(\w+) copies the shard to take the place of r1s0", log) or give_up("nobody was recruited")
verdict(len(recruits) == 1, f"recruited in turn: {recruits}; the witness filled: {'its log is full' in log}; missed: {missed}")
