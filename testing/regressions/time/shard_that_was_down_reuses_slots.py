"""Shard 1 is down while shard 0 makes cold starts. Then everything restarts, and shard 1 is back first (Rule 14).

    shard_that_was_down_reuses_slots.py BINARY [COLD_STARTS [keep-voter]]

Each cold start takes shard 0 further beyond the date, and shard 1's log knows nothing of that. No clock is wrong, and no link is cut.
"""

import sys

import lib
from launcher.waiting import until

READ, PORT = 3, 29_800
cluster = lib.Cluster(sys.argv[1], PORT, shards=2, crash_after=600, hung_after=30_000).up(edges=0)
first, second = ["r0s0", "r1s0"], ["r0s1", "r1s1"]
voters = [] if "keep-voter" in sys.argv else cluster.voters


def position(node: str, account: int) -> tuple[int, int]:
    """That of a read, which is repeated until it is decided."""
    found = []

    def is_decided() -> bool:
        try:
            outcome, place, *_ = lib.Wire(cluster, node).one(READ, 0, account)
        except (OSError, EOFError):
            return False
        found.append(place)
        return 0 < outcome < 64

    if not until(is_decided, 60):
        lib.give_up(f"{node} decided nothing")
    return found[-1]


def restart(killed: list[str], started: list[str]) -> None:
    for name in killed:
        cluster.kill(name)
    for name in started:
        cluster.start(name)


accounts = {position("r0s0", account)[1] >> 32: account for account in range(1, 40)}
restart(second, [])
for _ in range(int((sys.argv[2:] or [3])[0])):
    restart(first, first)
    before = position("r0s0", accounts[0])
restart(first + voters, voters + second)
after = position("r0s1", accounts[1])
if after < before:
    print(f"BUG: shard 0 answered in slot {before[0]}, and a later request got slot {after[0]} from shard 1, {before[0] - after[0]} less")
    sys.exit(1)
print(f"held: slot {after[0]} follows {before[0]}")
