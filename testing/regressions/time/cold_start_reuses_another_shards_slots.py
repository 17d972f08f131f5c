"""After a restart of everything, a shard's first answer must come after all that another shard answered before (Rule 14).

Shard 1 stops two seconds before shard 0. Then all restart, and shard 0's replicas are slow to read their logs. No clock is wrong, and no link is cut.
"""

import sys
import time

import lib
from launcher.waiting import until

READ, PORT = 3, 29_700
cluster = lib.Cluster(sys.argv[1], PORT, shards=2, crash_after=600, hung_after=30_000).up(edges=0)
first, second = ["r0s0", "r1s0"], ["r0s1", "r1s1"]


def position(node: str, account: int) -> tuple[int, int]:
    """That of a read, which is repeated until it is decided."""
    found = []

    def is_decided() -> bool:
        try:
            outcome, place, *_ = lib.Wire(cluster, node).one(READ, 0, account)
        except (OSError, EOFError):
            return False
        found.append(place)
        return outcome < 64

    if not until(is_decided, 60):
        lib.give_up(f"{node} decided nothing")
    return found[-1]


def restart_everything() -> None:
    for name in cluster.nodes:
        cluster.kill(name)
    for name in cluster.nodes:
        cluster.start(name)


accounts = {position("r0s0", account)[1] >> 32: account for account in range(1, 40)}
# Each cold start leaves the slots further ahead of the wall clocks, which so cannot make up for a missing guess.
while position("r0s0", accounts[0])[0] < time.time() * 1_000 + 60_000:
    position("r0s1", accounts[1])
    restart_everything()
position("r0s1", accounts[1])
for name in second:
    cluster.kill(name)
time.sleep(2)
before = position("r0s0", accounts[0])

traps = [cluster.points(name).trap("disk-read", where=rf"/{name}/log") for name in first]
for name in first:
    cluster.kill(name)
    cluster.start(name)
for trap in traps:
    lib.reach(trap)
for name in second:
    cluster.start(name)
after = position("r0s1", accounts[1])
if after < before:
    print(f"BUG: shard 0 answered in slot {before[0]}, and a later request got slot {after[0]} from shard 1")
    sys.exit(1)
print(f"held: slot {after[0]} follows {before[0]}")
