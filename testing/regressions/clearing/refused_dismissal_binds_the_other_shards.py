"""`resolve --dismiss` fails if any shard is full, and the other shards keep the dismissal without a word (CLEAR-8).

Steps: a row is `unknown_card`. Accounts are opened on one of two shards until it is full. The dismissal is refused. The row then comes by account.
Expected: the exception stays listed, and no row is dropped: each is posted, or is an `id_conflict` that is listed too, and that a person can post.
"""

from leads._common import CALM, Ledger, give_up, verdict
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
wire, UNKNOWN_ACCOUNT, LEDGER_FULL = Wire(c, c.nodes[0], "issuer", timeout=20), 3, 9
for first in range(100, 1_000_000, 200):
    reads = enumerate(wire.many([(3, 0, first + n) for n in range(200)]), first)
    of_shard_0 = [account for account, (outcome, (_, place), *_) in reads if outcome == UNKNOWN_ACCOUNT and place >> 32 == 0]
    if any(it[0] == LEDGER_FULL for it in wire.many([(16, new_id(), account, 1, bytes(8)) for account in of_shard_0])):
        break
if "no memory left" not in c.run("resolve", c.exceptions()[0]["key"], "--dismiss").stderr:
    give_up("the dismissal was not refused")
results = clear("account", accounts)
listed = c.exceptions()
for it in listed:
    if it["reason"] == "id_conflict":
        c.run("resolve", it["key"], "--new")
reasons, paid = [it["reason"] for it in listed], {c.paid(it) for it in accounts}
verdict(
    set(results) == {"no_hold", "id_conflict"} and reasons == ["unknown_card"] + ["id_conflict"] * results.count("id_conflict") and paid == {700},
    f"the row is {results}, the list has {reasons}, and the accounts have then paid {paid}",
)
