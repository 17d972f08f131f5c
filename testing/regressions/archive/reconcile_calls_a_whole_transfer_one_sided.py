"""`reconcile` lists no transfer whose debit and credit both stand (RECON-2, RECON-3).

Steps: a transfer ends as `ok`, and the payee's shard forgets its receipt. An accepted loss takes only the `transfer_end`. The opening balances
come from a moment of the continuous backup during the outage, which has the debt and no receipt.
Expected: `reconcile` exits with 0.
"""

import time

from _transfers import PENDING, Bank, next_second, transfer
from lib import Wire
from small_ledger import need, verdict

c = Bank(shards=2, spares=0, min_copies=1).books()
moments = c.dir + "/moments"
c.launch("follower", ["backup", "--cluster", c.file, "--to", moments, "--follow"], "follower.log")
need("the follower did not begin", lambda: c.cli("backup", "--verify", moments).returncode == 0, 60)
payer, payee = c.open_on_each_shard()
request = transfer(payer, payee, 2_500)

# Both of the payer's replicas get the debit, and only r0s0 gets the end.
for name in ("r0s1", "r1s1"):
    c.kill(name)
need("the payer was not debited", lambda: Wire(c, "r0s0", "issuer", timeout=30).one(*request)[0] == PENDING)
c.kill("r1s0")
need("r1s0 was not left out", lambda: c.shard(0).get("members") == ["r0s0"])
for name in ("r0s1", "r1s1"):
    c.start(name)
need("the transfer did not end", lambda: c.ask(*request), 60)
need("the receipt was not forgotten", lambda: c.wait(["r0s1"]) and c.metric("r0s1", "transfer_receipts") == 0, 60)

c.destroy("r0s0")
time.sleep(2)  # The payee's shard logs some entries on either side of the moment.
opening = next_second()
time.sleep(2)
c.start("r1s0")
c.start("r0s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
c.whole()
need("the transfer did not end again", lambda: c.metric("r1s0", "transfers_in_transit") == 0)
need("the loss took more than the end", lambda: (c.balance(payer), c.balance(payee)) == (7_500, 12_500))
need("the moment was not backed up", lambda: c.cli("backup", "--verify", moments, "--at", opening).returncode == 0, 60)
code, found = c.reconcile("--backup", c.back_up_and_archive(), "--opening", moments, "--opening-at", opening)
verdict(code == 0, f"both sides stand, and reconcile exited with {code}: {found}")
