"""After one shard has been split several times, `resolve --dismiss` overlooks a small shard, which later posts the dismissed row (CLEAR-15).

"An unknown card's dismissal is kept by every shard." The command finds the shards by reading accounts 0, 1, 2 and so on, and stops after 32
for each that it has found. A shard that is five splits deep has none of those about one time in three.
Steps: split until some shard has none. Dismiss a row whose card is unknown. An edge then links the card to an account of that shard, and
the row comes again through the edge.
Expected: the row moves no money.
Came: `resolve` exits with 0, and the row is `ok` and debits 700.
Control: two splits, after which every shard is found.
"""

from collections import Counter

from lib import PatientWire, key
from small_ledger import CALM, CONTROL, Ledger, give_up, need, say, verdict

TRIES, MOST_SPLITS, NUMBER = 32, 8, "4111111111111111"
c = Ledger(archive=True, shards=2, spares=2 * MOST_SPLITS + 1, **CALM | {"witness_bytes": "32MiB"})
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books()


def shards_of(accounts):
    return [place >> 32 for _, (_, place), _, _ in PatientWire(c, "r0s0").many([(3, 0, it) for it in accounts])]


def rarest(accounts):
    """The shard that has the fewest of the first so many accounts, and how many."""
    counts = Counter(shards_of(range(accounts)))
    return min(((it["shard"], counts[it["shard"]]) for it in c.status()["shards"]), key=lambda it: it[1])


for splits in range(1, 3 if CONTROL else MOST_SPLITS + 1):
    c.whole(60).cli("shard", "split", "--shard", rarest(TRIES * 6)[0], check=True)
    small, count = rarest(TRIES * (splits + 1))
    say(f"after {splits} splits, shard {small} has {count} of the accounts that are tried")
    if count == 0:
        break
if (count == 0) == CONTROL:
    give_up("the accounts are not spread as needed")
account = 1000 + need("the shard has no account", lambda: small in (found := shards_of(range(1000, 4000))) and found).index(small)
c.open_in_euros(account)

purchase = key()
c.clear(f"card,life_cycle,amount,currency,step,reference\n{NUMBER},{purchase},700,978,P01,74\n")
(listed,) = need("the row became no exception", c.exceptions)
c.run("resolve", listed["key"], "--dismiss", check=True)
card = c.ok("POST", "/v1/cards", {"number": NUMBER, "account": str(account)})["card"]
row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
outcome = c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)["outcome"]
verdict(c.paid(account) == 0, f"the dismissed row is `{outcome}`, and account {account} of shard {small} has paid {c.paid(account)}")
