"""A leap of all wall clocks stops no migrated shard, and expires none of its holds, even before its first entry under the new version.

Steps: release 0.4 places a hold of a week in each of two shards, and is stopped and migrated. The voters start. All wall clocks leap a month ahead,
and only then do the nodes start.
Expected: each shard decides a payment, and declines it for the hold. That also holds if the voters start after the leap. Needs libfaketime.
"""

import sys

from lib import give_up
from stored import migrate, stored
from voters import DAY, WithVoters, verdict


def recipe(old):
    old.up(edges=0)
    accounts = {(old.read("r0s0", it, 30) or give_up("nothing was decided"))[1][1] >> 32: it for it in range(1, 20)}
    for account in accounts.values():
        old.open(account, 100)
        old.hold_for_a_week(account, 100)
    return sorted(accounts.values())


def play(voters_see_the_leap):
    c, accounts = stored("0.4", recipe, WithVoters, port=7000, shards=2, spares=1, crash_after=1000)
    migrate(c).give_false_clock(c.nodes + c.spares + c.voters)
    c.set_clock(0 if voters_see_the_leap else 30 * DAY)
    for name in c.voters:
        c.start(name)
        c.await_port(name, *reversed(c.address(name, "address")))
    c.set_clock(30 * DAY)
    for name in c.nodes + c.spares:
        c.start(name)
    outcomes = [(c.pay("r0s0", account, 100, seconds=30) or ["undecided"])[0] for account in accounts]
    c.kill_all()
    return outcomes


outcomes = play(True) + ([] if "--remake" in sys.argv else play(False))
verdict(set(outcomes) != {"insufficient_funds"}, f"during the leap, payments that needed the holds' money were {outcomes}")
