"""Clocks that are a day ahead while a loss is accepted make every new transfer `too_old` for that day, although they are set right at once.

Steps: a loss is accepted while the servers' clocks are a day ahead. They are set right, long before ledger time could follow (TIME-2).
Expected: a transfer with a new ID is `ok` (XFER-9), as a payment is. Only one "whose ID is from before [the shard] went on" is `too_old`.
Came: `clockwork transfer` says `too_old`, and no command takes the date back.
--control: the clocks stay right.
"""

import json
from pathlib import Path

from lib import faketime_libraries, give_up
from small_ledger import CALM, CONTROL, Ledger, need, verdict

c = Ledger(spares=0, voters=1, min_copies=1, **CALM)


def set_clocks(seconds):
    Path(c.dir, "clock.new").write_text(f"{seconds:+d}\n")
    Path(c.dir, "clock.new").rename(c.dir + "/clock")


set_clocks(0)
for name in c.nodes + c.voters:
    c.env[name] = {
        "LD_PRELOAD": faketime_libraries()[0],
        "FAKETIME_TIMESTAMP_FILE": c.dir + "/clock",
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
c.up(0)
for account in (1, 2):
    c.open(account, 10_000)
c.fail_over("r1s0")
c.pay(1, 5)
c.destroy("r0s0")
set_clocks(0 if CONTROL else 86_400)
c.start("r1s0")
c.start("r0s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
c.whole().pay(1, 5) or give_up("the shard does not serve")
set_clocks(0)
need("the clocks still seem wrong", lambda: c.pay(1, 1) and "wall" not in c.feed()[-1])
outcome = json.loads(c.cli("transfer", "--account", 1, "--to", 2, "--amount", 7, "--json").stdout)["outcome"]
verdict(outcome == "ok", f"with all clocks right again, a new transfer is {outcome}")
