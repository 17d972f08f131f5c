"""With a transfer's slot as `through`, the payee's list has that transfer, or fails (LOOK-2).

Steps: the payer is debited while the payee's shard is down, and the two shards then take turns, so that the archive passes the debit in both and
has no credit. The archiver stops, and the transfer ends as `ok`.
Expected: the edge and `lookup` fail, and list the transfer once an archiver runs again.
"""

import json

from _transfers import PENDING, Bank, transfer
from lib import Wire
from small_ledger import need, verdict

c = Bank(shards=2).books()
payer, payee = c.open_on_each_shard()
request, shards = transfer(payer, payee, 2_500), [[f"r{replica}s{shard}" for replica in (0, 1)] for shard in (0, 1)]


def lookup(account, *options):
    run = c.cli("lookup", "--account", account, "--json", *options)
    return json.loads(run.stdout) if run.returncode == 0 else {}


def lists():
    """Whether the edge's and the command's have the credit, or None for one that fails."""
    pages = c.call("GET", f"{payee}/transactions?through={slot}").get("transactions"), lookup(payee, "--through", slot).get("changes")
    return [page and page[0]["kind"] == "transfer_in" for page in pages]


for name in shards[1]:
    c.kill(name)
need("the payer was not debited", lambda: Wire(c, "r0s0", "issuer", timeout=30).one(*request)[0] == PENDING)
slot = need("the debit was not archived", lambda: next((it["slot"] for it in lookup(payer).get("changes", []) if it["kind"] == "transfer"), None), 60)
for name in shards[0]:
    c.kill(name)
for name in shards[1]:
    c.start(name)
need("the archive did not pass the debit", lambda: int(lookup(payee).get("archive", {}).get("through_slot", 0)) >= int(slot), 60)
c.kill("archive")
for name in shards[0]:
    c.start(name)
need("the transfer did not end", lambda: c.wait() and (c.ask(*request) or [None])[0] == "ok", 60)
need("the edge does not answer", lambda: c.call("GET", f"{payee}/transactions").get("transactions"))
early = lists()
c.start("archive")
need("the archive did not catch up", lambda: lists() == [True, True], 60)
verdict(early == [None, None], f"while the archive lacked the credit, the two lists gave {early}")
