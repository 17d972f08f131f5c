"""Two small steps back of the wall clocks add up, and every shard stops for 3 s and ends its epoch. Release 0.3 serves through both.

Steps: two shards. Every wall clock is set back by 1.7 s, and 25 s later by as much again. By the code the second may come up to 7 minutes later.
Expected: no refusal, as each step is far below the 3 s at which a slot clock is set back.
Came: about 3.1 s of `unknown` and `unavailable` on both shards, and a new epoch in each.
Cause: crates/protocol/src/clock/slot_clock.rs keeps a lead of up to 2.5 s for up to 40 minutes, while WRONG_AHEAD is still 3 s.
So the margin is as little as 0.5 s.
--control: only the second step. Needs libfaketime.
"""

import collections
import os
import time
from pathlib import Path

from lib import OUT, Wire, faketime_libraries, give_up, new_id
from small_ledger import CONTROL, Ledger, verdict

c = Ledger(shards=2, crash_after=400, evict_slow_replicas="false")


def set_clocks(seconds):
    Path(c.dir, "next").write_text(f"{seconds:+}\n")
    os.rename(c.dir + "/next", c.dir + "/offset")


def pay_for(seconds):
    wire, outcomes, end = (
        Wire(c, "r0s0", "issuer", timeout=8),
        collections.Counter(),
        time.time() + seconds,
    )
    while time.time() < end:
        outcomes[OUT[wire.one(1, new_id(), 1 + outcomes.total() % 8, 1)[0]]] += 1
        time.sleep(0.02)
    return dict(outcomes)


set_clocks(0)
false_clock = {
    "FAKETIME_TIMESTAMP_FILE": c.dir + "/offset",
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
c.env = dict.fromkeys(
    c.nodes + c.spares + c.voters, false_clock | {"LD_PRELOAD": faketime_libraries()[0]}
)
c.up(0).whole()
for account in range(1, 9):
    c.open(account, 10**9)
first = 0 if CONTROL else -1.7
set_clocks(first)
set(pay_for(25)) == {"ok"} or give_up("payments were refused before the second step")
set_clocks(round(first - 1.7, 1))
outcomes = pay_for(8)
verdict(
    set(outcomes) == {"ok"},
    f"after the second step: {outcomes}, in epochs {[it['epoch'] for it in c.status()['shards']]}",
)
