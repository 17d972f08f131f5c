"""A restore from a full backup or a cut starts every shard at the ledger time of the one that is furthest ahead.

Steps: each account has a hold of one day. While shard 1 is paused, the other machines' clocks are three days ahead, and `recover accept-time`
has shard 0 follow them. Shard 1 never does, and keeps its holds. Restore with the same shards: from the continuous backup, from a cut of the
same slot, and from a full backup.
Expected: shard 1 has its holds each time. Came: it has them only after the first, and they expire at once after the other two.
--control: no clock is wrong. Needs libfaketime.
"""

import signal
import struct
import time

from _following import Clocks
from _operating import CONTROL, Ledger, need, opening, verdict
from lib import give_up, new_id

DAY = 86_400


def held(c, account):
    _, _, available, statement = c.ask(24, 0, account)
    return struct.unpack_from("<q", statement)[0] - available


def restore(port, *source):
    new = Ledger(port=port, init=False, shards=2)
    new.cli("restore", "--from", *source, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration", lambda: new.cli("restore", "--from", *source, "--configuration").returncode == 0)
    for name in new.nodes + new.spares:
        new.start(name)
    found = [held(new, account) for account in others]
    new.kill_all()
    return sum(found)


old = Ledger(shards=2)
saved, cut, clock = old.dir + "/saved", old.dir + "/cut", Clocks(old, ["r0s0", "r1s0", "spare0", *old.voters])
old.up(0).launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", saved], "follower.log")
shard_of = {account: old.ask(*opening(account, 10**6))[1][1] >> 32 for account in range(1, 21)}
others = [account for account, shard in shard_of.items() if shard == 1]
for account in shard_of:
    old.ask(6, new_id(), account, 100, struct.pack("<I", DAY * 1000))
need("the backup did not begin", lambda: old.cli("backup", "--verify", saved).returncode == 0)
for name in ("r0s1", "r1s1"):
    old.sig(name, signal.SIGSTOP)
clock.set(0 if CONTROL else 3 * DAY)
time.sleep(2)
old.run("recover", "accept-time", "--clocks-are-right")
time.sleep(1)
clock.set(0)
for name in ("r0s1", "r1s1"):
    old.sig(name, signal.SIGCONT)
time.sleep(2)
if any(held(old, account) != 100 for account in others):
    give_up("shard 1 has followed the wrong clocks")
moment = old.ask(1, new_id(), others[0], 1)[1][0]
need("the moment was not backed up", lambda: old.cli("backup", "--verify", saved, "--at-slot", moment).returncode == 0)
old.run("backup", "--to", old.dir + "/full")
old.kill_all()
old.run("backup", "--cut", saved, "--at-slot", moment, "--to", cut, check=True)
seen = [restore(7200, saved, "--at-slot", moment), restore(7400, cut), restore(7600, old.dir + "/full")]
verdict(seen == [100 * len(others)] * 3, f"shard 1's accounts held {100 * len(others)}. They hold {seen[0]} after a direct restore, {seen[1]} from the cut, and {seen[2]} from a full backup")
