"""`clockwork restart` of an idle spare makes no progress while any replica of any shard is kept out (CHG-3).

Steps: two shards and two spares. r1s1's disk hangs, so it is kept out, and one spare is its witness. The other spare only stands by, and its restart
takes no copy from anybody. `restart r0s0` and `restart` of that spare get 20 s each.

Expected: both are restarted.
Came: the replica is, and the spare is not: "no node was restarted".
--control: no disk hangs.
"""

from _common import *

c = Ledger(shards=2, spares=2, replace_after_millis=600_000, crash_after=1000, evict_slow_replicas="false").up(0).whole()
for account in range(1, 9):
    c.open(account, 1000)
if not CONTROL:
    c.cli("fault", "disk", "r1s1", "hang-sync", check=True)
    need("r1s1 was not left out", lambda: [c.pay(account, 1) for account in range(1, 9)] and c.shard(1).get("witnesses"))
idle = next(n for n in c.spares if n not in str(c.shard(1)["witnesses"]))
codes = [c.run("restart", n, "--seconds", 20).returncode for n in ("r0s0", idle)]
verdict(codes == [0, 0], f"`restart r0s0` exited {codes[0]}, and `restart {idle}`, which only stands by, {codes[1]}")
