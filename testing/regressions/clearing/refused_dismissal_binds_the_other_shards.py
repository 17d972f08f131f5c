"""`resolve --dismiss` fails if any shard is full, but the other shards keep the dismissal for good (clearing.md: it "keeps no choice"; CLEAR-8).

Steps: a row is `unknown_card`. Accounts are opened until one of two shards is full. The dismissal is refused. The row then comes by account.
Expected: it is posted, as nothing was dismissed. Came: `id_conflict` on each account of the shard that had room.
Cause: `tell_every_shard` (crates/admin/src/exceptions/by_key.rs:77) writes to all shards at once, and nothing takes that back. New in 8510d326; not in 0.3.
--control: no dismissal is tried.
"""

from leads._common import CALM, CONTROL, Ledger, give_up, verdict
from lib import Wire, key, new_id

c, purchase, accounts = Ledger(archive=True, shards=2, **CALM | {"account_memory": "1MiB"}), key(), range(1, 17)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books()
for account in accounts:
    c.open_in_euros(account)
c.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
clear = lambda column, holders: c.clear(f"{column},life_cycle,step,amount,currency,reference\n" + "".join(f"{it},{purchase},P01,700,978,74\n" for it in holders))[1]
clear("card", [4111111111111111])
wire, first = Wire(c, c.nodes[0], "issuer", timeout=20), 100
while all(it[0] == 1 for it in wire.many([(16, new_id(), first + n, 1, bytes(8)) for n in range(40)])):
    first += 40
if not CONTROL and "no memory left" not in c.run("resolve", c.exceptions()[0]["key"], "--dismiss").stderr:
    give_up("the dismissal was not refused")
results = clear("account", accounts)
verdict("id_conflict" not in results, f"the row is `id_conflict` on {results.count('id_conflict')} of {len(results)} accounts")
