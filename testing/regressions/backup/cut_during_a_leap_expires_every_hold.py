"""A moment that is cut from a continuous backup while the wall clocks had leapt takes their time for ledger time.

Steps: place a hold of one day. Every wall clock leaps three days ahead, a payment is made, and the clocks return. Restore that payment's moment, once
directly and once through `backup --cut`.
Expected: both clusters have the hold, and neither restore asks for the clock to be set.
Came: from the cut, ledger time was three days ahead for good, and the hold had expired. Both restores said that this machine's clock was behind.
--control: no leap. Needs libfaketime.
"""

import os
import struct
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import faketime_libraries, new_id

DAY = 86_400


def set_clocks(offset):
    Path(old.dir, "next").write_text(f"{offset:+}\n")
    os.rename(old.dir + "/next", old.dir + "/offset")


def pay_during_the_leap():
    slot = old.ask(1, new_id(), 1, 1)[1][0]
    return slot if CONTROL or "wall_micros" in old.feed(slot)[0] else None


def restore(port, *source):
    """What is held, and whether the restore blamed the clock."""
    new = Ledger(port=port, init=False)
    run = new.run("restore", "--from", *source, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration", lambda: new.cli("restore", "--from", *source, "--configuration").returncode == 0)
    for name in new.nodes + new.spares:
        new.start(name)
    _, _, available, statement = new.ask(24, 0, 1)
    new.kill_all()
    return struct.unpack_from("<q", statement)[0] - available, "behind the backup" in run.stderr


old = Ledger()
saved, cut = old.dir + "/saved", old.dir + "/cut"
set_clocks(0)
false_clock = {"FAKETIME_TIMESTAMP_FILE": old.dir + "/offset", "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
old.env = dict.fromkeys(old.nodes + old.spares + old.voters, false_clock | {"LD_PRELOAD": faketime_libraries()[0]})
old.up(0).launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
old.ask(*opening(1, 10**6))
old.ask(6, new_id(), 1, 300, struct.pack("<I", DAY * 1000))
need("the backup did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0)
set_clocks(0 if CONTROL else 3 * DAY)
moment = need("the clocks did not leap", pay_during_the_leap)
need("the moment was not backed up", lambda: old.cli("backup", "--verify", saved, "--at-slot", moment).returncode == 0)
set_clocks(0)
old.kill_all()
old.run("backup", "--cut", saved, "--at-slot", moment, "--to", cut, check=True)
seen = [restore(7200, saved, "--at-slot", moment), restore(7400, cut)]
verdict(seen == [(300, False)] * 2, f"held, and whether the clock was blamed: {seen[0]} directly, and {seen[1]} from the cut")
