"""Shard 1 is paused while shard 0 makes a cold start and answers. Shard 0 stops again, and shard 1 wakes (Rule 14).

The voters run throughout and have shard 0's mark, but a replica that has met a member takes no notice of it. No clock is wrong, and no link is cut.
"""

import signal
import sys
import time

from lib import give_up
from voters import WithVoters, verdict

cluster = WithVoters(29_900, shards=2, spares=1, crash_after=600, hung_after=30_000).up(edges=0)
first, second = ["r0s0", "r1s0"], ["r0s1", "r1s1"]


def position(node: str, account: int) -> tuple[int, int]:
    answer = cluster.read(node, account, seconds=60) or give_up(f"{node} decided nothing")
    return answer[1]


accounts = {position("r0s0", account)[1] >> 32: account for account in range(1, 40)}
for name in second:
    cluster.sig(name, signal.SIGSTOP)
for name in first:
    cluster.kill(name)
for name in first:
    cluster.start(name)
before = position("r0s0", accounts[0])
time.sleep(float((sys.argv[2:] or [0])[0]))
for name in first:
    cluster.kill(name)
for name in second:
    cluster.sig(name, signal.SIGCONT)
after = position("r0s1", accounts[1])
verdict(after < before, f"shard 0 answered in slot {before[0]}, and shard 1 later in slot {after[0]}: {after[0] - before[0]:+}")
