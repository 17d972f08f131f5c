"""Shard 1 is paused while shard 0 makes a cold start and answers. Shard 0 stops again, and shard 1 wakes (Rule 14).

Only the voters' mark can tell it how far the slots have come. No clock is wrong, and no link is cut. It waits for the mark for half of
`hung_after`, which no busy host uses up.
"""

import signal
import time
from pathlib import Path

from lib import give_up, until
from voters import WithVoters, verdict

CRASH_AFTER = 600
cluster = WithVoters(29_900, shards=2, spares=1, crash_after=CRASH_AFTER, hung_after=30_000).up(edges=0)
first, second = ["r0s0", "r1s0"], ["r0s1", "r1s1"]


def position(node: str, account: int) -> tuple[int, int]:
    answer = cluster.read(node, account, seconds=60) or give_up(f"{node} decided nothing")
    return answer[1]


def is_stopped(name: str) -> bool:
    threads = Path(f"/proc/{cluster.procs[name].pid}/task").iterdir()
    return all("T (stopped)" in (thread / "status").read_text() for thread in threads)


accounts = {position("r0s0", account)[1] >> 32: account for account in range(1, 40)}
for name in second:
    cluster.sig(name, signal.SIGSTOP)
if not until(lambda: all(map(is_stopped, second)), 60):
    give_up("shard 1 was not paused")
# The pause must be a long one, however quick the cold start is.
time.sleep(CRASH_AFTER / 1000 + 0.1)
for name in first:
    cluster.kill(name)
for name in first:
    cluster.start(name)
before = position("r0s0", accounts[0])
for name in first:
    cluster.kill(name)
for name in second:
    cluster.sig(name, signal.SIGCONT)
after = position("r0s1", accounts[1])
verdict(after < before, f"shard 0 answered in slot {before[0]}, and shard 1 later in slot {after[0]}: {after[0] - before[0]:+}")
