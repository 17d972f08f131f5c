"""If a shard's `account_memory` is full, finalizing says nothing, and that shard posts what release 0.3 had dismissed on unknown cards (CLEAR-9).

Steps: release 0.3 dismisses twelve rows on unknown cards. Accounts are opened until one of two shards is full. Migrate and finalize. The rows come by account.
Expected: `upgrade --finalize` tells of the dismissals that wait for memory, and `clear` posts nothing.
Came: exit code 0 and no word, and the rows are debited. Release 0.4 told of them, but its `clear` still posted the rows.
"""

from leads._common import CALM, Ledger, verdict, words
from lib import Wire, key, new_id
from stored import migrate, stored

ACCOUNTS = range(1, 9)
rows = lambda column, pairs: f"{column},life_cycle,amount,currency,step,reference\n" + "".join(f"{holder},{purchase},700,978,P01,74\n" for holder, purchase in pairs)


def recipe(old):
    purchases = [key() for _ in range(12)]
    old.cli("card", "new-key", old.dir + "/card.key", check=True)
    old.prepend('card_key = "card.key"\n')
    old.books()
    for account in ACCOUNTS:
        old.open_in_euros(account)
    old.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
    old.clear(rows("card", enumerate(purchases, 4111111111110000)))
    for listed in old.exceptions():
        old.cli("resolve", listed["key"], "--dismiss", check=True)
    wire, first = Wire(old, old.nodes[0], "issuer", timeout=20), 100
    while all(it[0] == 1 for it in wire.many([(16, new_id(), first + n, 1, bytes(8)) for n in range(40)])):
        first += 40
    old.cli("archive", "--until-now", check=True)
    return purchases


c, purchases = stored("0.3", recipe, Ledger, at_its_time=True, archive=True, shards=2, account_memory="1MiB", **CALM)
run = migrate(c).books().whole().run("upgrade", "--finalize")
c.files = 1  # The fixture has the first.
cleared = c.clear(rows("account", [(account, it) for account in ACCOUNTS for it in purchases]))
seen = run.returncode, "memory" in words(run), cleared, {c.paid(it) for it in ACCOUNTS}
verdict(seen == (1, True, (1, []), {0}), f"finalizing, its word, `clear` and the payments are {seen}")
