"""If a shard's `account_memory` is full, finalizing says nothing, and that shard posts what release 0.3 had dismissed on unknown cards (CLEAR-9;
clearing.md: "every shard keeps it too"). Needs CLOCKWORK_0_3.

Steps: release 0.3 dismisses twelve rows on unknown cards. Accounts are opened until one of two shards is full. Upgrade and finalize. The rows come by account.
Expected: each is `id_conflict`, or `upgrade --finalize` tells of the dismissals that wait for memory. Came: exit code 0, no word, and the rows are debited.
Cause: `mend_marks` (crates/admin/src/exceptions/by_key.rs:119) drops the result of `tell_every_shard`, and marks the card all the same. By reading, a card
that is marked is never told again, so more memory does not mend it. Release 0.3 posts them too.
--control: no shard is filled.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from leads._common import CALM, CONTROL, Ledger, give_up, verdict, words
from lib import Wire, key, new_id

NEW, sys.argv[1] = os.path.abspath(sys.argv[1]), os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")
c = Ledger(archive=True, shards=2, **CALM | {"account_memory": "1MiB"})
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books()
accounts, purchases = range(1, 9), [key() for _ in range(12)]
for account in accounts:
    c.open_in_euros(account)
c.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
clear = lambda column, rows: c.clear(f"{column},life_cycle,step,amount,currency,reference\n" + "".join(f"{a},{p},P01,700,978,74\n" for a, p in rows))[1]
clear("card", enumerate(purchases, 4111111111110000))
list(ThreadPoolExecutor(6).map(lambda it: c.cli("resolve", it["key"], "--dismiss", check=True), c.exceptions()))
wire, first = Wire(c, c.nodes[0], "issuer", timeout=20), 100
while not CONTROL and all(it[0] == 1 for it in wire.many([(16, new_id(), first + n, 1, bytes(8)) for n in range(40)])):
    first += 40
c.cli("archive", "--until-now", check=True)
for name in list(c.procs):
    c.kill(name)
c.bin = NEW
run = c.books().whole().run("upgrade", "--finalize")
results = clear("account", [(a, p) for a in accounts for p in purchases])
verdict("no_hold" not in results or "memory" in words(run), f"finalizing exits with {run.returncode}, and {results.count('no_hold')} of {len(results)} dismissed rows are posted")
