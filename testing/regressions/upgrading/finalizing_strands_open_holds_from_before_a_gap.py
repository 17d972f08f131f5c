"""Finalizing makes every open purchase from before the archive's beginning `too_old`, in a cluster that never had a choice (UP-1, UP-9, ISO-4).

Steps: a cluster begins under release 0.4, and three purchases hold 1,000 each. The archive then loses its beginning, by `archive expire`.
The cluster is migrated and finalized. In a second round release 0.5 does that, which strands the purchases, and this release takes over.
A third round is like the first, but the archiver was away until the feed had dropped changes, and went on with `--accept-gap`.
Expected: after this release's finalizing, a completion and a reversal are `ok`. Before it, `clear` and `resolve` refuse to run beside 0.5.
"""

import time

from _stored_books import StoredBooks
from lib import PatientWire, give_up, key, new_id
from purchases._common import verdict
from stored import migrate, previous_program, stored


def place_holds(old):
    purchases = [key() for _ in range(3)]
    old.serve()
    for account, purchase in enumerate(purchases, 1):
        old.open(account)
        old.event(account, purchase, "request", "A01", 1000) == "ok" or give_up("a hold was not placed")
    return purchases


def expire(old):
    purchases = place_holds(old)
    time.sleep(1.1)
    before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    old.open(9)
    old.kill("archive")
    old.cli("archive", "--until-now", check=True)
    old.cli("archive", "expire", "--before", before, check=True)
    return purchases


def accept_a_gap(old):
    purchases = place_holds(old)
    old.open(9)
    old.kill("archive")
    old.cli("archive", "--until-now", check=True)
    wire = PatientWire(old, "r0s0")
    for _ in range(100):
        first = new_id()  # IDs in a row keep the fixture small.
        wire.many([(1, first + number, 9, 999_999) for number in range(2000)])
        if old.cli("feed", "--from", "start", "--until-now").returncode:
            old.cli("archive", "--until-now", "--accept-gap", check=True)
            return purchases
    return give_up("the feed has dropped nothing")


def only_migrate():
    migrate(c).serve()


def strand_with_0_5():
    program, c.bin = c.bin, previous_program()
    migrate(c).serve().cli("upgrade", "--finalize", check=True)
    if c.event(3, purchases[2], "advice", "P01", 600) != "too_old":
        give_up("release 0.5 has stranded nothing")
    c.stop()
    c.bin = program
    c.serve()
    refusals = c.clear(f"account,life_cycle,amount,currency,step,reference\n9,{key()},700,978,P01,74\n"), c.resolve(c.exceptions()[0]["key"], "--dismiss")
    if refusals != ((1, []), 1):
        verdict(False, f"before finalizing, `clear` and `resolve` gave {refusals}")
    # Finalizing waits while ledger time lags. This fails if it does not.
    c.cli("recover", "accept-time", "--clocks-are-right")


WITH_A_GAP = {"name": "open_holds_of_0_4_from_before_an_accepted_gap", "feed_bytes": "1MiB"}
seen = []
for recipe, options, prepare in (expire, {}, only_migrate), (expire, {}, strand_with_0_5), (accept_a_gap, WITH_A_GAP, only_migrate):
    c, purchases = stored("0.4", recipe, StoredBooks, at_its_time=True, **options)
    prepare()
    c.cli("upgrade", "--finalize", check=True)
    outcomes = [c.event(1, purchases[0], "advice", "P01", 600), c.event(2, purchases[1], "reversal", "A01", 0)]
    seen.append((outcomes, [100_000 - int(c.ok("GET", account)["balance"]) for account in "12"]))
    c.stop()
verdict(seen == [(["ok", "ok"], [600, 0])] * 3, f"a completion and a reversal of open holds gave {seen}")
